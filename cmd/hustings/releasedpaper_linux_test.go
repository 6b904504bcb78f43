package main

import (
	"fmt"
	"io"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"path/filepath"
	"strings"
	"testing"
)

// These tests finish a poll with paper that release 5.0.0 began. testdata/released/make-paper.sh says what it holds.

const (
	asFirst   = " --yes --keys registrar-1/keys --data registrar-1/roll"
	asSecond  = " --yes --keys registrar-2/keys --data registrar-2/roll"
	asOfficer = " --yes --keys officer-1/keys"
)

func resumePaperPoll(t *testing.T, state string) *oldPoll {
	t.Parallel()
	w := newWorld(t, "poll")
	archive, err := filepath.Abs("testdata/released/paper5.tar.gz")
	w.check(err)
	w.run("", "tar --no-same-owner -xzf '"+archive+"'")
	p := release{w, 5}.resume(state, "mixer-1", "mixer-2", "mixer-3")
	p.await("the registrar", func() bool {
		_, err := p.try("poll", "hustings roll list"+asFirst)
		return err == nil
	})
	p.start("poll", "hustings roll desk --listen "+p.desk()+asFirst+" 2>>log &")
	p.await("the desk", func() bool { return strings.Contains(p.get("http://"+p.desk()), "Sign in") })
	return p
}

func (p *oldPoll) desk() string { return p.hosts["poll"] + ":21399" }

// key has a clerk key papers from a number on, each with one cross.
func (p *oldPoll) key(clerk string, first int, crosses ...int) {
	p.run("poll", "hustings roll desk add "+clerk+asFirst+" >password")
	p.keyAt(p.desk(), p.read("poll/password"), first, crosses...)
}

func (w *world) keyAt(desk, password string, first int, crosses ...int) {
	send := w.signInAt(desk, password)
	for i, cross := range crosses {
		send("/papers", url.Values{"number": {fmt.Sprint(first + i)}, fmt.Sprint("m0.", cross): {"1"}})
	}
}

// signInAt returns a function that sends a clerk's forms.
func (w *world) signInAt(desk, password string) func(path string, form url.Values) {
	jar, err := cookiejar.New(nil)
	w.check(err)
	browser := http.Client{Jar: jar, Transport: &http.Transport{DisableKeepAlives: true}}
	send := func(path string, form url.Values) {
		response, err := browser.PostForm("http://"+desk+path, form)
		w.check(err)
		defer response.Body.Close()
		if page, err := io.ReadAll(response.Body); err != nil || response.StatusCode != http.StatusOK {
			w.Fatalf("%v: %s", err, page)
		}
	}
	send("/sign-in", url.Values{"credential": {password}})
	return send
}

// finishPapers signs for the desk's papers, and returns what the checker says.
func (p *oldPoll) finishPapers() string {
	p.run("poll", "hustings paper keyed --out all.csv"+asFirst)
	p.run("poll", "hustings paper attest all.csv"+asFirst)
	p.run("poll", "hustings paper attest all.csv"+asSecond)
	p.run("poll", "hustings officer papers all.csv"+asOfficer)
	return p.run("poll", "hustings verify --follow "+p.board)
}

func TestReleasedEnvelopesAndKeyedPapersAreAllCounted(t *testing.T) {
	p := resumePaperPoll(t, "keyed")
	p.refused("poll", "hustings paper attest papers.csv"+asFirst, "such as number 3")
	p.key("Cat", 3, 3)
	p.refused("poll", "hustings paper attest papers.csv"+asFirst, "5 at the desk of registrar:1")
	p.run("poll", "hustings paper mark checked.csv --out second.csv"+asSecond)
	p.run("poll", "hustings paper mark second.csv --out first.csv"+asFirst)
	p.refused("poll", "hustings officer papers papers.csv"+asOfficer, "has not attested")
	p.refused("poll", "hustings paper mark first.csv --out last.csv --counted 6"+asSecond, "know of only 5")
	p.contains(p.run("poll", "hustings paper mark first.csv --out last.csv --counted 5"+asSecond), "Envelopes to open: 4. To set aside unopened: 1.")
	p.key("Cat", 4, 2)
	p.key("Dan", 4, 2)
	p.contains(p.finishPapers(), "3  Bo", "1  Ada", "1  Cy", "Verified")
}

