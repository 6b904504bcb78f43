package voter_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"hustings/internal/protocol/election"
	"hustings/internal/testkit/disktest"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/testkit/votertest"
	"hustings/internal/util/wait"
	"hustings/voter"
)

// interrupt makes the nodes of a role act on a request, and ends the returned
// context before the voter can hear of it.
func interrupt(t *testing.T, b session, role election.Role) context.Context {
	ctx, cancel := context.WithCancel(b.ctx)
	t.Cleanup(cancel)
	for i := range b.Cards(role) {
		b.Replace(t, role, i, func(_ http.ResponseWriter, r *http.Request, honest http.Handler) {
			honest.ServeHTTP(httptest.NewRecorder(), r)
			cancel()
		})
	}
	return ctx
}

func TestVoteResumesAfterALostReply(t *testing.T) {
	t.Parallel()
	b := newSession(t, votertest.Start(t, election.TestSmall).Open())
	dir, codes := t.TempDir(), b.NextMember()
	first := must(b.Encrypt(someMarks))
	for _, role := range []election.Role{election.Issuer, election.Intake} {
		t.Run(string(role), func(t *testing.T) {
			wallet := must(b.Wallet(dir, codes))
			if _, err := wallet.Vote(interrupt(t, b, role), first, 0); err == nil || wallet.Receipt() != nil {
				t.Fatal("the vote succeeded without a reply")
			}
		})
	}
	wallet := must(b.Wallet(dir, codes))
	if wallet.Unfinished(otherMarks) != nil {
		t.Error("other marks would be replaced by the unfinished ones")
	}
	receipt := must(wallet.Vote(b.ctx, wallet.Unfinished(voter.Marks{{2, 1}, {3, 1}, someMarks[2]}), 0))
	if !bytes.Equal(must(voter.BallotOf(b.Client.Election(), receipt)).Ciphertext, first.Ciphertext) {
		t.Error("the receipt is not for the first encryption")
	}
	if wallet.Receipt().Index != receipt.Index || wallet.Unfinished(someMarks) != nil {
		t.Error("the wallet should keep the receipt and forget the marks")
	}
}

func TestAWalletWithAReceiptKeepsNothingElse(t *testing.T) {
	t.Parallel()
	b := newSession(t, votertest.Start(t, election.TestSmall).Open())
	dir, before, codes := t.TempDir(), t.TempDir(), b.NextMember()
	wallet, x := must(b.Wallet(dir, codes)), must(b.Encrypt(someMarks))
	folder, secret := filepath.Dir(wallet.ReceiptPath()), must(wallet.Secret())
	wantFiles := func(w *voter.Wallet, want int) {
		t.Helper()
		if files := must(os.ReadDir(filepath.Dir(w.ReceiptPath()))); len(files) != want {
			t.Errorf("the wallet holds %v", files)
		}
	}
	t.Run("the reply is lost", func(t *testing.T) {
		if _, err := wallet.Vote(interrupt(t, b, election.Intake), x, 0); err == nil || os.CopyFS(before, os.DirFS(folder)) != nil {
			t.Fatal("there is no unfinished vote to copy")
		}
	})
	receipt := must(wallet.Vote(b.ctx, x, 0))

	// The device stopped between storing the receipt and erasing the rest.
	if err := os.CopyFS(folder, os.DirFS(before)); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(filepath.Join(folder, ".tmp-1"), []byte("the marks of a run that was killed"), 0o600); err != nil {
		t.Fatal(err)
	}
	wantFiles(must(b.Wallet(dir, codes)), 1)
	if err := wallet.Restore(b.ctx, secret); err != nil {
		t.Fatal(err)
	}
	wantFiles(wallet, 1)

	// Somebody else's receipt must not cost a member their secret.
	codes = b.NextMember()
	other := must(b.Wallet(dir, codes))
	must(other.Secret())
	if err := os.WriteFile(other.ReceiptPath(), receipt.Text(), 0o600); err != nil {
		t.Fatal(err)
	}
	wantFiles(must(b.Wallet(dir, codes)), 2)
}

func TestRecoveryCodeCarriesAVoteToAnotherDevice(t *testing.T) {
	t.Parallel()
	b := newSession(t, votertest.Start(t, election.TestSmall).Open())
	codes := b.NextMember()
	home, away, stranger := must(b.Wallet(t.TempDir(), codes)), must(b.Wallet(t.TempDir(), codes)), must(b.Wallet(t.TempDir(), codes))
	must(home.Claim(b.ctx))
	if _, err := stranger.Claim(b.ctx); !errors.As(err, new(*voter.TakenError)) {
		t.Errorf("a claim with another secret gave %v", err)
	}
	secret := must(voter.ParseRecoveryCode(b.Client.Election(), strings.ToLower(must(home.Secret()).RecoveryCode(b.Client.Election()))))
	if stranger.Restore(b.ctx, secret) == nil {
		t.Error("an earlier secret was replaced")
	}
	if err := must(b.Wallet(t.TempDir(), b.NextMember())).Restore(b.ctx, secret); !errors.Is(err, voter.ErrOtherSecret) {
		t.Errorf("a member with an unclaimed slot took another's secret: %v", err)
	}
	if err := away.Restore(b.ctx, voter.NewSecret()); !errors.Is(err, voter.ErrOtherSecret) {
		t.Errorf("a secret that made no claim gave %v", err)
	}
	if err := away.Restore(b.ctx, secret); err != nil {
		t.Fatal(err)
	}
	receipt := must(away.Vote(b.ctx, must(b.Encrypt(someMarks)), 0))
	if _, err := home.Vote(b.ctx, must(b.Encrypt(otherMarks)), 0); !errors.As(err, new(*voter.TakenError)) {
		t.Errorf("a second ballot gave %v", err)
	}
	if home.Receipt().Index != receipt.Index {
		t.Error("the first device did not keep the proof of the ballot that counts")
	}
}

