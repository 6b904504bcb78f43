package record

import (
	"context"
	"errors"
	"fmt"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/util/parallel"
)

// Keys returns the joint keys of every class, checked against the parties' own
// signatures and against the log. It fails while the board lacks any.
func (c *Client) Keys(ctx context.Context) (*election.Keys, error) {
	entries, err := c.keyEntries(ctx, "", len(c.e.Classes))
	if err != nil {
		return nil, err
	}
	return c.e.KeysFrom(entries)
}

// ClassKeys is Keys for one class, and downloads nothing of the others.
func (c *Client) ClassKeys(ctx context.Context, class int) (*election.Keys, error) {
	entries, err := c.keyEntries(ctx, fmt.Sprint("&class=", class), 1)
	if err != nil {
		return nil, err
	}
	return c.e.KeysFrom(entries, class)
}

func (c *Client) keyEntries(ctx context.Context, query string, classes int) (entries [][]byte, err error) {
	kinds, need := []election.Kind{election.KindConfirm, election.KindMixerKey}, classes*len(c.e.Issuers)+len(c.e.Mixers)
	for from := int64(0); len(entries) < need; {
		receipts, err := c.list(ctx, query, from, min(need-len(entries), MaxListed), kinds)
		if err != nil {
			return nil, err
		}
		for _, r := range receipts {
			entries, from = append(entries, r.Entry), r.Index+1
		}
	}
	return entries, nil
}

// Proposal returns the roll that the most advanced replica has for the officer to
// approve or amend. Nothing proves it, but the board refuses an entry that names a false one.
func (c *Client) Proposal(ctx context.Context) (best *election.Proposal, err error) {
	const maxSize = 16 << 10
	proposals, errs := parallel.Map(c.replicas, func(replica chunk.Peer) (p election.Proposal, err error) {
		err = callJSON(ctx, replica, "/proposal", maxSize, statusTimeout, &p)
		return p, err
	})
	for i := range proposals {
		if p := &proposals[i]; errs[i] == nil && p.Fits(c.e) && (best == nil || p.Size > best.Size) {
			best = p
		}
	}
	if best == nil {
		return nil, errors.Join(errors.New("no replica says what the roll is"), errors.Join(errs...))
	}
	return best, nil
}
