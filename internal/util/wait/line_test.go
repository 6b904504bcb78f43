package wait

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestALineCallsTheEarliestFirst(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var line Line
	var model []*Place
	for step := range 5000 {
		switch choice := random.IntN(4); {
		case choice < 2 || len(model) == 0:
			model = append(model, line.Join(time.Unix(random.Int64N(20), 0)))
			slices.SortStableFunc(model, func(a, b *Place) int { return a.Since.Compare(b.Since) })
		case choice == 2:
			i := random.IntN(len(model))
			if !line.Leave(model[i]) {
				t.Fatalf("step %d: one who was not called could not leave", step)
			}
			model = slices.Delete(model, i, i+1)
		default:
			line.Call()
			if line.Leave(model[0]) {
				t.Fatalf("step %d: the earliest was not called", step)
			}
			<-model[0].Called
			model = model[1:]
		}
		if line.Len() != len(model) {
			t.Fatalf("step %d: %d wait, want %d", step, line.Len(), len(model))
		}
	}
}
