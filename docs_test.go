package hustings_test

import (
	"cmp"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// The docs back their promises with the names of tests, which must follow a renaming.
func TestDocsNameOnlyTestsThatExist(t *testing.T) {
	var (
		declaration = regexp.MustCompile(`(?m)^func (Test\w+)\(`)
		citation    = regexp.MustCompile("`(Test[A-Z]\\w+|[\\w/]+\\.test\\.ts)`")
		tests       []string
		citedBy     = map[string]string{}
	)
	walkSource(t, func(name string, _ fs.DirEntry) error {
		name = filepath.ToSlash(name)
		isDoc := name == "README.md" || strings.HasPrefix(name, "docs/") && strings.HasSuffix(name, ".md")
		if strings.HasSuffix(name, ".test.ts") {
			tests = append(tests, name)
		}
		if !isDoc && !strings.HasSuffix(name, "_test.go") {
			return nil
		}
		text, err := os.ReadFile(name)
		for _, match := range declaration.FindAllSubmatch(text, -1) {
			tests = append(tests, string(match[1]))
		}
		for _, match := range citation.FindAllSubmatch(text, -1) {
			if isDoc {
				citedBy[string(match[1])] = name
			}
		}
		return err
	})
	if len(citedBy) == 0 {
		t.Error("the docs name no test")
	}
	for cited, doc := range citedBy {
		if !slices.ContainsFunc(tests, func(test string) bool { return test == cited || strings.HasSuffix(test, "/"+cited) }) {
			t.Errorf("%s names %s, which does not exist", doc, cited)
		}
	}
}

var (
	codeBlock = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	link      = regexp.MustCompile(`\]\(([\w./#-]+)\)`)
	heading   = regexp.MustCompile(`(?m)^#+ (.*)$`)
	unspelled = regexp.MustCompile(`[^\pL\pN _-]`)
)

func TestLinksBetweenPagesLeadSomewhere(t *testing.T) {
	read := func(name string) string {
		text, err := os.ReadFile(name)
		if err != nil {
			t.Error(err)
		}
		return codeBlock.ReplaceAllString(string(text), "")
	}
	walkSource(t, func(name string, _ fs.DirEntry) error {
		if !strings.HasSuffix(name, ".md") {
			return nil
		}
		for _, match := range link.FindAllStringSubmatch(read(name), -1) {
			file, anchor, _ := strings.Cut(match[1], "#")
			target := filepath.Join(filepath.Dir(name), cmp.Or(file, filepath.Base(name)))
			hasAnchor := func(h []string) bool {
				return strings.ReplaceAll(unspelled.ReplaceAllString(strings.ToLower(h[1]), ""), " ", "-") == anchor
			}
			if _, err := os.Stat(target); err != nil || anchor != "" && !slices.ContainsFunc(heading.FindAllStringSubmatch(read(target), -1), hasAnchor) {
				t.Errorf("%s links to %s, which does not exist", name, match[1])
			}
		}
		return nil
	})
}
