package election

import (
	"fmt"
	"slices"
	"strings"
)

// EnoughBallots is the number of ballots from which a box is no longer thin. See journal/counting/thin-boxes.md.
const EnoughBallots = 10

// A ThinBox holds so few ballots that its published papers may show how a member voted.
// No rule prevents that, since a box that stayed shut would drop saved ballots.
type ThinBox struct {
	Box int `json:"box"`
	// Classes holds the indexes of the classes that vote in it.
	Classes []int `json:"classes"`
	// Name gives its contests and classes, for people.
	Name    string `json:"name"`
	Members int    `json:"members"`
	Claims  int    `json:"claims"`
	Ballots int    `json:"ballots"`
	// OpenVotes says that the manifest has warned all its members that their votes may not be secret.
	OpenVotes bool `json:"open_votes,omitempty"`
}

// ThinBoxes returns the boxes that are thin so far.
func (s *State) ThinBoxes() (thin []ThinBox) {
	turnout := s.Facts().Turnout
	for _, box := range s.e.Boxes {
		t := ThinBox{Box: box.Index, Classes: box.Classes, OpenVotes: true}
		for _, class := range box.Classes {
			t.Members += turnout[class].Members
			t.Claims += turnout[class].Claims
			t.Ballots += turnout[class].Ballots
			t.OpenVotes = t.OpenVotes && s.e.Classes[class].OpenVotes
		}
		if t.Ballots < EnoughBallots {
			t.Name = s.e.boxName(box)
			thin = append(thin, t)
		}
	}
	return thin
}

// FewestBallots returns the number of ballots in the emptiest box of the class at an index, or EnoughBallots if that is less.
func (s *State) FewestBallots(class int) int {
	s.mu.RLock()
	defer s.mu.RUnlock()
	fewest := EnoughBallots
	for _, box := range s.e.Classes[class].Boxes {
		ballots := 0
		for i := 0; i < len(box.Classes) && ballots < fewest; i++ { // A box may have thousands of classes.
			ballots += s.turnout[box.Classes[i]].Ballots
		}
		fewest = min(fewest, ballots)
	}
	return fewest
}

func (e *Election) boxName(box *Box) string {
	if len(e.Boxes) == 1 {
		return "the ballot box"
	}
	var contests, classes []string
	for _, i := range box.Contests {
		contests = append(contests, e.Contests[i].ID)
	}
	for _, i := range box.Classes {
		classes = append(classes, e.Classes[i].ID)
	}
	return fmt.Sprintf("the ballot box of %.100s for %.100s", strings.Join(classes, ", "), strings.Join(contests, ", "))
}

// ThinWarnings tells an officer what some thin boxes would give away. It names only the first few
// of those in which a member has voted, or has begun to, and expects secrecy.
func ThinWarnings(thin []ThinBox) (warnings []string) {
	const most = 10
	exposing := slices.DeleteFunc(slices.Clone(thin), func(t ThinBox) bool { return t.OpenVotes || t.Claims == 0 })
	for _, t := range exposing[:min(len(exposing), most)] {
		warnings = append(warnings, fmt.Sprintf("Few members have voted in %s: %d of %d. If the poll closes like this, the result may show how they voted.", t.Name, t.Ballots, t.Members))
	}
	if len(exposing) > most {
		warnings = append(warnings, fmt.Sprintf("Other ballot boxes with fewer than %d ballots: %d.", EnoughBallots, len(exposing)-most))
	}
	return warnings
}
