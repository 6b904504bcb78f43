package attend

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"errors"
	"hash"
	"maps"
	"slices"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4"
)

// macs are the algorithms with which a portal signs tokens under the client's secret, as OpenID Connect Core 10.1 allows.
var macs = map[jose.SignatureAlgorithm]func() hash.Hash{jose.HS256: sha256.New, jose.HS384: sha512.New384, jose.HS512: sha512.New}

// parseMACed fails for a token that is signed in any other way.
func parseMACed(token string) (*jose.JSONWebSignature, error) {
	return jose.ParseSignedCompact(token, slices.Collect(maps.Keys(macs)))
}

// A secretKey is the client's secret, as an oidc.KeySet.
type secretKey []byte

func (key secretKey) verifier(issuer, clientID string) *oidc.IDTokenVerifier {
	config := &oidc.Config{ClientID: clientID}
	for algorithm := range macs {
		config.SupportedSigningAlgs = append(config.SupportedSigningAlgs, string(algorithm))
	}
	return oidc.NewVerifier(issuer, key, config)
}

// VerifySignature does not leave the MAC to jose, which refuses a key that is shorter than the hash. Portals issue such secrets.
func (key secretKey) VerifySignature(_ context.Context, token string) ([]byte, error) {
	signed, err := parseMACed(token)
	if err != nil {
		return nil, err
	}
	given := signed.Signatures[0]
	mac := hmac.New(macs[jose.SignatureAlgorithm(given.Header.Algorithm)], key)
	mac.Write([]byte(token[:len(token)-1-base64.RawURLEncoding.EncodedLen(len(given.Signature))]))
	if len(key) == 0 || !hmac.Equal(mac.Sum(nil), given.Signature) {
		return nil, errors.New("it is not signed with the client's secret")
	}
	return signed.UnsafePayloadWithoutVerification(), nil
}
