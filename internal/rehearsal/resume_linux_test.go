package rehearsal

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"hustings/internal/protocol/election"
	"hustings/internal/rehearsal/workload"
)

// A ballot of this contest has 36 elements, so 2,700 of them make a list of several chunks, and each chunk is a step.
func TestAMixerInTheMiddleThatIsKilledHalfwayRepeatsNoStoredStep(t *testing.T) {
	t.Parallel()
	w, err := workload.Parse([]byte(`{"members": 3000, "arrivals": [{"seconds": 9, "per_second": 300}],
		"contests": [{"id": "board", "rule": "scottish-stv", "seats": 2, "candidates": 1000, "mean_marks": 2}],
		"faults": [{"at": "shuffle:50%", "do": "kill", "node": "mixer:2"}]}`))
	if err != nil {
		t.Fatal(err)
	}
	o := newOptions(t)
	rehearse(t, w, small, testSuite, o)
	type line struct {
		Msg     string
		Attempt int
		Steps   int `json:"steps_made"`
	}
	shuffles := func(mixer string) (lines []line) {
		log, err := os.ReadFile(filepath.Join(o.Dir, "nodes", string(election.Mixer)+"-"+mixer, "log"))
		if err != nil {
			t.Fatal(err)
		}
		for text := range strings.Lines(string(log)) {
			var l line
			if json.Unmarshal([]byte(text), &l) == nil && l.Msg == "input received and shuffled" {
				lines = append(lines, l)
			}
		}
		return lines
	}
	// The first half of the steps were stored before the kill. Others may have been too.
	whole, resumed := shuffles("1"), shuffles("2")
	if len(whole) != 1 || whole[0].Steps < 3 || len(resumed) != 1 || resumed[0].Attempt != 1 || 2*resumed[0].Steps > whole[0].Steps {
		t.Errorf("a whole shuffle logged %+v, and the one that was killed %+v", whole, resumed)
	}
}
