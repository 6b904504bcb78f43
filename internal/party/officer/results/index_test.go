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

// verified holds an election, and returns the checker's report.
func verified(t *testing.T, edit func(*election.Manifest), ballots ...count.Marks) *audit.Report {
	p := electiontest.New(t, electiontest.Config{Mixers: 2, Edit: edit})
	p.Open()
	p.Vote(ballots...)
	p.Close()
	p.Finish()
	record := t.TempDir()
	if err := p.Files().Save(record); err != nil {
		t.Fatal(err)
	}
	report, err := audit.Verify(t.Context(), record, audit.Options{AllowInsecure: true})
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func TestTheIndexExplainsAMotionThatLedAndLost(t *testing.T) {
	votesFor := count.Marks{{1}, {1}, {count.For}}
	report := verified(t, func(m *election.Manifest) { m.Contests[2].Majority = "3/4" }, votesFor, votesFor, count.Marks{{2}, {2}, {count.Against}})
	dir := t.TempDir()
	if err := WriteIndex(dir, report); err != nil {
		t.Fatal(err)
	}
	page, err := os.ReadFile(filepath.Join(dir, "index.html"))
	for _, want := range []string{"it lacks its majority of 3/4", "2 of 3 votes were for, and 3 were needed", "Margin: 1 ballot", "Reconciliation", "First preferences"} {
		if !strings.Contains(string(page), want) {
			t.Errorf("the index lacks %q: %v", want, err)
		}
	}
}