func TestReleasedPracticeKeyingDoesNotCount(t *testing.T) {
	p := resumePaperPoll(t, "closed")
	p.refused("poll", "hustings paper mark --out none.csv --counted 4"+asSecond, "know of only 0")
	p.run("poll", "hustings paper mark --out first.csv"+asFirst)
	p.run("poll", "hustings paper mark first.csv --out last.csv"+asSecond)
	p.key("Cat", 1, 2, 2, 3)
	p.key("Dan", 1, 2, 2, 3)
	p.contains(p.finishPapers(), "2  Bo", "1  Ada", "1  Cy", "Verified")
}

// The rest go on with a poll that release 6.0.0 began. testdata/released/make-registrars.sh says what it holds.

func resumeRegistrars(t *testing.T, state string) *oldPoll {
	t.Parallel()
	w := newWorld(t, "poll")
	archive, err := filepath.Abs("testdata/released/registrars6.tar.gz")
	w.check(err)
	w.run("", "tar --no-same-owner -xzf '"+archive+"'")
	p := release{w, 6}.resume(state, "mixer-1", "mixer-2", "mixer-3")
	p.await("the board", func() bool {
		_, err := p.try("poll", "hustings roll list"+asSecond)
		return err == nil
	})
	return p
}

func TestReleasedRegistrarsBecomeJournals(t *testing.T) {
	p := resumeRegistrars(t, "open")
	const asOld = " --yes --keys registrar-1/keys --data registrar-1/old-roll"
	p.run("poll", "cp -r registrar-1 before")
	p.refused("poll", "hustings roll status"+asOld, "It is an old copy")
	p.run("poll", "diff -r -x '*-shm' -x 'lock*' before/keys registrar-1/keys")
	p.contains(p.run("poll", "hustings roll status"+asFirst), "journal is on this machine")
	const all = "for n in 1 2 3 4 5 6; do hustings roll list --member member$n%s; done; hustings roll desk clerks%[1]s"
	want := p.run("poll", fmt.Sprintf(all, asFirst))
	p.contains(want, "Envelope 4 came back", "were cancelled", "5 New Road", "\nAnn\n")
	// The old copy, a missing folder, and a snapshot from before the upgrade all catch up.
	for _, flags := range []string{asOld, " --yes --keys registrar-1/keys --data missing", " --yes --keys before/keys --data before/old-roll"} {
		if got := p.run("poll", fmt.Sprintf(all, flags)); got != want || strings.Contains(got, "Bob") {
			t.Errorf("with%s there is:\n%s\nand not:\n%s", flags, got, want)
		}
	}
	p.contains(p.run("poll", "hustings roll export --out new"+asOld), "Codes written: 2.")
	p.contains(p.run("poll", "hustings roll export --out new"+asFirst), "Nothing to write")

	p.refused("poll", "hustings roll export --out again --again"+asSecond, "--vouch")
	p.contains(p.run("poll", "hustings roll export --out again --again --vouch"+asSecond), `member "member3"`, "Codes written: 5.")
}

// The first registrar has nothing but its old copy, and goes on by its operator's word.
func TestAReleasedOldCopyGoesOnAfterAHandCount(t *testing.T) {
	p := resumeRegistrars(t, "closed")
	p.run("poll", "rm -r registrar-1/roll; mv registrar-1/old-roll registrar-1/roll")
	p.refused("poll", "hustings roll status"+asFirst, "--store-is-gone")
	p.run("poll", "hustings journal move local --store-is-gone"+asFirst)
	p.refused("poll", "hustings paper mark --out first.csv"+asFirst, `replaced: "member2"`)
	p.refused("poll", "hustings paper mark --out first.csv --cancel member2"+asFirst, "--counted")
	p.refused("poll", "hustings paper mark --out first.csv --counted 4"+asFirst, "know of only 3")
}

func TestReleasedEnvelopesAreCountedFromTheJournal(t *testing.T) {
	p := resumeRegistrars(t, "closed")
	p.run("poll", "hustings roll status"+asFirst+"; rm -r registrar-[12]/roll")
	p.run("poll", "hustings paper mark --out first.csv"+asFirst)
	p.refused("poll", "hustings paper mark first.csv --out last.csv"+asSecond, `replaced: "member3"`)
	p.contains(p.run("poll", "hustings paper mark first.csv --out last.csv --cancel member3"+asSecond), "Envelopes to open: 2. To set aside unopened: 2.")
	p.start("poll", "hustings roll desk --listen "+p.desk()+asFirst+" 2>>log &")
	p.await("the desk", func() bool { return strings.Contains(p.get("http://"+p.desk()), "Sign in") })
	p.keyAt(p.desk(), p.read("poll/ann.txt"), 1, 2, 3)
	p.key("Cat", 1, 2, 3)
	p.contains(p.finishPapers(), "1  Bo", "1  Cy", "Verified")
}
