package boardapi

import (
	"context"
	"errors"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/util/hedge"
)

// AllEntries returns every entry of the given kinds, in the log's order. A replica
// cannot prove that it has left none out. So AllEntries waits for the answers of a
// majority, or of all that answer if those are fewer, and takes the longest.
func (c *Client) AllEntries(ctx context.Context, kinds ...election.Kind) (longest []election.Entry, err error) {
	type answer struct {
		entries []election.Entry
		err     error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan answer, len(c.replicas))
	for i := range c.replicas {
		go func() {
			one := &Client{Verifier: c.Verifier, e: c.e, replicas: c.replicas[i : i+1], pool: hedge.NewPool(1, time.Second, time.Second)}
			entries, err := one.readPages(ctx, kinds)
			answers <- answer{entries, err}
		}()
	}
	var errs []error
	for good := 0; good < election.Majority(len(c.replicas)) && good+len(errs) < len(c.replicas); {
		a := <-answers
		if a.err != nil {
			errs = append(errs, a.err)
		} else if good++; len(a.entries) > len(longest) {
			longest = a.entries
		}
	}
	if len(errs) == len(c.replicas) {
		return nil, errors.Join(errs...)
	}
	return longest, nil
}

func (c *Client) readPages(ctx context.Context, kinds []election.Kind) (entries []election.Entry, err error) {
	for from, more := int64(0), true; more; {
		receipts, err := c.Entries(ctx, from, 0, kinds...)
		if err != nil {
			return nil, err
		}
		for _, r := range receipts {
			entry, err := c.e.Authenticate(r.Entry)
			if err != nil {
				return nil, err
			}
			entries, from = append(entries, entry), r.Index+1
		}
		more = len(receipts) == MaxListed
	}
	return entries, nil
}

// Wording returns what the ballot paper now says in a language, after the officer's
// withdrawals and corrections.
func (c *Client) Wording(ctx context.Context, language string) (*election.Wording, error) {
	if !c.e.Has(election.KindCorrect) {
		return c.e.Wording(nil, language), nil
	}
	changes, err := c.AllEntries(ctx, election.KindWithdraw, election.KindCorrect)
	if err != nil {
		return nil, err
	}
	return c.e.Wording(changes, language), nil
}
