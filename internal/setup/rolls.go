package setup

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"hustings/internal/party/registrar/importing"
	"hustings/internal/protocol/election"
	"hustings/internal/server/identity"
	"hustings/internal/server/node"
	"hustings/internal/transport/remote"
	"hustings/internal/util/durable"
	"hustings/internal/util/wait"
)

// A published roll cannot be taken back, so registrars first show each other a digest of
// their slots. It is sealed, since the members of a small roll could be guessed from it.
//
// A word stays at the server when its registrar has stopped, and perhaps taken another list. So the first
// registrar's word bears a random challenge, which the others repeat, and says whether it has published those slots.
//
// The word also has a digest of the first registrar's list, since a later one may change names and strike members without a new slot.
// Another registrar repeats the word only if its own list has that digest, or it has compared the two.
//
// A list that strikes, readmits or renames anyone is first only proposed. The first registrar stores it once all have repeated that word,
// and the others once its next word has the same list.

const (
	maxSealedWord = 128 + identity.ChannelOverhead
	// freshAnswer is the most time that may pass between a challenge and the last of its answers.
	freshAnswer = time.Minute
)

// A rollWord is what one registrar tells another of its slots.
type rollWord struct {
	Digest    election.Hash
	Challenge [16]byte
	Published bool
	List      election.Hash
	// WantsSlots says that the other registrar needs the slot file, to compare the lists.
	WantsSlots bool
	Proposed   bool
}

// Offer is the roll that the first registrar shows the others.
type Offer struct {
	// Slots and List are its digests.
	Slots, List election.Hash
	File        importing.SlotFile
}

// ErrOtherList says that the first registrar has a list which this one has not compared with its own.
var ErrOtherList = errors.New("the first registrar has another list")

// ErrOtherSlots says that the first registrar's digest is not this one's.
var ErrOtherSlots = errors.New("the first registrar has other slots")

const notTheSame = "%s has yet to find the same members on its own list, with a 'hustings join' that is still running; if the lists differ, it is shown how"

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

// ShowRoll leaves the first registrar's digest for the others, and says whether it has published those slots.
func (c *Client) ShowRoll(ctx context.Context, id *node.Identity, o Offer, published bool) error {
	return c.leaveWord(ctx, id, rollWord{Digest: o.Slots, List: o.List, Published: published})
}

// AgreeOnList waits, for the first registrar, until every other one has accepted a list whose slots all of them have published.
func (c *Client) AgreeOnList(ctx context.Context, id *node.Identity, o Offer) error {
	return c.awaitAnswers(ctx, id, rollWord{Digest: o.Slots, List: o.List, Published: true}, o.File)
}

// Propose waits, for the first registrar, until every other one has accepted a list that none has stored. If that adds members, they all get its file.
func (c *Client) Propose(ctx context.Context, id *node.Identity, o Offer, adds bool) error {
	word := rollWord{Digest: o.Slots, List: o.List, Proposed: true}
	rand.Read(word.Challenge[:])
	if adds {
		if err := c.leaveWord(ctx, id, word); err != nil {
			return err
		}
		if err := c.SendSlots(ctx, id, o.File); err != nil {
			return err
		}
	}
	return c.awaitAnswers(ctx, id, word, o.File)
}

// AgreeOnRoll waits, for the first registrar, until every other one is running and has the same digest.
func (c *Client) AgreeOnRoll(ctx context.Context, id *node.Identity, o Offer) error {
	// The first round lasts until the last registrar comes, and another may have left by then.
	for round := 0; ; round++ {
		word, began := rollWord{Digest: o.Slots, List: o.List}, time.Now()
		rand.Read(word.Challenge[:])
		if err := c.awaitAnswers(ctx, id, word, o.File); err != nil {
			return err
		}
		if round > 0 && time.Since(began) < freshAnswer {
			return nil
		}
	}
}

func (c *Client) awaitAnswers(ctx context.Context, id *node.Identity, word rollWord, file importing.SlotFile) error {
	if err := c.leaveWord(ctx, id, word); err != nil {
		return err
	}
	for _, other := range counterparts(id) {
		send := sync.OnceValue(func() error { return c.sendSlotsTo(ctx, id, other, file) })
		if err := c.awaitAnswer(ctx, id, other, word, send); err != nil {
			return err
		}
	}
	return nil
}

func (c *Client) awaitAnswer(ctx context.Context, id *node.Identity, other election.Party, word rollWord, sendSlots func() error) error {
	const tellAfter = 3 // A registrar who is running answers sooner.
	for tries := 0; ; tries++ {
		theirs, err := c.readWord(ctx, id, other)
		if err == nil && theirs.WantsSlots && theirs.List == word.List {
			err = sendSlots()
		}
		if err != nil || theirs == word {
			return err
		}
		if tries == tellAfter && c.Waiting != nil {
			c.Waiting(fmt.Errorf(notTheSame, other))
		}
		if !wait.Sleep(ctx, askEvery) {
			return context.Cause(ctx)
		}
	}
}

