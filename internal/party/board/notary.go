package board

import (
	"cmp"
	"errors"
	"slices"
	"sync"

	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/protocol/election"
	"hustings/internal/util/wait"
)

// signatureWindow is how many of a replica's latest signatures are kept.
const signatureWindow = 1024

var errDisagrees = errors.New("a majority of replicas signed another log than this replica's; " +
	"set its data folder aside and start it with an empty one")

// A treeSignature is one replica's signature on the checkpoint of a size.
type treeSignature struct {
	size      int64
	signature []byte
}

// A signedTree is a tree and a quorum's signatures on it, indexed by replica.
type signedTree struct {
	tlog.Tree
	signatures [][]byte
}

// A notary signs this replica's trees, and matches them with other replicas'
// signatures until one has a quorum.
//
// Replicas sync at different moments, so each signs the tree after every
// consensus batch: those sizes are the same everywhere. Signing is cheap, and
// the dearer verifying is done only for the largest size that has a quorum.
type notary struct {
	self, quorum int
	sign         func(tlog.Tree) []byte
	verify       func(replica int, tree tlog.Tree, signature []byte) bool
	news         wait.Signal          // something came that may complete a quorum
	signed       wait.Value[struct{}] // this replica has signed more

	mu sync.Mutex
	// unsigned and ungathered hold the applied trees, in rising order, that
	// this replica has not signed and that no quorum is known to have signed.
	unsigned, ungathered []tlog.Tree
	signatures           [][]treeSignature // of each replica, in rising order
	floor                int64             // no smaller tree is worth gathering
}

// applied notes the trees after some consensus batches.
func (n *notary) applied(trees ...tlog.Tree) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.unsigned = lastOf(append(n.unsigned, trees...), signatureWindow)
	n.ungathered = lastOf(append(n.ungathered, trees...), signatureWindow)
	n.news.Raise()
}

// raiseFloor rules out checkpoints of fewer than size entries.
func (n *notary) raiseFloor(size int64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.floor = max(n.floor, size)
}

// signUpTo signs the applied trees of at most size entries, which must be durable.
func (n *notary) signUpTo(size int64) {
	n.mu.Lock()
	count := len(n.unsigned)
	for count > 0 && n.unsigned[count-1].N > size {
		count--
	}
	due, floor := n.unsigned[:count], n.floor
	n.unsigned = n.unsigned[count:]
	n.mu.Unlock()
	if count == 0 {
		return
	}
	for i, tree := range due {
		if tree.N >= floor || i == count-1 {
			n.add(n.self, treeSignature{tree.N, n.sign(tree)})
		}
	}
	n.signed.Set(struct{}{})
}

// add notes a signature that a replica sent. It is checked only if it is needed.
func (n *notary) add(replica int, s treeSignature) {
	n.mu.Lock()
	defer n.mu.Unlock()
	held := n.signatures[replica]
	at, _ := findSize(held, s.size) // A replica that has restarted may repeat itself.
	n.signatures[replica] = lastOf(append(held[:at], s), signatureWindow)
	n.news.Raise()
}

// ownFrom returns this replica's signatures on trees of at least size entries.
func (n *notary) ownFrom(size int64) []treeSignature {
	n.mu.Lock()
	defer n.mu.Unlock()
	at, _ := findSize(n.signatures[n.self], size)
	return slices.Clone(n.signatures[n.self][at:])
}

// signedSize returns the last size that a replica said it has signed.
func (n *notary) signedSize(replica int) int64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	if held := n.signatures[replica]; len(held) > 0 {
		return held[len(held)-1].size
	}
	return 0
}

// gather returns the largest tree that a quorum has newly signed, if there is one.
func (n *notary) gather() (*signedTree, error) {
	for {
		candidate := n.candidate()
		if candidate == nil {
			return nil, nil
		}
		good, bad := n.sift(candidate)
		if bad >= election.Majority(len(candidate.signatures)) {
			return nil, errDisagrees
		}
		if good == n.quorum {
			n.raiseFloor(candidate.N + 1)
			return candidate, nil
		}
	}
}

// candidate returns the largest tree with enough signatures, as yet unchecked.
func (n *notary) candidate() *signedTree {
	n.mu.Lock()
	defer n.mu.Unlock()
	for len(n.ungathered) > 0 && n.ungathered[0].N < n.floor {
		n.ungathered = n.ungathered[1:]
	}
	signatures := make([][]byte, len(n.signatures))
	for _, tree := range slices.Backward(n.ungathered) {
		count := 0
		for replica, held := range n.signatures {
			signatures[replica] = nil
			if at, ok := findSize(held, tree.N); ok && held[at].signature != nil {
				signatures[replica] = held[at].signature
				count++
			}
		}
		if count >= n.quorum {
			return &signedTree{tree, signatures}
		}
	}
	return nil
}

// sift leaves in c only valid signatures, a quorum at most, and forgets the invalid ones.
func (n *notary) sift(c *signedTree) (good, bad int) {
	for i := range c.signatures {
		replica := (n.self + i) % len(c.signatures) // Its own needs no check.
		signature := c.signatures[replica]
		switch {
		case signature == nil || good == n.quorum:
			c.signatures[replica] = nil
		case replica == n.self || n.verify(replica, c.Tree, signature):
			good++
		default:
			bad++
			c.signatures[replica] = nil
			n.forget(replica, c.N)
		}
	}
	return good, bad
}

func (n *notary) forget(replica int, size int64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if at, ok := findSize(n.signatures[replica], size); ok {
		n.signatures[replica][at].signature = nil
	}
}

func findSize(held []treeSignature, size int64) (int, bool) {
	return slices.BinarySearchFunc(held, size, func(s treeSignature, size int64) int { return cmp.Compare(s.size, size) })
}

func lastOf[T any](s []T, n int) []T { return s[max(0, len(s)-n):] }
