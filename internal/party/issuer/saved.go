package issuer

import (
	"bufio"
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"math"
	"os"
	"path/filepath"
	"time"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/util/durable"
)

// An issuer saves what it needs of the log, so that a restart reads from the board only what
// has come since. The folder holds the roll's chunks, and one file of items, each behind its
// two-byte length. The first item is savedFormat, and the others are:
//
//	a party's entry   whole
//	a claim           up to its blinded credential, then its digest
//	a seal            the byte 0, a checkpoint's note, and an HMAC of the last seal's HMAC and all since
//
// A seal says that the items before it stand for exactly the log up to its checkpoint. Only sealed
// items are ever used, so an old, cut or damaged file gives a shorter part of the same log.
const (
	savedFolder, savedFile = ".saved", "entries"
	savedFormat            = "hustings issuer's saved log v1"
	sealKind               = 0

	// A seal follows after this many entries, or with the first entry after this long.
	sealEntries, sealInterval = 1 << 14, time.Minute
)

// A savedLog is that folder. It only saves time, so after a failed write it warns, and the
// issuer goes on without it. One goroutine uses it, except for Get.
type savedLog struct {
	board chunk.Source
	warn  func(error)

	chunks *chunk.Store
	file   *os.File
	out    *bufio.Writer // nil while nothing can be saved
	mac    hash.Hash
	// sealed is the size of the last seal's checkpoint.
	sealed   int64
	sealedAt time.Time
}

// open opens the folder, and cuts the file back to its last good seal of at most limit entries.
// It returns that seal's note, which is nil if there is none.
func (s *savedLog) open(dir string, key [32]byte, sizeOf func(note []byte) (int64, error), limit int64) (note []byte, err error) {
	if s.chunks, err = chunk.OpenStore(dir); err != nil {
		return nil, err
	}
	if s.file, err = os.OpenFile(filepath.Join(dir, savedFile), os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600); err != nil {
		return nil, err
	}
	s.mac = hmac.New(sha256.New, key[:])
	var read, good int64
	var lastSum []byte
	err = eachItem(io.NewSectionReader(s.file, 0, math.MaxInt64), func(framed []byte) bool {
		item, first := framed[2:], read == 0
		if read += int64(len(framed)); first || len(item) <= sha256.Size || item[0] != sealKind {
			s.mac.Write(framed)
			return !first || string(item) == savedFormat
		}
		body, sum := item[:len(item)-sha256.Size], item[len(item)-sha256.Size:]
		if !hmac.Equal(sum, s.nextSum(body)) {
			return false
		}
		size, err := sizeOf(body[1:])
		if err != nil || size > limit {
			return false
		}
		note, lastSum, good, s.sealed = bytes.Clone(body[1:]), bytes.Clone(sum), read, size
		return true
	})
	if err != nil {
		return nil, err
	}
	if err := errors.Join(s.file.Truncate(good), durable.Sync(s.file)); err != nil {
		return nil, err
	}
	s.mac.Reset()
	s.mac.Write(lastSum)
	if s.out = bufio.NewWriterSize(s.file, 1<<18); good == 0 {
		s.add([]byte(savedFormat))
	}
	return note, nil
}

// nextSum ends the running HMAC with the body of a seal, and begins the next with the result.
func (s *savedLog) nextSum(body []byte) []byte {
	s.mac.Write(body)
	sum := s.mac.Sum(nil)
	s.mac.Reset()
	s.mac.Write(sum)
	return sum
}

// eachItem passes on each whole item, with its length, until use says to stop. The bytes are valid during the call.
func eachItem(from io.Reader, use func(framed []byte) bool) error {
	items := bufio.NewScanner(from)
	items.Buffer(make([]byte, 1<<20), 0)
	items.Split(func(data []byte, _ bool) (int, []byte, error) {
		if len(data) >= 2 {
			if size := 2 + int(data[0])<<8 + int(data[1]); size <= len(data) {
				return size, data[:size], nil
			}
		}
		return 0, nil, nil
	})
	for items.Scan() && use(items.Bytes()) {
	}
	return items.Err()
}

// replay passes on the entries and claims that open has kept. It must come before any add.
func (s *savedLog) replay(use func(item []byte) error) (err error) {
	unread := eachItem(io.NewSectionReader(s.file, int64(2+len(savedFormat)), math.MaxInt64), func(framed []byte) bool {
		if item := framed[2:]; item[0] != sealKind {
			err = use(item)
		}
		return err == nil
	})
	return errors.Join(err, unread)
}

// add saves an entry or a claim.
func (s *savedLog) add(item []byte) {
	if s.out != nil {
		framed := record.AppendBundle(s.out.AvailableBuffer(), item)
		s.mac.Write(framed)
		_, _ = s.out.Write(framed) // A writer's first error stays with it, and seal reports it.
	}
}

// seal notes, if a seal is due, that the items so far are the log up to a checkpoint. It does
// not wait for the disk: what a power cut takes is read from the board again.
func (s *savedLog) seal(c record.Checkpoint) {
	if s.out == nil || c.N == s.sealed || c.N-s.sealed < sealEntries && time.Since(s.sealedAt) < sealInterval {
		return
	}
	body := append([]byte{sealKind}, c.Note...)
	_, err := s.out.Write(record.AppendBundle(nil, append(body, s.nextSum(body)...)))
	if err == nil {
		err = s.out.Flush()
	}
	if s.sealed, s.sealedAt = c.N, time.Now(); err != nil {
		s.out = nil
		s.warn(err)
	}
}

// Get implements chunk.Source. It saves each chunk that it has to fetch.
func (s *savedLog) Get(ctx context.Context, h election.Hash) ([]byte, error) {
	if s.chunks == nil {
		return s.board.Get(ctx, h)
	}
	data, err := s.chunks.Get(ctx, h)
	if err == nil {
		return data, nil
	} else if !errors.Is(err, chunk.ErrMissing) && ctx.Err() == nil {
		s.warn(err)
	}
	if data, err = s.board.Get(ctx, h); err != nil {
		return nil, err
	}
	if _, err := s.chunks.Put(data); err != nil {
		s.warn(err)
	}
	return data, nil
}

func (s *savedLog) close() error {
	if s.file == nil {
		return nil
	}
	return s.file.Close()
}

// resume brings the follower up to the end of the saved log. It takes no more of that than the
// stored head covers, so an operator who deletes the head also frees the issuer from the saved branch.
func (is *issuer) resume(ctx context.Context, dir string) error {
	f, began := is.follower, time.Now()
	note, err := f.saved.open(dir, is.Key.Secret(is.Election.ID, "saved log"), func(note []byte) (int64, error) {
		signed, err := record.ParseNote(is.Election, note)
		if err != nil {
			return 0, err
		}
		return signed.N, nil
	}, is.storedHead.N)
	if err != nil {
		f.saved.warn(err)
	}
	if note == nil {
		return nil
	}
	c, err := is.Board.Checkpoint(note)
	if err == nil {
		err = f.saved.replay(func(item []byte) error { return f.applySaved(ctx, item) })
	}
	if err != nil {
		return fmt.Errorf("read the saved log in %s, which can safely be deleted: %w", dir, err)
	}
	f.tail.Resume(c)
	is.Log.Info("has read its saved log", "entries", c.N, "seconds", time.Since(began).Seconds())
	return nil
}
