package issuer_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"testing"

	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/transport/frontapi"
	"hustings/internal/transport/hedge"
)

// The members are more than one word names, and ask at once. One registrar could make a crowd by itself.
func TestEachSignerNamesACrowdedSlot(t *testing.T) {
	t.Parallel()
	const members = frontapi.WordSlots + 4
	for _, c := range []struct{ version, registrars, signers int }{{7, 2, 3}, {7, 1, 0}, {6, 2, 0}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			b := newLyingBoard(t, electiontest.Config{Version: c.version, Registrars: c.registrars, Members: members})
			var claims []election.Entry
			for slot := range members {
				claims = append(claims, b.claim(slot, b.request()))
			}
			b.show(b.after(claims...), everyone...)
			var asking sync.WaitGroup
			for slot, claim := range claims {
				asking.Go(func() {
					shares, words := b.sharesAndWords(b.Encode(claim))
					signers := map[byte]bool{}
					for word := range slices.Chunk(words, 1+frontapi.WordSize) {
						named, signature := word[1:65], word[65:]
						if ed25519.Verify(b.Issuers[word[0]].SigningKey[:], slices.Concat([]byte("hustings/v7/crowd\x00"), b.ID[:], named), signature) &&
							slices.ContainsFunc(slices.Collect(slices.Chunk(named, 4)), func(s []byte) bool { return int(binary.BigEndian.Uint32(s)) == slot }) {
							signers[word[0]] = true
						}
					}
					if len(shares) != 3*49 || len(signers) != c.signers {
						t.Errorf("slot %d got %d bytes of shares, and the words of %d issuers", slot, len(shares), len(signers))
					}
				})
			}
			asking.Wait()
		})
	}
}

func (b *lyingBoard) sharesAndWords(claim []byte) (shares, words []byte) {
	for try := 0; ; try++ {
		answer := must(http.Post(b.Network.URLs(b.Election, election.Issuer)[0]+"/claim", "", bytes.NewReader(claim))) //nolint:noctx,bodyclose // The issuer bounds its work, and the body is closed below.
		shares = must(io.ReadAll(answer.Body))
		if answer.Body.Close() == nil && answer.StatusCode == http.StatusOK || hedge.Pause(b.Ctx, try) != nil {
			return shares, must(base64.StdEncoding.DecodeString(answer.Header.Get(frontapi.CrowdHeader)))
		}
	}
}
