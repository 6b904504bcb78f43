package keyholder_test

import (
	"context"
	"errors"
	"os"
	"sync"
	"testing"

	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/crypto/shuffle/shuffler"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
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
		task := shuffling.Task{Shuffler: shuffler.New(v.StackStatus(0).Mix.Params, [32]byte{1}, list.Rows).Within(p.Stacks()[0].Partition), Number: 1, SeedName: []byte{1}, Shuffling: v.Statement(0, 0, list.Index)}
		output := must(v.Shuffle(t.Context(), task, lists.Work{}))
		if spoil { // The list has left, and then a fault changes a generator in memory.
			generator := v.StackStatus(0).Mix.Params.Generators(list.Rows+2).Slice(1, 2)
			p.Group.Add(generator, generator, generator)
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

func TestAProofThatAFaultHasSpoiledIsNotReturned(t *testing.T) {
	p := keyholder.OpenPoll(t)
	list := p.Close()
	v := shuffling.Prover{View: keyholder.SettledView(t, p, t.TempDir())}
	task := shuffling.Task{Shuffler: shuffler.New(v.StackStatus(0).Mix.Params, [32]byte{1}, list.Rows).Within(p.Stacks()[0].Partition), Number: 1, SeedName: []byte{1}, Shuffling: v.Statement(0, 0, list.Index)}
	output := must(v.Shuffle(t.Context(), task, lists.Work{}))
	generators := v.StackStatus(0).Mix.Params.Generators(list.Rows + 2)
	blinding, first := generators.Slice(0, 1), generators.Slice(1, 2)
	p.Group.Add(first, first, blinding)
	mend := sync.OnceFunc(func() { p.Group.Sub(first, first, blinding) })
	wrongUntilTheEnd := lists.Work{Progress: func(fraction float64) {
		if fraction == 1 {
			mend()
		}
	}}
	proof, err := v.Prove(t.Context(), task, output, wrongUntilTheEnd)
	if proof != nil || !errors.Is(err, lists.ErrFault) || keyholder.Wrong(err) {
		t.Errorf("a spoiled proof left, with the error %v", err)
	}
}

// The only copy of an output is on the party's disk, which damages one chunk before the proof has read it.
// The party makes that chunk again. If a fault then gives other bytes, it stores none of them.
func TestADamagedOutputIsMadeAgain(t *testing.T) {
	p := keyholder.OpenPoll(t)
	list := p.Close()
	v := shuffling.Prover{View: keyholder.SettledView(t, p, t.TempDir())}
	taskOf := func(seed byte) shuffling.Task {
		return shuffling.Task{Shuffler: shuffler.New(v.StackStatus(0).Mix.Params, [32]byte{seed}, list.Rows).Within(p.Stacks()[0].Partition), Number: 1, Shuffling: v.Statement(0, 0, list.Index)}
	}
	output := must(v.Shuffle(t.Context(), taskOf(1), lists.Work{}))
	want := must(v.Prove(t.Context(), taskOf(1), output, lists.Work{}))
	folder := v.Store.Beside("chunk")
	files := len(must(os.ReadDir(folder)))
	for _, h := range []election.Hash{output.Hashes[1], output.Blob.Index} {
		if err := os.Truncate(folder+"/"+h.String(), 1); err != nil {
			t.Fatal(err)
		}
		if _, err := v.Store.Get(t.Context(), h); !errors.Is(err, chunk.ErrMissing) {
			t.Fatalf("reading the damaged chunk gave %v", err)
		}
		if v.Mend(t.Context(), taskOf(2), output, nil) == nil || len(must(os.ReadDir(folder))) != files-1 {
			t.Error("another output was stored")
		}
		ctx, stop := context.WithCancel(t.Context())
		mended := make(chan error)
		go func() { mended <- v.Mend(ctx, taskOf(1), output, nil) }()
		got := must(v.Prove(ctx, taskOf(1), output, lists.Work{}))
		stop()
		if err := <-mended; err != nil || got.Blob != want.Blob {
			t.Errorf("the proof differs, or mending gave %v", err)
		}
	}
}
