package electiontest

import (
	"hustings/internal/crypto/group"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
)

// reportStep is the longest time between two reports that is no break, in milliseconds.
const reportStep = 5000

// Stamp returns an issuer's stamp for a slot's first codes. It posts nothing.
func (p *Poll) Stamp(slot, issuer int, second int64) *election.Stamp {
	p.t.Helper()
	arrival, err := p.NewArrival(p.Codes(slot))
	p.check(err)
	return p.NewStamp(arrival, issuer, second, p.Key(election.Issuer, issuer).Signing())
}

// Stamped returns a voter's claim with a stamp. It posts nothing.
func (p *Poll) Stamped(v Voter, stamp *election.Stamp) *election.Claim {
	p.t.Helper()
	terms := p.ClaimTerms(v.Claim.Class)
	terms.Stamp = stamp
	claim, err := p.State.Keys().Class(v.Claim.Class).NewClaim(p.Codes(v.Claim.Slot), v.Claim.Blinded, terms)
	p.check(err)
	return claim
}

// Reports returns a majority's reports of some facts, without a break from one millisecond to another. It posts nothing.
func (p *Poll) Reports(facts election.Report, from, until int64) (reports []election.Entry) {
	for facts.At = from; ; facts.At = min(facts.At+reportStep, until) {
		for replica := range election.Majority(len(p.Replicas)) {
			report := facts
			report.Replica = replica
			reports = append(reports, &report)
		}
		if facts.At >= until {
			return reports
		}
	}
}

// Report posts what Reports returns.
func (p *Poll) Report(facts election.Report, from, until int64) {
	p.t.Helper()
	p.Post(p.Reports(facts, from, until)...)
}

// nextReports returns the fewest reports that bring a healthy poll nearer to its close.
func (p *Poll) nextReports() []election.Entry {
	schedule := p.State.Schedule()
	at := max(p.reported+reportStep, p.Opens*1000)
	first := !schedule.Stopped && p.reported < schedule.TestsFrom*1000
	if first {
		at = schedule.Closing*1000 - 1
	}
	return p.Reports(election.Report{Open: true, Works: true, Empty: true, Fresh: first}, at, at)
}

// await posts a healthy poll's reports, and any postponement, until the log would take an entry.
func (p *Poll) await(entry func(deadline int64) election.Entry) election.Entry {
	p.t.Helper()
	for {
		next, due := entry(p.State.Summary().Deadline), p.State.Due().Entry
		switch {
		case !p.HasStamps() || due != nil && due.Kind() == next.Kind():
			return next
		case due != nil:
			p.Post(due)
		default:
			p.Post(p.nextReports()...)
		}
	}
}

// AwaitLastCall posts the reports that make the last call due, and returns that entry.
func (p *Poll) AwaitLastCall() election.Entry {
	p.t.Helper()
	return p.await(func(deadline int64) election.Entry { return &election.LastCall{Deadline: deadline} })
}

// AwaitClose does the same for the close, after the last call.
func (p *Poll) AwaitClose() election.Entry {
	p.t.Helper()
	return p.await(func(deadline int64) election.Entry { return &election.Close{Deadline: deadline} })
}

// LastCall posts the last call, after the reports that it needs.
func (p *Poll) LastCall() {
	p.t.Helper()
	p.Post(p.AwaitLastCall())
}

// CloseLate is Close for a poll that the officer extends by a minute, and whose sign-in then fails for the 20 s before
// its closing time. After the last call, the next members vote under stamps from the second issuer.
func (p *Poll) CloseLate(markings ...count.Marks) {
	p.t.Helper()
	closes := p.Closes + 60
	p.Post(&election.Extend{Deadline: closes})
	p.Report(election.Report{Open: true, Works: true, Fresh: true}, 1000*(closes-20), 1000*(closes-20))
	p.Report(election.Report{Works: true}, 1000*(closes-15), 1000*(closes-5))
	p.LastCall()
	for i, v := range p.NewVoters(len(markings)) {
		v.Claim = p.Stamped(v, p.Stamp(v.Claim.Slot, 1, closes))
		p.PostBallot(v, p.PackFor(p.ClassOf(v.Claim.Slot), markings[i]), group.RandomScalar())
	}
	p.Close()
}

// Close takes the poll through its last call to its close, and returns the first list.
func (p *Poll) Close() election.Blob {
	p.t.Helper()
	if p.State.Summary().Phase != election.Closing {
		p.LastCall()
	}
	p.Post(p.AwaitClose())
	return p.FirstList()
}
