package history

import (
	"fmt"
	"slices"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
)

// AddSighting judges what a reader saw.
func (c *Check) AddSighting(s *Sighting) {
	if s.Node.Role == election.Mixer {
		c.addRelease(s.Node.Index, s.Released)
		return
	}
	size := s.Checkpoint.Size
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
	ballots, _ := c.log.firstLists[0].Finish() // Its sink cannot fail.
	seeds := map[string]bool{}
	decrypted := map[election.Hash]map[int]bool{}
	for _, notice := range c.log.notices {
		switch entry := notice.Entry.(type) {
		case *election.Attempt:
			seed := fmt.Sprintf("%d/%s", entry.Mixer, entry.Sealed)
			if seeds[seed] {
				c.violate(OneVersion, "entry %d starts an attempt with the seed of an earlier one", notice.Index)
			}
			seeds[seed] = true
			if entry.Position == 0 && entry.Input != ballots.Index {
				c.violate(SavedOnce, "entry %d mixes a list that is not the %d ballots of the log", notice.Index, ballots.Rows)
			}
		case *election.Completion:
			c.addRelease(entry.Mixer, record.Release{Attempt: entry.Number, Output: entry.Output.Index, Proof: entry.Proof.Index})
		case *election.Decryption:
			if decrypted[entry.List] == nil {
				decrypted[entry.List] = map[int]bool{}
			}
			decrypted[entry.List][entry.Mixer] = true
		case *election.Result:
			if !c.chainReaches(entry.List, ballots.Index, notice.Index) || len(decrypted[entry.List]) < len(c.e.Mixers) {
				c.violate(ProvenResult, "the result, entry %d, comes before every mixer has shuffled and decrypted its list", notice.Index)
			}
		}
	}
	if len(decrypted) > 1 {
		c.violate(OneVersion, "the mixers decrypted %d different lists", len(decrypted))
	}
}

// chainReaches reports whether completions before an index lead from the first
// list to the last, with one from each mixer.
func (c *Check) chainReaches(last, first election.Hash, before int64) bool {
	var reaches func(list election.Hash, used []int) bool
	reaches = func(list election.Hash, used []int) bool {
		if len(used) == len(c.e.Mixers) {
			return list == last
		}
		return slices.ContainsFunc(c.log.notices, func(n election.Notice) bool {
			link, ok := n.Entry.(*election.Completion)
			return ok && n.Index < before && link.Position == len(used) && link.Input == list &&
				!slices.Contains(used, link.Mixer) && reaches(link.Output.Index, append(slices.Clip(used), link.Mixer))
		})
	}
	return reaches(first, nil)
}

// attempt names one attempt of one mixer.
type attempt struct{ mixer, number int }

// addRelease compares what a mixer released, or put on the record, with all that
// is known of that attempt.
func (c *Check) addRelease(mixer int, r record.Release) {
	id := attempt{mixer, r.Attempt}
	known, seen := c.released[id]
	if seen && (r.Output != known.Output || r.Proof != known.Proof && r.Proof != election.Hash{} && known.Proof != election.Hash{}) {
		c.violate(OneVersion, "%s released two versions of attempt %d", election.Party{Role: election.Mixer, Index: mixer}, r.Attempt)
	}
	if known.Proof == (election.Hash{}) {
		c.released[id] = r
	}
}
