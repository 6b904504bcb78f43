package checker

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/verifier"
)

// This file is about the lists between partners, which a verified record may lack.

// checkEveryLink has the verifier check each partner's proof alone, if its middle list can be had.
// That includes the partners whose shuffles were left outside the chain.
func (c *checker) checkEveryLink(ctx context.Context, mix *verifier.Verifier, status verifier.Status) error {
	for i, stack := range status.Stacks {
		for _, list := range election.MiddleLists(stack.Entries) {
			// A malformed list is there, and shows its authors' fault.
			switch err := c.copy.Obtain(ctx, list); {
			case err == nil || errors.Is(err, chunk.ErrMalformed):
				mix.Stacks()[i].CheckAlone(list)
			case !errors.Is(err, chunk.ErrMissing):
				return err
			}
		}
	}
	_, err := mix.Wait(ctx, func(s verifier.Status) bool { return s.Settled })
	return err
}

func (f *folder) Obtain(ctx context.Context, list election.Blob) error {
	r, err := chunk.Open(ctx, f, list)
	if err == nil && slices.ContainsFunc(r.Hashes, func(h election.Hash) bool { return !f.has(h) }) {
		return chunk.ErrMissing
	}
	return err
}

func (f *folder) has(h election.Hash) bool { return f.files["chunk/"+h.String()] }

// middleChunks returns the chunks of middle lists that the folder has, and that it can account for.
func (f *folder) middleChunks(ctx context.Context, notices []election.Notice) ([]election.Hash, error) {
	indexed := slices.DeleteFunc(election.MiddleLists(notices), func(list election.Blob) bool { return !f.has(list.Index) })
	hashes, err := chunk.Named(ctx, f, indexed)
	return slices.DeleteFunc(hashes, func(h election.Hash) bool { return !f.has(h) }), err
}

// countLinks notes how many links have passed alone.
func (r *Report) countLinks() {
	r.LinksChecked = new(len(slices.DeleteFunc(slices.Clone(r.Chain), func(l Link) bool { return !l.Alone })))
}

// MixCaveats says which shuffles of a verified record have passed only as half of a pair, and why. Only version 3 has pairs.
func (r *Report) MixCaveats() (sentences []string) {
	for _, link := range r.Chain {
		if link.Alone {
			continue
		}
		why := "is missing from this copy"
		if slices.ContainsFunc(r.Rejected, func(f *Finding) bool { return *f.Entry == link.Entry }) {
			why = "is false"
		} else if r.LinksChecked == nil {
			why = "was not checked"
		}
		sentences = append(sentences, fmt.Sprintf("The list between %s and its partner in box %d %s, so that mixer's own shuffle is not proved. Their pair is proved, so the count stands.",
			link.Party, link.Box, why))
	}
	return sentences
}
