package election

import (
	"math/rand/v2"
	"testing"

	"hustings/internal/crypto/group"
)

func TestSpentAgreesWithAMap(t *testing.T) {
	set, model, random := newSpent(), map[group.Element]int64{}, rand.New(rand.NewPCG(1, 2))
	set.makeTables()
	for index := int64(1); index < 300_000; index++ {
		// There are few values, so that many come twice.
		credential := group.Element{0: byte(random.Int()), 15: byte(random.Int()), 31: byte(index % 3)}
		hash := set.hash(credential)
		if got := set.get(hash); got != model[credential] {
			t.Fatalf("the set gives %d, and the map %d", got, model[credential])
		}
		if set.put(hash, index) != (model[credential] == 0) {
			t.Fatalf("put disagrees with the map, which has %d", model[credential])
		}
		if model[credential] == 0 {
			model[credential] = index
		}
	}
}

func TestEachSpentSetHasItsOwnKey(t *testing.T) {
	a, b := newSpent(), newSpent()
	if a.hash(group.Element{}) == b.hash(group.Element{}) {
		t.Error("two sets hash a credential alike")
	}
}
