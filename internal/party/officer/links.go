package officer

import (
	"fmt"
	"slices"

	"hustings/internal/protocol/election"
)

// checkLinkedName compares a candidate's new name with those in the contests that without_winners_of links to theirs.
// The count goes by the manifest's names. So this refuses a name that would only seem to link two candidates,
// and returns a warning for each link that it would seem to break.
func checkLinkedName(e *election.Election, shown *election.Wording, at election.Place, name string) (warnings string, err error) {
	if at.Candidate == 0 || at.Long || slices.Contains(shown.Withdrawn[at.Contest], at.Candidate) {
		return "", nil
	}
	own := e.Contests[at.Contest]
	for i, other := range e.Contests {
		if !own.IsLinkedTo(other) {
			continue
		}
		for j, candidate := range other.Candidates {
			theirs := shown.Contests[i].Candidates[j].Name
			isLinked := candidate.Name == own.Candidates[at.Candidate-1].Name
			switch {
			case slices.Contains(shown.Withdrawn[i], j+1):
			case isLinked && theirs != name:
				warnings += fmt.Sprintf(" Beware: under without_winners_of, this candidate stays linked to %q, candidate %d in contest %s, and cannot win both."+
					" If they are one person, correct that name too. If they are two, only a new manifest can part them.", theirs, j+1, other.ID)
			case !isLinked && plainName(theirs) == plainName(name):
				return "", fmt.Errorf("%q also stands in the linked contest %s, but without_winners_of compares only the manifest's names, so this person could win both: "+
					"withdraw them from one of the two and correct the name again, or start a new election with the right name; "+
					"if they are two people, add something that tells them apart", theirs, other.ID)
			}
		}
	}
	return warnings, nil
}
