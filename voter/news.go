package voter

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"

	"hustings/internal/protocol/election"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/hedge"
	"hustings/internal/transport/remote"
)

// ErrChanged stops a vote whose ballot paper is no longer the one that the member saw.
var ErrChanged = errors.New("your ballot has changed since you began: a candidate has withdrawn, or a text was corrected")

// news is the longest list of entries about the poll that the nodes have proved, and the terms that it gives a claim.
type news struct {
	entries []election.Entry
	terms   election.ClaimTerms
	// history is the salt of the club's restore after which they were read, if there is one.
	history election.Salt
}

// note keeps a proved list unless a longer one is known, so that a node which lags cannot take the poll back.
func (c *connection) note(entries []election.Entry) *news {
	for {
		known := c.news.Load()
		if len(entries) < len(known.entries) {
			return known
		}
		heard := &news{entries, c.e.ClaimTerms(entries), known.history}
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
		if !slices.Contains(boardapi.PollKinds, entries[i].Kind()) {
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
func (s shownPaper) differs(e *election.Election, entries []election.Entry) bool {
	return s.wording != nil && !reflect.DeepEqual(e.Wording(entries, s.language), s.wording)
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
	if c.e.ClaimTerms(changes).Changes <= known.terms.Changes {
		changes = known.entries
	}
	return c.e.Wording(changes, language), nil
}

// changesAt returns the withdrawals and corrections that an intake node proves.
func (c *connection) changesAt(ctx context.Context, url string) ([]election.Entry, error) {
	body, err := remote.Call(ctx, c.intakes.http, url+"/changes", nil, boardapi.MaxListSize, hedge.SilenceTime)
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
