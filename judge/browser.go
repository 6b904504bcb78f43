package main

// Some members vote on the real page, in Chromium, which browser.mjs drives.

import (
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
)

// browserPatience is how many seconds a member waits for the page, from the link to the receipt.
const browserPatience = 120

// browse has members vote in one browser, one after another, until more says no. It returns how many got a receipt.
// One in three reloads the page as it sends the claim, and another as it sends the ballot.
// Their first links lead only to the first so many hosts.
func (c *cluster) browse(hosts int, more func() bool) (saved int) {
	source := filepath.Dir(filepath.Dir(c.bin))
	certificate, _ := pem.Decode(must(os.ReadFile(c.path("cert.pem"))))
	key := base64.StdEncoding.EncodeToString(digest(must(x509.ParseCertificate(certificate.Bytes)).RawSubjectPublicKeyInfo))
	cmd := exec.Command("node", filepath.Join(source, "judge", "browser.mjs"), filepath.Join(source, "web"), key, fmt.Sprint(browserPatience))
	cmd.Stderr = os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	in := must(cmd.StdinPipe())
	members, outcomes := json.NewEncoder(in), json.NewDecoder(must(cmd.StdoutPipe()))
	if !c.expect(cmd.Start() == nil, "set-up the browser starts") {
		return 0
	}
	defer func() { in.Close(); _ = cmd.Wait() }() // Its failures are in the transcript.
	for more() {
		member := int(c.load.next.Add(1)) - 1
		for c.load.codes(member)[0].Slot%len(c.load.issuers) >= hosts {
			member = int(c.load.next.Add(1)) - 1
		}
		code := c.load.codes(member)[0]
		var links, notes []string
		for _, host := range c.load.links(code.Slot) {
			links = append(links, strings.ReplaceAll(fmt.Sprintf("%s/#e=%s&c=%s&c=%s", host, c.id, c.codes[member][0], c.codes[member][1]), " ", ""))
		}
		var rankings [][]int
		for range c.load.crowd[0][code.Class].Class().Contests {
			ranking := randomRanking()[:4]
			rankings, notes = append(rankings, ranking), append(notes, strings.Trim(fmt.Sprint(ranking), "[]"))
		}
		var got struct {
			Ballots       [][]byte
			Receipt, Seen string
		}
		t0, reloads := now(), []string{"", "/claim", "/ballot"}[rand.N(3)]
		if members.Encode(map[string]any{"links": links, "rankings": rankings, "reloads": reloads}) != nil || outcomes.Decode(&got) != nil {
			c.expect(false, "set-up the browser keeps running")
			break
		}
		for _, ballot := range got.Ballots {
			record(event{K: "sealed", Who: "browser", N: code.Class, Body: []byte(ciphertext(ballot)), Note: strings.Join(notes, ",")})
		}
		outcome := "cast ok"
		got.Receipt = got.Receipt[max(strings.Index(got.Receipt, "c2sp.org/tlog-proof@"), 0):] // Words for the member come first.
		if ballot, _ := entryOf(got.Receipt); len(got.Ballots) == 1 && len(ballot) > 0 {
			record(event{K: "cast", Body: []byte(ciphertext(got.Ballots[0])), Entry: []byte(got.Receipt), Note: "ok"})
			saved++
		} else {
			outcome = "page no-answer"
			say("step", "a member who reloaded at %q sent %d ballots, and after %.0f s saw %.400q", reloads, len(got.Ballots), now()-t0, got.Seen)
		}
		record(event{K: "voter", Who: "browser", T0: t0, Note: outcome})
	}
	return saved
}

// browsers has members vote in two browsers, beside the usual crowd, while every role fails in turn.
func browsers(c *cluster) {
	var wg sync.WaitGroup
	var done atomic.Bool
	for range 2 {
		wg.Go(func() {
			saved := c.browse(len(c.load.issuers), func() bool { return !done.Load() })
			say("step", "a browser got %d receipts", saved)
			c.expect(saved >= 5, "set-up each browser serves five members")
		})
	}
	say("case", "no fault")
	sleep(10)
	c.episode("kill -9 two hosts, issuers and intake nodes", c.kill, c.up, 12, names("b1 b2 s1 s2 t1 t2")...)
	c.episode("SIGSTOP two hosts, issuers and intake nodes", c.pause, c.resume, 12, names("b3 b4 s3 s4 t2 t3")...)
	c.episode("kill -9 every intake node", c.kill, c.up, 8, intakes...)
	c.episode("kill -9 every issuer", c.kill, c.up, 8, issuers...)
	c.episode("kill -9 every host", c.kill, c.up, 8, boards...)
	c.crashLoop(15, names("b1 b2 s1 s2 t1 t2")...)
	done.Store(true)
	wg.Wait()
	c.stopPoll()
}
