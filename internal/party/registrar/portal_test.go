package registrar_test

import (
	"fmt"
	"net/http"
	"net/url"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ncruces/go-sqlite3"

	"hustings/internal/server/checklist"
	"hustings/internal/transport/remote"
	"hustings/internal/util/wait"
)

// answerTokens replaces the portal's token endpoint, until the function that it returns is called.
func (p *portalPoll) answerTokens(handler http.HandlerFunc) (mend func()) {
	p.tokens.Store(&handler)
	return func() { p.tokens.Store(new(http.HandlerFunc(giveToken))) }
}

// awaitWatch waits until the night watch finds a trouble with some words in it, or none if they are empty.
func (p *portalPoll) awaitWatch(words string) {
	for {
		err := checklist.AskCodePages(p.t.Context(), remote.Direct, p.CodePages)[0].Err
		if words == "" && err == nil || words != "" && err != nil && strings.Contains(err.Error(), words) {
			return
		}
		if !wait.Sleep(p.Cluster().Ctx, 50*time.Millisecond) {
			p.t.Fatalf("the watch finds %v, and not %q", err, words)
		}
	}
}

func TestTheWatchHearsWhySignInFails(t *testing.T) {
	t.Parallel()
	p := startPortalPoll(t, numbered(0, 2))
	// The portal knows a made-up grant, and fails only as it makes a member's token.
	var probes atomic.Int64
	mend := p.answerTokens(func(w http.ResponseWriter, r *http.Request) {
		if r.FormValue("code") != "none" {
			w.WriteHeader(http.StatusInternalServerError)
			return
		}
		probes.Add(1)
		refuseToken(w, "invalid_grant")
	})
	p.signIn(p.key, nil)
	if trouble := p.trouble(); probes.Load() != 1 || trouble != "" {
		t.Errorf("after one member's failure the registrar has tried %d times, and the page says %q", probes.Load(), trouble)
	}
	p.signIn(p.key, nil)
	p.signIn(p.key, nil)
	p.awaitWatch("portal")
	mend()
	p.signIn(p.key, nil)
	p.awaitWatch("")
}

// Another writer that never finishes holds up a sign-in as a hung disk does.
func TestAFolderThatHangsIsATroubleOfSignIn(t *testing.T) {
	t.Parallel()
	p := startPortalPoll(t, numbered(0, 2))
	path := filepath.ToSlash(filepath.Join(p.first.dir, "members.db"))
	db := must(sqlite3.Open((&url.URL{Scheme: "file", OmitHost: true, Path: path, RawQuery: "vfs=hustings"}).String()))
	mend := sync.OnceFunc(func() { check(db.Close()) })
	check(db.Exec("PRAGMA busy_timeout = 600000; BEGIN IMMEDIATE"))
	var member sync.WaitGroup
	defer member.Wait()
	defer mend()
	member.Go(func() { p.signIn(p.key, nil) })
	p.awaitWatch("folder does not answer")
	mend()
	p.awaitWatch("")
}

// The member who is refused first would have left a trouble of their own.
func TestAPortalThatHangsIsATroubleAndOneRefusalIsNone(t *testing.T) {
	t.Parallel()
	p := startPortalPoll(t, numbered(0, 2))
	_, header := p.get("/", "")
	header.Set("Set-Cookie", strings.Replace(header.Get("Set-Cookie"), "began=", "began=0", 1)) // A restart of the page voids its stamp too.
	p.endSignIn(header, p.key, map[string]any{"iat": 1000, "auth_time": 700})
	mended := make(chan struct{})
	p.answerTokens(func(w http.ResponseWriter, r *http.Request) {
		<-mended
		giveToken(w, r)
	})
	var member sync.WaitGroup
	defer member.Wait()
	defer close(mended)
	member.Go(func() { p.signIn(p.key, nil) })
	p.awaitWatch("the portal keeps members waiting")
	if _, header := p.get("/", ""); strings.Contains(header.Get(checklist.TroubleHeader), "token") {
		t.Errorf("the page says that %s", header.Get(checklist.TroubleHeader))
	}
}

func TestAPortalThatReusesSessionsIsATroubleButNotForOneMember(t *testing.T) {
	t.Parallel()
	p := startPortalPoll(t, numbered(0, 2))
	reuse := func(member string) {
		if status, link := p.signIn(p.key, map[string]any{"sub": member, "iat": 1000, "auth_time": 700}); link != "" {
			t.Errorf("got %d and a link", status)
		}
	}
	for range 5 {
		reuse("one")
	}
	if trouble := p.trouble(); trouble != "" {
		t.Errorf("after one member's failures the page says %q", trouble)
	}
	reuse("two")
	reuse("three")
	p.awaitWatch("could not be accepted")
}

// trouble returns what the page says, once it has had the registrar's next word.
func (p *portalPoll) trouble() string {
	wait.Sleep(p.t.Context(), 2500*time.Millisecond)
	_, header := p.get("/", "")
	return header.Get(checklist.TroubleHeader)
}

func refuseToken(w http.ResponseWriter, code string) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(http.StatusBadRequest)
	fmt.Fprintf(w, `{"error": %q}`, code)
}

func TestAPortalMayHoldItsClientToOneOfItsMethods(t *testing.T) {
	t.Parallel()
	p := startPortalPoll(t, numbered(0, 2), "client_secret_basic", "client_secret_post")
	p.answerTokens(func(w http.ResponseWriter, r *http.Request) {
		if r.FormValue("client_secret") == "" {
			refuseToken(w, "invalid_client")
			return
		}
		giveToken(w, r)
	})
	if status, _ := p.signIn(p.key, nil); status != http.StatusSeeOther {
		t.Errorf("got %d", status)
	}
}

func TestAPortalGetsTheSecretAsItAsks(t *testing.T) {
	t.Parallel()
	for method, inBody := range map[string]bool{"client_secret_post": true, "client_secret_basic": false} {
		p := startPortalPoll(t, numbered(0, 2), method)
		p.answerTokens(func(w http.ResponseWriter, r *http.Request) {
			if _, _, inHeader := r.BasicAuth(); inHeader == inBody {
				t.Errorf("a portal that takes %s is sent the secret in another way", method)
			}
			giveToken(w, r)
		})
		if status, _ := p.signIn(p.key, nil); status != http.StatusSeeOther {
			t.Errorf("%s: got %d", method, status)
		}
	}
}

// The portal answers nothing until the first member has had an answer, which must be that the page is busy.
func TestACrowdAtASlowPortalIsNotQueuedWithoutEnd(t *testing.T) {
	t.Parallel()
	p := startPortalPoll(t, numbered(0, 2))
	answered := make(chan struct{})
	release := sync.OnceFunc(func() { close(answered) })
	p.answerTokens(func(w http.ResponseWriter, r *http.Request) {
		<-answered
		giveToken(w, r)
	})
	var crowd sync.WaitGroup
	var first atomic.Int64
	for range 520 {
		crowd.Go(func() {
			status, _ := p.signIn(p.key, nil)
			first.CompareAndSwap(0, int64(status))
			release()
		})
	}
	crowd.Wait()
	if after, _ := p.signIn(p.key, nil); first.Load() != http.StatusTooManyRequests || after != http.StatusSeeOther {
		t.Errorf("the first answer is %d, and a member who comes afterwards gets %d", first.Load(), after)
	}
}
