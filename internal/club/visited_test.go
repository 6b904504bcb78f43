package club

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func folderWithVisit(t *testing.T, text string) string {
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, visitedFile), []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return dir
}

func TestAVisitIsReadByItsVersion(t *testing.T) {
	const url = "https://vote.club.example"
	for _, text := range []string{url, "hustings-visited 1\n" + url} {
		if got, err := readVisit(folderWithVisit(t, text)); got != url || err != nil {
			t.Errorf("%q gives %q (%v)", text, got, err)
		}
	}
	if err := voidVisit(folderWithVisit(t, "hustings-visited 2\n"+url)); err == nil || !strings.Contains(err.Error(), "later release") {
		t.Errorf("a later version gives %v", err)
	}
}

func FuzzVisit(f *testing.F) {
	f.Add(visitedHeader + "https://vote.club.example")
	f.Fuzz(func(t *testing.T, text string) {
		dir := folderWithVisit(t, text)
		want := visitedHeader
		if refusal := voidVisit(dir); refusal != nil {
			want = text
		}
		if left, err := os.ReadFile(filepath.Join(dir, visitedFile)); string(left) != want || err != nil {
			t.Errorf("the file holds %q (%v), want %q", left, err, want)
		}
	})
}
