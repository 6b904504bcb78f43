package issuer_test

import (
	"testing"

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
