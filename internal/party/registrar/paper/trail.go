package paper

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/util/wait"
)

// The errors of a step that comes at the wrong time.
var (
	ErrNoPaper   = errors.New("this election takes no paper ballots")
	ErrPollOpen  = errors.New("the poll has not closed, so members can still vote online")
	ErrPublished = errors.New("the papers have been published")
	ErrGivenUp   = errors.New("the papers were not on the record by their deadline, so they have been given up, and the result is incomplete")
	ErrMarked    = errors.New("an envelope of its member has been marked already")
)

// trail is what the log of a closed poll says of its paper ballots.
type trail struct {
	election.PaperTrail
	e *election.Election
	// marks and attests count each registrar's entries.
	marks, attests [election.MaxRegistrars]int
	listings       map[int]listing // by slot
	// published says that the log has some papers, which are then those that every registrar attested.
	published bool
}

// A listing has a bit for each registrar who has listed a slot, and the index of the last.
type listing struct{ by, last uint8 }

func (l listing) has(registrar int) bool { return l.by>>registrar&1 == 1 }

func (l listing) with(registrar int) listing {
	if l.has(registrar) {
		return l
	}
	return listing{l.by | 1<<registrar, uint8(registrar)}
}

func (t *trail) isMark(l listing) bool { return int(l.by) == 1<<len(t.e.Registrars)-1 }

// IsMarked also takes the negative slot of an envelope whose codes cannot be read.
func (t *trail) IsMarked(slot int) bool { return t.isMark(t.listings[slot]) }

func registrarAt(index int) election.Party {
	return election.Party{Role: election.Registrar, Index: index}
}

func readTrail(ctx context.Context, id *node.Identity) (*trail, error) {
	return readKinds(ctx, id, election.KindMarks, election.KindAttest)
}

// readKinds is readTrail for a caller that can do without the marks or the attestations.
func readKinds(ctx context.Context, id *node.Identity, kinds ...election.Kind) (*trail, error) {
	if !id.Election.TakesPaper() {
		return nil, ErrNoPaper
	}
	kinds = append(kinds, election.KindClose, election.KindPapers, election.KindUnseal)
	if id.Election.Has(election.KindRegistrarPapers) {
		kinds = append(kinds, election.KindRegistrarPapers)
	}
	entries, err := id.Board.AllEntries(ctx, kinds...)
	if err != nil {
		return nil, err
	}
	if len(entries) == 0 || entries[0].Kind() != election.KindClose {
		return nil, ErrPollOpen
	}
	t := &trail{PaperTrail: id.Election.NewPaperTrail(entries[1:]), e: id.Election, listings: map[int]listing{}}
	if t.IsGivenUp() {
		return nil, ErrGivenUp
	}
	for _, entry := range entries {
		switch entry := entry.(type) {
		case *election.Marks:
			t.marks[entry.Registrar]++
			for _, slot := range entry.Slots {
				t.listings[slot] = t.listings[slot].with(entry.Registrar)
			}
		case *election.Attest:
			t.attests[entry.Registrar]++
		case *election.Papers:
			t.published = true
		}
	}
	return t, nil
}

// awaitTrail reads the trail until it shows an entry for which the caller has a receipt.
func awaitTrail(ctx context.Context, id *node.Identity, shows func(*trail) bool) (*trail, error) {
	for {
		t, err := readTrail(ctx, id)
		if err == nil && shows(t) || errors.Is(err, ErrGivenUp) {
			return t, err
		}
		if !wait.Sleep(ctx, 100*time.Millisecond) {
			return nil, errors.Join(fmt.Errorf("the board does not yet show what it has taken, so give this command again: %w", context.Cause(ctx)), err)
		}
	}
}

// CheckInTime refuses an envelope for a slot once the log shows that it can no longer be opened.
func CheckInTime(ctx context.Context, id *node.Identity, slot int) error {
	switch t, err := readKinds(ctx, id, election.KindMarks); {
	case errors.Is(err, ErrPollOpen):
		return nil
	case err != nil:
		return err
	case t.published:
		return ErrPublished
	case t.IsMarked(slot):
		return ErrMarked
	}
	return nil
}

// CountMarks returns the number of marked envelopes, while their papers can be keyed.
func CountMarks(ctx context.Context, id *node.Identity) (int, error) {
	t, err := readKinds(ctx, id, election.KindMarks)
	if err != nil {
		return 0, err
	}
	if t.published {
		return 0, ErrPublished
	}
	return t.Marked(), nil
}

func postAll[E election.Entry](ctx context.Context, id *node.Identity, entries ...E) error {
	for _, entry := range entries {
		_, err := id.Board.Submit(ctx, id.Sign(entry))
		if refusal, refused := errors.AsType[*election.Refusal](err); refused && refusal.Reason == election.TooLate {
			return whyTooLate(ctx, id)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// whyTooLate tells papers that are published from papers that are given up.
func whyTooLate(ctx context.Context, id *node.Identity) error {
	_, err := awaitTrail(ctx, id, func(t *trail) bool { return t.published })
	return cmp.Or(err, ErrPublished)
}

// IsOver reports whether an error says that no paper can count any more.
func IsOver(err error) bool { return errors.Is(err, ErrPublished) || errors.Is(err, ErrGivenUp) }
