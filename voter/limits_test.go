package voter_test

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"hustings/internal/crypto/group"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/bugtest"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/testkit/votertest"
	"hustings/internal/util/wait"
	"hustings/voter"
)

func TestAMemberWhoKeepsOnlyTheirCodesCanStillVote(t *testing.T) {
	bugtest.Expect(t, "journal/voting/lost-secret.md", "the member can never vote")
	b := newSession(t, votertest.Start(t, election.TestSmall).Open())
	codes := b.NextMember()
	must(must(b.Wallet(t.TempDir(), codes)).Claim(b.ctx))
	if _, err := must(b.Wallet(t.TempDir(), codes)).Vote(b.ctx, must(b.Encrypt(someMarks)), 0); errors.As(err, new(*voter.TakenError)) {
		t.Errorf("no ballot was cast, and the member can never vote: %v", err)
	}
}

func TestThreeIssuersCannotCastForAnUnusedClaim(t *testing.T) {
	bugtest.Expect(t, "journal/voting/unused-claims.md", "a ballot that no member cast")
	p := electiontest.New(t, electiontest.Config{Issuers: 5})
	p.Open()
	// Three issuers have signed both credentials. Nobody claims the second.
	voters := p.NewVoters(2)
	p.Post(voters[0].Claim)
	p.PostBallot(voters[1], p.Pack(someMarks), group.RandomScalar())
	if s := p.State.Summary(); s.Ballots == 1 && s.Excess == 0 {
		t.Error("the log holds a ballot that no member cast, and shows nothing wrong")
	}
}

// The claim leaves the device while the poll is open, and its line is slow.
func TestAMemberWhoseClaimLeftInTimeCanVote(t *testing.T) {
	bugtest.Expect(t, "journal/closing/no-deadline-waits-for-all.md", "the member is refused as late")
	b := newSession(t, votertest.Start(t, election.TestSmall).Open())
	left, arrives := wait.NewSignal(), make(chan struct{})
	for i := range b.Issuers {
		b.Replace(t, election.Issuer, i, func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
			left.Raise()
			<-arrives
			honest.ServeHTTP(w, r)
		})
	}
	var member sync.WaitGroup
	member.Go(func() {
		_, err := b.Obtain(b.ctx, b.claim(b.NextMember()), voter.AnyNode)
		if refusal, ok := errors.AsType[*voter.Refusal](err); ok && refusal.Reason == voter.TooLate {
			t.Errorf("the member is refused as late: %v", err)
		}
	})
	<-left
	b.Close()
	close(arrives)
	member.Wait()
}

// The issuers serve one slot, and no other until a ballot has come. They see no member's address.
func TestAllTheServersTogetherCannotMatchBallotsByTime(t *testing.T) {
	bugtest.Expect(t, "journal/voting/matching-by-time.md", "the servers matched all 3 ballots")
	const members, nobody = 3, -1
	b := newSession(t, votertest.Start(t, election.TestSmall).Open())
	var (
		mu      sync.Mutex
		serving = nobody
		guesses = map[voter.CredentialKey]int{}
		right   int
	)
	admits := func(entry election.Entry) bool {
		mu.Lock()
		defer mu.Unlock()
		switch entry := entry.(type) {
		case *election.Claim:
			if serving == nobody && !slices.Contains(slices.Collect(maps.Values(guesses)), entry.Slot) {
				serving = entry.Slot
			}
			return serving == entry.Slot
		case *election.Ballot:
			if _, again := guesses[entry.Credential]; !again {
				guesses[entry.Credential] = serving
				serving = nobody
			}
		}
		return true
	}
	collude := func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		body, _ := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(body))
		for entry, _ := b.Parse(body); !admits(entry); {
			if !wait.Sleep(r.Context(), time.Millisecond) {
				return
			}
		}
		honest.ServeHTTP(w, r)
	}
	for _, role := range []election.Role{election.Issuer, election.Intake} {
		for i := range b.Cards(role) {
			b.Replace(t, role, i, collude)
		}
	}
	together(members, func(int) {
		codes := b.NextMember()
		receipt := must(must(b.Wallet(t.TempDir(), codes)).Vote(b.ctx, must(b.Encrypt(someMarks)), 200*time.Millisecond))
		mu.Lock()
		defer mu.Unlock()
		if guesses[must(voter.BallotOf(b.Client.Election(), receipt)).Credential] == codes[0].Slot {
			right++
		}
	})
	if right == members {
		t.Errorf("the servers matched all %d ballots to their slots", members)
	}
}
