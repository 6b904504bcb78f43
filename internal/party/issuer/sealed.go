package issuer

import (
	"context"
	"io"
	"net/http"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/server/identity"
	"hustings/internal/server/node"
	"hustings/internal/server/overload"
	"hustings/internal/transport/remote"
)

// Issuers meet on their public listeners, where nothing proves who speaks. So they seal each request
// and its answer, as docs/specification/http.md describes.

var errNoIssuer = remote.Problemf(election.Forged, "only another issuer of this election may ask this")

func issuerParty(index int) election.Party {
	return election.Party{Role: election.Issuer, Index: index}
}

// ask sends a message to another issuer, and returns its answer of at most limit bytes.
func (is *issuer) ask(ctx context.Context, other int, path string, message []byte, limit int, timeout time.Duration) ([]byte, error) {
	peer, channel := is.PublicPeer(issuerParty(other)), is.channels[other]
	sealed := channel.Seal([]byte{byte(is.Self.Index)}, message, nil)
	data, err := remote.Call(ctx, peer.Client, peer.URL+path, sealed, int64(limit+identity.ChannelOverhead), timeout)
	if err != nil {
		return nil, err
	}
	return channel.Open(data, sealed[1:])
}

// serveSealed returns the handler for other issuers' messages of at most limit bytes.
func (is *issuer) serveSealed(limit int, answer func(ctx context.Context, message []byte) ([]byte, error)) http.HandlerFunc {
	limit += 1 + identity.ChannelOverhead
	return is.Answer(func(w http.ResponseWriter, r *http.Request) error {
		overload.Charge(r.Context(), limit)
		sealed, err := io.ReadAll(io.LimitReader(r.Body, int64(limit)))
		if err != nil || len(sealed) == 0 || int(sealed[0]) >= len(is.channels) || int(sealed[0]) == is.Self.Index {
			return errNoIssuer
		}
		other, channel := int(sealed[0]), is.channels[sealed[0]]
		message, err := channel.Open(sealed[1:], nil)
		if err != nil {
			return errNoIssuer
		}
		overload.Favour(r.Context(), issuerParty(other))
		reply, err := answer(r.Context(), message)
		if err != nil {
			return err
		}
		return node.Reply(w, node.BinaryType, channel.Seal(nil, reply, sealed[1:]))
	})
}
