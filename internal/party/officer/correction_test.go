package officer

import (
	"fmt"
	"strings"
	"testing"

	"hustings/internal/protocol/election"
)

func TestACorrectedNameCannotMakeOrBreakALinkUnnoticed(t *testing.T) {
	e := &election.Election{Manifest: election.Manifest{Version: election.Version, Contests: []election.Contest{
		{ID: "north", Candidates: []election.Candidate{{Name: "Ann Reid"}, {Name: "Bob"}}},
		{ID: "all", Candidates: []election.Candidate{{Name: "Ann Ried"}, {Name: "Bob"}}, WithoutWinnersOf: []string{"north"}},
		{ID: "apart", Candidates: []election.Candidate{{Name: "Ann Ried"}}},
	}}}
	annLeaves := []election.Entry{&election.Withdraw{Contest: 0, Candidate: 1}}
	robert := []election.Entry{&election.Correct{Place: election.Place{Contest: 0, Candidate: 2}, Text: "Robert"}}
	for _, c := range []struct {
		earlier            []election.Entry
		contest, candidate int
		name, want         string
	}{
		{nil, 1, 1, "Ann Reid", "could win both"},
		{nil, 0, 1, "ann ried", "could win both"},
		{nil, 1, 2, "Robert", `stays linked to "Bob"`},
		{nil, 2, 1, "Ann Reid", ""},
		{annLeaves, 1, 1, "Ann Reid", ""},
		{robert, 1, 2, "Robert", ""},
	} {
		said, err := checkLinkedName(e, e.Wording(c.earlier, ""), election.Place{Contest: c.contest, Candidate: c.candidate}, c.name)
		if err != nil {
			said = fmt.Sprint(err)
		}
		if !strings.Contains(said, c.want) || c.want == "" && said != "" {
			t.Errorf("%+v: it says %q", c, said)
		}
	}
}

func TestACorrectionIsNeededWhileATranslationDiffers(t *testing.T) {
	e := &election.Election{Manifest: election.Manifest{
		Version: election.Version, Contests: []election.Contest{{Candidates: []election.Candidate{{Name: "Ada"}}}},
		Translations: map[string]map[string]string{"es": {"Ada": "Adán"}},
	}}
	x := &election.Correct{Place: election.Place{Candidate: 1}, Text: "Ada"}
	if first, again := replaced(e, nil, x), replaced(e, []election.Entry{x}, x); first != "Adán" || again != "Ada" {
		t.Errorf("it replaces %q, and then %q", first, again)
	}
}

func TestACorrectedNameDoesNotReadAsAnothers(t *testing.T) {
	e := &election.Election{Manifest: election.Manifest{Version: election.Version, Contests: []election.Contest{
		{Reopen: true, Candidates: []election.Candidate{{Name: "Ann"}, {Name: "Bob"}, {Name: "José"}}},
	}}}
	for name, isTaken := range map[string]bool{
		"Bob\u200e": true, "B\u200bob.": true, "JOSÉ": true, "re-open nominations": true,
		"Jose": false, "Ann\u200e": false, "Bobby": false,
	} {
		x := &election.Correct{Number: 1, Place: election.Place{Candidate: 1}, Text: name}
		if refusal := e.CheckCorrection(x, nil); refusal != nil {
			t.Errorf("the record's rule refuses %q by itself: %v", name, refusal)
		}
		if err := checkLookalike(e, nil, x); (err != nil) != isTaken {
			t.Errorf("%q gives %v", name, err)
		}
	}
}
