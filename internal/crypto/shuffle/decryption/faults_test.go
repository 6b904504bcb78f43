package decryption

import (
	"bytes"
	"errors"
	"testing"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/schnorr"
	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/crypto/shuffle/shuffletest"
	"hustings/internal/crypto/shuffle/vec"
)

// soundBases has no fault where a proof's base is summed. A proof for a wrong base does leave, and
// shows nothing, since its nonce is another.
type soundBases struct {
	group.Group
	sound group.Group
}

func (g soundBases) DecodeWithRoots(dst group.Points, src, roots []byte) error {
	return g.sound.DecodeWithRoots(dst, src, roots)
}

func (g soundBases) MultiMulVarTime(dst group.Points, k []group.Scalar, p group.Points) {
	g.sound.MultiMulVarTime(dst, k, p)
}

// One bit is flipped in each step in turn: in a decoded base, a key, a share, a root, and the check itself.
func TestNoShareOrProofLeavesThatAFaultHasSpoiled(t *testing.T) {
	p := newPoll(t, group.Ristretto255(), 40, 2)
	sound, prover := p.Group, Statement{Prover: "mixer:1", Keys: schnorr.Publics(p.Group, p.secrets[0])}
	for name, work := range map[string]func() ([]byte, error){
		"shares": func() (left []byte, err error) {
			err = p.Shares(t.Context(), p.secrets[0], prover.Keys, p.list(p.ballots), p.count, collect(&left), lists.Work{})
			return left, err
		},
		"a proof": func() ([]byte, error) {
			p.Group = soundBases{p.Group, sound}
			return p.ProveRow(t.Context(), prover, p.secrets[0], group.Element(p.ballots))
		},
	} {
		p.Group = sound
		right := must(work())
		for seed := range uint64(10) {
			faulty := shuffletest.NewFaulty(sound, seed)
			for step := range faulty.Steps() {
				p.Group = faulty
				left, err := work()
				if refused := errors.Is(err, lists.ErrFault) && left == nil; !refused && !bytes.Equal(left, right) {
					t.Errorf("after a fault in step %d, %s left spoiled, with the error %v", step, name, err)
				}
			}
		}
	}
}

func TestNoShareLeavesUnderAKeyThatChangedInMemory(t *testing.T) {
	p := newPoll(t, group.Ristretto255(), 9, 2)
	secrets, keys := p.secrets[0], schnorr.Publics(p.Group, p.secrets[0])
	flip := lists.Work{Progress: func(float64) { secrets[1] = vec.Add(secrets[1], vec.One) }}
	var left []byte
	err := p.Shares(t.Context(), secrets, keys, p.list(p.ballots), p.count, collect(&left), flip)
	if len(left) > 0 || !errors.Is(err, lists.ErrFault) || lists.IsVerdict(err) {
		t.Errorf("%d bytes of shares left, with the error %v", len(left), err)
	}
}
