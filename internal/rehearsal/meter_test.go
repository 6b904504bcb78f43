package rehearsal

import (
	"testing"

	"hustings/internal/rehearsal/host"
)

func TestAProcessThatStillDownloadsHasNotCaughtUp(t *testing.T) {
	for _, c := range []struct {
		what, name string
		span       host.Span
		idle       bool
	}{
		{"a mixer that polls", "mixer:1", host.Span{CPUSeconds: 0.05, InMiB: 0.01}, true},
		{"a mixer that computes", "mixer:1", host.Span{CPUSeconds: 3, InMiB: 0.01}, false},
		{"a checker that reads at 1 Mbit/s", "checker", host.Span{CPUSeconds: 0.05, InMiB: 0.35}, false},
		{"a replica among its peers", replica(0).String(), host.Span{CPUSeconds: 0.3, InMiB: 0.2}, true},
		{"a replica that replays its log", replica(0).String(), host.Span{CPUSeconds: 3, InMiB: 0.2}, false},
	} {
		if got := idle(map[string]*host.Span{c.name: &c.span, "intake:1": {}}); got != c.idle {
			t.Errorf("%s is idle: %t", c.what, got)
		}
	}
}
