package members

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestAnAcceptedListGivesTheSameElectorate(t *testing.T) {
	branches := rapid.SampledFrom([]string{"North", " north ", "North.", "NORTH", "South", "Northern", "", "-", "n/a", "1", "1.0", "TRUE", "yes", "#N/A"})
	rapid.Check(t, func(t *rapid.T) {
		text := "id,name,email,branch\n"
		for i, branch := range rapid.SliceOfN(branches, 1, 12).Draw(t, "rows") {
			text += fmt.Sprintf("%d,Ann Lee%c,a%[1]d@example.org,%[3]s\n", i+1, 'a'+i, branch)
		}
		o := Options{Answers: []Answer{{Heading: "branch"}}}
		for _, value := range rapid.SliceOfN(branches, 1, 3).Draw(t, "values") {
			o.Eligible = append(o.Eligible, "branch="+value)
		}
		checked := readWith(t, text, o)
		o.Accepted = true
		accepted := readWith(t, text, o)
		if !slices.Equal(ids(checked), ids(accepted)) || !slices.Equal(checked.Problems, accepted.Problems) {
			t.Fatalf("got %v and %v, want %v and %v", ids(accepted), accepted.Problems, ids(checked), checked.Problems)
		}
	})
}
