package voter

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"

	"hustings/internal/protocol/election"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/hedge"
	"hustings/internal/transport/remote"
)

// ErrChanged stops a vote whose ballot paper is no longer the one that the member saw.
var ErrChanged = errors.New("your ballot has changed since you began: a candidate has withdrawn, or a text was corrected")

// news is the longest list of entries about the poll that the nodes have proved.
type news struct {
	entries []election.Entry
	// history is the salt of the club's restore after which they were read, if there is one.
	history election.Salt
}

// terms returns those that some news give a claim of the client's class.
func (c *Client) terms(known *news) election.ClaimTerms { return c.Class().ClaimTerms(known.entries) }

// note keeps a proved list unless a longer one is known, so that a node which lags cannot take the poll back.
func (c *connection) note(entries []election.Entry) *news {
	entries = concerning(c.audience, entries)
	for {
		known := c.news.Load()
		if len(entries) < len(known.entries) {
			return known
		}
		heard := &news{entries, known.history}
		if c.news.CompareAndSwap(known, heard) {
			return heard
		}
	}
}

// noteList is note for a JSON array of receipts.
func (c *connection) noteList(list []byte) (*news, error) {
	receipts, err := boardapi.ReadList(c.board.Verifier, list, 0)
	if err != nil {
		return nil, err
	}
	entries := make([]election.Entry, len(receipts))
	for i, receipt := range receipts {
		entries[i], err = c.e.Authenticate(receipt.Entry)
		if err != nil {
			return nil, err
		}
		if !slices.Contains(boardapi.PollKinds(c.e), entries[i].Kind()) {
			return nil, fmt.Errorf("entry %d is not about the poll", receipt.Index)
		}
	}
	return c.note(entries), nil
}

// shownPaper is the ballot paper that a member saw in a language. It has no wording unless the caller has said what they saw.
type shownPaper struct {
	wording  *Wording
	language string
}

// differs reports whether the entries about a poll make a paper other than the one that was shown.
func (s shownPaper) differs(c *Client, entries []election.Entry) bool {
	return s.wording != nil && !reflect.DeepEqual(c.wording(entries, s.language), s.wording)
}

// wording applies those of some entries that concern the client's class.
func (c *Client) wording(entries []election.Entry, language string) *Wording {
	return c.e.Wording(concerning(c.Class(), entries), language)
}

// concerning returns the entries that concern a class, or all if it is nil.
func concerning(class *Class, entries []election.Entry) []election.Entry {
	return slices.DeleteFunc(slices.Clone(entries), func(entry election.Entry) bool { return class != nil && !class.IsConcernedBy(entry) })
}

// WordingAtCast returns what the ballot paper says, as far as an intake node knows. Call it after Cast, to tell the member of
// a change that came too late for them to see. Wording would show the claim side when they cast.
func (c *Client) WordingAtCast(ctx context.Context, language string) (*Wording, error) {
	known := c.news.Load()
	changes, _, err := hedge.Do(ctx, c.intakes.pool, rand.IntN(len(c.intakes.urls)), func(node int) ([]election.Entry, error) {
		return c.changesAt(ctx, c.intakes.urls[node])
	})
	if err != nil {
		return nil, fmt.Errorf("ask for changes to the ballot paper: %w", quoted{err})
	}
	if c.Class().ClaimTerms(changes).Changes <= c.terms(known).Changes {
		changes = known.entries
	}
	return c.wording(changes, language), nil
}

// changesAt returns the withdrawals and corrections that an intake node proves.
func (c *connection) changesAt(ctx context.Context, url string) ([]election.Entry, error) {
	body, err := remote.Call(ctx, c.intakes.http, url+"/changes"+strings.Replace(c.classQuery(), "&", "?", 1), nil, boardapi.MaxListSize, hedge.SilenceTime)
	if err != nil {
		return nil, err
	}
	receipts, err := boardapi.ReadList(c.board.Verifier, body, 0)
	if err != nil {
		return nil, err
	}
	changes := make([]election.Entry, len(receipts))
	for i, receipt := range receipts {
		changes[i], err = c.e.Parse(receipt.Entry)
		if err != nil {
			return nil, err
		}
	}
	return changes, nil
}
