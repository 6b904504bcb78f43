package shuffle

import (
	"hustings/internal/crypto/group"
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
}

// DefaultRows returns the best number of rows for a list of count ciphertexts. More
// rows make a shorter proof, but each brings some commitments of its own.
func (p *Params) DefaultRows(count int) int {
	switch {
	case p.version == 1:
		return rowsOfVersion1(count, p.width())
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
func minRows(count int) int { return min(15, max(1, ceilDiv(count, 1<<20))) }

func checkCount(count int) error {
	if count < 0 || count > MaxCount {
		return failf("S1", "a list has 0 to %d ciphertexts, not %d", MaxCount, count)
	}
	return nil
}

// shapeOf returns the layout of the proof of s, or an error if s is out of range.
func (p *Params) shapeOf(s Statement) (shape, error) {
	if err := checkCount(s.Count); err != nil {
		return shape{}, err
	}
	least, most := minRows(s.Count), 32
	if p.version == 1 {
		most = 31
	}
	if s.Rows < least || s.Rows > most {
		return shape{}, failf("S1", "a proof for %d ciphertexts has %d to %d rows, not %d", s.Count, least, most, s.Rows)
	}
	layout := shape{m: s.Rows, n: columns(s.Count, s.Rows), h: s.Rows}
	if p.version > 1 {
		// Bands of few rows are cheaper to prove. For wide ballots, that matters more
		// than the size of the proof.
		if layout.byValues, layout.h = true, 2; p.width() == 1 {
			layout.h = 4
		}
	}
	if s.Rows%layout.h != 0 {
		return shape{}, failf("S1", "%d rows do not make bands of %d", s.Rows, layout.h)
	}
	return layout, nil
}

func columns(count, rows int) int { return max(2, ceilDiv(count, rows)) }

// newTranscript starts a transcript that is bound to the version, the election and the box.
func (p *Params) newTranscript(name string) *transcript.Transcript {
	if p.version == 1 {
		return transcript.New("hustings/"+name+"/1", p.election)
	}
	t := transcript.New("hustings/"+name+"/2", p.election)
	t.AppendUint64("box", uint64(p.box))
	return t
}

// transcript holds the whole statement.
func (p *Params) transcript(s Statement) *transcript.Transcript {
	t := p.newTranscript("shuffle")
	t.Append("prover", []byte(s.Prover))
	t.AppendUint64("position", uint64(s.Position))
	t.Append("key", group.Join(p.key))
	t.AppendUint64("count", uint64(s.Count))
	t.AppendUint64("rows", uint64(s.Rows))
	t.Append("input", s.Input[:])
	t.Append("output", s.Output[:])
	return t
}

// challenges holds the proof's Fiat–Shamir challenges.
type challenges struct {
	t                    [64]byte // stands for the weight of each position
	y, z, alpha, beta, e group.Scalar
}

// answer adds the commitments of a round, from 0, to t and draws its challenges.
func (c *challenges) answer(t *transcript.Transcript, pr *proof, round int) {
	t.Append("commitments", group.Join(pr.rounds[round]))
	switch round {
	case 0:
		c.t = t.Digest("t")
	case 1:
		c.y, c.z = t.Challenge("y"), t.Challenge("z")
	case 2:
		c.alpha, c.beta = t.Challenge("alpha"), t.Challenge("beta")
	case 3:
		c.e = t.Challenge("e")
	}
}
