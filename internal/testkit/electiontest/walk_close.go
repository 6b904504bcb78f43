package electiontest

import "hustings/internal/protocol/election"

// This file holds a Walk's stamps and reports, and the steps that those call for.

// advanceClose offers the step that is due, or a round of reports. Now and then it offers a step that may not be due.
func (w *Walk) advanceClose() {
	deadline := w.State.Summary().Deadline
	switch due := w.State.Due().Entry; {
	case due != nil && !w.oneIn(4):
		w.offer(due)
	case w.oneIn(5):
		w.offer(pick[election.Entry](w, &election.LastCall{Deadline: deadline}, &election.Close{Deadline: deadline}, &election.Postpone{Deadline: deadline + 70}))
	case w.oneIn(60):
		w.offer(pick[election.Entry](w, &election.End{Deadline: deadline}, &election.ReplicaEnd{End: election.End{Deadline: deadline}}))
	default:
		w.report()
	}
}

func (w *Walk) report() {
	schedule := w.State.Schedule()
	w.clock += pick[int64](w, 1, 2000, reportStep, reportStep, reportStep, reportStep)
	if w.oneIn(40) {
		w.clock += pick[int64](w, 1, 60_000)
	}
	start := (schedule.Closing - pick[int64](w, 1, 20)) * 1000
	fresh := w.clock < start-20_000
	if fresh {
		w.clock = start
	}
	round := election.Report{At: w.clock, Open: !w.oneIn(25), Works: !w.oneIn(50), Empty: w.oneIn(8), Fresh: fresh && !w.oneIn(3)}
	for replica := range w.Replicas {
		report := round
		report.Replica = replica
		w.offerRaw(w.signed(w.Encode(&report)))
	}
	if w.oneIn(20) {
		w.offer(&election.Report{At: w.clock + pick[int64](w, -9000, 9000), Open: true, Works: true, Empty: true})
	}
}

// stamp returns a stamp for some codes. It may be late, or for other codes or another slot.
func (w *Walk) stamp(codes []election.Code) *election.Stamp {
	arrival, err := w.NewArrival(codes)
	w.check(err)
	if w.oneIn(8) {
		other, err := w.NewArrival(w.Codes(w.slot()))
		w.check(err)
		arrival = pick(w, election.Arrival{Slot: arrival.Slot, Proof: other.Proof}, election.Arrival{Slot: other.Slot, Proof: arrival.Proof})
	}
	issuer, schedule := w.IntN(len(w.Issuers)), w.State.Schedule()
	second := pick(w, schedule.Closing, schedule.Closing, schedule.Cutoff()-1, schedule.Cutoff())
	return w.NewStamp(arrival, issuer, second, w.Key(election.Issuer, issuer).Signing())
}
