package results

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
)

// printPages prints a file with Chromium, and returns the words on each page.
func printPages(t *testing.T, path string) (pages []string) {
	t.Helper()
	chromium, err := exec.LookPath(cmp.Or(os.Getenv("CHROMIUM"), "chromium"))
	if err != nil {
		t.Skipf("make test installs what this needs: %v", err)
	}
	pdf := path + ".pdf"
	said, err := exec.CommandContext(t.Context(), chromium, "--headless", "--no-sandbox", "--disable-gpu", "--disable-background-networking", "--no-proxy-server",
		"--host-resolver-rules=MAP * ~NOTFOUND", "--user-data-dir="+path+".profile", "--no-pdf-header-footer", "--print-to-pdf="+pdf, "file://"+path).CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	text, err := exec.CommandContext(t.Context(), cmp.Or(os.Getenv("PDFTOTEXT"), "pdftotext"), "-layout", pdf, "-").Output()
	if err != nil {
		t.Fatal(err)
	}
	for page := range strings.SplitSeq(strings.TrimSuffix(string(text), "\f"), "\f") {
		pages = append(pages, strings.Join(strings.Fields(page), " "))
	}
	return pages
}

func TestThePrintedDeclaration(t *testing.T) {
	const title = `AGM 2040: the "Quay" \ </style> ballot`
	titles := []string{"Treasurer", "Council", "Merger"}
	report := verified(t, func(m *election.Manifest) {
		m.Title = title
		for i := range m.Contests {
			m.Contests[i].Title = titles[i]
		}
		for i := range m.Contests[1].Candidates {
			m.Contests[1].Candidates[i].Name = fmt.Sprintf("Candidate %d of the Amalgamated Society of Lightermen and Harbour Pilots", i)
		}
	}, count.Marks{{1, 3}, {1, 2}, {count.For}}, count.Marks{{2}, {2}, {count.For}}, count.Marks{{3}, {1}, {count.Against}})
	// Each length of text moves the page breaks to other places.
	for lines := 0; lines < 40; lines += 8 {
		report.Contests[0].Text, report.Contests[2].Text = strings.Repeat("A line.\n", lines), strings.Repeat("A line.\n", lines/2)
		dir := t.TempDir()
		if _, err := Write(dir, report); err != nil {
			t.Fatal(err)
		}
		pages := printPages(t, filepath.Join(dir, ReportFile))
		for i, page := range pages {
			if !strings.HasPrefix(page, title) || !strings.HasSuffix(page, fmt.Sprintf("%s Page %d of %d", report.Fingerprint, i+1, len(pages))) {
				t.Errorf("%d lines: page %d lacks its heading or its foot: %s", lines, i+1, page)
			}
			if strings.Count(page, "Electorate:") != strings.Count(page, "Stage 1 Stage 2")+strings.Count(page, "Candidate Votes")+strings.Count(page, "Answer Votes") {
				t.Errorf("%d lines: page %d parts a table from what introduces it: %s", lines, i+1, page)
			}
		}
		if words := strings.Fields(pages[0]); slices.ContainsFunc(titles, func(title string) bool { return !slices.Contains(words, title) }) {
			t.Errorf("a word is broken: %s", pages[0])
		}
		if last := pages[len(pages)-1]; !strings.Contains(last, "signature and date") || !strings.Contains(last, "Shuffled by") {
			t.Errorf("%d lines: the signature is alone: %s", lines, last)
		}
	}
}
