package fault

import (
	"context"
	"fmt"
	"testing"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/rehearsal/faultymixer"
	"hustings/internal/rehearsal/workload"
)

func TestACheatSpoilsOneAttemptHoweverOftenItIsRepeated(t *testing.T) {
	w := &workload.Workload{Faults: []workload.Fault{{At: "proof:0%", Do: workload.Cheat, Node: "mixer:1"}}}
	d := NewInjector(w, Environment{
		Start:     func(context.Context) (time.Time, error) { return time.Now(), nil },
		Published: func(context.Context, Work) (bool, error) { return true, nil },
		Logf:      t.Logf, Failed: func(err error) { t.Error(err) },
	})
	answer := d.AnswerMixer(t.Context(), election.Party{Role: election.Mixer})
	for step, attempt := range []int{1, 2, 1, 3} {
		lies := answer(fmt.Sprintf(`{"Stage": "proof", "Number": %d}`, attempt)) == faultymixer.Lie
		if lies != (attempt == 1) {
			t.Errorf("at step %d, attempt %d is spoiled: %v", step, attempt, lies)
		}
	}
	if len(d.Firings()) != 1 {
		t.Errorf("the firings are %v, want one", d.Firings())
	}
}
