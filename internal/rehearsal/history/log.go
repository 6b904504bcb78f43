package history

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
)

// log is what the check remembers of the public log.
type log struct {
	size int64
	tree
	roots map[int64]tlog.Hash
	// unclaimed holds the kind of each claim and ballot that no voter's history has accounted for yet.
	unclaimed   []election.Kind
	claims      []uint32 // by slot; 0 for none. No workload makes 2³² entries.
	credentials []spent
	notices     []election.Notice
	// ballots counts those of each class, and firstLists hashes the ciphertexts of each stack.
	ballots    []int
	firstLists *chunk.FirstLists
	// closeAt and resultAt are indexes, or 0 if there is no such entry.
	closeAt, resultAt int64
	result            *election.Result
}

// spent is the start of the hash of a credential, and where its ballot is.
type spent struct {
	high       uint64
	low, index uint32
}

func newLog(e *election.Election, size int64) log {
	size += min(size, 1<<17) // The mix's entries may follow.
	l := log{
		tree:        tree{leaves: make([]tlog.Hash, 0, size)},
		unclaimed:   make([]election.Kind, 0, size),
		credentials: make([]spent, 0, size/2),
		roots:       map[int64]tlog.Hash{},
		ballots:     make([]int, len(e.Classes)),
	}
	l.firstLists = chunk.NewFirstLists(chunk.Discard, e)
	return l
}

// holds reports whether the entry at index has the given leaf hash.
func (l *log) holds(index int64, leaf tlog.Hash) bool {
	return index >= 0 && index < l.size && l.leaves[index] == leaf
}

// claimOf returns the index of a slot's claim, or 0 if it has none.
func (l *log) claimOf(slot int) int64 {
	if slot >= len(l.claims) {
		return 0
	}
	return int64(l.claims[slot])
}

// extends reports whether the log begins with the tree of a checkpoint.
func (l *log) extends(c Checkpoint) bool {
	if c.Size < 0 || c.Size > l.size {
		return false
	}
	root, known := l.roots[c.Size]
	if !known {
		root, _ = tlog.TreeHash(c.Size, l) // ReadHashes cannot fail.
		l.roots[c.Size] = root
	}
	return root == c.Root
}

// AddEntry takes the next entry of the log.
func (c *Check) AddEntry(raw []byte) {
	l, index := &c.log, c.log.size
	l.add(raw)
	l.unclaimed = append(l.unclaimed, 0)
	l.size++

	entry, err := c.e.Parse(raw)
	switch entry := entry.(type) {
	case nil:
		c.violate(OneLog, "entry %d is malformed: %v", index, err)
	case *election.Claim:
		c.addClaim(index, entry)
	case *election.Ballot:
		c.addBallot(index, entry)
	default:
		// A parsed entry shares the memory of raw, which the caller may reuse.
		entry, _ = c.e.Parse(slices.Clone(raw))
		c.addNotice(index, entry)
	}
}

func (c *Check) addClaim(index int64, claim *election.Claim) {
	l := &c.log
	l.unclaimed[index] = election.KindClaim
	switch {
	case claim.Slot >= len(l.claims):
		c.violate(Eligibility, "entry %d claims slot %d, which is not on the roll", index, claim.Slot)
	case claim.Class != c.roll.Class(claim.Slot):
		c.violate(Eligibility, "entry %d claims slot %d for a class that is not its own", index, claim.Slot)
	case l.claims[claim.Slot] != 0:
		c.violate(OneCredential, "entries %d and %d both claim slot %d", l.claims[claim.Slot], index, claim.Slot)
	default:
		l.claims[claim.Slot] = uint32(index)
	}
}

func (c *Check) addBallot(index int64, ballot *election.Ballot) {
	l := &c.log
	l.unclaimed[index] = election.KindBallot
	name := sha256.Sum256(ballot.Credential[:])
	l.credentials = append(l.credentials, spent{binary.BigEndian.Uint64(name[:]), binary.BigEndian.Uint32(name[8:]), uint32(index)})
	if l.closeAt != 0 {
		c.violate(SavedOnce, "entry %d is a ballot after the close", index)
		return
	}
	l.ballots[ballot.Class]++
	_ = l.firstLists.Add(c.e.Classes[ballot.Class], ballot.Ciphertext) // Its sink cannot fail.
}

func (c *Check) addNotice(index int64, entry election.Entry) {
	l := &c.log
	l.notices = append(l.notices, election.Notice{Index: index, Entry: entry})
	switch entry := entry.(type) {
	case *election.Roll:
		l.claims = append(l.claims, make([]uint32, max(0, entry.First+entry.Keys.Rows-len(l.claims)))...)
	case *election.Close:
		l.closeAt = index
	case *election.Result:
		l.resultAt = index
		l.result = entry
	}
}

func (c *Check) checkCredentialsDiffer() {
	all := c.log.credentials
	slices.SortFunc(all, func(a, b spent) int {
		return cmp.Or(cmp.Compare(a.high, b.high), cmp.Compare(a.low, b.low), cmp.Compare(a.index, b.index))
	})
	for i := 1; i < len(all); i++ {
		if a, b := all[i-1], all[i]; a.high == b.high && a.low == b.low {
			c.violate(OneBallot, "entries %d and %d are ballots under one credential", a.index, b.index)
		}
	}
}

// checkAllAccountedFor finds what the log holds though it was refused, or never sent.
func (c *Check) checkAllAccountedFor() {
	for index, kind := range c.log.unclaimed {
		switch kind {
		case election.KindClaim:
			c.violate(OneCredential, "entry %d is a claim that gave no voter a credential", index)
		case election.KindBallot:
			c.violate(SavedOnce, "entry %d is a ballot for which no voter holds a receipt", index)
		}
	}
}
