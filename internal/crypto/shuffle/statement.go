package shuffle

import (
	"hustings/internal/crypto/group"
	"hustings/internal/crypto/transcript"
)

const (
	// MaxCount is the most ciphertexts in a list.
	MaxCount = 1 << 30
	// MaxRows is the most rows that a proof lays a list out in.
	MaxRows = 31
)

// Statement says that one list is a shuffle of another.
type Statement struct {
	// Prover names the party, as in "mixer:3".
	Prover string
	// Position is the number of shuffles before this one in the chain.
	Position int
	// Count is the number of ciphertexts in each list.
	Count int
	// Rows is m, the number of rows in the proof's layout. See DefaultRows.
	Rows int
	// Input and Output are the digests of the lists.
	Input, Output [32]byte
}

// DefaultRows returns the best number of rows for count ballots of a width. A
// proof takes 160/m bytes a ballot, and the prover's cost grows as (width+1)·√m or so.
// That cost is least just below a power of two.
func DefaultRows(count, width int) int {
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

func (s Statement) check() error {
	if s.Count < 0 || s.Count > MaxCount {
		return failf("S1", "a list has 0 to %d ciphertexts, not %d", MaxCount, s.Count)
	}
	if least := minRows(s.Count); s.Rows < least || s.Rows > MaxRows {
		return failf("S1", "a proof for %d ciphertexts has %d to %d rows, not %d", s.Count, least, MaxRows, s.Rows)
	}
	return nil
}

// columns is n. Ciphertext p, from 0, lies in row p mod m and column ⌊p/m⌋, so
// a run of columns is a run of the list, and the padding comes last.
func (s Statement) columns() int { return max(2, ceilDiv(s.Count, s.Rows)) }

// transcript holds the whole statement.
func (p *Params) transcript(s Statement) *transcript.Transcript {
	t := transcript.New("hustings/shuffle/1", p.election)
	t.Append("prover", []byte(s.Prover))
	t.AppendUint64("position", uint64(s.Position))
	t.Append("key", group.Join(p.key))
	t.AppendUint64("count", uint64(s.Count))
	t.AppendUint64("rows", uint64(s.Rows))
	t.Append("input", s.Input[:])
	t.Append("output", s.Output[:])
	return t
}

// challenges are the verifier's moves.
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
