package keyholder_test

import (
	"errors"
	"testing"

	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/crypto/shuffle/shuffler"
	"hustings/internal/protocol/chunk"
	"hustings/internal/server/keyholder"
	"hustings/internal/server/keyholder/shuffling"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestASecondProofOfOneListIsNotReturned(t *testing.T) {
	p, keyDir := keyholder.OpenPoll(t), t.TempDir()
	list := p.Close()
	prove := func(spoil bool) (*chunk.Memory, error) {
		v := shuffling.Prover{View: keyholder.SettledView(t, p, keyDir)}
		task := shuffling.Task{Shuffler: shuffler.New(v.BoxStatus(0).Mix.Params, [32]byte{1}, list.Rows), Number: 1, Sealed: []byte{1}, Shuffling: v.Statement(0, 0, list.Index)}
		output := must(v.Shuffle(t.Context(), task, lists.Work{}))
		if spoil { // The list has left, and then a fault changes the copy in memory.
			copy(output.Data, output.Data[list.RowSize:])
		}
		return v.Prove(t.Context(), task, output, lists.Work{})
	}
	for _, first := range []bool{true, false} {
		keyDir = t.TempDir()
		if one, again := must(prove(first)), must(prove(first)); one.Blob != again.Blob {
			t.Fatal("a restart gave another proof")
		}
		if proof, err := prove(!first); proof != nil || !errors.Is(err, keyholder.ErrOtherProof) {
			t.Fatalf("a right and a spoiled proof both left, with the error %v", err)
		}
	}
}
