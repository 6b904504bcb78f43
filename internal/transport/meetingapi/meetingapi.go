// Package meetingapi is the news from which members' devices learn of a meeting's rounds.
// docs/specification/meetings.md gives the format. Nothing in it is believed without a signature.
package meetingapi

import (
	"context"
	"errors"
	"fmt"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/transport/remote"
)

const (
	// Path is that of the news, below an issuer's public URL.
	Path = "/meeting"
	// Hold is the longest that an issuer keeps a request waiting.
	Hold = 10 * time.Second
	// MaxSize is above that of any news.
	MaxSize = 1 << 20

	patience = Hold + 5*time.Second
)

// News is the answer to GET /meeting.
type News struct {
	// Serial grows with each change. Honest issuers that have seen the same have the same one.
	Serial int `json:"serial"`
	// Rounds holds every open round and the last few that have closed or are void, by rising number.
	Rounds []Round `json:"rounds"`
	// SpreadMS is the time over which devices spread the claims that no member is waiting for.
	SpreadMS int `json:"spread_ms"`
	// Adjournment is that entry, once the meeting's log has it.
	Adjournment []byte `json:"adjournment,omitempty"`
}

// A Round is signed entries about one round.
type Round struct {
	Number int `json:"number"`
	// Notice and Countdown are from the meeting's log. News has them only for an open round.
	Notice    []byte `json:"notice,omitempty"`
	Countdown []byte `json:"countdown,omitempty"`
	// Keys and Row are the arguments of Election.ClassKeysFrom for the class that was asked for. News has them only for an open round.
	Keys [][]byte `json:"keys,omitempty"`
	Row  []byte   `json:"row,omitempty"`
	// Entries holds the round's own entries of the Kinds so far.
	Entries [][]byte `json:"entries"`
}

// State is how far a round has come, as far as members need to know.
type State int

// The states, in the order in which they can follow one another.
const (
	Prepared State = iota
	Open
	Closed
	Counted
	Void
)

// Next returns an issuer's news for a class, once its serial is above after or Hold has passed. With -1 it does not wait.
func Next(ctx context.Context, issuer remote.Peer, class, after int) (news News, err error) {
	return news, remote.CallJSON(ctx, issuer, fmt.Sprintf("%s?class=%d&after=%d", Path, class, after), MaxSize, patience, &news)
}

// Find returns what an issuer has about any round, with its notice, and with its keys if it was opened.
func Find(ctx context.Context, issuer remote.Peer, class, number int) (r Round, err error) {
	return r, remote.CallJSON(ctx, issuer, fmt.Sprintf("%s/%d?class=%d", Path, number, class), MaxSize, patience, &r)
}

// Election checks the round's notice, and returns the election that it begins.
func (r Round) Election(meeting *election.Election) (*election.Election, error) {
	entry, err := meeting.Parse(r.Notice)
	if err != nil {
		return nil, err
	}
	notice, ok := entry.(*election.RoundNotice)
	if !ok || notice.Number != r.Number {
		return nil, errors.New("that is not the round's notice")
	}
	return meeting.RoundOf(notice)
}

// State checks the round's entries against its election, and returns the state that they show.
func (r Round) State(round *election.Election) (state State, err error) {
	for _, raw := range r.Entries {
		entry, err := round.Authenticate(raw)
		if err != nil {
			return 0, err
		}
		state = state.After(entry.Kind())
	}
	return state, nil
}

// After returns the state that follows from one more entry.
func (s State) After(kind election.Kind) State { return max(s, stateAfter[kind]) }

// Kinds are those of a Round's Entries.
var Kinds = []election.Kind{election.KindOpen, election.KindClose, election.KindResult, election.KindVoid, election.KindReplicaVoid}

var stateAfter = map[election.Kind]State{
	election.KindOpen: Open, election.KindClose: Closed, election.KindResult: Counted, election.KindVoid: Void, election.KindReplicaVoid: Void,
}
