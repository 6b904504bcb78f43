package main

import (
	"os"
	"regexp"
	"strings"
	"testing"
	"testing/fstest"
)

func TestTheReleaseHasNoDeadLinks(t *testing.T) {
	t.Chdir("../..")
	makefile, err := os.ReadFile("Makefile")
	documents := regexp.MustCompile(`(?m)^DOCUMENTS := (.*)$`).FindSubmatch(makefile)
	if err != nil || documents == nil {
		t.Fatalf("the Makefile lists no DOCUMENTS: %v", err)
	}
	if _, err := pack("release.zip", strings.Fields(string(documents[1]))); err != nil {
		t.Error(err)
	}
}

func TestADeadLinkIsFound(t *testing.T) {
	for to, dead := range map[string]bool{
		"../b.md#the-voters-guide": false, "https://example.org/x": false, "#here": false,
		"b.md": true, "../b.md#gone": true, "#there": true,
	} {
		files := fstest.MapFS{"docs/a.md": {Data: []byte("# Here\nSee [this](" + to + ").")}, "b.md": {Data: []byte("## The voter's `guide`\n")}}
		if err := checkLinks(files); (err != nil) != dead {
			t.Errorf("%s: got %v", to, err)
		}
	}
}
