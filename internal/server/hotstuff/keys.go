package hotstuff

import (
	"crypto/ed25519"
	"encoding/binary"
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/crypto/knownkey"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/hotstuff/core"
)

// claimLabel begins what is signed for any claim but a checkpoint. No entry or note begins like it.
const claimLabel = "hustings/v5/agreement\x00"

// keys is a member's core.Crypto. A checkpoint is signed as the record demands, so its certificate makes a note.
type keys struct {
	e       *election.Election
	key     ed25519.PrivateKey
	isMixer bool
}

func (k keys) message(c core.Claim) []byte {
	text := slices.Concat([]byte(claimLabel), k.e.ID[:], c.Hash[:], []byte{byte(c.Kind)})
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(text, c.Epoch), c.Number)
}

func (k keys) Sign(c core.Claim) core.Signature {
	head := record.Head{Tree: c.Tree()}
	switch {
	case c.Kind != core.Checkpoint:
		return core.Signature(ed25519.Sign(k.key, k.message(c)))
	case k.isMixer:
		return core.Signature(record.Cosign(k.e, k.key, head, uint64(time.Now().Unix())))
	}
	return core.Signature(ed25519.Sign(k.key, head.Body(k.e)))
}

func (k keys) Verify(member int, c core.Claim, s core.Signature) bool {
	mixer, head := member-len(k.e.Replicas), record.Head{Tree: c.Tree()}
	switch {
	case c.Kind == core.Checkpoint && mixer >= 0:
		return record.ManifestKeys{Election: k.e}.Cosigned(mixer, head, []byte(s))
	case c.Kind == core.Checkpoint:
		return record.ManifestKeys{Election: k.e}.Signed(member, head, []byte(s))
	case mixer >= 0:
		return knownkey.Verify(k.e.Mixers[mixer].SigningKey, k.message(c), []byte(s))
	}
	return knownkey.Verify(k.e.Replicas[member].SigningKey, k.message(c), []byte(s))
}

func (keys) Consistent(long, short tlog.Tree, proof tlog.TreeProof) bool {
	return tlog.CheckTree(proof, long.N, long.Hash, short.N, short.Hash) == nil
}

// Checkpoint returns a standing checkpoint in the record's form.
func Checkpoint(e *election.Election, c *core.Cert) record.Checkpoint {
	q := record.QuorumOf(e)
	signatures := make([][]byte, q.Replicas+q.Witnesses)
	for _, v := range c.Votes {
		signatures[v.Member] = []byte(v.Signature)
	}
	s := record.SignedTree{Head: record.Head{Tree: c.Tree()}, Signatures: signatures[:q.Replicas], Cosignatures: signatures[q.Replicas:]}
	return record.Checkpoint{Tree: s.Tree, Note: s.Note(e)}
}

// certOf returns a note as the certificate of a checkpoint. It verifies no signature.
func certOf(e *election.Election, note []byte) (*core.Cert, error) {
	s, err := record.ParseNote(e, note)
	if err != nil {
		return nil, err
	}
	c := &core.Cert{Claim: core.CheckpointOf(s.Tree)}
	for member, signature := range slices.Concat(s.Signatures, s.Cosignatures) {
		if signature != nil {
			c.Votes = append(c.Votes, core.Vote{Member: member, Signature: core.Signature(signature)})
		}
	}
	return c, nil
}
