package issuer_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"hustings/internal/crypto/blindsig"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/transport/remote"
)

var everyone = []int{0, 1, 2, 3, 4}

func TestLyingReplicasGetNoShareWithoutASlotsCurrentCodes(t *testing.T) {
	// Each lie returns the log that the replicas sign, and the claim in it that they want signed.
	type lie func(b *lyingBoard, r *blindsig.Request) ([][]byte, *election.Claim)
	otherCodes := func(b *lyingBoard, slot int) []election.Code {
		codes := b.Codes(slot)
		codes[1].Secret[5]++
		return codes
	}
	for name, lie := range map[string]lie{
		"a member who never asked": func(b *lyingBoard, r *blindsig.Request) ([][]byte, *election.Claim) {
			claim := must(b.NewClaim(otherCodes(b, 1), r.Blinded()))
			return b.after(claim), claim
		},
		"a slot beyond the roll": func(b *lyingBoard, r *blindsig.Request) ([][]byte, *election.Claim) {
			return b.after(b.claim(20, r)), b.claim(20, r)
		},
		"a member's claim for another credential": func(b *lyingBoard, r *blindsig.Request) ([][]byte, *election.Claim) {
			claim := b.claim(1, b.request())
			claim.Blinded = r.Blinded()
			return b.after(claim), claim
		},
		"a colluder's second claim": func(b *lyingBoard, r *blindsig.Request) ([][]byte, *election.Claim) {
			return b.after(b.claim(1, b.request()), b.claim(1, r)), b.claim(1, r)
		},
		"a code that was replaced": func(b *lyingBoard, r *blindsig.Request) ([][]byte, *election.Claim) {
			reissue := &election.Reissue{Registrar: 1, Slot: 1, Version: 1, Key: b.CodeKeys(otherCodes(b, 1))[1]}
			return b.after(reissue, b.claim(1, r)), b.claim(1, r)
		},
		"a reissue that no registrar signed": func(b *lyingBoard, r *blindsig.Request) ([][]byte, *election.Claim) {
			codes := otherCodes(b, 1)
			codes[1].Version = 1
			reissue := b.Election.Sign(&election.Reissue{Registrar: 1, Slot: 1, Version: 1, Key: b.CodeKeys(codes)[1]}, b.Key(election.Board, 0).Signing())
			claim := must(b.NewClaim(codes, r.Blinded()))
			return append(b.after(), reissue, b.Sign(claim)), claim
		},
		"a claim after the last call": func(b *lyingBoard, r *blindsig.Request) ([][]byte, *election.Claim) {
			return b.after(&election.LastCall{Deadline: b.Closes}, b.claim(1, r)), b.claim(1, r)
		},
	} {
		for version := 6; version <= election.Version; version++ {
			t.Run(fmt.Sprint(name, ", version ", version), func(t *testing.T) {
				b := newLyingBoard(t, electiontest.Config{Version: version})
				r := b.request()
				log, claim := lie(b, r)
				b.show(log, everyone...)
				if _, shares := b.credential(r, claim); shares > 0 {
					t.Errorf("%d issuers signed", shares)
				}
			})
		}
	}
}

func TestAStruckMemberGetsNoShare(t *testing.T) {
	b := newLyingBoard(t, electiontest.Config{})
	b.Post(&election.Removal{Registrar: 0, Slot: 1}, &election.Removal{Registrar: 1, Slot: 1})
	b.Post(b.State.Proposal().Amend())
	r := b.request()
	b.show(append(b.Entries, b.Sign(b.claim(1, r))), everyone...)
	if _, shares := b.credential(r, b.claim(1, r)); shares > 0 {
		t.Errorf("%d issuers signed", shares)
	}
}

func TestEachClassIsSignedUnderItsOwnKey(t *testing.T) {
	b := newLyingBoard(t, electiontest.Config{Classes: []election.ClassSpec{
		{ID: "north", Title: "North", Weight: 1, OpenVotes: true}, {ID: "south", Title: "South", Weight: 2, OpenVotes: true},
	}})
	north, south, upstart := b.request(), b.request(), b.request()
	b.show(b.after(b.claim(0, north), b.claim(1, south)), everyone...)
	for slot, r := range []*blindsig.Request{north, south} {
		if made, _ := b.credential(r, b.claim(slot, r)); !made {
			t.Errorf("slot %d got no credential of its class", slot)
		}
	}
	codes := b.Codes(2)
	codes[0].Class, codes[1].Class = 1, 1
	claim := must(b.NewClaim(codes, upstart.Blinded()))
	b.show(b.after(b.claim(0, north), b.claim(1, south), claim), everyone...)
	if _, shares := b.credential(upstart, claim); shares > 0 {
		t.Errorf("%d issuers signed for a heavier class", shares)
	}
}

// Each pair of three branches has a request in common, and three issuers between them.
// If each issuer signed for its own branch, two slots would yield three credentials.
func TestAForkYieldsNoMoreCredentialsThanSlots(t *testing.T) {
	b := newLyingBoard(t, electiontest.Config{})
	requests := []*blindsig.Request{b.request(), b.request(), b.request()}
	for i, issuers := range [][]int{{0, 1}, {2, 3}, {4}} {
		b.follow(b.after(b.claim(0, requests[i]), b.claim(1, requests[(i+1)%3])), issuers...)
	}
	for _, r := range requests {
		if _, shares := b.credential(r, b.claim(0, r), b.claim(1, r)); shares > 0 {
			t.Errorf("%d issuers signed, though no three share a log", shares)
		}
	}
}

