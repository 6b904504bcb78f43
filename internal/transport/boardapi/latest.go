package boardapi

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"hustings/internal/crypto/knownkey"
	"hustings/internal/protocol/election"
	"hustings/internal/transport/hedge"
	"hustings/internal/transport/remote"
	"hustings/internal/util/batch"
)

// Nothing proves that a list of entries is whole. So a device that must not miss a withdrawal sends a nonce to any one
// node, which brings back a majority of the replicas' signed words on how many entries about the poll there are.

const (
	// LatestPath gives a Latest: for one nonce by GET, and on a peer listener for a challenge by POST.
	LatestPath = "/latest"
	// WordPath gives one replica's Word.
	WordPath = "/word"
	// NonceSize is the size of a device's nonce.
	NonceSize = 16
	// MaxChallengeSize bounds a challenge, which is the nonces of the devices that ask at one time.
	MaxChallengeSize = 256 * NonceSize
	// MaxLatestSize is above the size of a Latest without its Poll.
	MaxLatestSize = 2 << 20
)

// A Word is one replica's answer to a challenge.
type Word struct {
	Replica int `json:"replica"`
	// Entries counts those of the PollKinds in the replica's log.
	Entries uint32 `json:"entries"`
	// Changed is the log's State.ChangedContests if the election has sheets, so that a device can leave out other classes' entries.
	Changed   []byte `json:"changed,omitempty"`
	Signature []byte `json:"signature"`
}

func (w Word) statement(e *election.Election, challenge []byte) []byte {
	digest := sha256.Sum256(challenge)
	return slices.Concat([]byte("hustings/v6/latest\x00"), e.ID[:], digest[:], binary.BigEndian.AppendUint32(nil, w.Entries), w.Changed)
}

// NewWord signs a replica's word.
func NewWord(e *election.Election, replica int, key ed25519.PrivateKey, challenge []byte, entries uint32, changed ...byte) Word {
	w := Word{Replica: replica, Entries: entries, Changed: changed}
	w.Signature = ed25519.Sign(key, w.statement(e, challenge))
	return w
}

// Answers reports whether a word's replica has signed it for a challenge.
func (w Word) Answers(e *election.Election, challenge []byte) bool {
	return w.Replica >= 0 && w.Replica < len(e.Replicas) &&
		knownkey.Verify(e.Replicas[w.Replica].SigningKey, w.statement(e, challenge), w.Signature)
}

// IsWithin reports whether a log that has so many entries about the poll, and those changes, proves all that the word counts for any class.
// A word that passed one class's change off as another's, or as no change, would leave devices waiting for an entry that does not exist.
func (w Word) IsWithin(entries uint32, changed []byte) bool {
	return bytes.HasPrefix(changed, w.Changed) && int(w.Entries)-len(w.Changed)/2 <= int(entries)-len(changed)/2
}

// Latest is the words of a majority of the replicas, in their order.
type Latest struct {
	Challenge []byte `json:"challenge"`
	Words     []Word `json:"words"`
	// Poll is a JSON array of receipts for entries about the poll. A front adds it if the device lacks any.
	Poll json.RawMessage `json:"poll,omitempty"`
}

// Check fails unless a majority of the replicas have signed their words for the challenge.
func (l *Latest) Check(e *election.Election) error {
	if len(l.Words) != election.Majority(len(e.Replicas)) {
		return errors.New("the answer does not have the words of a majority of the replicas")
	}
	last := -1
	for _, word := range l.Words {
		if word.Replica <= last || !word.Answers(e, l.Challenge) {
			return errors.New("a replica's word is repeated, or is not signed for this question")
		}
		last = word.Replica
	}
	return nil
}

// Entries returns the most that any word counts.
func (l *Latest) Entries() int { return l.EntriesFor(nil) }

// EntriesFor is Entries without those that do not concern an Audience.
func (l *Latest) EntriesFor(class *election.Class) (most int) {
	for _, word := range l.Words {
		count := int(word.Entries)
		for rest := word.Changed; class != nil && len(rest) >= 2; rest = rest[2:] {
			if !class.Heeds(int(binary.BigEndian.Uint16(rest))) {
				count--
			}
		}
		most = max(most, count)
	}
	return most
}

// Latest puts a challenge to the replicas, through any one of them. It returns once News has the entries that they count.
func (w *Watch) Latest(ctx context.Context, challenge []byte) (Latest, error) {
	c := w.client
	latest, _, err := hedge.Do(ctx, w.gatherers, c.home(), func(replica int) (latest Latest, err error) {
		peer := c.replicas[replica]
		// A call that loses the race runs on, since ending it may cost its connection.
		data, err := remote.Call(context.WithoutCancel(ctx), peer.Client, peer.URL+LatestPath, challenge, MaxLatestSize, hedge.SubmitTime)
		if err != nil {
			return latest, err
		}
		if err := json.Unmarshal(data, &latest); err != nil {
			return latest, err
		}
		latest = Latest{Challenge: challenge, Words: latest.Words}
		if err := latest.Check(c.e); err != nil {
			return latest, err
		}
		if err := w.fetch(ctx, c.only(replica), latest.Entries()); err != nil {
			return latest, err
		}
		news := w.News.Load()
		if news.Count < MaxListed && slices.ContainsFunc(latest.Words, func(word Word) bool { return !word.IsWithin(uint32(news.Count), news.changed) }) {
			return latest, errors.New("a word has other changes than the log")
		}
		return latest, nil
	})
	if err != nil { // Its text would name the replicas' peer addresses.
		return latest, ErrFewWords
	}
	return latest, nil
}

// ErrFewWords is the answer of a node that cannot get a Latest.
var ErrFewWords = remote.Problemf(remote.Busy, "too few replicas say how the poll stands")

// However many devices ask, the replicas sign few words.
var challengeOptions = batch.Options{Size: MaxChallengeSize / NonceSize, Pace: 50 * time.Millisecond, Workers: 16, Limit: 1 << 15}

// A Challenger puts the nonces of devices that ask at one time into one challenge.
type Challenger struct {
	queue *batch.Queue[[]byte, challenged]
}

type challenged struct {
	latest Latest
	err    error
}

// NewChallenger returns a challenger that gets its answers from ask.
func NewChallenger(ask func(ctx context.Context, challenge []byte) (Latest, error)) *Challenger {
	return &Challenger{batch.New(challengeOptions, func(nonces [][]byte) []challenged {
		ctx, cancel := context.WithTimeout(context.Background(), hedge.WorkTime)
		defer cancel()
		latest, err := ask(ctx, bytes.Join(nonces, nil))
		return slices.Repeat([]challenged{{latest, err}}, len(nonces))
	})}
}

// Ask returns the answer for a nonce in hexadecimal.
func (c *Challenger) Ask(ctx context.Context, text string) (Latest, error) {
	nonce, err := hex.DecodeString(text)
	if err != nil || len(nonce) != NonceSize {
		return Latest{}, remote.Problemf(election.Malformed, "nonce must be %d bytes in hexadecimal", NonceSize)
	}
	answer, err := c.queue.Do(ctx, nonce)
	return answer.latest, cmp.Or(err, answer.err)
}
