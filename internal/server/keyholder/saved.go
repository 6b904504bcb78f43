package keyholder

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/protocol/verifier"
	"hustings/internal/util/durable"
)

// fileVersion is the version of the two files that a view adds to a key folder.
const fileVersion = 1

// maxFileSize is above the keys of the largest election, which are most of a saved poll.
const maxFileSize = 64 << 20

// savedPoll is a party's note to itself that it has verified a poll up to its
// close. Checking millions of ballots again would take a restart minutes.
type savedPoll struct {
	Version int                 `json:"version"`
	Poll    election.ClosedPoll `json:"poll"`
	Input   election.Blob       `json:"input"`
	// Checkpoint covers the close, so that the party goes on in the same log.
	Checkpoint []byte `json:"checkpoint"`

	checkpoint record.Checkpoint
}

func (v *View) file(suffix string) string {
	return filepath.Join(v.keyDir, v.Election.ID.String()+suffix)
}

func (v *View) mac(data []byte) []byte {
	key := v.Key.Secret(v.Election.ID, "verified poll")
	mac := hmac.New(sha256.New, key[:])
	mac.Write(data)
	return mac.Sum(nil)
}

// savePoll waits for the close and writes the note, as its HMAC and its JSON.
func (v *View) savePoll(ctx context.Context) error {
	status, err := v.Verifier.Wait(ctx, func(s verifier.Status) bool { return s.Closed })
	if err != nil {
		return err
	}
	poll, _ := v.State.ClosedPoll()
	data, err := json.Marshal(savedPoll{Version: fileVersion, Poll: poll, Input: status.Input, Checkpoint: v.log.Seen().Note})
	if err != nil {
		return err
	}
	return durable.WriteFile(v.file(".poll"), append(v.mac(data), data...), 0o600)
}

// loadPoll reads the note. Without a good one, the party verifies the poll again.
func (v *View) loadPoll() (saved savedPoll, ok bool) {
	data, err := durable.ReadFile(v.file(".poll"), maxFileSize)
	if err != nil || len(data) < sha256.Size || !hmac.Equal(data[:sha256.Size], v.mac(data[sha256.Size:])) ||
		json.Unmarshal(data[sha256.Size:], &saved) != nil || saved.Version != fileVersion {
		return saved, false
	}
	saved.checkpoint, err = record.OpenCheckpoint(v.Election, saved.Checkpoint)
	return saved, err == nil
}

// ErrOtherList refuses to decrypt a second list.
var ErrOtherList = errors.New("this party has pinned another list, and decrypts only one: the board may have shown it two logs")

// pin makes list the only one that the party will ever decrypt.
func (v *View) pin(list election.Hash) error {
	path, want := v.file(".pin"), fmt.Sprintf("{\"version\": %d, \"list\": %q}\n", fileVersion, list)
	err := durable.CreateFile(path, []byte(want), 0o600)
	if !errors.Is(err, fs.ErrExist) {
		return err
	}
	pinned, err := durable.ReadFile(path, maxFileSize)
	if err != nil {
		return err
	}
	if err := election.RefuseLater(pinned, fileVersion); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if string(pinned) != want {
		return fmt.Errorf("refusing to decrypt %s: %w (see %s)", list, ErrOtherList, path)
	}
	// An earlier run may have died before its pin was durable.
	return durable.SyncDir(v.keyDir)
}
