package ledger

import (
	"bytes"
	"testing"
	"time"

	"hustings/internal/protocol/election"
)

// The check takes six of eight cores while they are spare, and gives way within a few waves once voters need them.
func TestGovernor(t *testing.T) {
	g := governor{cores: 1}
	var rest time.Duration
	for range 25 {
		rest += g.adjust(time.Second, 4*time.Second, 8)
	}
	if g.cores != 6 || rest > 0 {
		t.Errorf("with spare cores, it takes %d and rests for %v", g.cores, rest)
	}
	for range 6 {
		rest = g.adjust(time.Second, 8*time.Second, 8)
	}
	if g.cores != 1 || rest != time.Second {
		t.Errorf("with none, it takes %d and rests for %v", g.cores, rest)
	}
}

// The governor sorts entries by kind, and the poll closes after its first wave. Each verdict still comes in its entry's place.
func TestGovernedVerdicts(t *testing.T) {
	var raws [][]byte
	for i := range 3 * pieceSize {
		raws = append(raws, []byte{byte(election.KindBallot) - byte(i%2), byte(i), byte(i >> 8)})
	}
	waves := 0
	g := governor{cores: 1, hurry: func() bool {
		waves++
		return waves > 1
	}}
	checked := g.check(raws, func(piece [][]byte) (checked []election.Checked) {
		for _, raw := range piece {
			checked = append(checked, election.Checked{Raw: raw})
		}
		return checked
	})
	for i, raw := range raws {
		if !bytes.Equal(checked[i].Raw, raw) {
			t.Fatalf("entry %d has the verdict of %x", i, checked[i].Raw)
		}
	}
}
