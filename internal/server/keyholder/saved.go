package keyholder

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"hustings/internal/crypto/group"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/protocol/verifier"
	"hustings/internal/server/node/savedlog"
	"hustings/internal/util/durable"
	"hustings/internal/util/wait"
)

const (
	pollVersion = 2
	// maxPollSize is above the keys of the largest election, which are most of a saved poll.
	maxPollSize = 64 << 20
	// saveGap is how much of an open poll a restart may have to verify again.
	saveGap = 2 * time.Second
)

// SavedLogFile is in the data folder until the party has seen the close.
const SavedLogFile = savedlog.FileName

// savedPoll is a party's note to itself of how far it has verified a poll.
// Checking millions of ballots again would take a restart minutes.
type savedPoll struct {
	Version int `json:"version"`
	// Checkpoint makes the party go on in the same log. Until the close, every entry
	// under it is verified.
	Checkpoint []byte `json:"checkpoint"`
	// After the close, Closed and Inputs, which names each stack's first list, let a
	// restart skip the poll's entries altogether.
	Closed *election.ClosedPoll `json:"closed,omitempty"`
	Inputs []election.Blob      `json:"inputs,omitempty"`

	checkpoint record.Checkpoint
}

func (v *View) file(suffix string) string {
	return filepath.Join(v.keyDir, v.Election.ID.String()+suffix)
}

func (v *View) mac(purpose string, data []byte) []byte {
	key := v.Key.Secret(v.Election.ID, purpose)
	mac := hmac.New(sha256.New, key[:])
	mac.Write(data)
	return mac.Sum(nil)
}

// savePoll keeps the note current until the close. A disk that is full for a while must not end a mixer, and its votes with it.
func (v *View) savePoll(ctx context.Context) error {
	seldom := rate.Sometimes{Interval: time.Minute}
	for {
		timed, cancel := context.WithTimeout(ctx, saveGap)
		status, _ := v.Verifier.Wait(timed, func(s verifier.Status) bool { return s.Closed }) // It fails when the gap has passed.
		cancel()
		if ctx.Err() != nil {
			return ctx.Err()
		}
		err := v.notePoll(status)
		if err != nil {
			seldom.Do(func() { v.logger.Error("cannot note how far it has checked the poll, and keeps trying", "error", err) })
			wait.Sleep(ctx, saveGap)
		} else if status.Closed {
			return nil
		}
	}
}

// notePoll writes the note if there is news. After the close, the note takes the place of the saved log.
func (v *View) notePoll(status verifier.Status) error {
	if !status.Closed {
		if read := v.read.Load(); read.N > v.noted.Load().checkpoint.N {
			return v.writePoll(savedPoll{Checkpoint: read.Note, checkpoint: read})
		}
		return nil
	}
	poll, _ := v.State.ClosedPoll()
	if err := v.writePoll(savedPoll{Checkpoint: v.log.Seen().Note, Closed: &poll, Inputs: status.Inputs()}); err != nil {
		return err
	}
	if err := os.RemoveAll(v.Store.Beside(SavedLogFile)); err != nil {
		v.logger.Warn("the saved log could not be deleted", "error", err)
	}
	return nil
}

// writePoll writes the note as its HMAC and its JSON.
func (v *View) writePoll(saved savedPoll) error {
	saved.Version = pollVersion
	data, err := json.Marshal(saved)
	if err != nil {
		return err
	}
	if err := durable.WriteFile(v.file(".poll"), append(v.mac("verified poll", data), data...), 0o600); err != nil {
		return err
	}
	v.noted.Set(saved)
	return nil
}

// loadPoll reads the note. Without a good one, the party verifies the poll again.
func (v *View) loadPoll() (saved savedPoll, ok bool) {
	data, err := durable.ReadFile(v.file(".poll"), maxPollSize)
	if err != nil || len(data) < sha256.Size || !hmac.Equal(data[:sha256.Size], v.mac("verified poll", data[sha256.Size:])) ||
		json.Unmarshal(data[sha256.Size:], &saved) != nil || saved.Version != pollVersion {
		return saved, false
	}
	saved.checkpoint, err = record.OpenCheckpoint(v.Election, saved.Checkpoint)
	return saved, err == nil
}

// validShuffles is a verifier.Memory. It keeps an empty file for each shuffle that
// the party has verified, named by a hash that only the party can work out.
type validShuffles struct {
	*View
	dir string
}

// path covers the joint key, which a shuffle's proof depends on and its entry does not hold.
func (m validShuffles) path(entry string) string {
	name := m.mac("verified shuffle 1", slices.Concat(group.Join(m.State.Keys().Ballot), []byte(entry)))
	return filepath.Join(m.dir, hex.EncodeToString(name))
}

func (m validShuffles) Knows(entry string) bool {
	_, err := os.Lstat(m.path(entry))
	return err == nil
}

// Remember may fail, since a shuffle that is forgotten is only verified again.
func (m validShuffles) Remember(entry string) {
	if os.MkdirAll(m.dir, 0o700) == nil {
		_ = os.WriteFile(m.path(entry), nil, 0o600)
	}
}