// AnswerOnRoll shows the first registrar that this one has a digest now, and reports whether the first
// has published those slots. It fails with ErrOtherSlots if the first has another digest, and with ErrOtherList unless its list is one of some.
func (c *Client) AnswerOnRoll(ctx context.Context, id *node.Identity, digest election.Hash, lists ...election.Hash) (published bool, err error) {
	word, err := c.readWord(ctx, id, firstRegistrar)
	switch {
	case err != nil:
		return false, err
	case word.Digest != digest:
		return false, ErrOtherSlots
	}
	return word.Published, c.answer(ctx, id, word, lists)
}

// AnswerOnList is AnswerOnRoll for the list alone, and reports whether the first registrar has stored it.
func (c *Client) AnswerOnList(ctx context.Context, id *node.Identity, lists ...election.Hash) (stored bool, err error) {
	word, err := c.readWord(ctx, id, firstRegistrar)
	if err != nil {
		return false, err
	}
	return !word.Proposed, c.answer(ctx, id, word, lists)
}

// AskForSlots asks the first registrar for the slot file of the list that it last showed.
func (c *Client) AskForSlots(ctx context.Context, id *node.Identity) error {
	word, err := c.readWord(ctx, id, firstRegistrar)
	if err != nil {
		return err
	}
	word.WantsSlots = true
	return c.leaveWord(ctx, id, word)
}

// FirstsList returns the digest of the list that the first registrar last showed.
func (c *Client) FirstsList(ctx context.Context, id *node.Identity) (election.Hash, error) {
	word, err := c.readWord(ctx, id, firstRegistrar)
	return word.List, err
}

func (c *Client) answer(ctx context.Context, id *node.Identity, word rollWord, lists []election.Hash) error {
	word.WantsSlots = !slices.Contains(lists, word.List)
	if err := c.leaveWord(ctx, id, word); err != nil || !word.WantsSlots {
		return err
	}
	return ErrOtherList
}

// Answers reports whether the set-up server is running.
func (c *Client) Answers(ctx context.Context) bool {
	_, err := c.callOnce(ctx, "/name", nil, maxNameSize, askTimeout)
	return err == nil
}

// leaveWord replaces this registrar's word for each of its counterparts.
func (c *Client) leaveWord(ctx context.Context, id *node.Identity, word rollWord) error {
	plain, _ := binary.Append(nil, binary.BigEndian, word) // Every field has a fixed size.
	for _, other := range counterparts(id) {
		channel, err := id.Channel(other)
		if err != nil {
			return err
		}
		if _, err := c.call(ctx, "/roll/"+other.String(), channel.Seal(nil, plain, nil), 0, askTimeout); err != nil {
			return err
		}
	}
	return nil
}

// readWord waits until a counterpart has left a word.
func (c *Client) readWord(ctx context.Context, id *node.Identity, other election.Party) (word rollWord, err error) {
	channel, err := id.Channel(other)
	if err != nil {
		return word, err
	}
	sealed, err := c.call(ctx, "/roll/"+other.String(), nil, maxSealedWord, askTimeout)
	if err != nil {
		return word, err
	}
	plain, err := channel.Open(sealed, nil)
	if err != nil {
		return word, fmt.Errorf("the set-up server's word on the roll of %s is not that registrar's: %w", other, err)
	}
	// The word of the third release was the digest alone.
	_, err = binary.Decode(append(plain, make([]byte, binary.Size(word))...), binary.BigEndian, &word)
	return word, err
}

func (s *Server) digestPath(id *node.Identity, from, to election.Party) string {
	return filepath.Join(s.dir, fmt.Sprintf("roll-%.16s-%d-%d", id.Election.ID, from.Index+1, to.Index+1))
}

// relayDigest takes one registrar's sealed digest for another, or gives it out.
func (s *Server) relayDigest(w http.ResponseWriter, r *http.Request, self guest, id *node.Identity) error {
	other, err := election.ParseParty(r.PathValue("other"))
	if _, known := id.Election.Card(other); err != nil || !known || other.Role != election.Registrar || self.Party.Role != election.Registrar {
		return remote.Problemf(election.Forged, "only registrars compare their rolls")
	}
	if r.Method == http.MethodPost {
		sealed, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxSealedWord))
		if err != nil {
			return remote.Problemf(election.TooLarge, "a sealed digest has at most %d bytes: %v", maxSealedWord, err)
		}
		return durable.WriteFile(s.digestPath(id, self.Party, other), sealed, 0o600)
	}
	sealed, err := durable.ReadFile(s.digestPath(id, other, self.Party), maxSealedWord)
	if errors.Is(err, fs.ErrNotExist) && other == firstRegistrar {
		return remote.Problemf(remote.NotFound, "%s has yet to run 'hustings join' with its members", other)
	} else if errors.Is(err, fs.ErrNotExist) {
		return remote.Problemf(remote.NotFound, notTheSame, other)
	} else if err != nil {
		return err
	}
	return node.Reply(w, node.BinaryType, sealed)
}
