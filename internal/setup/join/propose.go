package join

import (
	"context"
	"errors"
	"slices"
	"sync"

	"hustings/internal/party/registrar/importing"
	"hustings/internal/setup"
	"hustings/internal/util/wait"
)

// One registrar's replacement of a code is enough to shut a member out. So a list that changes who is on the roll waits, unstored, for all of them.

// propose returns once every other registrar has accepted the first's list.
func (r *rolling) propose(ctx context.Context, order importing.Order) error {
	for {
		published, err := r.published(ctx)
		if err != nil {
			return err
		}
		roll, err := r.offerOf(order)
		if err != nil {
			return err
		}
		if err := r.client.Propose(ctx, r.id, roll, slices.Min(published) < r.slots); !errors.Is(err, errOutdatedOffer) {
			return err
		}
	}
}

// acceptSent is compareWith for a file from the set-up server. It reports false if the first registrar turns to another list.
func (r *rolling) acceptSent(ctx context.Context, slots importing.SlotFile) (accepted bool, err error) {
	err = r.compareWith(ctx, slots, func(importing.Order) error { return r.awaitStored(ctx, slots) })
	if errors.Is(err, setup.ErrOtherList) {
		r.Say("Nothing is imported yet, since the first registrar now has another list.")
		return false, nil
	}
	return true, err
}

// awaitStored accepts the list of a slot file, and waits until the first registrar has stored it.
func (r *rolling) awaitStored(ctx context.Context, slots importing.SlotFile) error {
	list, err := importing.New(r.book).ListDigest(slots)
	if err != nil {
		return err
	}
	tell := sync.OnceFunc(func() {
		r.Say("Waiting for every registrar to accept this list, before anything is imported. The first one's 'hustings join' must be running.")
	})
	for {
		if stored, err := r.client.AnswerOnList(ctx, r.id, list); err != nil || stored {
			return err
		}
		tell()
		if !wait.Sleep(ctx, askEvery) {
			return context.Cause(ctx)
		}
	}
}
