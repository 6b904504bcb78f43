package many

import (
	"bufio"
	"fmt"
	"io"
	"slices"

	"hustings/internal/protocol/charter"
	"hustings/internal/rehearsal/workload"
	"hustings/internal/util/durable"
)

// A list is a workload's members. It is cut into branches wherever an election's electorate begins or ends.
type list struct {
	*workload.Workload
	elections []workload.Election
	starts    []int
}

func newList(w *workload.Workload) list {
	l := list{w, w.DrawElections(), []int{0}}
	for _, e := range l.elections {
		l.starts = append(l.starts, e.First, (e.First+e.Members)%w.Members)
	}
	l.starts = slices.Compact(slices.Sorted(slices.Values(l.starts)))
	return l
}

func officeOf(election int) string { return fmt.Sprint("e", election+1) }

// offices has one for each election.
func (l list) offices() (offices []charter.Office) {
	for i, e := range l.elections {
		office := charter.Office{ID: officeOf(i), Title: officeOf(i), Column: "branch", MaxMembers: e.Members, CallsAYear: 1}
		for branch, start := range l.starts {
			if (start-e.First+l.Members)%l.Members < e.Members {
				office.Values = append(office.Values, fmt.Sprint("b", branch))
			}
		}
		offices = append(offices, office)
	}
	return offices
}

func (l list) write(path string) error {
	return durable.WriteStream(path, 0o600, func(w io.Writer) error {
		out := bufio.NewWriter(w)
		fmt.Fprintln(out, "id,name,email,branch")
		for member := range l.Members {
			after, _ := slices.BinarySearch(l.starts, member+1)
			fmt.Fprintf(out, "%d,Member %[1]d,member%[1]d@members.example,b%d\n", member+1, after-1)
		}
		return out.Flush()
	})
}
