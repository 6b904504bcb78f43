package importing

import (
	"context"
	"errors"

	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/event"
	"hustings/internal/party/registrar/store"
)

// Addresses are where a member is reached.
type Addresses struct{ Email, Postal string }

// Edit is a member's addresses as a clerk was shown them, and as the clerk left them.
type Edit struct {
	Shown, Typed Addresses
	// Paper is what the clerk says of one that went to an address which changes.
	Paper PaperChoice
}

// ErrVoidsEnvelope is the error of a correction that would cancel a recorded envelope, unless the clerk has chosen so.
var ErrVoidsEnvelope = errors.New("an envelope has come with the return code that went to the old address")

// Over returns the present addresses with each that the clerk has changed in its place.
// stale says that someone else has changed one of those since it was shown.
func (e Edit) Over(present Addresses) (merged Addresses, stale bool) {
	merge := func(shown, typed, present string) string {
		if typed == shown {
			return present
		}
		stale = stale || present != shown
		return typed
	}
	merged = Addresses{merge(e.Shown.Email, e.Typed.Email, present.Email), merge(e.Shown.Postal, e.Typed.Postal, present.Postal)}
	return merged, stale
}

// PlanCorrection returns no edit if it fails, or if nothing changes.
func (b *Importer) PlanCorrection(ctx context.Context, id string, typed Edit) (*edit, registrar.Member, error) {
	e, err := b.beginEdit(ctx, event.ByCorrection, typed.Paper)
	if err != nil {
		return nil, registrar.Member{}, err
	}
	e.vouched = registrar.Changes{Email: true, Address: true}
	m, history, err := b.Find(id)
	if err != nil {
		return nil, m, err
	}
	was := m.Member()
	merged, stale := typed.Over(Addresses{was.Email, was.Address})
	now, err := was.Readdressed(merged.Email, merged.Postal)
	if err != nil || now == was {
		return nil, m, err
	} else if stale {
		return nil, m, store.ErrChanged
	}
	if err := e.earlier.CheckCorrectable(m.ID()); err != nil {
		return nil, m, err
	}
	e.update(m.Entry, now.Row(), history)
	if err := e.checkInTime(); err != nil {
		return nil, m, err
	}
	if e.Voided > 0 && typed.Paper != CancelPapers {
		return nil, m, ErrVoidsEnvelope
	}
	return e, m, nil
}
