package results

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"hustings/audit"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
)

func TestTheIndexGivesTheResultAndLeavesTheRecordValid(t *testing.T) {
	p := electiontest.New(t, electiontest.Config{Mixers: 2, Edit: func(m *election.Manifest) { m.Title = markup }})
	p.Open()
	p.Vote(count.Marks{{1, 3}, {1, 2}, {count.For}})
	p.Close()
	p.Finish()
	record := t.TempDir()
	if err := p.Files().Save(record); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		report, err := audit.Verify(t.Context(), record, audit.Options{AllowInsecure: true})
		if err == nil {
			err = WriteIndex(record, report)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	data, err := os.ReadFile(filepath.Join(record, "index.html"))
	page := string(data)
	if err != nil || strings.Contains(page, markup) || !strings.Contains(page, "is carried") || !strings.Contains(page, "--election "+p.Fingerprint()) {
		t.Errorf("got %s, %v", page, err)
	}
	for _, link := range regexp.MustCompile(`href="([^"]*)"`).FindAllStringSubmatch(page, -1) {
		if _, err := os.Stat(filepath.Join(record, link[1])); err != nil {
			t.Error(err)
		}
	}
}
