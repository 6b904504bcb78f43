package rehearsal

import (
	"runtime"
	"testing"
)

func TestAMixOutlastsSlowNarrowAndWithholdingNodes(t *testing.T) {
	t.Parallel()
	r := rehearse(t, newWorkload(t, 200, 1, `"faults": [
		{"at": "close-0.5s", "do": "slow", "node": "board:leader", "share": 0.5, "for_seconds": 3600},
		{"at": "close-0.5s", "do": "narrow", "node": "mixer:2", "mbit_s": 1, "for_seconds": 3600},
		{"at": "shuffle:0%", "do": "withhold", "node": "mixer:1", "for_seconds": 2}]`), small, testSuite, newOptions(t))
	if r.CloseToVerified < 1.5 {
		t.Errorf("the mix took %v s, though its first list was withheld for 2", r.CloseToVerified)
	}
	for _, name := range []string{"board:1", "mixer:2", "checker"} {
		if u := r.Nodes[name]; runtime.GOOS == "linux" && (u.AfterClose.InMiB <= 0 || u.AfterClose.CPUSeconds <= 0 || u.AfterClose.CPUSeconds >= u.CPUSeconds) {
			t.Errorf("%s used %+v after the close, and %+v in all", name, u.AfterClose, u)
		}
	}
}
