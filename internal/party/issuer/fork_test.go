package issuer_test

import (
	"testing"

	"hustings/internal/protocol/election"
	"hustings/internal/testkit/bugtest"
	"hustings/internal/testkit/electiontest"
)

// The third issuer lies. It signs on one branch, forgets that, and signs on the other, whose issuers are cut off from the first two.
func TestAForkAndOneLyingIssuerGiveNoSecondCredential(t *testing.T) {
	bugtest.Expect(t, "journal/fork-and-lying-issuer.md", "the slot has two credentials")
	b := newLyingBoard(t, electiontest.Config{})
	first, second := b.request(), b.request()
	b.follow(b.after(b.claim(1, first)), 0, 1, 2)
	b.follow(b.after(b.claim(1, second)), 3, 4)
	if made, _ := b.credential(first, b.claim(1, first)); !made {
		t.Fatal("the member got no credential")
	}
	b.StopNode(party(0))
	b.StopNode(party(1))
	b.restart(true, func() { b.show(b.after(b.claim(1, second)), 2) }, 2)
	if made, _ := b.credential(second, b.claim(1, second)); made {
		t.Error("the slot has two credentials")
	}
}

// Nobody lies, and no disk is old.
func TestAThirdIssuerRestartsByItselfWhileTwoAndAReplicaAreDown(t *testing.T) {
	bugtest.Expect(t, "journal/rolled-back-issuer.md", "nobody gets a credential")
	b := newLyingBoard(t, electiontest.Config{})
	r := b.request()
	b.follow(b.after(b.claim(1, r)), everyone...)
	b.StopNode(election.Party{Role: election.Board})
	for i := range 3 {
		b.StopNode(party(i))
	}
	b.start(2)
	b.stalls = true
	if made, _ := b.credential(r, b.claim(1, r)); !made {
		t.Error("three issuers are running, and nobody gets a credential")
	}
}
