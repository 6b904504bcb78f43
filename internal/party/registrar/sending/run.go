package sending

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/event"
	"hustings/internal/party/registrar/letter"
	"hustings/internal/party/registrar/store"
)

// ErrBeingReplaced is the error of giving out a code that may be about to stop working.
var ErrBeingReplaced = errors.New("the board has not confirmed the replacement of their code, so first run 'hustings roll reissue' for them again")

// A run is the members who are to get something. Others may use the book while it lasts.
type run struct {
	form    *letter.Form
	members registrar.Roster
	// wants says whether a member, as they now stand, is still one of them.
	wants func(registrar.Member) bool
	// last is the number of the last event that members account for, and 0 if they were named.
	last int64
	// touched says which slots have had a later one.
	touched []bool
	// repeated is the event with which the last mailing to everyone again began.
	repeated event.Event
	resumed  bool
	// held is the number of members who were left out because they are in doubt.
	held int
	turn io.Closer
}

func (r *run) end() {
	r.members.Drop()
	if r.turn != nil {
		_ = r.turn.Close() // The lock ends with the process in any case.
	}
}

// begin reads the board, and starts a run for the members who have the given ids. With none, it takes
// the turn for a job, and finds the members who want it.
func (b *Sender) begin(ctx context.Context, job string, ids []string, o letter.Options, wants func(registrar.Member) bool) (*run, error) {
	form, err := b.Form(ctx, o)
	if err != nil {
		return nil, err
	}
	if err := b.SettleAsRead(ctx); err != nil {
		b.WarnOf(err) // The other members need their codes all the same.
	}
	if len(ids) > 0 {
		list, err := b.FindAll(ids)
		for _, m := range list {
			if !canBeNamed(m) {
				return nil, m.Unfit()
			} else if m.IsBeingReplaced() && m.State != registrar.Claimed {
				return nil, fmt.Errorf("member %q: %w", m.ID(), ErrBeingReplaced)
			} else if m.Sent.IsUnconfirmed {
				return nil, fmt.Errorf("member %q is sent nothing, since %s", m.ID(), registrar.WhyUnconfirmed)
			}
		}
		return &run{form: form, members: registrar.RosterOf(list), wants: canBeNamed}, err
	}
	turn, err := b.TakeTurn(job)
	if err != nil {
		return nil, err
	}
	r := &run{form: form, wants: func(m registrar.Member) bool { return wants(m) && !m.InDoubt() }, turn: turn}
	var doubtful []registrar.Member
	keep := func(m registrar.Member) bool {
		if m.InDoubt() && wants(m) {
			doubtful = append(doubtful, m)
		}
		return r.wants(m)
	}
	list, l, err := b.Gather(keep, mailRank)
	if err != nil {
		return nil, errors.Join(err, turn.Close())
	}
	for _, m := range registrar.InOrder(doubtful) {
		b.WarnOf(fmt.Errorf("member %q (%s) is left out, since %s", m.ID(), m.Member().Describe(), m.Doubt()))
	}
	r.members = list
	r.last = l.Last
	r.touched = make([]bool, b.View().Size)
	r.repeated = l.Repeated
	r.held = len(doubtful)
	// A reminder takes a code only to an address that has it.
	if job == registrar.Reminding || list.Len() == 0 {
		return r, nil
	}
	if err := b.CheckVouched(); err != nil {
		r.end()
		return nil, err
	}
	return r, nil
}

// canBeNamed reports whether a member may be sent their code on request. One who has claimed needs it to finish their vote.
func canBeNamed(m registrar.Member) bool { return m.State.CanVote() || m.State == registrar.Claimed }

// noteFirst returns those of a run's next members who are still to get something, as they now stand. It stores the event
// that note gives for each, in a write that fails if they have changed. Nothing with a code may leave before that.
func (b *Sender) noteFirst(ctx context.Context, r *run, next []registrar.Member, note func(registrar.Member) event.Event) (noted []registrar.Member, err error) {
	for part := range slices.Chunk(next, notedAtOnce) {
		part, err = b.notePart(ctx, r, part, note)
		if err != nil {
			return nil, err
		}
		noted = append(noted, part...)
	}
	return noted, nil
}

// notedAtOnce is few enough members to hold up no other writer.
const notedAtOnce = 2000

func (b *Sender) notePart(ctx context.Context, r *run, part []registrar.Member, note func(registrar.Member) event.Event) ([]registrar.Member, error) {
	isStale, err := b.findTouched(r)
	if err != nil {
		return nil, err
	}
	for ; ctx.Err() == nil; isStale = anyone {
		part, err = b.refresh(ctx, r, part, isStale)
		if err != nil || len(part) == 0 {
			return nil, err
		}
		replaced, err := b.replaceQuoted(ctx, part)
		if err != nil {
			return nil, err
		} else if replaced > 0 {
			continue
		}
		var change store.Change
		for _, m := range part {
			change.Expected = append(change.Expected, m.Row)
			change.Events = append(change.Events, note(m))
		}
		if err := b.DB.Write(change); !errors.Is(err, store.ErrChanged) {
			return part, err
		}
	}
	return nil, context.Cause(ctx)
}

func anyone(registrar.Member) bool { return true }

// findTouched returns a test of whether anything may have been done for a member since a run began.
func (b *Sender) findTouched(r *run) (func(registrar.Member) bool, error) {
	if r.turn == nil {
		return anyone, nil
	}
	err := b.DB.EventsAfter(r.last, func(e event.Event) {
		r.last = e.N
		if e.Slot != event.NoSlot && e.Slot < len(r.touched) {
			r.touched[e.Slot] = true
		}
	})
	return func(m registrar.Member) bool { return r.touched[m.Slot] || m.IsQuoted() }, err
}

// refresh reads the stale ones among some members again, and returns those whom the run still wants.
func (b *Sender) refresh(ctx context.Context, r *run, part []registrar.Member, isStale func(registrar.Member) bool) (fresh []registrar.Member, err error) {
	for _, m := range part {
		if isStale(m) {
			m, err = b.lookAgain(ctx, m)
			if err != nil {
				return nil, err
			}
		}
		if r.wants(m) {
			fresh = append(fresh, m)
		}
	}
	return fresh, nil
}

// lookAgain returns a member as they now stand. It reads the board
// if another process has struck the member out or reissued their code.
func (b *Sender) lookAgain(ctx context.Context, was registrar.Member) (registrar.Member, error) {
	m, events, err := b.Find(was.ID())
	if err != nil {
		return m, err
	}
	behind := slices.ContainsFunc(events, func(e event.Event) bool {
		kind := e.Kind
		return (kind == event.Reissued || kind == event.Recalled || kind == event.PaperCancelled) && e.Number > m.CodeVersion || kind == event.StruckOut && m.State.IsMailedUnasked()
	})
	if behind {
		err = b.Sync(ctx)
	}
	return b.View().Member(m.Entry, m.Sent), err
}

// mailRank puts the members whose mail may be put off again behind the others, whom they could hold up.
func mailRank(m registrar.Member) uint8 { return m.Sent.Deferrals + uint8(m.Sent.LastTry) }
