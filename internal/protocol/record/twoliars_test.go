package record_test

import (
	"testing"

	"hustings/internal/protocol/record"
	"hustings/internal/testkit/bugtest"
)

// twoLiarsCanFork reports whether two checkpoints can stand though only replicas 1 and 2 sign both, and no witness cosigns both.
func twoLiarsCanFork(q record.Quorum) bool {
	present := func(n, set int) [][]byte {
		signatures := make([][]byte, n)
		for i := range signatures {
			if set>>i&1 == 1 {
				signatures[i] = []byte{1}
			}
		}
		return signatures
	}
	stands := func(replicas, witnesses int) bool {
		return q.Stands(&record.SignedTree{Signatures: present(q.Replicas, replicas|0b11), Cosignatures: present(q.Witnesses, witnesses)})
	}
	for replicas := range 1 << q.Replicas {
		for witnesses := range 1 << q.Witnesses {
			if stands(replicas, witnesses) && stands(^replicas, ^witnesses) {
				return true
			}
		}
	}
	return false
}

func TestTwoLiarsCannotForkTheLog(t *testing.T) {
	bugtest.Expect(t, "journal/board/two-bad-replicas.md", "two logs stand")
	if twoLiarsCanFork(record.NewQuorum(5, 3, 7)) {
		t.Error("two logs stand, and only the liars have signed both")
	}
}

func TestTwoLiarsCannotForkALogWhoseReceiptsNeedFour(t *testing.T) {
	if twoLiarsCanFork(record.NewQuorum(5, 4, 7)) {
		t.Error("two logs stand, and only the liars have signed both")
	}
}
