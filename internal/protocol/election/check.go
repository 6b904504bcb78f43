package election

import (
	"bytes"
	"slices"

	"hustings/internal/crypto/blindsig"
	"hustings/internal/util/parallel"
)

// Checked is an entry with the verdict on its signatures and proofs. Only
// State.Check and Election.Vouch make one that Apply accepts.
type Checked struct {
	Raw []byte
	// Entry is nil if Raw does not parse.
	Entry Entry
	// Refusal is set if the entry is malformed or forged.
	Refusal *Refusal
	// proved is false if the entry has a proof that could not be checked, because the
	// log did not yet hold the keys for it, or they could not be read. Apply then checks that proof.
	proved bool
	signed bool
	// under holds the keys under which Check judged a claim or a ballot.
	under *Keys
}

// Proved reports whether an entry's signatures and proofs hold, and none waits for keys that the log lacked.
func (c Checked) Proved() bool { return c.Refusal == nil && c.proved }

// Vouch parses an entry and marks it as checked, without verifying anything. Use it
// only for bytes that the caller has checked before, such as the entries in a replica's
// own log.
func (e *Election) Vouch(raw []byte) Checked {
	entry, _, refusal := e.parse(raw)
	return Checked{Raw: raw, Entry: entry, Refusal: refusal, proved: true, signed: true}
}

// A Manner says what a check saves: processor time, or the wait for it.
type Manner int

const (
	// Thrifty makes batches so large that their fixed costs hardly count.
	Thrifty Manner = iota
	// Prompt makes batches of about 10 ms. That uses more cores, and a little more processor time.
	Prompt
	// Together is Prompt for a caller that needs all the entries or none. It does not search for false
	// credentials, which is slow if there are many, so it may refuse good ballots along with a forged one.
	Together
)

// fewestNotices is how many parties' entries are worth a batch of their own.
const fewestNotices = 200

// fewest returns how many ballots, and how many claims, are worth a batch of their own.
func (m Manner) fewest() (ballots, claims int) {
	if m == Thrifty {
		return 1000, 1000
	}
	return 160, 500
}

// Check parses entries and verifies their signatures and proofs, in batches on all
// cores. It may run ahead of Apply, and at the same time.
// If the keys for a claim or ballot have not been applied yet, Apply
// checks that entry later by itself, which is slow.
func (s *State) Check(entries [][]byte) []Checked { return s.CheckIn(Thrifty, entries) }

// CheckIn is Check in some manner.
func (s *State) CheckIn(manner Manner, entries [][]byte) []Checked {
	checked := make([]Checked, len(entries))
	var ballots, claims, notices []*Checked
	for i, raw := range entries {
		checked[i].Raw = raw
		switch {
		case len(raw) > 0 && Kind(raw[0]) == KindBallot:
			ballots = append(ballots, &checked[i])
		case len(raw) > 0 && Kind(raw[0]) == KindClaim:
			claims = append(claims, &checked[i])
		default:
			notices = append(notices, &checked[i])
		}
	}
	// Each class in a batch costs a pairing, so the ballots of one class stay together.
	if len(s.e.Classes) > 1 {
		class := func(c *Checked) []byte { return c.Raw[:min(1+s.e.Rules().IndexSize, len(c.Raw))] }
		slices.SortFunc(ballots, func(a, b *Checked) int { return bytes.Compare(class(a), class(b)) })
	}
	fewestBallots, fewestClaims := manner.fewest()
	batches := slices.Concat(evenBatches(ballots, fewestBallots), evenBatches(claims, fewestClaims), evenBatches(notices, fewestNotices))
	open := make([][]unsettled, len(batches))
	parallel.Do(len(batches), 1, func(i, _ int) { open[i] = s.beginBatch(batches[i]) })
	s.settle(manner, slices.Concat(open...))
	return checked
}

// An unsettled is some claims or ballots, whose check has begun.
type unsettled struct {
	*begun
	entries []*Checked
}

// settle finishes some checks in one step, and gives their entries the verdicts.
func (s *State) settle(manner Manner, checks []unsettled) {
	finish := s.e.Blind.Finish
	if manner == Together {
		finish = s.e.Blind.FinishTogether
	}
	pending := make([]blindsig.Pending, len(checks))
	for i, check := range checks {
		pending[i] = check.pending
	}
	for i, errs := range finish(pending...) {
		for j, refusal := range checks[i].conclude(errs) {
			checks[i].entries[j].Refusal = refusal
			checks[i].entries[j].proved = true
		}
	}
}

// evenBatches cuts entries into a batch for each core, as far as their number allows.
func evenBatches(entries []*Checked, fewest int) [][]*Checked {
	count := max(1, min(len(entries)/fewest, parallel.Cores()))
	size := min((len(entries)+count-1)/count, 2*blindsig.BatchSize)
	return slices.Collect(slices.Chunk(entries, max(1, size)))
}

// beginBatch checks parties' entries in full, and returns the checks that it has begun of the others.
func (s *State) beginBatch(checked []*Checked) (checks []unsettled) {
	for _, c := range checked {
		c.Entry, c.Refusal = s.e.authenticate(c.Raw)
		c.signed = true
		// A deal needs nothing from the log, and an older election of many classes has hundreds.
		if deal, ok := c.Entry.(*Deal); ok && c.Refusal == nil {
			c.Refusal = deal.verify(s)
			c.proved = true
		}
	}
	var (
		claims            []*Claim
		places            [][]keyPlace
		ballots           []*Ballot
		claimAt, ballotAt []*Checked
	)
	s.mu.RLock()
	keys := s.setup.keys
	if s.resumed { // It may lack the credential keys, and Apply refuses every claim and ballot.
		keys = nil
	}
	for i := range checked {
		switch entry := checked[i].Entry.(type) {
		case *Claim:
			if k := s.roll.keyPlaces(entry); k != nil && keys != nil {
				claims = append(claims, entry)
				places = append(places, k)
				claimAt = append(claimAt, checked[i])
				checked[i].under = keys
			}
		case *Ballot:
			if keys != nil {
				ballots = append(ballots, entry)
				ballotAt = append(ballotAt, checked[i])
				checked[i].under = keys
			}
		}
	}
	s.mu.RUnlock()

	if len(claims) > 0 {
		check := s.judgeClaims(keys, claims, places)
		if check != nil {
			checks = append(checks, unsettled{check, claimAt})
		}
	}
	if len(ballots) > 0 {
		checks = append(checks, unsettled{keys.beginBallots(ballots), ballotAt})
	}
	return checks
}

// verdict finishes the checks on an entry that the rules allow.
func (s *State) verdict(c Checked) *Refusal {
	if !c.signed {
		panic("election: applying an entry that was never checked")
	}
	outdated := c.under != nil && c.under.salt != s.setup.keys.salt
	if !outdated && (c.Refusal != nil || c.proved) {
		return c.Refusal
	}
	if entry, ok := c.Entry.(proved); ok {
		return entry.verify(s)
	}
	return nil
}
