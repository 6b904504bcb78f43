package setup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"path/filepath"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/node"
	"hustings/internal/util/durable"
	"hustings/internal/util/wait"
)

// A published roll cannot be taken back, so registrars first show each other a digest of
// their slots. It is sealed, since the members of a small roll could be guessed from it.

const maxSealedDigest = 64 + node.ChannelOverhead

// ErrOtherSlots says that the first registrar's digest is not this one's.
var ErrOtherSlots = errors.New("the first registrar has other slots")

const notTheSame = "%s has yet to find the same members on its own list; if the lists differ, it is shown how"

// counterparts returns the registrars with whom one compares its roll: the first with each other one, and they with the first.
func counterparts(id *node.Identity) (others []election.Party) {
	if id.Self != firstRegistrar {
		return []election.Party{firstRegistrar}
	}
	for i := 1; i < len(id.Election.Registrars); i++ {
		others = append(others, election.Party{Role: election.Registrar, Index: i})
	}
	return others
}

// ShowRoll leaves this registrar's digest for its counterparts, in place of any earlier one.
func (c *Client) ShowRoll(ctx context.Context, id *node.Identity, digest []byte) error {
	for _, other := range counterparts(id) {
		channel, err := id.Channel(other)
		if err != nil {
			return err
		}
		if _, err := c.call(ctx, "/roll/"+other.String(), channel.Seal(nil, digest, nil), 0, askTimeout); err != nil {
			return err
		}
	}
	return nil
}

// AgreeOnRoll shows this registrar's digest, and waits for its counterparts'. The first registrar
// waits until they are the same as its own, and any other fails with ErrOtherSlots if not.
func (c *Client) AgreeOnRoll(ctx context.Context, id *node.Identity, digest []byte) error {
	if err := c.ShowRoll(ctx, id, digest); err != nil {
		return err
	}
	for told := false; ; told = true {
		switch other, err := c.findOtherRoll(ctx, id, digest); {
		case err != nil || other == nil:
			return err
		case *other == firstRegistrar:
			return ErrOtherSlots
		case !told && c.Waiting != nil:
			c.Waiting(fmt.Errorf(notTheSame, *other))
		}
		if !wait.Sleep(ctx, askEvery) {
			return context.Cause(ctx)
		}
	}
}

// findOtherRoll returns a counterpart who has left another digest, if there is one.
func (c *Client) findOtherRoll(ctx context.Context, id *node.Identity, digest []byte) (*election.Party, error) {
	for _, other := range counterparts(id) {
		channel, err := id.Channel(other)
		if err != nil {
			return nil, err
		}
		sealed, err := c.call(ctx, "/roll/"+other.String(), nil, maxSealedDigest, askTimeout)
		if err != nil {
			return nil, err
		}
		theirs, err := channel.Open(sealed, nil)
		if err != nil {
			return nil, fmt.Errorf("the set-up server's word on the roll of %s is not that registrar's: %w", other, err)
		}
		if !bytes.Equal(theirs, digest) {
			return &other, nil
		}
	}
	return nil, nil
}

func (s *Server) digestPath(id *node.Identity, from, to election.Party) string {
	return filepath.Join(s.dir, fmt.Sprintf("roll-%.16s-%d-%d", id.Election.ID, from.Index+1, to.Index+1))
}

// relayDigest takes one registrar's sealed digest for another, or gives it out.
func (s *Server) relayDigest(w http.ResponseWriter, r *http.Request, self guest, id *node.Identity) error {
	other, err := election.ParseParty(r.PathValue("other"))
	if _, known := id.Election.Card(other); err != nil || !known || other.Role != election.Registrar || self.Party.Role != election.Registrar {
		return record.Problemf(election.Forged, "only registrars compare their rolls")
	}
	if r.Method == http.MethodPost {
		sealed, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxSealedDigest))
		if err != nil {
			return record.Problemf(election.TooLarge, "a sealed digest has at most %d bytes: %v", maxSealedDigest, err)
		}
		return durable.WriteFile(s.digestPath(id, self.Party, other), sealed, 0o600)
	}
	sealed, err := durable.ReadFile(s.digestPath(id, other, self.Party), maxSealedDigest)
	if errors.Is(err, fs.ErrNotExist) {
		return record.Problemf(record.NotFound, notTheSame, other)
	} else if err != nil {
		return err
	}
	return node.Reply(w, node.BinaryType, sealed)
}
