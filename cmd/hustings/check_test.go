package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"hustings/internal/protocol/election"
	"hustings/internal/server/site"
	"hustings/internal/testkit/votertest"
)

func TestCheckCommand(t *testing.T) {
	poll := votertest.Start(t, election.Production).Open()
	ann, bob := newTerminal(t, poll), newTerminal(t, poll)
	hosts := site.NewHosts(poll.Election, poll.Network)
	annsLink := hosts.Links(0, "en").Check.For(0, 0).URL
	bobsLink := hosts.Links(1, "en").Check.For(1, 0).URL
	check := func(typed string, args ...string) transcript { return ann.run(newCheckCommand(), typed, args...) }

	voted := ann.voteByFlags("--mark", "board=3,1", "--mark", "merger=against").stdout
	code := ann.find(voted, `Check code: +(\S+)`)
	ann.find(check("oops\n"+code+"\n", annsLink).stdout, `(?s)is saved.*Candidate 3.*Candidate 1.*BLANK.*Against.*report this`)
	ann.find(check(ann.codes[1]+"\n"+code+"\n", ann.online("--json")...).stdout, `"marks":\{"audit":\[\],"board":\[3,1\],"merger":\[2\]\}`)

	ann.find(check("", bobsLink, "--check-code", code).failure, "check has failed.*report this")
	ann.find(check(code+"\n", ann.online("--code", bob.codes[0])...).failure, "check has failed.*report this")
	ann.find(check("a\nb\nc\n"+code+"\n", annsLink).failure, "not checked.*report this")
	ann.find(check("", annsLink).failure, "not checked.*report this")
	ann.find(check(code+"\n", hosts.Links(0, "en", ann.codes...).Own.URL).failure, "not a letter's check link")

	receipt := ann.find(voted, `Receipt: +(.+)`)
	files, err := os.ReadDir(filepath.Dir(receipt))
	if err != nil || len(files) != 1 {
		t.Fatalf("the wallet keeps %v, %v", files, err)
	}
	kept, err := os.ReadFile(receipt)
	if err != nil || strings.Contains(string(kept), code) {
		t.Errorf("the receipt holds the check code, or is unreadable: %v", err)
	}
	ann.find(string(kept), `Date: \d{4}-\d\d-\d\d\n\nYour ballot is saved`)
}
