package history

import (
	"cmp"
	"fmt"
	"slices"

	"hustings/internal/protocol/election"
	"hustings/internal/transport/mixerapi"
)

// AddObservation judges what a reader saw.
func (c *Check) AddObservation(s *Observation) {
	if s.Node.Role == election.Mixer {
		c.addRelease(s.Node.Index, s.Released)
		return
	}
	if s.Refused != (Checkpoint{}) {
		if !slices.ContainsFunc(c.lies[s.Node], func(lie span) bool { return lie.from <= s.At && s.At <= lie.to }) {
			c.violate(OneLog, "%s served a checkpoint of size %d that does not stand", s.Node, s.Refused.Size)
		}
		return
	}
	size := s.Checkpoint.Size
	if c.cutShort && size > c.log.size {
		return
	}
	if !c.log.extends(s.Checkpoint) {
		c.violate(OneLog, "%s served a checkpoint of size %d that the final log does not extend", s.Node, size)
	}
	if s.Result != (election.Hash{}) {
		if c.log.result == nil || size <= c.log.resultAt || s.Result != c.log.result.Count {
			c.violate(ProvenResult, "%s published a result that its log of %d entries did not hold", s.Node, size)
		}
		return
	}
	if last := c.readers[s.Node]; size < last {
		c.violate(OneLog, "%s went back from %d entries to %d", s.Node, last, size)
	}
	c.readers[s.Node] = size
	if first, seen := c.firsts[size]; size > c.log.closeAt && (!seen || s.At < first) {
		c.firsts[size] = s.At
	}
}

// Appearance is an entry, and when a reader first saw a checkpoint over it.
type Appearance struct {
	Entry election.Entry
	At    Millis
}

// SinceClose lists the close and each later entry that some reader saw.
func (c *Check) SinceClose() []Appearance {
	var all []Appearance
	for _, notice := range c.log.notices {
		var moments []Millis
		for size, at := range c.firsts {
			if size > notice.Index {
				moments = append(moments, at)
			}
		}
		if c.log.closeAt != 0 && notice.Index >= c.log.closeAt && moments != nil {
			all = append(all, Appearance{notice.Entry, slices.Min(moments)})
		}
	}
	return all
}

// checkMix follows the mixers' entries. The proofs themselves are the checker's to verify.
func (c *Check) checkMix() {
	byBox := make([][]election.Notice, len(c.e.Boxes))
	for _, notice := range c.log.notices {
		if box, ok := election.BoxOf(notice.Entry); ok {
			byBox[box] = append(byBox[box], notice)
		}
	}
	var ends []election.Hash
	seeds := map[string]bool{}
	for _, stack := range c.e.Stack(func(class int) int { return c.log.ballots[class] }) {
		ends = append(ends, c.checkStack(stack, byBox[stack.Index], seeds))
	}
	if c.log.result != nil && c.log.result.List != election.ChainEnds(ends) {
		c.violate(ProvenResult, "the result, entry %d, comes before every mixer has shuffled and decrypted its lists", c.log.resultAt)
	}
}

// checkStack returns the list that every mixer had shuffled and decrypted before the result, if any.
func (c *Check) checkStack(stack *election.Stack, notices []election.Notice, seeds map[string]bool) (end election.Hash) {
	ballots, _ := c.log.firstLists.Finish(stack) // Its sink cannot fail.
	// A mixer has decrypted once it has logged its shares, or its proof of the slices.
	decrypted, named := map[election.Hash]map[int]bool{}, map[int]election.Hash{}
	latest := map[int][]byte{} // the seed of each mixer's last attempt
	var links []*election.Completion
	note := func(list election.Hash, mixer int, done bool) {
		if decrypted[list] == nil {
			decrypted[list] = map[int]bool{}
		}
		if done {
			decrypted[list][mixer] = true
		}
	}
	for _, notice := range notices {
		inTime := c.log.result == nil || notice.Index < c.log.resultAt
		switch entry := notice.Entry.(type) {
		case *election.Attempt:
			seed := fmt.Sprintf("%d/%s", entry.Mixer, entry.Sealed)
			if seeds[seed] {
				c.violate(OneVersion, "entry %d starts an attempt with the seed of an earlier one", notice.Index)
			}
			seeds[seed], latest[entry.Mixer] = true, entry.Sealed
			if entry.Position == 0 && entry.Input != ballots.Index {
				c.violate(SavedOnce, "entry %d mixes a list that is not the %d ballots of the log", notice.Index, ballots.Rows)
			}
		case *election.Completion:
			c.addRelease(entry.Mixer, mixerapi.Release{Box: stack.Index, Attempt: entry.Number, Seed: latest[entry.Mixer], Output: entry.Output.Index, Proof: entry.Proof.Index})
			if inTime {
				links = append(links, entry)
			}
		case *election.Decryption:
			note(entry.List, entry.Mixer, inTime)
		case *election.SharesDigest:
			named[entry.Mixer] = entry.List
		case *election.SliceProof:
			note(named[entry.Mixer], entry.Mixer, inTime)
		}
	}
	if len(decrypted) > 1 {
		c.violate(OneVersion, "the mixers decrypted %d different lists", len(decrypted))
	}
	for list, mixers := range decrypted {
		if len(mixers) == len(c.e.Mixers) && c.chainReaches(links, ballots.Index, list, nil) {
			end = list
		}
	}
	return end
}

// chainReaches reports whether links lead from one list to another, with one from
// each mixer that is not used yet.
func (c *Check) chainReaches(links []*election.Completion, from, to election.Hash, used []int) bool {
	if len(used) == len(c.e.Mixers) {
		return from == to
	}
	return slices.ContainsFunc(links, func(link *election.Completion) bool {
		return link.Position == len(used) && link.Input == from && !slices.Contains(used, link.Mixer) &&
			c.chainReaches(links, link.Output.Index, to, append(slices.Clip(used), link.Mixer))
	})
}

// attempt names one attempt of one mixer. A restart can give its number to another input before the log has the first, so the seed is part of the name.
type attempt struct {
	mixer, box, number int
	seed               string
}

// addRelease compares what a mixer released, or put on the record, with all that
// is known of that attempt.
func (c *Check) addRelease(mixer int, r mixerapi.Release) {
	id := attempt{mixer, r.Box, r.Attempt, string(r.Seed)}
	known, seen := c.released[id]
	if seen && (r.Output != known.Output || conflict(r.Proof, known.Proof)) {
		c.violate(OneVersion, "%s released two versions of attempt %d", election.Party{Role: election.Mixer, Index: mixer}, r.Attempt)
	}
	r.Proof = cmp.Or(known.Proof, r.Proof)
	c.released[id] = r
}

// conflict reports whether two values are both set, and differ.
func conflict[T comparable](a, b T) bool { return cmp.Or(a, b) != cmp.Or(b, a) }
