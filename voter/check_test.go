package voter_test

import (
	"errors"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"

	"hustings/internal/party/registrar"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/testkit/votertest"
	"hustings/voter"
)

// castAs casts an encryption with any member's codes, as a dishonest page can, and returns its check code.
func (b session) castAs(t *testing.T, codes []voter.Code, x *voter.Encryption) voter.CheckCode {
	t.Helper()
	receipt := must(must(b.Wallet(t.TempDir(), codes)).Vote(b.ctx, x, 0))
	code, ok := x.CheckCode(b.Client.Election(), receipt)
	if !ok {
		t.Fatal("the ballot has no check code")
	}
	return code
}

func (b session) wantChecked(t *testing.T, slot int, code voter.CheckCode, want voter.Marks) {
	t.Helper()
	marks, err := b.Check(b.ctx, slot, code)
	if err != nil || !slices.EqualFunc(marks, want, slices.Equal) {
		t.Errorf("the check gave %v, %v, want %v", marks, err, want)
	}
}

func (b session) wantFailed(t *testing.T, slot int, code voter.CheckCode) {
	t.Helper()
	marks, err := b.Check(b.ctx, slot, code)
	if !errors.Is(err, voter.ErrCheckFailed) {
		t.Errorf("the check gave %v, %v", marks, err)
	}
}

func TestCheck(t *testing.T) {
	t.Parallel()
	b := newSession(t, votertest.Start(t, election.Production).Open())
	e := b.Client.Election()
	ann := b.NextMember()
	annsWallet := must(b.Wallet(t.TempDir(), ann))
	annsSecret := must(annsWallet.Secret())
	annsVote := must(b.EncryptFor(ann[0].Slot, someMarks))
	annsReceipt := must(annsWallet.Vote(b.ctx, annsVote, 0))
	annsCode, _ := annsVote.CheckCode(e, annsReceipt)

	t.Run("honest", func(t *testing.T) {
		b.wantChecked(t, ann[0].Slot, must(voter.ParseCheckCode(e, strings.ToLower(annsCode.Spell(e)))), someMarks)
	})
	// Bob chose as Ann did. His page shows him her ballot, and casts another with his codes.
	t.Run("borrowed ballot", func(t *testing.T) {
		bob := b.NextMember()
		b.castAs(t, bob, must(b.EncryptFor(bob[0].Slot, otherMarks)))
		b.wantFailed(t, bob[0].Slot, annsCode)
	})
	// Cy's page claims with Ann's secret, so even his recovery code finds a saved ballot with his choices.
	t.Run("shared secret", func(t *testing.T) {
		cy := b.NextMember()
		credential := must(b.Obtain(b.ctx, must(b.NewClaim(b.ctx, annsSecret, cy)), voter.AnyNode))
		found := must(b.FindReceipt(b.ctx, credential.Key))
		code, ok := annsVote.CheckCode(e, found)
		if !ok {
			t.Fatal("the two members do not share a ballot")
		}
		b.wantFailed(t, cy[0].Slot, code)
	})
	// The true code shows the change, and the seed of what the member chose does not open the ballot.
	t.Run("changed vote", func(t *testing.T) {
		dee := b.NextMember()
		code := b.castAs(t, dee, must(b.EncryptFor(dee[0].Slot, otherMarks)))
		b.wantChecked(t, dee[0].Slot, code, otherMarks)
		b.wantFailed(t, dee[0].Slot, must(b.EncryptFor(dee[0].Slot, someMarks)).CheckCodeAt(code.Index))
	})
	t.Run("no such ballot", func(t *testing.T) {
		for _, index := range []int64{0, annsCode.Index - 1, 1<<32 - 1} {
			b.wantFailed(t, ann[0].Slot, annsVote.CheckCodeAt(index))
		}
	})
	t.Run("no code for another's receipt", func(t *testing.T) {
		_, ok := must(b.EncryptFor(ann[0].Slot, someMarks)).CheckCode(e, annsReceipt)
		if ok {
			t.Error("two encryptions share a ballot")
		}
	})
	t.Run("asks only for the entry", func(t *testing.T) {
		asked := &recorder{}
		checker := must(voter.Connect(b.ctx, voter.Config{Election: e, Network: b.Network, HTTP: &http.Client{Transport: asked}}))
		must(checker.Check(b.ctx, ann[0].Slot, annsCode))
		asked.Lock()
		defer asked.Unlock()
		for _, path := range asked.paths {
			if !strings.HasPrefix(path, "/entr") && !strings.HasPrefix(path, "/keys/") {
				t.Errorf("the check asked for %s", path)
			}
		}
	})
	// The run that gets the receipt may not be the one that encrypted.
	t.Run("after a lost reply", func(t *testing.T) {
		eve := b.NextMember()
		wallet := must(b.Wallet(t.TempDir(), eve))
		t.Run("cut", func(t *testing.T) {
			_, err := wallet.Vote(interrupt(t, b, election.Intake), must(b.EncryptFor(eve[0].Slot, someMarks)), 0)
			if err == nil {
				t.Fatal("the vote succeeded without a reply")
			}
		})
		x := wallet.Unfinished(someMarks)
		code, _ := x.CheckCode(e, must(wallet.Vote(b.ctx, x, 0)))
		b.wantChecked(t, eve[0].Slot, code, someMarks)
	})
}

