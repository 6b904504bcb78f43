package voter

import (
	"slices"
	"testing"

	"hustings/internal/crypto/blindsig"
	"hustings/internal/protocol/election"
)

// FuzzIssuerAnswer gives any answer to a claim. The client goes on to index the issuers' keys by what it accepts.
func FuzzIssuerAnswer(f *testing.F) {
	share := make([]byte, len(blindsig.Share{}))
	f.Add(slices.Concat([]byte{1}, share, []byte{0}, share, []byte{4}, share))
	f.Fuzz(func(t *testing.T, body []byte) {
		const asked, issuers, want = 1, 5, 3
		manifest := election.Manifest{Issuers: make([]election.Card, issuers), IssuerThreshold: want}
		c := &Client{connection: &connection{e: &election.Election{Manifest: manifest}}}
		got, err := c.readShares(asked, body)
		if _, own := got[asked+1]; err == nil && (!own || len(got) != want) {
			t.Fatalf("accepted %d shares, with the issuer's own: %v", len(got), own)
		}
		for number := range got {
			if number < 1 || number > issuers {
				t.Fatalf("accepted a share of issuer %d", number)
			}
		}
	})
}
