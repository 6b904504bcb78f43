package tomledit

import (
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/pelletier/go-toml/v2"
	"pgregory.net/rapid"
)

const sample = `# note 1
name = 'Quay'   # note 2
tags = [ # note 3
  "a", # note 4
]
when = 2030-05-01T09:00:00Z

# note 5
[[contest]]
  "name"="""
[[contest]]
"""
# note 6

[[contest.candidate]]
name = "Ann"
# note 7
[[ contest.candidate ]] # note 8
name = "Bo"

[[contest]]
tags = []

[translations.es]
"Ann/Bo" = "Ana"
# note 9`

func TestASingleTableComesAndGoesWithItsSetting(t *testing.T) {
	text := "a = 1\n"
	for _, step := range []struct {
		value any
		want  string
	}{{nil, "a = 1\n"}, {"x", "a = 1\n\n[paper]\nto = \"x\"\n"}, {nil, "a = 1\n\n"}} {
		got, err := Edit{"set", "paper/to", step.value}.Apply(text)
		if got != step.want || err != nil {
			t.Fatalf("setting %v gave %q (%v)", step.value, got, err)
		}
		text = got
	}
	if got, err := (Edit{"set", "paper/to", nil}).Apply("paper = { to = 1 }\n"); err == nil {
		t.Errorf("a table without a heading gave %q", got)
	}
}

func decode(t rapid.TB, text string) (values map[string]any) {
	if err := toml.Unmarshal([]byte(text), &values); err != nil {
		t.Fatal(err, text)
	}
	return values
}

// drawEdit makes a random edit to the decoded values of a table, and returns it.
func drawEdit(t *rapid.T, values map[string]any, path string, lists []string) Edit {
	if len(lists) == 0 || rapid.IntRange(0, 3).Draw(t, "depth") == 3 {
		name := rapid.SampledFrom([]string{"name", "tags", "other"}).Draw(t, "name")
		texts := rapid.StringOf(rapid.RuneFrom([]rune("\"\\n\n\r\t #[]='é\u2028<")))
		value := rapid.OneOf(texts.AsAny(), rapid.SampledFrom([]any{nil, true, int64(60_000_000), []any{"a", `"`}})).Draw(t, "value")
		values[name] = value
		if value == nil {
			delete(values, name)
		}
		return Edit{"set", below(path, name), value}
	}
	path = below(path, lists[0])
	items, _ := values[lists[0]].([]any)
	i := rapid.IntRange(0, len(items)).Draw(t, "item")
	item := fmt.Sprint(path, "/", i)
	switch do := rapid.SampledFrom([]string{"", "", "raise", "remove"}).Draw(t, "do"); {
	case i == len(items):
		values[lists[0]] = append(items, map[string]any{})
		return Edit{Do: "add", Path: path}
	case do == "raise" && i > 0:
		slices.Reverse(items[i-1 : i+1])
		return Edit{Do: do, Path: item}
	case do == "remove":
		values[lists[0]] = slices.Delete(items, i, i+1)
		if len(items) == 1 {
			delete(values, lists[0])
		}
		return Edit{Do: do, Path: item}
	}
	return drawEdit(t, items[i].(map[string]any), item, lists[1:])
}

// An edit to the text does what the same edit does to its values, and only a removed table takes a comment with it.
func TestEditsLoseNothing(t *testing.T) {
	notes := func(text string) int { return len(regexp.MustCompile(`# note \d`).FindAllString(text, -1)) }
	rapid.Check(t, func(t *rapid.T) {
		text, values := sample, decode(t, sample)
		for range 12 {
			edit := drawEdit(t, values, "", []string{"contest", "candidate"})
			after, err := edit.Apply(text)
			if err != nil || !reflect.DeepEqual(decode(t, after), values) || edit.Do != "remove" && notes(after) != notes(text) {
				t.Fatalf("%+v gives %v, and turns\n%s\ninto\n%s", edit, err, text, after)
			}
			text = after
		}
	})
}

func TestOnlyTheValueChanges(t *testing.T) {
	got, err := Edit{"set", "name", "Pier"}.Apply(sample)
	if err != nil || got != strings.Replace(sample, "'Quay'", `"Pier"`, 1)+"\n" {
		t.Error(got, err)
	}
}

func TestOtherFormsAreRefused(t *testing.T) {
	const inline, parted = `contest = [{name = "a"}, {name = "b"}]`, "[[contest]]\n[[group]]\n[[contest.candidate]]\n[[contest]]\n"
	for edit, text := range map[Edit]string{
		{"set", "contest/0/name", "c"}: inline, {Do: "add", Path: "contest"}: inline, {Do: "add", Path: "contest/0/candidate"}: inline,
		{Do: "remove", Path: "contest/1"}: inline, {Do: "raise", Path: "contest/1"}: parted, {"set", "a = 1\nb", 2}: parted,
	} {
		if got, err := edit.Apply(text); err == nil {
			t.Errorf("%+v gives\n%s", edit, got)
		}
	}
}

// FuzzEdit shows that no text makes an edit of the contests change anything else.
func FuzzEdit(f *testing.F) {
	f.Add(sample)
	f.Fuzz(func(t *testing.T, text string) {
		before := map[string]any{}
		if _, err := Paths(text); err != nil || toml.Unmarshal([]byte(text), &before) != nil {
			return
		}
		delete(before, "contest")
		for _, edit := range []Edit{{"set", "contest/0/name", "a\nb"}, {"set", "contest/1/tags", nil}, {"add", "contest/0/candidate", nil}, {"remove", "contest/0", nil}, {"raise", "contest/1", nil}} {
			if edited, err := edit.Apply(text); err == nil {
				after := decode(t, edited)
				delete(after, "contest")
				if fmt.Sprint(after) != fmt.Sprint(before) {
					t.Errorf("%+v gives\n%s", edit, edited)
				}
			}
		}
	})
}
