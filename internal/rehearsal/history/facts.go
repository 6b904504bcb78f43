package history

import (
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
)

// facts counts the members, claims and ballots of an election of one class.
func (l *log) facts() election.Facts {
	t := count.Turnout{Members: len(l.claims), Ballots: len(l.credentials)}
	for _, index := range l.claims {
		if index != 0 {
			t.Claims++
		}
	}
	for _, n := range l.notices {
		if n.Entry.Kind() == election.KindStrike {
			t.Members--
		}
	}
	return election.Facts{Turnout: []count.Turnout{t}}
}
