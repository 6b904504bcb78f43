package history

import (
	"fmt"
	"maps"
	"slices"

	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/transport/mixerapi"
)

// Promise names something that an election promises.
type Promise string

// The promises.
const (
	// SavedOnce: every receipt's ballot is in the mix input exactly once, and nothing else is.
	SavedOnce Promise = "saved-once"
	// OneCredential: a slot has one credential at most, and retries get the same signature.
	OneCredential Promise = "one-credential"
	// OneBallot: a credential has one ballot at most, and a conflicting one is refused with proof.
	OneBallot Promise = "one-ballot"
	// Eligibility: wrong codes, forged credentials and copied ciphertexts are refused.
	Eligibility Promise = "eligibility"
	// Served: every eligible voter gets a credential and a receipt, and voting never stalls for long.
	Served Promise = "served"
	// OneLog: no two standing checkpoints conflict, and no reader goes back.
	OneLog Promise = "one-log"
	// ProvenResult: no result appears before its proofs.
	ProvenResult Promise = "proven-result"
	// OneVersion: no mixer releases two versions of an attempt, or uses a seed twice.
	OneVersion Promise = "one-version"
	// TrueCount: the result is the count of the votes that were saved.
	TrueCount Promise = "true-count"
	// OnePaper: the log has the paper of each member who posted one and claimed no credential, and no other.
	OnePaper Promise = "one-paper"
	// Sealed: paper ballots come between the close and the unseal entry, and every decryption after it.
	Sealed Promise = "sealed"
)

// maxExamples is how many violations of one promise the report lists.
const maxExamples = 10

// Check judges one history. Give it the log up to the last ballot before any voter, and
// the whole log before any observation. Each reader's observations must keep their order. Then
// ask for the Verdict.
type Check struct {
	e   *election.Election
	log log

	roll     Roll
	votes    votes
	papers   papers
	readers  map[election.Party]int64
	firsts   map[int64]Millis // when each size of the log was first seen
	released map[attempt]mixerapi.Release

	// clock is nil unless the poll closes by the clock.
	clock *Clock
	// lies are the times in which a replica was made to lie. It may then serve a checkpoint that
	// does not stand, but a standing checkpoint of another log is still a violation.
	lies map[election.Party][]span
	// waits has the wait of each voter with a receipt.
	waits        []span
	longestStall Millis
	cutShort     bool

	verdict Verdict
	broken  map[Promise]int
}

// Verdict is the outcome of a check.
type Verdict struct {
	Voters int
	// Saved counts the voters who hold a receipt.
	Saved int
	// WithoutReceipt counts the eligible voters who tried to cast a valid ballot and hold none.
	WithoutReceipt int
	// TooLate counts the voters who came at the very end, and were refused for that.
	TooLate int
	// Violations has a line for each broken promise, which starts with its name.
	Violations []string
}

// A Roll gives the index of each slot's class.
type Roll interface{ Class(slot int) int }

// NewCheck starts the check of an election whose log has size entries, and whose
// members are in the classes that roll says.
func NewCheck(e *election.Election, roll Roll, size int64) *Check {
	return &Check{
		e: e, log: newLog(e, size), roll: roll, votes: newVotes(e), waits: make([]span, 0, size/2),
		papers:  papers{slots: map[int]bool{}},
		readers: map[election.Party]int64{}, firsts: map[int64]Millis{},
		released: map[attempt]mixerapi.Release{}, broken: map[Promise]int{}, lies: map[election.Party][]span{},
	}
}

// A Clock is the timetable of a poll that closes by the clock.
type Clock struct {
	// InTime is the last moment at which an arriving voter is owed a credential.
	InTime, Closes Millis
	// Grace is the length of the grace period.
	Grace Millis
}

// CloseBy allows refusals as late, once the clock allows them.
func (c *Check) CloseBy(clock Clock) { c.clock = &clock }

// ExpectLies names a replica that was made to lie between two moments.
func (c *Check) ExpectLies(replica election.Party, from, to Millis) {
	c.lies[replica] = append(c.lies[replica], span{from, to})
}

// LimitStalls sets the longest time for which voters may wait while none gets a receipt.
func (c *Check) LimitStalls(longest Millis) { c.longestStall = longest }

// CutShort says that the log was read while voters were still under way. What lies
// past its end is then left unjudged, and so are entries whose voters had no answer yet.
func (c *Check) CutShort() { c.cutShort = true }

func (c *Check) violate(p Promise, format string, args ...any) {
	c.broken[p]++
	if c.broken[p] <= maxExamples {
		c.verdict.Violations = append(c.verdict.Violations, fmt.Sprintf("%s: %s", p, fmt.Sprintf(format, args...)))
	}
}

// Outcome is what a checker made of the record.
type Outcome struct {
	Accepted bool
	// Ballots is the number in the result, and Count its digest.
	Ballots int
	Count   election.Hash
	// Seed is what the lots were drawn from.
	Seed count.Seed
}

// Verdict ends the check. checker is nil for a poll that was left open.
func (c *Check) Verdict(checker *Outcome) Verdict {
	c.checkCredentialsDiffer()
	if !c.cutShort {
		c.checkAllAccountedFor()
	}
	c.checkStalls()
	c.checkMix()
	c.checkSeal()
	if checker != nil {
		c.checkPapers()
		c.checkCount(*checker)
	}
	for _, p := range slices.Sorted(maps.Keys(c.broken)) {
		if more := c.broken[p] - maxExamples; more > 0 {
			c.verdict.Violations = append(c.verdict.Violations, fmt.Sprintf("%s: and %d more", p, more))
		}
	}
	return c.verdict
}
