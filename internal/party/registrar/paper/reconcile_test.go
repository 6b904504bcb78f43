package paper

import (
	"fmt"
	"strings"
	"testing"

	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
)

// All vote for the board. The north has the audit to itself, and the south the merger. Each has three marks.
func TestEmptyEnvelopesAreCountedInEveryContest(t *testing.T) {
	e := electiontest.New(t, electiontest.Config{
		Edit: electiontest.TakePaper, ContestClasses: map[string][]string{"audit": {"north"}, "merger": {"south"}},
		Classes: []election.ClassSpec{{ID: "north", Title: "North", Weight: 1}, {ID: "south", Title: "South", Weight: 1}},
	}).Election
	var marks []election.Entry
	for i := range 12 {
		marks = append(marks, &election.Marks{Registrar: i % 2, Class: i / 6, Slots: []int{i / 2}})
	}
	marked := &trail{PaperTrail: e.NewPaperTrail(marks), e: e}
	for _, c := range []struct{ papers, missing, want string }{
		{"north north north south south south", "", "<nil>"},
		{"north south south", "3", "<nil>"},
		{"north south south", "north=2 South=1", "<nil>"},
		{"north south south", "north=2 1", "<nil>"},
		{"north south south", "2", "merger (south) has 2 papers for 3"},
		{"north south south", "north=1 south=2", "audit (north) has 1 paper for 3"},
		{"north south south", "4", "--missing counts 1 more"},
		{"north north north north south south", "", "more papers"},
		{"", "6", "<nil>"},
	} {
		file := []byte("paper number,member class,board,audit,merger\n")
		for i, class := range strings.Fields(c.papers) {
			file = fmt.Appendf(file, "%d,%s,,,\n", i+1, class)
		}
		b := NewBatch(e)
		if err := b.AddCSV(file); err != nil {
			t.Fatal(err)
		}
		for typed := range strings.FieldsSeq(c.missing) {
			if err := b.AddMissing(typed); err != nil {
				t.Fatal(err)
			}
		}
		if err := marked.checkPapers(b); !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("%+v gives %v", c, err)
		}
	}
}
