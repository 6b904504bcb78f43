package shuffle

import (
	"hustings/internal/crypto/group"
	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/crypto/shuffle/vec"
	"hustings/internal/crypto/transcript"
)

// MaxCount is the most ciphertexts in a list.
const MaxCount = 1 << 30

// Statement says that one list is a shuffle of another.
type Statement struct {
	// Prover names the party, as in "mixer:3".
	Prover string
	// Position is the number of shuffles before this one in the chain.
	Position int
	// Count is the number of ciphertexts in each list.
	Count int
	// Rows is m, the number of rows in the proof's layout. See Params.DefaultRows.
	Rows int
	// Input and Output are the digests of the lists.
	Input, Output [32]byte
	// Role says whether the prover is a partner. If so, Input is the middle list, and Salt is the
	// other partner's digest. A first partner's Output is the list that it was given.
	Role Role
	Salt [64]byte
	// Partition says which boxes the lists hold.
	Partition *Partition
}

// DefaultRows returns the best number of rows for a list of count ciphertexts. More
// rows make a shorter proof, but each brings some commitments of its own.
func (p *Params) DefaultRows(count int) int {
	switch {
	case p.Form == lists.OneBand:
		return rowsOfVersion1(count, p.Width())
	case count >= 1<<16 && p.mostRows() == 64:
		return 64
	case count >= 1<<19:
		return 32
	case count >= 1<<14:
		return 16
	case count >= 1<<9:
		return 8
	default:
		return 4
	}
}

// rowsOfVersion1 is Params.DefaultRows for version 1. Its prover's cost grows as
// (width+1)·√m or so, and is least just below a power of two.
func rowsOfVersion1(count, width int) int {
	rows := 3
	switch {
	case count >= 1<<19 && width == 1:
		rows = 15
	case count >= 1<<10 && width <= 3:
		rows = 7
	}
	for rows < minRows(count) {
		rows = 2*rows + 1
	}
	return rows
}

// minRows keeps a prover from choosing a proof that exhausts a checker's memory.
func minRows(count int) int { return min(15, max(1, vec.CeilDiv(count, 1<<20))) }

func (p *Params) mostRows() int {
	switch {
	case p.Form == lists.OneBand:
		return 31
	case p.Form == lists.Bands || p.Width() > 1:
		return 32
	}
	return 64
}

// CheckCount refuses a list that is too long.
func CheckCount(count int) error {
	if count < 0 || count > MaxCount {
		return lists.Failf("S1", "a list has 0 to %d ciphertexts, not %d", MaxCount, count)
	}
	return nil
}

// ShapeOf returns the layout of the proof of s, or an error if s is out of range.
func (p *Params) ShapeOf(s Statement) (Shape, error) {
	if err := CheckCount(s.Count); err != nil {
		return Shape{}, err
	}
	least, most := minRows(s.Count), p.mostRows()
	if s.Rows < least || s.Rows > most {
		return Shape{}, lists.Failf("S1", "a proof for %d ciphertexts has %d to %d rows, not %d", s.Count, least, most, s.Rows)
	}
	layout := Shape{M: s.Rows, N: columns(s.Count, s.Rows), H: s.Rows}
	if p.Form != lists.OneBand {
		// Bands of few rows are cheaper to prove. For wide ballots, that matters more
		// than the size of the proof. But each band adds a vector, so narrow ones have at most eight.
		layout.ByValues, layout.H = true, 2
		if p.Width() == 1 {
			layout.H = max(4, vec.CeilDiv(s.Rows, 8))
		}
	}
	if s.Rows%layout.H != 0 {
		return Shape{}, lists.Failf("S1", "%d rows do not make bands of %d", s.Rows, layout.H)
	}
	return layout, nil
}

func columns(count, rows int) int { return max(2, vec.CeilDiv(count, rows)) }

// NewChallenges starts the transcript of a proof of s.
func (p *Params) NewChallenges(s Statement) *Challenges {
	t := p.NewTranscript("shuffle")
	t.Append("prover", []byte(s.Prover))
	t.AppendUint64("position", uint64(s.Position))
	t.Append("key", group.Join(p.Key))
	t.AppendUint64("count", uint64(s.Count))
	t.AppendUint64("rows", uint64(s.Rows))
	t.Append("input", s.Input[:])
	t.Append("output", s.Output[:])
	if s.Partition != nil {
		t.Append("partition", s.Partition.Digest())
	}
	if s.Role != Alone {
		t.Append("partner", []byte(s.Role))
	}
	return &Challenges{Transcript: t, statement: s, election: p.Election}
}

// Challenges holds a proof's transcript, and the Fiat–Shamir challenges drawn so far.
type Challenges struct {
	Transcript *transcript.Transcript
	// Digest hashes the statement and round 1. T stands for the weight of each position, and
	// is that digest unless the prover is a partner.
	Digest, T [64]byte
	// YY, Shift and Point are the specification's y², z and e.
	Y, YY, Shift, Alpha, Beta, Point group.Scalar

	statement Statement
	election  [32]byte
}

// Answer adds the commitments of a round, from 0, to the transcript and draws its challenges.
func (c *Challenges) Answer(pr *Proof, round int) {
	t := c.Transcript
	t.Append("commitments", group.Join(pr.Rounds[round]))
	switch round {
	case 0:
		c.Digest = t.Digest("t")
		c.T = c.Digest
		if c.statement.Role != Alone {
			c.T = c.sharedWeights()
			t.Append("pair", c.T[:]) // So later challenges, and the prover's nonces, depend on the salt.
		}
	case 1:
		c.Y, c.Shift = t.Challenge("y"), t.Challenge("z")
		c.YY = vec.Mul(c.Y, c.Y)
	case 2:
		c.Alpha, c.Beta = t.Challenge("alpha"), t.Challenge("beta")
	case 3:
		c.Point = t.Challenge("e")
	}
}

// ChallengesOf returns the challenges that a finished proof of s answers.
func (p *Params) ChallengesOf(s Statement, pr *Proof) *Challenges {
	c := p.NewChallenges(s)
	for round := range pr.Rounds {
		c.Answer(pr, round)
	}
	return c
}
