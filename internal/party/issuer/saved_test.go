package issuer_test

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"hustings/internal/protocol/record"
	"hustings/internal/server/node"
	"hustings/internal/testkit/electiontest"
)

func (b *lyingBoard) savedFolder(issuer int) string {
	keys, _ := b.Folders(party(issuer))
	return filepath.Join(keys, b.ID.String()+".saved")
}

// saveAll has every issuer save a log. An issuer seals the first new entries that it reads after a start.
func (b *lyingBoard) saveAll(entries [][]byte) {
	b.restart(false, func() { b.show(entries, everyone...) }, everyone...)
}

func TestARestartedIssuerNeedsNoEntryOrChunkThatItHasRead(t *testing.T) {
	b := newLyingBoard(t, electiontest.Config{})
	first, second := b.request(), b.request()
	log := b.after(b.claim(1, first))
	b.saveAll(log)
	b.restart(false, func() {
		files := b.FilesOf(log)
		for path := range files {
			if strings.HasPrefix(path, "tile/entries/") || strings.HasPrefix(path, "chunk/") {
				delete(files, path)
			}
		}
		if files[record.CheckpointFile] == nil || len(files) == len(b.FilesOf(log)) {
			t.Fatal("the board withholds the wrong files")
		}
		for _, i := range everyone {
			b.shown[i].Store(&branch{log, files})
		}
	}, everyone...)
	if made, _ := b.credential(first, b.claim(1, first)); !made {
		t.Error("the member's retry got no credential")
	}
	b.show(b.after(b.claim(1, second)), everyone...)
	if _, shares := b.credential(second, b.claim(1, second)); shares > 0 {
		t.Errorf("%d issuers signed a second request for the slot", shares)
	}
}

func TestAnOldOrDamagedSavedLogGivesNoSecondCredential(t *testing.T) {
	// Each harm gets one of the folder's files, and what it held before the last claim.
	for name, harm := range map[string]func(rng *rand.Rand, now, old []byte) []byte{
		"old":   func(_ *rand.Rand, _, old []byte) []byte { return old },
		"empty": func(*rand.Rand, []byte, []byte) []byte { return nil },
		"cut":   func(rng *rand.Rand, now, _ []byte) []byte { return now[:rng.IntN(len(now))] },
		"a flipped bit": func(rng *rand.Rand, now, _ []byte) []byte {
			now[rng.IntN(len(now))] ^= 1 << rng.IntN(8)
			return now
		},
		"without its last claim": func(_ *rand.Rand, now, old []byte) []byte {
			if len(now) == len(old) {
				return now // It is a chunk of the roll.
			}
			const header, mac = 5, 32 // around the body of the claim's block
			return append(old, now[len(old)+header+int(binary.BigEndian.Uint32(now[len(old)+1:]))+mac:]...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			b, rng := newLyingBoard(t, electiontest.Config{}), rand.New(rand.NewPCG(1, 2))
			eachFile := func(do func(path string, data []byte)) {
				for _, i := range everyone {
					b.Check(filepath.WalkDir(b.savedFolder(i), func(path string, d fs.DirEntry, err error) error {
						if err == nil && !d.IsDir() {
							do(path, must(os.ReadFile(path)))
						}
						return err
					}))
				}
			}
			first, second, old := b.request(), b.request(), map[string][]byte{}
			log := b.after(b.claim(1, first))
			b.restart(false, func() {
				eachFile(func(path string, data []byte) { old[path] = data })
				b.show(log, everyone...)
			}, everyone...)
			b.restart(false, func() {
				eachFile(func(path string, data []byte) { b.Check(os.WriteFile(path, harm(rng, data, old[path]), 0o600)) })
			}, everyone...)
			b.saveAll(log) // This start reads what the last one wrote after the damage.
			if made, _ := b.credential(first, b.claim(1, first)); !made {
				t.Error("the member's retry got no credential")
			}
			b.show(append(log, b.Sign(b.claim(1, second))), everyone...)
			if _, shares := b.credential(second, b.claim(1, second)); shares > 0 {
				t.Errorf("%d issuers signed a second request for the slot", shares)
			}
		})
	}
}

// The runbook has operators do this after the replicas went on without some entries.
func TestIssuersWhoseHeadsAreDeletedLeaveTheSavedBranch(t *testing.T) {
	b := newLyingBoard(t, electiontest.Config{})
	r := b.request()
	b.saveAll(b.after(b.claim(1, b.request())))
	b.restart(false, func() {
		for _, i := range everyone {
			b.Check(os.Remove(b.headFile(i)))
		}
		b.show(b.after(b.claim(2, r)), everyone...)
	}, everyone...)
	if made, _ := b.credential(r, b.claim(2, r)); !made {
		t.Error("the issuers did not take up the new log")
	}
}

// Somebody puts back the saved folders from before the issuers left a lost branch. Their heads are of the new one.
func TestASavedBranchThatTheHeadHasLeftIsDropped(t *testing.T) {
	b := newLyingBoard(t, electiontest.Config{})
	lost, first, saved := b.request(), b.request(), map[string][]byte{}
	b.saveAll(b.after(b.claim(1, lost)))
	b.restart(false, func() {
		for _, i := range everyone {
			path := filepath.Join(b.savedFolder(i), "entries")
			saved[path] = must(os.ReadFile(path))
			b.Check(os.Remove(b.headFile(i)))
		}
		b.show(b.after(b.claim(1, first), b.claim(2, b.request())), everyone...)
	}, everyone...)
	b.restart(false, func() {
		for path, file := range saved {
			b.Check(os.WriteFile(path, file, 0o600))
		}
	}, everyone...)
	for _, i := range everyone {
		if ended := b.ended[i].Load(); ended == nil || !errors.Is(*ended, node.ErrRestart) {
			t.Fatalf("issuer %d did not ask to start again", i+1)
		}
	}
	b.restart(false, func() {}, everyone...)
	if _, shares := b.credential(lost, b.claim(1, lost)); shares > 0 {
		t.Errorf("%d issuers signed the lost branch's claim", shares)
	}
	if made, _ := b.credential(first, b.claim(1, first)); !made {
		t.Error("the slot's first claim got no credential")
	}
}

func TestIssuersSignThoughTheyCannotSaveTheLog(t *testing.T) {
	b := newLyingBoard(t, electiontest.Config{})
	r := b.request()
	b.restart(false, func() {
		for _, i := range everyone {
			b.Check(os.RemoveAll(b.savedFolder(i)))
			b.Check(os.WriteFile(b.savedFolder(i), []byte("in the way"), 0o600))
		}
		b.show(b.after(b.claim(1, r)), everyone...)
	}, everyone...)
	if made, _ := b.credential(r, b.claim(1, r)); !made {
		t.Error("the member got no credential")
	}
}
