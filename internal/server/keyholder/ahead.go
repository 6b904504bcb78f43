package keyholder

import (
	"context"
	"sync"

	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/protocol/election"
	"hustings/internal/util/spill"
)

// DecryptAhead works out a mixer's shares of a list that may become a stack's last, on
// cores that would be idle. Nobody has checked that list, which could be the unmixed
// ballots. So it pins nothing and returns nothing: the shares stay in this view's Shares,
// each chunk sealed to its ciphertexts, where only Decrypt can use them.
func (v *View) DecryptAhead(ctx context.Context, box int, guess election.Hash) error {
	status := v.StackStatus(box)
	blob := status.Input
	blob.Index = guess
	list, err := status.Mix.OpenList(ctx, v.Swarm, blob)
	if err != nil {
		return err
	}
	secrets := v.Key.BallotSecrets(v.Election)[:status.Mix.Stack.Width()]
	prover, err := status.Mix.Prover(v.Self, v.Self.Index)
	if err != nil {
		return err
	}
	return status.Mix.Decryption.Shares(ctx, secrets, prover.Keys, list, blob.Rows, nil, lists.Work{Store: stepsAhead{ctx, v, box}})
}

type aheadStep struct {
	box  int
	name string
}

// stepsAhead is the lists.Store of DecryptAhead.
type stepsAhead struct {
	ctx context.Context
	*View
	box int
}

// Get comes just before each step's work, and holds it back while the cores are busy.
func (s stepsAhead) Get(string) []byte {
	_ = s.Cores.PauseAhead(s.ctx) // The job sees for itself that ctx has ended.
	return nil
}

func (s stepsAhead) Put(name string, data []byte) {
	item, err := s.Shares.Put(data)
	if err != nil {
		return // Decrypt makes the step again.
	}
	older, replaced := s.ahead.Swap(aheadStep{s.box, name}, item)
	if replaced {
		older.(spill.Item).Drop()
	}
}

// stepsAfterAhead is the lists.Store of Decrypt. It moves each step that was made ahead
// to the store that outlasts a restart. A step of another list does not open, and is
// made again.
type stepsAfterAhead struct {
	lists.Store
	ahead *sync.Map
	box   int
}

func (s stepsAfterAhead) Get(name string) []byte {
	held, made := s.ahead.LoadAndDelete(aheadStep{s.box, name})
	if !made {
		return s.Store.Get(name)
	}
	item := held.(spill.Item)
	defer item.Drop()
	data, err := spill.ReadAll(item)
	if err != nil {
		return nil // The step is made again.
	}
	s.Put(name, data)
	return data
}
