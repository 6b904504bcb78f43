package results

import (
	"html"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"hustings/audit"
	"hustings/internal/party/officer"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
)

// declare holds the election of an example file, and returns its verified declaration and results.csv.
func declare(t *testing.T, example string, ballots ...[]count.Marks) (report, counts string) {
	draft, err := officer.ReadDraft("../../../../docs/examples/" + example + ".toml")
	if err != nil {
		t.Fatal(err)
	}
	config := electiontest.Config{Members: 40, Mixers: 1, Classes: draft.Manifest.ClassList, Edit: func(m *election.Manifest) { m.Contests = draft.Manifest.Contests }}
	if draft.Manifest.NeedsChair() {
		config.Chairs = 1
	}
	p := electiontest.New(t, config)
	p.Open()
	p.Vote(slices.Concat(ballots...)...)
	p.Close()
	if p.HasSeal() {
		p.Post(&election.Unseal{})
	}
	p.Finish()
	record, out := t.TempDir(), t.TempDir()
	if err := p.Files().Save(record); err != nil {
		t.Fatal(err)
	}
	verified, err := audit.Verify(t.Context(), record, audit.Options{AllowInsecure: true})
	if err != nil {
		t.Fatal(err)
	}
	if _, err := Write(out, verified); err != nil {
		t.Fatal(err)
	}
	read := func(name string) string {
		data, err := os.ReadFile(filepath.Join(out, name))
		if err != nil {
			t.Fatal(err)
		}
		return string(data)
	}
	return html.UnescapeString(read(ReportFile)), read(CountsFile)
}

func copies(n int, marks ...[]int) []count.Marks { return slices.Repeat([]count.Marks{marks}, n) }

func wantAll(t *testing.T, text string, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if !strings.Contains(text, part) {
			t.Errorf("it lacks %q:\n%s", part, text)
		}
	}
}

// Two employees lead, and only one may sit. The young member is last, and has a seat kept for them.
func TestTheCoOperativesExampleIsDeclared(t *testing.T) {
	report, counts := declare(t, "consumer-co-operative",
		copies(8, []int{1, 2}, []int{3}), copies(6, []int{2, 3}, []int{2}), copies(4, []int{3}, []int{3}), copies(1, []int{6}, nil))
	wantAll(t, report, "Elected: Alder; Cedar; Hazel (by a limit) (in order of election)", "The limits decided 1 seat. A count without them would have elected Birch, and not Hazel.",
		"Under Meek's method", "Hill's method", "Chosen: £30", "Margin: not known")
	wantAll(t, counts, ",Birch,6,barred by a limit,", "Excluded to meet the limits: Birch; Fir.", "Hill's method", "£30,12,chosen,")
}

// Alder wins the north and so leaves the national count. The south prefers to re-open nominations, so Cedar stays in it.
func TestTheUnionsExampleIsDeclared(t *testing.T) {
	report, counts := declare(t, "union", copies(8, []int{1}, []int{2}, []int{1, 3}, []int{1, 2}), copies(6, []int{2}, []int{1}, []int{2}, []int{3}), copies(2, nil, nil, []int{4}, nil))
	wantAll(t, report, "Elected: Alder<", "Nominations are re-opened for 1 seat", "Elected: Elm; Cedar (in order of election)", "Alder was elected in a linked contest",
		"The quota is 5.34.", "too few marks, and are counted as spoiled: 6.", "Elected: Hazel; Larch")
	wantAll(t, counts, ",Alder,0,elected elsewhere,", "rules of 1997")
}

// A declaration says what the quick vote marked, since that can sway a result.
func TestTheBuildingSocietysExampleIsDeclared(t *testing.T) {
	report, _ := declare(t, "building-society", copies(5, []int{count.For}, []int{count.For}, []int{1, 3}), copies(2, []int{count.For}, []int{count.Against}, []int{2}))
	wantAll(t, report, "The organisers recommend: Alder; Cedar.", "Elected: Alder; Cedar<", "it lacks its majority of 75%")
}
