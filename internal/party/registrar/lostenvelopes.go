package registrar

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"hustings/internal/party/registrar/paper"
	"hustings/internal/party/registrar/store"
	"hustings/internal/protocol/election"
	"hustings/internal/util/durable"
)

// This file makes good the envelopes that an old copy of a book lacks. See journal/lost-paper-votes.md.

// HasAllEnvelopes fails unless the book has every envelope that its desk has numbered. The error may hold a store.LackingError.
func (b *Book) HasAllEnvelopes() error {
	if b.db == nil {
		return errEmpty
	}
	return withRemedy(b.db.CheckEnvelopes())
}

func withRemedy(err error) error {
	switch {
	case errors.Is(err, store.ErrUncounted):
		return fmt.Errorf("%w, since it was restored: the registrar must find the highest number on one, and give that, or 0, to 'hustings paper numbered'", err)
	case errors.As(err, new(store.LackingError)):
		return fmt.Errorf("%w: record each again at the desk, with its number. If one cannot be found, the registrar gives its number to 'hustings paper write-off'", err)
	}
	return err
}

// CountEnvelopes gives a restored registrar the highest number that its desk has written on an envelope.
func (b *Book) CountEnvelopes(highest int) error {
	if b.db == nil {
		return errEmpty
	}
	if most := 10 * b.Len(); highest < 0 || highest > most {
		return fmt.Errorf("the number must be from 0 to %d, which is ten envelopes for each member", most)
	}
	stands, err := b.db.CountEnvelopes(highest)
	if err == nil && stands != highest {
		return fmt.Errorf("the highest number is already known to be %d", stands)
	}
	return err
}

// ForgetEnvelopeCount is for a key folder that may itself be an old copy. The registrar must then count the envelopes, and agree to any papers again.
func ForgetEnvelopeCount(keyDir string, e *election.Election) error {
	return errors.Join(paper.DropHeld(e, keyDir), durable.Shred(filepath.Join(countsIn(keyDir, e), store.EnvelopeCountFile)))
}

// RecordEnvelopeAgain is RecordEnvelope for one whose number the book lacks. It takes it even if it can no longer count.
func (b *Book) RecordEnvelopeAgain(number int, typed []string, form string) (stored int, isNew bool, err error) {
	typed, err = b.presentCodes(typed)
	if err != nil {
		return 0, false, err
	}
	return b.addEnvelope(store.Envelope{N: number, Form: form}, typed, func() error { return b.checkLacking([]int{number}) })
}

// WriteOff gives up envelopes that the book lacks, and that nobody can find.
func (b *Book) WriteOff(numbers []int) error {
	if err := b.checkLacking(numbers); err != nil {
		return err
	}
	return b.db.WriteOff(slices.Compact(slices.Sorted(slices.Values(numbers))))
}

func (b *Book) checkLacking(numbers []int) error {
	err := b.HasAllEnvelopes()
	lacking, lacksSome := errors.AsType[store.LackingError](err)
	if err != nil && !lacksSome {
		return err
	}
	for _, number := range numbers {
		if _, found := slices.BinarySearch(lacking, number); !found {
			return fmt.Errorf("envelope %d is not one that the roll lacks", number)
		}
	}
	return nil
}
