package audit

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/relay"
	"hustings/internal/protocol/verifier"
)

// This file is about the lists between partners, which a verified record may lack.

// checkEveryLink has the verifier check each partner's proof alone, if its middle list can be had.
// That includes the partners whose shuffles were left outside the chain.
func (c *checker) checkEveryLink(ctx context.Context, mix *verifier.Verifier, status verifier.Status) error {
	for i, box := range status.Boxes {
		for _, list := range election.MiddleLists(box.Entries) {
			// A malformed list is there, and shows its authors' fault.
			switch err := c.copy.obtain(ctx, list); {
			case err == nil || errors.Is(err, chunk.ErrMalformed):
				mix.Boxes[i].CheckAlone(list)
			case !errors.Is(err, chunk.ErrMissing) && !errors.Is(err, relay.ErrUnsupplied):
				return err
			}
		}
	}
	_, err := mix.Wait(ctx, func(s verifier.Status) bool { return s.Settled })
	return err
}

func (f *folder) obtain(ctx context.Context, list election.Blob) error {
	r, err := chunk.Open(ctx, f, list)
	if err == nil && slices.ContainsFunc(r.Hashes, func(h election.Hash) bool { return !f.has(h) }) {
		return chunk.ErrMissing
	}
	return err
}

func (f *folder) has(h election.Hash) bool { return f.files["chunk/"+h.String()] }

func (r *remote) obtain(ctx context.Context, list election.Blob) error {
	return r.Limit(standstill).Fetch(ctx, list) // Even a follower gives up on this list in the end.
}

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

func (r *Report) writeLinks(out io.Writer) {
	if r.LinksChecked == nil || !r.OK {
		return
	}
	fmt.Fprintf(out, "\n%d of %d shuffles have passed alone, each against its own two lists.\n", *r.LinksChecked, len(r.Chain))
	for _, link := range r.Chain {
		if !link.Alone && !slices.ContainsFunc(r.Rejected, func(f *Finding) bool { return *f.Entry == link.Entry }) {
			fmt.Fprintf(out, "Unfinished: this copy lacks the list between %s and its partner in box %d. Their pair is proved, so the count stands.\n", link.Party, link.Box)
		}
	}
}