func TestAnIssuerStaysOnOneBranch(t *testing.T) {
	for name, tc := range map[string]struct {
		restarted []int
		wiped     bool
	}{
		"while it runs":             {},
		"through a restart of all":  {everyone, false},
		"through losing its folder": {[]int{2}, true},
	} {
		t.Run(name, func(t *testing.T) {
			b := newLyingBoard(t, electiontest.Config{})
			first, second := b.request(), b.request()
			b.show(b.after(b.claim(1, first)), 0, 1, 2)
			other := b.after(b.claim(1, second), b.claim(2, b.request()))
			b.follow(other, 3, 4)
			if made, _ := b.credential(first, b.claim(1, first)); !made {
				t.Fatal("the member got no credential from the branch that three issuers follow")
			}
			b.restart(tc.wiped, func() { b.show(other, everyone...) }, tc.restarted...)
			if _, shares := b.credential(second, b.claim(1, second)); shares > 0 {
				t.Errorf("%d issuers signed a second request for the slot", shares)
			}
			for !b.halted(2) {
				b.Check(b.Ctx.Err())
				time.Sleep(10 * time.Millisecond)
			}
			keys, _ := b.Folders(party(2))
			var fork record.Fork
			b.Check(json.Unmarshal(must(os.ReadFile(filepath.Join(keys, b.ID.String()+".fork.json"))), &fork))
			must(fork.Check(b.Election))
		})
	}
}

func TestAnIssuerConfirmsOneKeyOnly(t *testing.T) {
	b := newLyingBoard(t, electiontest.Config{})
	// Issuer 5 deals a second time, and the replicas begin the log again with that deal.
	again := append(slices.Clone(b.opened[:5]), b.Sign(must(b.NewDeal(4, 0, [32]byte{1}))))
	for _, i := range everyone {
		b.StopNode(party(i))
	}
	keys, _ := b.Folders(party(0))
	b.Check(os.Remove(filepath.Join(keys, b.ID.String()+".checkpoint")))
	b.show(again, 0)
	b.start(0)
	b.awaitIssuers(0)
	if err := b.ended[0].Load(); err == nil || !strings.Contains((*err).Error(), "other credential keys") {
		t.Errorf("the issuer took up a second key: %v", err)
	}
}

// Its own signed confirmation in the log shows which keys it had pinned. Nothing else does.
func TestAnIssuerMendsADamagedPinOnlyFromItsOwnConfirmation(t *testing.T) {
	b := newLyingBoard(t, electiontest.Config{})
	keys, _ := b.Folders(party(0))
	damage := func() { b.Check(os.Truncate(filepath.Join(keys, b.ID.String()+".confirmed"), 0)) }
	b.StopNode(party(0))
	damage()
	b.start(0)
	b.awaitIssuers(0)
	if err := b.ended[0].Load(); err != nil {
		t.Fatal(*err)
	}

	for _, i := range everyone {
		b.StopNode(party(i))
	}
	damage()
	b.Check(os.Remove(filepath.Join(keys, b.ID.String()+".checkpoint")))
	b.show(append(slices.Clone(b.opened[:5]), b.Sign(must(b.NewDeal(4, 0, [32]byte{1})))), 0)
	b.start(0)
	b.awaitIssuers(0)
	if err := b.ended[0].Load(); err == nil || !strings.Contains((*err).Error(), "is damaged") {
		t.Errorf("the issuer took up a second key: %v", err)
	}
}

func TestOnlyAnIssuerCanAskForShares(t *testing.T) {
	b := newLyingBoard(t, electiontest.Config{})
	claim := b.claim(1, b.request())
	log := b.after(claim)
	b.show(log, everyone...)
	message := record.AppendBundle([]byte{0, 0, 0, byte(len(log))}, b.shown[0].Load().files[record.CheckpointFile], b.Encode(claim))
	for sender, allowed := range map[election.Party]bool{party(1): true, party(2): false, {Role: election.Board, Index: 1}: false} {
		sealed := must(b.Identity(sender).Channel(party(0))).Seal([]byte{1}, message, nil)
		if _, err := remote.Call(b.Ctx, http.DefaultClient, b.Network.Nodes[party(0)].Public+"/shares", sealed, 1<<10, time.Minute); (err == nil) != allowed {
			t.Errorf("%s, asking as issuer:2: %v", sender, err)
		}
	}
}

func TestKeysMadeTogetherSurviveAnEmptyDiskAndNoOtherDeals(t *testing.T) {
	b := newLyingBoard(t, electiontest.Config{Classes: []election.ClassSpec{
		{ID: "north", Title: "North", Weight: 1, OpenVotes: true}, {ID: "south", Title: "South", Weight: 1, OpenVotes: true},
	}})
	b.restart(true, func() {}, everyone...)
	r := b.request()
	b.show(b.after(b.claim(1, r)), everyone...)
	if made, _ := b.credential(r, b.claim(1, r)); !made {
		t.Error("issuers with empty disks make no credential")
	}
	// Issuer 5 deals again, and the replicas put that deal under the public shares and confirmations of the first.
	again := slices.Clone(b.opened)
	again[5] = b.Sign(must(b.NewBatchDeal(4, 0, [32]byte{1})))
	b.restart(true, func() { b.show(again, everyone...) }, everyone...)
	if err := b.ended[0].Load(); err == nil || !strings.Contains((*err).Error(), "other credential keys") {
		t.Errorf("the issuer took up shares that are not those of its public keys: %v", err)
	}
}
