package notary

import (
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/protocol/record"
)

type cosigningKeys struct{ fakeKeys }

func (cosigningKeys) Cosigned(_ int, _ record.Head, cosignature []byte) bool {
	return string(cosignature) == "good"
}

// Three replicas sign, so the checkpoint needs five of the seven witnesses.
func TestABadCosignatureDoesNotCount(t *testing.T) {
	for liars, wantCheckpoint := range map[int]bool{2: true, 3: false} {
		n := New(Config{Quorum: record.NewQuorum(5, 3, 7), Keys: cosigningKeys{fakeKeys{new(int)}}})
		n.Applied(Place{}, Step{Tree: tlog.Tree{N: 1}})
		says(n, 1, 1, 0)
		says(n, 2, 1, 0)
		for replica := 1; replica <= 2; replica++ {
			head := record.Head{Tree: tlog.Tree{N: 1}, Provisional: true, Round: 1}
			n.Hear(replica, News{Signatures: []Signature{{Head: head, Bytes: fakeSignature(replica, head)}}})
		}
		var served *record.SignedTree
		for tick := 0; tick < 100 && served == nil; tick++ {
			n.Tick()
			out := n.Advance(joined(1))
			for _, r := range out.Requests {
				answer := Answer{Cosignature: []byte("good")}
				if r.Witness < liars {
					answer.Cosignature = []byte("bad")
				}
				n.Answer(r, answer)
			}
			served = out.Checkpoint
		}
		if (served != nil) != wantCheckpoint || served != nil && served.Verify(n.cfg.Keys) != nil {
			t.Errorf("with %d lying witnesses, the notary serves %+v", liars, served)
		}
	}
}
