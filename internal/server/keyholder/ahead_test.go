package keyholder

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/util/spill"
)

// keptSteps is a lists.Store that remembers every value it was given.
type keptSteps struct{ puts [][]byte }

func (*keptSteps) Get(string) []byte           { return nil }
func (k *keptSteps) Put(_ string, data []byte) { k.puts = append(k.puts, data) }

func TestSharesMadeAheadStayUntilTheChainIsChecked(t *testing.T) {
	p, keyDir := openPoll(t), t.TempDir()
	unmixed := p.Close()
	p.Shuffle(unmixed, 0, 0, 1)
	v := settledView(t, p, keyDir)
	if err := v.DecryptAhead(t.Context(), 0, unmixed.Index); err != nil {
		t.Fatal(err)
	}
	if err := decrypt(t, v, 0); !errors.Is(err, ErrIncomplete) {
		t.Errorf("decrypting gave %v", err)
	}
	if files := must(os.ReadDir(keyDir)); len(files) > 0 {
		t.Errorf("a guess left the file %s", files[0].Name())
	}
}

func TestSharesMadeAheadServeOnlyTheirOwnList(t *testing.T) {
	p := openPoll(t)
	unmixed := p.Close()
	last := p.Shuffle(unmixed, 0, 0, 1, 2)
	shares := func(v *View, steps lists.Store) election.Hash {
		task := DecryptionTask{ForSlices: true}
		return must(v.Decrypt(t.Context(), task, chunk.Discard, lists.Work{Store: steps})).(*election.SharesDigest).Shares
	}
	want := shares(settledView(t, p, t.TempDir()), nil)
	for guess, puts := range map[election.Hash]int{last.Index: 1, unmixed.Index: 2} {
		v, steps := settledView(t, p, t.TempDir()), new(keptSteps)
		if err := v.DecryptAhead(t.Context(), 0, guess); err != nil {
			t.Fatal(err)
		}
		held, _ := v.ahead.Load(aheadStep{0, "shares-0"})
		made := must(spill.ReadAll(held.(spill.Item)))
		if got := shares(v, steps); got != want {
			t.Errorf("after the guess %s, the shares are not those of the last list", guess)
		}
		// A step that is put only once was not made again.
		if len(steps.puts) != puts || !bytes.Equal(steps.puts[0], made) {
			t.Errorf("after the guess %s, %d steps were stored, want %d", guess, len(steps.puts), puts)
		}
	}
}
