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

// AgreeOnRoll leaves this registrar's digest for each other one, and waits until theirs are the same.
func (c *Client) AgreeOnRoll(ctx context.Context, id *node.Identity, digest []byte) error {
	channels := map[election.Party]node.Channel{}
	for i := range id.Election.Registrars {
		other := election.Party{Role: election.Registrar, Index: i}
		if other == id.Self {
			continue
		}
		channel, err := id.Channel(other)
		if err != nil {
			return err
		}
		if _, err := c.call(ctx, "/roll/"+other.String(), channel.Seal(nil, digest, nil), 0, askTimeout); err != nil {
			return err
		}
		channels[other] = channel
	}
	for other, channel := range channels {
		for told := false; ; told = true {
			sealed, err := c.call(ctx, "/roll/"+other.String(), nil, maxSealedDigest, askTimeout)
			if err != nil {
				return err
			}
			theirs, err := channel.Open(sealed, nil)
			if err != nil {
				return fmt.Errorf("the set-up server's word on the roll of %s is not that registrar's: %w", other, err)
			}
			if bytes.Equal(theirs, digest) {
				break
			}
			if !told && c.Waiting != nil {
				c.Waiting(fmt.Errorf("%s has other slots: if the first registrar began again, each of the others must delete the folder roll and run join again", other))
			}
			if !wait.Sleep(ctx, askEvery) {
				return context.Cause(ctx)
			}
		}
	}
	return nil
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
		return record.Problemf(record.NotFound, "%s has yet to find the same members on its own list; if the lists differ, it is shown how", other)
	} else if err != nil {
		return err
	}
	return node.Reply(w, node.BinaryType, sealed)
}
