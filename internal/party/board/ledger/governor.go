package ledger

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/util/cputime"
	"hustings/internal/util/parallel"
)

const (
	// pieceSize is how many entries one core checks at a time. A thrifty check of one kind cuts so many no further.
	pieceSize = 1500
	// busyShare is the part of its cores that a replica fills with work that can wait. The rest is for a burst of voters.
	busyShare = 0.75
)

// A governor checks entries on the cores that the voters leave spare. It never takes more even for a moment,
// since every step of a view would then wait for a core.
type governor struct {
	// hurry says that no voter needs a core any more.
	hurry func() bool

	mu    sync.Mutex
	cores int
	err   error // the first in reading the processor time
}

// check works in waves, each of one piece for each of its cores. The pieces hold one kind of entry, so they end together.
func (g *governor) check(raws [][]byte, check func([][]byte) []election.Checked) []election.Checked {
	g.mu.Lock()
	defer g.mu.Unlock()
	var ballots, others []int
	for i, raw := range raws {
		if bytes.HasPrefix(raw, []byte{byte(election.KindBallot)}) {
			ballots = append(ballots, i)
		} else {
			others = append(others, i)
		}
	}
	checked := make([]election.Checked, len(raws))
	checkPiece := func(places []int) {
		var piece [][]byte
		for _, i := range places {
			piece = append(piece, raws[i])
		}
		for j, c := range check(piece) {
			checked[places[j]] = c
		}
	}
	for rest := slices.Concat(ballots, others); len(rest) > 0; {
		if g.hurry() {
			checkPiece(rest)
			break
		}
		wave := rest[:min(len(rest), g.cores*pieceSize)]
		rest = rest[len(wave):]
		began, before := time.Now(), g.used()
		parallel.Do(len(wave), pieceSize, func(lo, hi int) { checkPiece(wave[lo:hi]) })
		time.Sleep(g.adjust(time.Since(began), g.used()-before, parallel.Cores()))
	}
	return checked
}

func (g *governor) used() time.Duration {
	used, err := cputime.Used()
	g.err = cmp.Or(g.err, err)
	return used
}

// adjust takes the time of a wave, and the whole process's processor time meanwhile.
// It returns a rest as long as the wave, if the replica is too busy to spare even one core.
func (g *governor) adjust(took, used time.Duration, all int) (rest time.Duration) {
	allowed := busyShare * float64(all)
	switch {
	case used.Seconds() <= allowed*took.Seconds():
		g.cores = min(g.cores+1, max(1, int(allowed)))
	case g.cores > 1:
		g.cores--
	default:
		return took
	}
	return 0
}
