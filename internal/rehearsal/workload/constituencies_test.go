package workload

import (
	"slices"
	"strings"
	"testing"
)

const parishes = `{"members": 50000, "arrivals": [{"seconds": 10, "per_second": 50}], "contests": [{"id": "synod", "rule": "motion"}],
 "constituencies": [
  {"count": 40, "members": [20, 2000], "contests": [{"id": "council", "rule": "approval", "seats": 3, "candidates": 6}]},
  {"count": 10, "members": [100, 100], "contests": [{"id": "a", "rule": "motion"}, {"id": "b", "rule": "motion"}]}]}`

func TestConstituenciesShareOutTheRoll(t *testing.T) {
	w, err := Parse([]byte(parishes))
	if err != nil {
		t.Fatal(err)
	}
	classes, contests := w.Ballot()
	for a := range w.Schedule() {
		own := slices.DeleteFunc(slices.Clone(contests), func(c Contest) bool { return c.Classes != nil && c.Classes[0] != classes[a.Class].ID })
		layout, err := layOut(own)
		if err == nil {
			_, err = layout.Pack(w.Choose(a, 5, 3).Marks)
		}
		if err != nil {
			t.Fatalf("the voter %+v: %v", a, err)
		}
	}
	for _, w.Members = range []int{50, 51, 400, 50000} {
		roll := w.Roll()
		var sizes []int
		for class := range roll {
			sizes = append(sizes, roll.Members(class))
		}
		if len(roll) != 50 || roll[49] != w.Members || slices.Min(sizes) < 1 {
			t.Errorf("%d members are split as %v", w.Members, sizes)
		}
		if w.Members == 50000 && (slices.Max(sizes[40:])-slices.Min(sizes[40:]) > 1 || slices.Max(sizes) < 20*slices.Min(sizes)) {
			t.Errorf("the sizes %v do not follow their ranges", sizes)
		}
	}
}

func TestBadConstituenciesAreRefusedByName(t *testing.T) {
	for _, c := range []struct{ old, new, want string }{
		{`"count": 40`, `"count": 0`, "constituencies[0].count"},
		{`"count": 40`, `"count": 4000000000`, "constituencies[0].count"},
		{`"members": 50000`, `"members": 49`, "the count in all"},
		{`[20, 2000]`, `[20]`, "constituencies[0].members"},
		{`[20, 2000]`, `[0, 5]`, "constituencies[0].members[0]"},
		{`[100, 100]`, `[100, 99]`, "constituencies[1].members[1]"},
		{`"seats": 3`, `"seats": 7`, "constituencies[0].contests[0].seats"},
		{`"id": "b"`, `"id": "a"`, "constituencies[1].contests"},
		{`"id": "b"`, `"id": "b", "classes": ["c1"]`, "constituencies[1].contests"},
		{`"members": 50000`, `"members": 50000, "classes": [{"id": "north", "share": 1}]`, "cannot have both"},
	} {
		if _, err := Parse([]byte(strings.Replace(parishes, c.old, c.new, 1))); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %.40s: got %v, want an error about %s", c.new, err, c.want)
		}
	}
}