// recorder notes the path of each request.
type recorder struct {
	sync.Mutex
	paths []string
}

func (r *recorder) RoundTrip(req *http.Request) (*http.Response, error) {
	r.Lock()
	r.paths = append(r.paths, req.URL.Path)
	r.Unlock()
	return http.DefaultTransport.RoundTrip(req)
}

// A page casts a member's own choices, made for their own slot, with the codes of a member of another class.
func TestCheckSwappedClass(t *testing.T) {
	t.Parallel()
	poll := votertest.StartWithoutRoll(t, election.TestSmall, func(m *election.Manifest) {
		m.ClassList = []election.ClassSpec{{ID: "heavy", Title: "Heavy", Weight: 9}, {ID: "light", Title: "Light", Weight: 1}, {ID: "twin", Title: "Twin", Weight: 9}}
		m.Contests[2].Classes = []string{"heavy", "light"}
	})
	for i := range poll.Registrars {
		must(registrar.Publish(t.Context(), poll.Registrar(i), 0, votertest.Members, func(slot int) int { return slot % 3 }))
	}
	heavy := newSession(t, poll.Open())
	marks := voter.Marks{{2, 1}, {1, 3}, nil}
	for class := range 3 {
		codes := poll.NextMember()
		for i := range codes {
			codes[i].Class = class
		}
		page := session{poll, must(heavy.ForClass(heavy.ctx, class)), heavy.ctx}
		code := page.castAs(t, codes, must(page.EncryptFor(0, marks)))
		page.wantChecked(t, 0, code, marks)
		if class > 0 {
			heavy.wantFailed(t, 0, code)
		}
	}
}

func FuzzParseCheckCode(f *testing.F) {
	e := must(voter.LoadElection(electiontest.New(f, electiontest.Config{}).Bytes, true))
	f.Add(voter.CheckCode{Index: 7}.Spell(e))
	f.Fuzz(func(t *testing.T, typed string) {
		code, err := voter.ParseCheckCode(e, typed)
		if err == nil && !reflect.DeepEqual(must(voter.ParseCheckCode(e, code.Spell(e))), code) {
			t.Fatalf("%q does not survive being spelt again", typed)
		}
	})
}

func TestTooFewMarksAreNotEncrypted(t *testing.T) {
	t.Parallel()
	b := newSession(t, votertest.Start(t, election.TestSmall, func(m *election.Manifest) { m.Contests[0].LeastMarks = 2 }).Open())
	for _, marks := range [][]int{nil, {1}, {1, 2}} {
		_, err := b.Encrypt(voter.Marks{marks, nil, nil})
		_, errForSlot := b.EncryptFor(0, voter.Marks{marks, nil, nil})
		if isShort := len(marks) == 1; (err != nil) != isShort || (errForSlot != nil) != isShort {
			t.Errorf("%v gives %v and %v", marks, err, errForSlot)
		}
	}
}
