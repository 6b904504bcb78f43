package workload

import (
	"math"
	"strings"
	"testing"
)

const federation = `{"members": 100000, "arrivals": [{"seconds": 10, "per_second": 500}],
 "classes": [{"id": "north", "share": 0.6}, {"id": "empty", "share": 0}, {"id": "south", "share": 0.39}, {"id": "societies", "share": 0.01, "weight": 250}],
 "contests": [{"id": "board", "rule": "motion"}, {"id": "council", "rule": "motion", "classes": ["societies", "north"]}]}`

func TestSharesSplitTheMembersAndTheVoters(t *testing.T) {
	w, err := Parse([]byte(federation))
	if err != nil {
		t.Fatal(err)
	}
	roll, voters := w.Roll(), make([]float64, len(w.Classes))
	for a := range w.Schedule() {
		voters[a.Class]++
		marks := w.Choose(a, 5, 3).Marks
		if inCouncil := a.Class != 2; a.Class != roll.Class(a.Slot) || len(marks[0]) != 1 || (len(marks) == 2) != inCouncil {
			t.Fatalf("the voter %+v marks %v", a, marks)
		}
	}
	for i, class := range w.Classes {
		if members := float64(roll.Members(i)); members != math.Round(class.Share*100000) || math.Abs(voters[i]-class.Share*5000) > 10 {
			t.Errorf("%s has %v members and %v voters", class.ID, members, voters[i])
		}
	}
}

func TestBadClassesAreRefusedByName(t *testing.T) {
	for _, c := range []struct{ old, new, want string }{
		{`0.6`, `0.5`, "share adds up to"},
		{`"share": 0}`, `"share": -1}`, "classes[1].share"},
		{`250`, `0`, "classes[3].weight"},
		{`"empty"`, `"north"`, "classes[1].id"},
		{`"empty"`, `""`, "classes[1].id"},
		{`["societies"`, `["west"`, "contests[1].classes"},
		{`["societies", "north"]`, `[]`, "contests[1].classes"},
		{`"rule": "motion"}`, `"rule": "motion", "classes": ["empty"]}`, "classes[2]: no contest"},
		{`"classes": [{`, `"classes": [` + strings.Repeat(`{},`, 4997) + `{`, "the limit is 5000"},
	} {
		if _, err := Parse([]byte(strings.Replace(federation, c.old, c.new, 1))); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %.40s: got %v, want an error about %s", c.new, err, c.want)
		}
	}
}
