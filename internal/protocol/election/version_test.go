package election_test

import (
	"strings"
	"testing"

	"hustings/internal/protocol/election"
)

func TestLaterManifestIsRefusedForItsVersion(t *testing.T) {
	_, err := election.Load([]byte(`{"title": {"en": "A field of another type"}, "version": 99}`), false)
	if err == nil || !strings.Contains(err.Error(), "has version 99") {
		t.Errorf("got %v", err)
	}
	for _, text := range []string{`{"version": 1}`, `{}`, `{"version": "2"}`, `damaged`} {
		if err := election.RefuseLater([]byte(text), 1); err != nil {
			t.Errorf("%s: %v", text, err)
		}
	}
}
