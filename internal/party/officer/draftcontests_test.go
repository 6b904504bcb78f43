package officer

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

func example(t *testing.T, name string) string {
	data, err := os.ReadFile("../../../docs/examples/" + name + ".toml")
	if err != nil {
		t.Fatal(err)
	}
	return string(data)
}

func TestThePreviewShowsAContestsOwnRules(t *testing.T) {
	for name, parts := range map[string][]string{
		"consumer-co-operative": {"3 seats, by Meek STV", `Candidates marked "Under 30" take at least 1 seat. They are: Fir; Hazel.`, "1 winning answer. Mark one.", "is declared, and not settled by lot"},
		"building-society":      {"The organisers recommend: For.", "The organisers recommend: Alder; Cedar."},
		"union":                 {"[ ] 3. Re-open nominations", "Also standing in south, by exactly the same name: Cedar.", "2 seats. Mark exactly 2.", "leave fewer than 2 candidates"},
	} {
		d, err := parseDraft(name, []byte(example(t, name)))
		if err != nil {
			t.Fatal(err)
		}
		var preview strings.Builder
		if err := (Preview{Manifest: d.Manifest, Zone: d.Zone}).Write(&preview); err != nil {
			t.Fatal(err)
		}
		for _, want := range parts {
			if !strings.Contains(preview.String(), want) {
				t.Errorf("the preview lacks %q:\n%s", want, &preview)
			}
		}
	}
}

// Each case edits an example, and gives the start of the line that the error must name.
func TestBadContestRulesAreRefusedByLine(t *testing.T) {
	const shop, union = "consumer-co-operative", "union"
	for _, c := range []struct{ file, from, to, line, want string }{
		{shop, `rule = "meek"`, `rule = "schulze"`, "rule", `unknown rule "schulze"`},
		{shop, "least = 1", "least = 3", "[[contest.limit]]", `can fill only 2 of the 3 seats kept for "Under 30"`},
		{shop, "least = 1", "least = 4", "[[contest.limit]]", "from 1 to the contest's 3 seats"},
		{shop, "least = 1", "", "[[contest.limit]]", "needs a least or a most"},
		{shop, "seats = 3", "seats = 5", "[[contest.limit]]", "can fill only 4 of the 5 seats"},
		{shop, "most = 1", "most = 0", "most", "could never win"},
		{shop, `tags = ["Employee"]`, `tags = ["employee"]`, "tags", `has the tag "employee"`},
		{shop, "least = 1", "least = 1\n[[contest.limit]]\ntag = \"Old\"\nmost = 1", `tag = "Old"`, "no candidate has the tag"},
		{shop, "shuffle = true", "reopen = true", "[[contest]]", "no rule for limits together with reopen"},
		{shop, "shuffle = true", "declare_ties = true", "[[contest]]", "no rule for limits together with declare_ties"},
		{shop, "shuffle = true", "write_ins = true", "write_ins", `no setting "contest.write_ins"`},
		{shop, "shuffle = true", "most_marks = 7", "[[contest]]", "most_marks must be from 1 to the 6 options"},
		{shop, "shuffle = true", "least_marks = 1", "[[contest]]", "may always leave a contest blank"},
		{shop, `rule = "approval"`, `rule = "motion"`, `rule = "motion"`, "for options of your own"},
		{shop, "shuffle = true", `recommended = ["Oak"]`, "recommended", `no option called "Oak"`},
		{shop, "declare_ties = true", `recommended = ["£1", "£30"]`, "recommended", "at most 1"},
		{union, "least_marks = 2", "least_marks = 2\nrecommended = [\"Maple\"]", "recommended", "too few marks"},
		{union, `["north", "south"]`, `["auditors"]`, "without_winners_of", "no earlier contest"},
		{union, "[[contest]]", "[translations.fr]\nAlder = \"Birch\"\n[[contest]]", "[translations.fr]", "have the same name"},
		{union, `name = "Alder"`, `name = "ALDER"`, "without_winners_of", "exactly alike"},
		{union, `name = "Birch"`, `name = "Reopen Nominations"`, "reopen", "remove the candidate"},
	} {
		text := strings.Replace(example(t, c.file), c.from, c.to, 1)
		before, _, _ := strings.Cut(text, "\n"+c.line)
		_, err := parseDraft("e.toml", []byte(text))
		first, _, _ := strings.Cut(fmt.Sprint(err), "\n")
		if line := 2 + strings.Count(before, "\n"); !strings.HasPrefix(first, fmt.Sprintf("e.toml, line %d: ", line)) || !strings.Contains(first, c.want) {
			t.Errorf("%s:\n got %v\nwant line %d and %q", c.to, err, line, c.want)
		}
	}
}

func TestAQuorumIsReadAsItWasMeant(t *testing.T) {
	for typed, want := range map[string]string{`"1,000"`: "1000", "4000": "4000", "5000": "could never be met", "1.000": "without a point", `"1,00"`: "neither a number",
		`"1 000"`: "1000", `"10 %"`: "10%", `"1 1/20"`: "neither a number"} {
		text := "max_members = 4000\n" + strings.Replace(example(t, "building-society"), `rule = "motion"`, "rule = \"motion\"\nquorum = "+typed, 1)
		d, err := parseDraft("e.toml", []byte(text))
		if err == nil && string(d.Manifest.Contests[0].Quorum) != want || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", typed, err, want)
		}
	}
}
