package voter_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/testkit/votertest"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/hedge"
	"hustings/internal/transport/remote"
	"hustings/voter"
)

func answer(body []byte) votertest.Lie {
	return func(w http.ResponseWriter, _ *http.Request, _ http.Handler) { _, _ = w.Write(body) }
}

func refuse(err error) votertest.Lie {
	return func(w http.ResponseWriter, _ *http.Request, _ http.Handler) { boardapi.WriteProblem(w, err) }
}

func dead(http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) }

func silent(_ http.ResponseWriter, r *http.Request, _ http.Handler) {
	_, _ = io.Copy(io.Discard, r.Body) // The server then notices when the client leaves.
	<-r.Context().Done()
}

// spoilShares replaces the shares of some issuers, whoever passes them on.
func spoilShares(t *testing.T, p *votertest.Poll, wrong []byte, issuers ...byte) {
	for i := range p.Issuers {
		p.Replace(t, election.Issuer, i, func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
			recorded := httptest.NewRecorder()
			honest.ServeHTTP(recorded, r)
			for part := range slices.Chunk(recorded.Body.Bytes(), 1+len(wrong)) {
				if slices.Contains(issuers, part[0]) {
					copy(part[1:], wrong)
				}
				_, _ = w.Write(part)
			}
		})
	}
}

// Two issuers and two intake nodes, the ones asked first, misbehave in each way.
func TestVoterIsServedDespiteLiars(t *testing.T) {
	t.Parallel()
	p := votertest.Start(t, election.Production).Open()
	setup := newSession(t, p)
	otherShare := must(setup.post(election.Issuer, 0, "/claim", setup.claim(p.NextMember()).Entry))
	otherReceipt := must(setup.Cast(setup.ctx, setup.ballot(), 0))
	for name, lie := range map[string]votertest.Lie{
		"dead":                  dead,
		"silent":                silent,
		"busy":                  refuse(remote.Problemf(remote.Busy, "busy")),
		"empty answer":          answer(nil),
		"no point":              answer(bytes.Repeat([]byte{0xff}, 48)),
		"another voter's share": answer(otherShare),
		"another's receipt":     answer(otherReceipt.Text()),
		"endless answer":        answer(make([]byte, 4*record.MaxReceiptSize)),
		"taken without proof":   refuse(remote.Problemf(election.Taken, "taken")),
		"taken by a stranger":   refuse(&boardapi.TakenError{Earlier: otherReceipt}),
		"redirect": func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
			if r.URL.Path == "/elsewhere" {
				t.Error("the client followed a redirect")
			}
			http.Redirect(w, r, "/elsewhere", http.StatusTemporaryRedirect)
		},
		"reply lost": func(_ http.ResponseWriter, r *http.Request, honest http.Handler) {
			honest.ServeHTTP(httptest.NewRecorder(), r)
			panic(http.ErrAbortHandler)
		},
	} {
		t.Run(name, func(t *testing.T) {
			for i := range 2 {
				p.Replace(t, election.Issuer, i, lie)
				p.Replace(t, election.Intake, i, lie)
			}
			b := newSession(t, p)
			together(5, func(int) {
				ballot := b.ballot()
				if receipt := must(b.Cast(b.ctx, ballot, 0)); !bytes.Equal(receipt.Entry, b.Encode(ballot)) {
					t.Error("the receipt is for another entry")
				}
			})
		})
	}

	t.Run("a minority refuses", func(t *testing.T) {
		closed := refuse(remote.Problemf(election.TooLate, "the poll has closed"))
		p.Replace(t, election.Issuer, 0, closed)
		p.Replace(t, election.Issuer, 1, closed)
		p.Replace(t, election.Intake, 0, closed)
		p.Replace(t, election.Intake, 1, dead)
		b := newSession(t, p)
		must(b.Cast(b.ctx, b.ballot(), 0))
	})

	t.Run("two wrong shares", func(t *testing.T) {
		spoilShares(t, p, otherShare[1:49], 1, 2)
		b := newSession(t, p)
		together(10, func(i int) { must(b.Obtain(b.ctx, b.claim(p.NextMember()), i%5)) })
	})

	t.Run("three wrong shares", func(t *testing.T) {
		spoilShares(t, p, otherShare[1:49], 0, 2, 4)
		b := newSession(t, p)
		_, err := b.Obtain(b.ctx, b.claim(p.NextMember()), 0)
		if err == nil || !strings.Contains(err.Error(), "issuer:1, issuer:3, issuer:5") {
			t.Errorf("got %v, want the liars' names", err)
		}
	})
}

func TestClientOutlastsAnOutage(t *testing.T) {
	t.Parallel()
	b := newSession(t, votertest.Start(t, election.TestSmall).Open())
	ballot := b.ballot()
	var failures atomic.Int32
	b.Replace(t, election.Intake, 0, silent)
	b.Replace(t, election.Intake, 1, dead)
	b.Replace(t, election.Intake, 2, func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		if failures.Add(1) == 1 {
			boardapi.WriteProblem(w, remote.Problemf(remote.Busy, "busy"))
			return
		}
		honest.ServeHTTP(w, r)
	})
	must(b.Cast(b.ctx, ballot, 0))
}

func TestOneRefusalIsNeverReportedAsFact(t *testing.T) {
	t.Parallel()
	b := newSession(t, votertest.Start(t, election.TestSmall).Open())
	ballot := b.ballot()
	ctx, cancel := context.WithCancel(b.ctx)
	var asked atomic.Int32
	b.Replace(t, election.Intake, 0, refuse(remote.Problemf(election.TooLate, "closed\x1b[2J")))
	b.Replace(t, election.Intake, 1, dead)
	b.Replace(t, election.Intake, 2, func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		if asked.Add(1) == 3 {
			cancel()
		}
		dead(w, r, honest)
	})
	_, err := b.Cast(ctx, ballot, 0)
	if !errors.Is(err, context.Canceled) || errors.As(err, new(*voter.Refusal)) {
		t.Errorf("got %v, want only the end of the context", err)
	}
	if text := err.Error(); !strings.Contains(text, "intake:1: closed") || strings.Contains(text, "\x1b") {
		t.Errorf("the error should quote the node, without its control characters: %q", text)
	}
}

