package blobs

import (
	"crypto/sha256"
	"slices"
	"sync"

	"hustings/internal/protocol/election"
)

// MaxTries is for how many different entries of one series a replica fetches blobs, before one
// of them must be in the log. An honest author signs another only after a crash.
const MaxTries = 8

// A series is one author's entries of one kind in one box.
type series struct {
	author election.Party
	kind   election.Kind
	box    int
}

func seriesOf(e *election.Election, entry election.Entry) series {
	author, _ := e.Author(entry)
	box, _ := election.BoxOf(entry)
	return series{author, entry.Kind(), box}
}

// tries keeps a party from filling the disk with the blobs of entries that never reach the log,
// and so are neither bounded by its rules nor left as evidence.
type tries struct {
	mu      sync.Mutex
	pending map[series][]election.Hash
}

func (t *tries) admit(e *election.Election, entry election.Entry) error {
	s, name := seriesOf(e, entry), sha256.Sum256(e.Encode(entry))
	t.mu.Lock()
	defer t.mu.Unlock()
	if slices.Contains(t.pending[s], name) {
		return nil
	} else if len(t.pending[s]) == MaxTries {
		return &election.Refusal{Reason: election.TooLarge, Message: s.author.String() + " has signed too many different " + s.kind.String() +
			" entries that never reached the log: a restart of the replica lets it try again"}
	}
	t.pending[s] = append(t.pending[s], name)
	return nil
}

func (t *tries) logged(e *election.Election, entry election.Entry) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.pending, seriesOf(e, entry))
}
