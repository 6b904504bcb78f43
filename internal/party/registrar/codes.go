package registrar

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"os"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/node"
	"hustings/internal/server/partykey"
	"hustings/internal/transport/relay"
	"hustings/internal/util/parallel"
)

// Codes derives one registrar's codes from its key, so that none need be stored.
type Codes struct {
	registrar int
	secret    [32]byte
	// MailKey seals the ids of the mails that hold codes.
	MailKey [32]byte
}

// NewCodes returns the codes of the registrar whose key is key.
func NewCodes(e *election.Election, key *partykey.Key) (Codes, error) {
	self, err := key.As(e, election.Registrar)
	return Codes{self.Index, key.Secret(e.ID, "voting codes"), key.Secret(e.ID, "mail ids")}, err
}

// Code returns a version of the code for a slot.
func (c Codes) Code(slot, version int) election.Code {
	sum := sha256.Sum256(append(binary.BigEndian.AppendUint32(c.secret[:], uint32(slot)), byte(version)))
	return election.Code{Slot: slot, Registrar: c.registrar, Version: version, Secret: [election.CodeSecretSize]byte(sum[:])}
}

// Publish adds the slots from first to first+n-1 to the roll, each in the class that
// classOf gives. It can safely be repeated.
func Publish(ctx context.Context, id *node.Identity, first, n int, classOf func(slot int) int) (*record.Receipt, error) {
	return publish(ctx, id, first, n, classOf, election.Draw{}, election.Salt{})
}

func publish(ctx context.Context, id *node.Identity, first, n int, classOf func(slot int) int, draw election.Draw, salt election.Salt) (*record.Receipt, error) {
	codes, err := NewCodes(id.Election, id.Key)
	if err != nil {
		return nil, err
	}
	dir, err := os.MkdirTemp("", "hustings-roll-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	store, err := chunk.OpenStore(dir)
	if err != nil {
		return nil, err
	}
	blob, err := codes.salted(salt).writeKeys(id.Election, store.Put, first, n, classOf)
	if err != nil {
		return nil, err
	}
	return relay.Publish(ctx, id.Peers(election.Board), id.Self.Index, store, blob, func() (*record.Receipt, error) {
		return id.Board.Post(ctx, id.Sign(&election.Roll{Registrar: id.Self.Index, First: first, Keys: blob, Draw: draw}))
	})
}

func (c Codes) writeKeys(e *election.Election, sink chunk.Sink, first, n int, classOf func(slot int) int) (election.Blob, error) {
	shape := election.Blob{Rows: n, RowSize: e.RollRowSize()}
	hashes := make([]election.Hash, shape.Chunks())
	err := parallel.Ranges(n, shape.ChunkRows(), func(lo, hi int) (err error) {
		codes := make([]election.Code, hi-lo)
		for i := range codes {
			codes[i] = c.Code(first+lo+i, 0)
			codes[i].Class = classOf(codes[i].Slot)
		}
		hashes[lo/shape.ChunkRows()], err = sink(e.RollRows(codes))
		return err
	})
	if err != nil {
		return shape, err
	}
	return chunk.WriteIndex(sink, n, shape.RowSize, hashes)
}
