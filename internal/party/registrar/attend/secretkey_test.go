package attend

import (
	"bytes"
	"testing"

	"github.com/go-jose/go-jose/v4"
)

func TestOnlyTheClientsSecretSignsAToken(t *testing.T) {
	secret := bytes.Repeat([]byte("secret"), 11)
	for algorithm := range macs {
		signer, err := jose.NewSigner(jose.SigningKey{Algorithm: algorithm, Key: secret}, nil)
		if err != nil {
			t.Fatal(err)
		}
		signed, err := signer.Sign([]byte(`{"sub":"m0"}`))
		if err != nil {
			t.Fatal(err)
		}
		token, err := signed.CompactSerialize()
		if err != nil {
			t.Fatal(err)
		}
		if payload, err := secretKey(secret).VerifySignature(t.Context(), token); err != nil || string(payload) != `{"sub":"m0"}` {
			t.Errorf("%s: got %s, %v", algorithm, payload, err)
		}
		if _, err := secretKey(secret[1:]).VerifySignature(t.Context(), token); err == nil {
			t.Errorf("%s: another secret passes", algorithm)
		}
		for i := range len(token) - 1 { // The last digit has spare bits.
			changed := []byte(token)
			changed[i] ^= 1
			if _, err := secretKey(secret).VerifySignature(t.Context(), string(changed)); err == nil {
				t.Errorf("%s: a change at %d passes", algorithm, i)
			}
		}
	}
}
