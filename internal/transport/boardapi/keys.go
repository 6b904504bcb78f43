package boardapi

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/transport/remote"
)

// LostReceiptPath is where a club takes the receipt of a ballot that its log lacks.
const LostReceiptPath = "/lost-receipt"

// Keys returns the joint keys of every class, checked against the parties' own
// signatures and against the log. It fails while the board lacks any.
func (c *Client) Keys(ctx context.Context) (*election.Keys, error) {
	keys, err := c.FirstKeys(ctx)
	if err != nil {
		return nil, err
	}
	return c.KeysInForce(ctx, keys)
}

// FirstKeys is Keys as they were before any restore.
func (c *Client) FirstKeys(ctx context.Context) (*election.Keys, error) {
	kinds, need := c.e.KeyKinds()
	entries, err := c.keyEntries(ctx, "", kinds, need)
	if err != nil {
		return nil, err
	}
	return c.e.KeysFrom(entries)
}

// KeysInForce returns the keys of the set-up as a club's latest restore has changed them. In any other election it asks nothing.
func (c *Client) KeysInForce(ctx context.Context, first *election.Keys) (*election.Keys, error) {
	restore, err := c.LastRestore(ctx)
	if err != nil {
		return nil, err
	}
	if restore == nil {
		return first, nil
	}
	keys, refusal := first.After(restore)
	if refusal != nil {
		return nil, refusal
	}
	return keys, nil
}

// LastRestore returns a club's latest restore, or nil if it has had none. In any other election it asks nothing.
func (c *Client) LastRestore(ctx context.Context) (*election.Restore, error) {
	if !c.e.Has(election.KindRestore) {
		return nil, nil
	}
	restores, err := c.AllEntries(ctx, election.KindRestore)
	if err != nil || len(restores) == 0 {
		return nil, err
	}
	return restores[len(restores)-1].(*election.Restore), nil
}

// ClassKeys returns the keys of the set-up for one class, and downloads nothing of the others. They must not have been made together.
func (c *Client) ClassKeys(ctx context.Context, class int) (*election.Keys, error) {
	kinds, _ := c.e.KeyKinds()
	entries, err := c.keyEntries(ctx, fmt.Sprint("&class=", class), kinds, len(c.e.Issuers)+len(c.e.Mixers))
	if err != nil {
		return nil, err
	}
	return c.e.ClassKeysFrom(entries, class, nil)
}

// A KeysFile is the site's file of one class's keys, where those were made together. Otherwise the file is the Receipts alone.
type KeysFile struct {
	// Receipts is a JSON array, for the issuers' confirmations and the mixers' keys.
	Receipts json.RawMessage `json:"receipts"`
	// Row is the class's election.KeyTable.ProvedRow.
	Row []byte `json:"row"`
}

// ReadKeys checks the site's file of one class's keys.
func ReadKeys(e *election.Election, data []byte, class int) (*election.Keys, error) {
	file := KeysFile{Receipts: data}
	if e.MakesKeysTogether() {
		file.Receipts = nil // Decoding would write over data.
		if err := json.Unmarshal(data, &file); err != nil {
			return nil, err
		}
	}
	receipts, err := ReadList(record.NewVerifier(e), file.Receipts, 0)
	if err != nil {
		return nil, err
	}
	entries := make([][]byte, len(receipts))
	for i, receipt := range receipts {
		entries[i] = receipt.Entry
	}
	return e.ClassKeysFrom(entries, class, file.Row)
}

func (c *Client) keyEntries(ctx context.Context, query string, kinds []election.Kind, need int) (entries [][]byte, err error) {
	for from := int64(0); len(entries) < need; {
		receipts, err := c.list(ctx, query, from, min(need-len(entries), MaxListed), kinds)
		if err != nil {
			return nil, err
		}
		for _, r := range receipts {
			entries = append(entries, r.Entry)
			from = r.Index + 1
		}
	}
	return entries, nil
}

// Proposal returns the roll that the officer can now approve or amend. Nothing proves it,
// but a majority must agree on it, since fewer may all lag, and the board refuses an entry that names a false one.
func (c *Client) Proposal(ctx context.Context) (*election.Proposal, error) {
	const maxSize = 16<<10 + 12*election.MaxClasses
	best, errs := survey[election.Proposal]{
		ask: func(ctx context.Context, replica remote.Peer) (*election.Proposal, error) {
			p := new(election.Proposal)
			if err := remote.CallJSON(ctx, replica, "/proposal", maxSize, statusTimeout, p); err != nil || !p.Fits(c.e) {
				return nil, err
			}
			return p, nil
		},
		compare: func(a, b *election.Proposal) int { return cmp.Compare(a.Size, b.Size) },
		same: func(a, b *election.Proposal) bool {
			return a.Roll == b.Roll && a.Added == b.Added && a.Struck == b.Struck && a.Dropped == b.Dropped && slices.Equal(a.Members, b.Members)
		},
		least: election.Majority(len(c.replicas)),
	}.best(ctx, c.replicas)
	if best == nil {
		return nil, errors.Join(fmt.Errorf("%w alike what the roll is", ErrTooFew), errors.Join(errs...))
	}
	return best, nil
}
