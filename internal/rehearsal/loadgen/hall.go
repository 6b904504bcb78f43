package loadgen

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/rehearsal/history"
	"hustings/internal/rehearsal/workload"
	"hustings/internal/util/wait"
	"hustings/voter"
)

// A Hall runs one machine's share of the members at a meeting. Each has a device, which keeps its own connections from round to round.
type Hall struct {
	// Generator is for the meeting itself, and needs no ClientOf or History.
	*Generator
	// Meetings has one for each class.
	Meetings []*voter.Meeting
	// Slots gives the slot that the registrars drew for each of the workload's. It is nil if the two need not differ.
	Slots []int

	start time.Time
	seats map[int]*seat
}

// A seat is one member's device.
type seat struct {
	// intake is the node that it tries first.
	intake int
	// shown holds the last rounds that it has shown.
	shown wait.Value[[]sighting]
}

type sighting struct {
	voter.Round
	at time.Time
}

// A Put is a round as the chair has opened it. Its times count from the start.
type Put struct {
	// Index is its place among the workload's rounds, which a repeat shares.
	Index int
	// Pressed is when the chair pressed Put.
	Pressed, Opened time.Duration
	Manifest        []byte
}

// Admit has each member of a share check in at their moment after start. Their devices last until the context that it returns ends,
// which is with ctx, or with ErrBehind.
func (h *Hall) Admit(ctx context.Context, share Share, start time.Time) context.Context {
	ctx, h.stop = context.WithCancelCause(ctx)
	h.start, h.seats = start, map[int]*seat{}
	for a := range h.Workload.CheckIns() {
		if a.Number%share.Shards != share.Shard {
			continue
		}
		first := h.Workload.Choose(a, len(h.Election.Issuers), len(h.Election.Intakes))
		s := &seat{intake: first.Intake}
		h.seats[a.Number] = s
		time.AfterFunc(time.Until(start.Add(a.At)), func() { h.follow(ctx, a, s, first.Issuer) })
	}
	return ctx
}

func (h *Hall) follow(ctx context.Context, a workload.Arrival, s *seat, issuer int) {
	d := h.newDevice(ctx, a)
	defer d.leave()
	if h.isNewDevice(a.Number) && d.followLink() != nil {
		return
	}
	for round := range h.Meetings[a.Class].Follow(d.ctx, d.http, issuer) {
		s.shown.Update(func(before []sighting) []sighting {
			return append(slices.Clone(before[max(0, len(before)-1):]), sighting{round, time.Now()})
		})
	}
	<-ctx.Done() // A vote may still be under way.
}

// Vote has each member who is present act in a round, and returns when all are done. If ctx ends, those under way are recorded as unanswered.
func (h *Hall) Vote(ctx context.Context, put Put, lines *history.Writer[history.Voter]) error {
	e, err := election.Load(put.Manifest, true)
	if err != nil {
		return err
	}
	round := &Generator{Election: e, Workload: h.Workload.Round(put.Index), Registrars: h.Registrars, stop: h.stop}
	var visits sync.WaitGroup
	for checkIn, a := range h.Workload.Turnout(put.Index, put.Opened) {
		s := h.seats[a.Number]
		if s == nil {
			continue
		}
		if h.Slots != nil {
			a.Slot = h.Slots[a.Slot]
		}
		visits.Go(func() {
			v := round.newVisit(ctx, a, h.start.Add(a.At))
			v.Intake = s.intake
			if shown := v.attend(s); checkIn.At <= put.Pressed {
				v.record.Shown = history.MillisOf(shown.Sub(h.start) - put.Pressed)
			}
			lines.Add(v.record)
		})
	}
	visits.Wait()
	return nil
}

// attend claims at a random moment after the device has shown the round, or at once on Cast. It returns when that was shown, or was given up.
func (v *visit) attend(s *seat) time.Time {
	isThis := func(s sighting) bool { return s.Number == v.Election.Round.Number }
	shown, ok := s.shown.Until(v.ctx, func(shown []sighting) bool { return slices.ContainsFunc(shown, isThis) })
	if !ok {
		v.noteClaim(history.Claim{Exchange: history.Exchange{Answer: history.Unanswered}})
		return time.Now()
	}
	seen := shown[slices.IndexFunc(shown, isThis)]
	if seen.Client.Election().ID != v.Election.ID {
		v.stop(fmt.Errorf("voter %d was shown another round %d than the chair put", v.Number, seen.Number))
		return seen.at
	}
	v.Client, v.Issuer = seen.Client, seen.Issuer
	wait.Sleep(v.ctx, min(time.Until(seen.at.Add(rand.N(seen.Spread+1))), time.Until(v.moment)))
	v.run()
	return seen.at
}
