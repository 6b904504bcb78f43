package many

import (
	"encoding/csv"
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

// offices has one for each election, or the meeting's.
func (l list) offices() (offices []charter.Office) {
	if len(l.Rounds) > 0 {
		return []charter.Office{{ID: meetingOffice, Title: "Meeting", MaxMembers: l.Members, CallsAYear: 1, Classes: true, Meetings: true, Omission: true}}
	}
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
		out, roll := csv.NewWriter(w), l.Roll()
		column, cell := "branch", func(member int) string {
			after, _ := slices.BinarySearch(l.starts, member+1)
			return fmt.Sprint("b", after-1)
		}
		if len(l.Classes) > 0 {
			column, cell = "class", func(member int) string { return l.Classes[roll.Class(member)].ID }
		}
		_ = out.Write([]string{"id", "name", "email", column}) // The writer keeps a failure for Error.
		for member := range l.Members {
			id := fmt.Sprint(member + 1)
			_ = out.Write([]string{id, "Member " + id, "member" + id + "@members.example", cell(member)})
		}
		out.Flush()
		return out.Error()
	})
}
