package boardapi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/transport/hedge"
)

// ReadList checks a JSON array of at most MaxListed receipts, whose indexes must rise from some index on.
func ReadList(v *record.Verifier, data []byte, from int64) (receipts []*record.Receipt, err error) {
	// An item takes more memory than its bytes. Those that an array has no room for are not decoded.
	var texts [MaxListed + 1]*string
	if err := json.Unmarshal(data, &texts); err != nil {
		return nil, err
	}
	if texts[MaxListed] != nil {
		return nil, fmt.Errorf("the list has more than %d receipts", MaxListed)
	}
	for _, text := range texts[:slices.Index(texts[:], nil)] {
		r, err := v.Receipt([]byte(*text))
		if err != nil {
			return nil, err
		}
		if r.Index < from {
			return nil, fmt.Errorf("the list has entry %d, which was not asked for", r.Index)
		}
		receipts = append(receipts, r)
		from = r.Index + 1
	}
	return receipts, nil
}

// AllEntries returns every entry of the given kinds, in the log's order. A replica cannot prove that it has
// left none out. So AllEntries takes the longest list of a majority, and fails if fewer answer.
func (c *Client) AllEntries(ctx context.Context, kinds ...election.Kind) ([]election.Entry, error) {
	return c.longest(ctx, c.Majority, kinds)
}

// ErrTooFew is the error of a listing that may succeed once more replicas are back.
var ErrTooFew = errors.New("too few replicas answer")

// AnyEntries is AllEntries, but makes do with one answer. The caller may act on what it finds, and not on what it misses.
func (c *Client) AnyEntries(ctx context.Context, kinds ...election.Kind) ([]election.Entry, error) {
	return c.longest(ctx, 1, kinds)
}

// longest is AllEntries, for a caller that needs the answers of at least so many replicas.
func (c *Client) longest(ctx context.Context, least int, kinds []election.Kind) (longest []election.Entry, err error) {
	type answer struct {
		entries []election.Entry
		err     error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan answer, len(c.replicas))
	for i := range c.replicas {
		go func() {
			entries, err := c.only(i).readPages(ctx, kinds)
			answers <- answer{entries, err}
		}()
	}
	var errs []error
	for good := 0; good < c.Majority && good+len(errs) < len(c.replicas); {
		a := <-answers
		if a.err != nil {
			errs = append(errs, a.err)
		} else {
			good++
			if len(a.entries) > len(longest) {
				longest = a.entries
			}
		}
	}
	if len(c.replicas)-len(errs) < least {
		return nil, fmt.Errorf("%w, since %d must: %w", ErrTooFew, least, errors.Join(errs...))
	}
	return longest, nil
}

// WithQuery returns a client that only reads, and adds to each request for a list some fields, each after an ampersand.
func (c *Client) WithQuery(query string) *Client {
	return &Client{Verifier: c.Verifier, Home: c.Home, Majority: c.Majority, e: c.e, replicas: c.replicas, pool: c.pool, classQuery: query}
}

// only returns a client that reads from one replica alone.
func (c *Client) only(replica int) *Client {
	return &Client{
		Verifier: c.Verifier, Majority: c.Majority, e: c.e, classQuery: c.classQuery,
		replicas: c.replicas[replica : replica+1], pool: hedge.NewPool(1, time.Second, time.Second),
	}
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
			entries = append(entries, entry)
			from = r.Index + 1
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
