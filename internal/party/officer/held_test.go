package officer_test

import (
	"strings"
	"testing"
	"time"

	"hustings/internal/party/officer"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/votertest"
)

// A chair who means to direct after the close would otherwise be too late, with no warning to anyone.
func TestAnExtensionPastTheHoldSaysSo(t *testing.T) {
	t.Parallel()
	p := votertest.StartWithoutRoll(t, election.TestSmall, func(m *election.Manifest) { m.HeldUntil = m.Closes + 3600 })
	id := p.Cluster().Officer
	for later, want := range map[int64]bool{60: false, 7200: true} {
		change, err := officer.Extension(t.Context(), id, time.Unix(id.Election.Closes+later, 0), false)
		if err != nil || strings.Contains(change.Question, "hold on the result") != want {
			t.Errorf("%d s later gives %q, %v", later, change.Question, err)
		}
	}
}