func TestAnEarlyClaimIsNotRepeatedAtTheCast(t *testing.T) {
	t.Parallel()
	b := newSession(t, votertest.Start(t, election.TestSmall).Open())
	dir, codes := t.TempDir(), b.NextMember()
	early := must(b.Wallet(dir, codes))
	credential := must(early.Claim(b.ctx))

	// A signature that is well formed but wrong is fetched again.
	file := filepath.Join(filepath.Dir(early.ReceiptPath()), "signature")
	if err := os.WriteFile(file, fmt.Appendf(nil, "%x", b.credential().Signature), 0o600); err != nil {
		t.Fatal(err)
	}
	if must(early.Claim(b.ctx)) != credential {
		t.Fatal("the wallet took another credential's signature for its own")
	}

	for i := range b.Issuers {
		b.Replace(t, election.Issuer, i, func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
			t.Error("an issuer saw the slot just before the cast")
			honest.ServeHTTP(w, r)
		})
	}
	must(must(b.Wallet(dir, codes)).Vote(b.ctx, must(b.Encrypt(someMarks)), 0))
}

func TestNothingIsSentWithoutAStoredSecret(t *testing.T) {
	t.Parallel()
	b := newSession(t, votertest.Start(t, election.TestSmall).Open())
	for i := range b.Issuers {
		b.Replace(t, election.Issuer, i, func(http.ResponseWriter, *http.Request, http.Handler) { t.Error("a claim was sent") })
	}
	damaged := must(b.Wallet(t.TempDir(), b.NextMember()))
	must(damaged.Secret())
	file := filepath.Join(filepath.Dir(damaged.ReceiptPath()), "secret")
	if err := os.WriteFile(file, []byte("junk"), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, wallet := range []*voter.Wallet{damaged, must(b.Wallet(file, b.NextMember()))} {
		if _, err := wallet.Claim(b.ctx); err == nil {
			t.Error("claimed")
		}
	}
	if string(must(os.ReadFile(file))) != "junk" {
		t.Error("a damaged secret was replaced")
	}
}

func TestTheBallotIsStoredBeforeTheClaimAndOnlyTheReceiptAfterIt(t *testing.T) {
	t.Parallel()
	poll := votertest.Start(t, election.Production)
	b := newSession(t, poll)
	wallet := must(b.Wallet(t.TempDir(), poll.NextMember()))
	x := must(b.Encrypt(someMarks))
	if _, err := wallet.Vote(t.Context(), x, 0); err == nil || wallet.Unfinished(someMarks) == nil {
		t.Fatalf("a claim before the opening gave %v, and must leave the ballot stored", err)
	}
	poll.Open()
	must(wallet.Vote(t.Context(), x, 0))
	if files := must(os.ReadDir(filepath.Dir(wallet.ReceiptPath()))); len(files) != 1 || wallet.Receipt() == nil {
		t.Errorf("the wallet keeps %v", files)
	}
}

func TestAPendingFileGivesItsMarksOrNothing(t *testing.T) {
	t.Parallel()
	b := newSession(t, votertest.Start(t, election.Production))
	x, other := must(b.Encrypt(someMarks)), must(b.Encrypt(someMarks))
	text := b.EncodePending(x)
	opened, marks, err := b.DecodePending(text)
	if err != nil || !reflect.DeepEqual(marks, someMarks) || !bytes.Equal(opened.Ciphertext, x.Ciphertext) {
		t.Errorf("opened %v, %v", marks, err)
	}
	for i := range text {
		damaged := bytes.Clone(text)
		damaged[i] ^= 1
		if _, _, err := b.DecodePending(damaged); err == nil && text[i] != '\n' { // A line's end becomes other white space.
			t.Fatalf("damage at byte %d went unnoticed", i)
		}
	}
	other.Ciphertext = x.Ciphertext
	spoiled := must(b.EncryptPayloads([]voter.Payload{voter.Payload(bytes.Repeat([]byte{0xff}, 30))}))
	for name, x := range map[string]*voter.Encryption{"wrong randomness": other, "spoiled": spoiled} {
		if _, marks, err := b.DecodePending(b.EncodePending(x)); err == nil {
			t.Errorf("%s: opened %v", name, marks)
		}
	}
}

func FuzzPendingFile(f *testing.F) {
	client := votertest.Start(f, election.TestSmall).Client()
	f.Add(client.EncodePending(must(client.EncryptFor(0, someMarks))))
	f.Fuzz(func(t *testing.T, data []byte) {
		x, marks, err := client.DecodePending(data)
		if err != nil {
			return
		}
		if _, again, err := client.DecodePending(client.EncodePending(x)); err != nil || !reflect.DeepEqual(again, marks) {
			t.Fatalf("opened %v, and then %v, %v", marks, again, err)
		}
	})
}

func FuzzParseRecoveryCode(f *testing.F) {
	p := electiontest.New(f, electiontest.Config{})
	e := must(voter.LoadElection(p.Bytes, true))
	f.Add(voter.Secret{1, 2, 3}.RecoveryCode(e))
	f.Add(p.FormatCode(voter.Code{Slot: 5}))
	f.Fuzz(func(t *testing.T, typed string) {
		secret, err := voter.ParseRecoveryCode(e, typed)
		if err == nil && secret.RecoveryCode(e) != election.Spell(must(election.ReadSpelling(typed, "code", election.CodeSize))) {
			t.Fatal("accepted a code that no secret has")
		}
	})
}

func TestLaterSecretIsNotCalledDamaged(t *testing.T) {
	t.Parallel()
	b := newSession(t, votertest.Start(t, election.TestSmall).Open())
	wallet := must(b.Wallet(t.TempDir(), b.NextMember()))
	must(wallet.Secret())
	file := filepath.Join(filepath.Dir(wallet.ReceiptPath()), "secret")
	if err := os.WriteFile(file, []byte("hustings voter secret, version 2\nanything\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := wallet.Secret(); err == nil || !strings.Contains(err.Error(), "has version 2") {
		t.Errorf("got %v", err)
	}
}

// An earlier run made the folders, and was killed before it synced any.
func TestASecretOutlastsAPowerCutInFoldersThatWereNeverSynced(t *testing.T) {
	t.Parallel()
	b, disk := newSession(t, votertest.Start(t, election.TestSmall)), disktest.New(t)
	codes, dir := b.NextMember(), filepath.Join("config", "hustings")
	must(0, os.MkdirAll(filepath.Join(disk.Dir, dir), 0o700))
	secret := must(must(b.Wallet(filepath.Join(disk.Dir, dir), codes)).Secret())
	if must(must(b.Wallet(filepath.Join(disk.Reboot().Dir, dir), codes)).Secret()) != secret {
		t.Error("the secret is lost")
	}
}

type heldBack struct{ reached, release chan struct{} }

func (h heldBack) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path == "/ready" {
		wait.Signal(h.reached).Raise()
		<-h.release
	}
	return http.DefaultTransport.RoundTrip(r)
}

// A member starts the command again during an outage, while the first run is still waiting.
func TestARunThatWaitedWhileAnotherVotedLeavesOnlyTheReceipt(t *testing.T) {
	t.Parallel()
	b := newSession(t, votertest.Start(t, election.TestSmall).Open())
	dir, codes, held := t.TempDir(), b.NextMember(), heldBack{wait.NewSignal(), make(chan struct{})}
	slow := must(voter.Connect(b.ctx, voter.Config{Election: b.Client.Election(), Network: b.Network, HTTP: &http.Client{Transport: held}}))
	first, outcome := must(slow.Wallet(dir, codes)), make(chan error)
	go func() {
		_, err := first.Vote(b.ctx, must(b.Encrypt(someMarks)), 0)
		outcome <- err
	}()
	<-held.reached
	receipt := must(must(b.Wallet(dir, codes)).Vote(b.ctx, must(b.Encrypt(otherMarks)), 0))
	close(held.release)
	err := <-outcome
	if taken, ok := errors.AsType[*voter.TakenError](err); !ok || taken.Earlier.Index != receipt.Index {
		t.Errorf("the first run is not told of the saved ballot: %v", err)
	}
	if files := must(os.ReadDir(filepath.Dir(first.ReceiptPath()))); len(files) != 1 {
		t.Errorf("the folder holds %v", files)
	}
}

func TestOnlyASavedBallotHasArrived(t *testing.T) {
	t.Parallel()
	b := newSession(t, votertest.Start(t, election.TestSmall).Open())
	wallet, x := must(b.Wallet(t.TempDir(), b.NextMember())), must(b.Encrypt(someMarks))
	for _, isSaved := range []bool{false, true} {
		t.Run("cast", func(t *testing.T) {
			ctx, cancel := context.WithCancel(b.ctx)
			defer cancel()
			for i := range b.Cards(election.Intake) {
				b.Replace(t, election.Intake, i, func(_ http.ResponseWriter, r *http.Request, honest http.Handler) {
					if isSaved {
						honest.ServeHTTP(httptest.NewRecorder(), r)
					}
					cancel()
				})
			}
			if _, err := wallet.Vote(ctx, x, 0); err == nil {
				t.Fatal("the vote succeeded without a reply")
			}
		})
		if marks := must(wallet.Arrived(b.ctx)); (marks != nil) != isSaved {
			t.Errorf("saved: %v, but the marks are %v", isSaved, marks)
		}
	}
}