func TestAForgedBallotIsRefusedWithOneIntakeNodeLeft(t *testing.T) {
	t.Parallel()
	b := newSession(t, votertest.Start(t, election.TestSmall).Open())
	forged := *b.ballot()
	forged.Signature = b.ballot().Signature
	b.Replace(t, election.Intake, 0, dead)
	b.Replace(t, election.Intake, 1, dead)
	_, err := b.Cast(b.ctx, &forged, 0)
	if refusal, ok := errors.AsType[*voter.Refusal](err); !ok || refusal.Reason != election.Forged {
		t.Errorf("got %v, want a refusal of the forgery", err)
	}
}

func TestRequestsCarryNothingButTheEntry(t *testing.T) {
	t.Parallel()
	b := newSession(t, votertest.Start(t, election.TestSmall).Open())
	var seen atomic.Int32
	inspect := func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		seen.Add(1)
		for name := range r.Header {
			if !slices.Contains([]string{"Accept-Encoding", "Content-Length", "User-Agent"}, name) {
				t.Errorf("a request has the header %s", name)
			}
		}
		http.SetCookie(w, &http.Cookie{Name: "member", Value: "7", Expires: time.Now().Add(time.Hour)})
		honest.ServeHTTP(w, r)
	}
	b.Replace(t, election.Issuer, 0, inspect)
	b.Replace(t, election.Intake, 0, inspect)
	must(b.Cast(b.ctx, b.ballot(), 0))
	if seen.Load() < 2 {
		t.Errorf("only %d requests were inspected", seen.Load())
	}
}

// A ballot's wait would date its claim.
func TestOnlyAClaimSaysHowLongItHasWaited(t *testing.T) {
	t.Parallel()
	b := newSession(t, votertest.Start(t, election.TestSmall).Open())
	var first, query sync.Map // by path
	busyAtFirst := func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		began, _ := first.LoadOrStore(r.URL.Path, time.Now())
		if r.URL.Path == "/claim" && !r.URL.Query().Has("waited") || r.URL.Path == "/ballot" && time.Since(began.(time.Time)) < hedge.AnswerTime {
			boardapi.WriteProblem(w, remote.Problemf(remote.Busy, "not now"))
			return
		}
		query.Store(r.URL.Path, r.URL.RawQuery)
		honest.ServeHTTP(w, r)
	}
	for i := range b.Issuers {
		b.Replace(t, election.Issuer, i, busyAtFirst)
	}
	for i := range b.Intakes {
		b.Replace(t, election.Intake, i, busyAtFirst)
	}
	must(b.Cast(b.ctx, b.ballot(), 0))
	if said, _ := query.Load("/ballot"); said != "" {
		t.Errorf("the ballot came with %q", said)
	}
}

// The close is an entry of the log, so a node that says "too late" could prove it.
func TestIntakeNodesCannotSayThatAnOpenPollHasClosed(t *testing.T) {
	t.Parallel()
	b := newSession(t, votertest.Start(t, election.TestSmall).Open())
	for i := range 2 {
		b.Replace(t, election.Intake, i, refuse(remote.Problemf(election.TooLate, "the poll has closed")))
	}
	refused := 0
	for range 20 {
		if _, err := b.Cast(b.ctx, b.ballot(), 0); errors.As(err, new(*voter.Refusal)) {
			refused++
		}
	}
	if refused > 0 {
		t.Errorf("%d of 20 members were told that the poll has closed, though an honest intake node was running", refused)
	}
}

// The honest node is busy at first, as in a rush.
func TestNoRefusalOfABallotIsBelievedWhileOneIntakeNodeMayServeIt(t *testing.T) {
	t.Parallel()
	b := newSession(t, votertest.Start(t, election.TestSmall).Open())
	for _, reason := range []election.Reason{election.TooEarly, election.Forged, election.Excess} {
		var asked atomic.Int32
		b.Replace(t, election.Intake, 0, refuse(remote.Problemf(reason, "no")))
		b.Replace(t, election.Intake, 1, refuse(remote.Problemf(reason, "no")))
		b.Replace(t, election.Intake, 2, func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
			if asked.Add(1) == 1 {
				honest = http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { boardapi.WriteProblem(w, errors.New("busy")) })
			}
			honest.ServeHTTP(w, r)
		})
		if _, err := b.Cast(b.ctx, b.ballot(), 0); err != nil {
			t.Errorf("two intake nodes said %s, and the third would have saved the ballot: %v", reason, err)
		}
	}
}

func TestIssuersCannotSayThatAnOpenPollHasClosed(t *testing.T) {
	t.Parallel()
	b := newSession(t, votertest.Start(t, election.TestSmall).Open())
	var asked atomic.Int32
	for i := range b.Issuers {
		b.Replace(t, election.Issuer, i, func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
			if r.URL.Path == "/claim" && int(asked.Add(1)) <= len(b.Issuers) {
				boardapi.WriteProblem(w, remote.Problemf(election.TooLate, "the poll has closed"))
				return
			}
			honest.ServeHTTP(w, r)
		})
	}
	if _, err := b.Obtain(b.ctx, b.claim(b.NextMember()), 0); err != nil {
		t.Errorf("the member gave up, though the log holds no last call: %v", err)
	}
}
