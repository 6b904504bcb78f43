package ledger

import (
	"crypto/sha256"

	"hustings/internal/protocol/election"
)

// provedEntries is how many entries are remembered, at least. That is all that can wait at one replica.
const provedEntries = 1 << 15

// A proof names an entry whose proofs hold. That stays true until the next party's entry, which may change a key.
type proof struct {
	entry   [sha256.Size]byte
	notices uint64
}

// checkOnce gives the same verdicts as a check of each entry. It passes over those that it has lately proved: the replica's own,
// and the copies that come through several replicas when the board is slow. Checking those would make it slower still.
func (l *Ledger) checkOnce(raws [][]byte, manner election.Manner) []election.Checked {
	notices := l.notices.Load()
	names := make([]proof, len(raws))
	for i, raw := range raws {
		names[i] = proof{sha256.Sum256(raw), notices}
	}
	var fresh [][]byte
	places := make(map[proof]int, len(raws)) // in fresh
	l.provedMu.Lock()
	for i, name := range names {
		_, repeated := places[name]
		if !repeated && !l.proved.Get(name) {
			places[name] = len(fresh)
			fresh = append(fresh, raws[i])
		}
	}
	l.provedMu.Unlock()

	verdicts := l.cfg.Check(l.cfg.State, manner, fresh)
	checked := make([]election.Checked, len(raws))
	for i, name := range names {
		place, isFresh := places[name]
		if isFresh {
			checked[i] = verdicts[place]
		} else {
			checked[i] = l.e.Vouch(raws[i])
		}
	}
	l.provedMu.Lock()
	defer l.provedMu.Unlock()
	for name, place := range places {
		if verdicts[place].Proved() {
			l.proved.Put(name, true)
		}
	}
	return checked
}
