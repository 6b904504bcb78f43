package logjournal

import (
	"context"
	"errors"
	"fmt"
	"io"

	"hustings/internal/party/board/logstore"
	"hustings/internal/util/journal"
)

// ReadHead returns the end of a journal. It reads only the segments after a head that is known, and fails with
// journal.ErrLost if the journal lacks that one.
func ReadHead(ctx context.Context, j *journal.Journal, known Head) (Head, error) {
	_, err := j.Check(ctx, known.At)
	if errors.Is(err, journal.ErrReplaced) {
		return ReadHead(ctx, j, Head{})
	}
	if err != nil {
		return Head{}, err
	}
	return readOn(ctx, j, known)
}

func readOn(ctx context.Context, j *journal.Journal, head Head) (Head, error) {
	_, err := j.Read(ctx, head.At, func(s journal.Segment) (err error) {
		head.At = s.End
		head.State, _, err = splitState(s.Data)
		return err
	})
	return head, err
}

// CheckWhole reads every byte that a rebuild would, and fails with journal.ErrLost if any is damaged.
func CheckWhole(ctx context.Context, j *journal.Journal) error {
	_, err := j.Read(ctx, journal.Position{}, func(s journal.Segment) error {
		return j.ReadBulk(ctx, s.Bulk, func(r io.Reader) error {
			_, err := io.Copy(io.Discard, r)
			return err
		})
	})
	return err
}

// Sink takes what a journal holds.
type Sink struct {
	// Log must be empty.
	Log   *logstore.Store
	Chunk func(data []byte) error
	File  func(File) error
}

// Replay gives a sink the whole journal, and commits its log. It fails with journal.ErrFenced if the journal has gone past head.
func Replay(ctx context.Context, j *journal.Journal, head Head, to Sink) error {
	var entries [][]byte
	use := func(kind Kind, data []byte) error {
		switch kind {
		case kindState:
			return errMalformed
		case kindChunk:
			return to.Chunk(data)
		case kindEntry:
			entries = append(entries, data)
			if len(entries) < readStep {
				return nil
			}
			to.Log.Append(entries)
			entries = nil
			return to.Log.Flush()
		}
		return to.File(File{kind, data})
	}
	end, err := j.Read(ctx, journal.Position{}, func(s journal.Segment) error {
		_, items, err := splitState(s.Data)
		if err != nil {
			return err
		}
		if err := eachItem(items, use); err != nil {
			return err
		}
		return j.ReadBulk(ctx, s.Bulk, func(r io.Reader) error { return eachItem(r, use) })
	})
	if err != nil {
		return err
	}
	if end != head.At {
		return journal.ErrFenced
	}
	tree := to.Log.Append(entries)
	if tree.N+head.Log.N > 0 && tree != head.Log {
		return fmt.Errorf("%w: its entries do not give its log's root", errMalformed)
	}
	return to.Log.Commit(logstore.Commit{Tree: tree})
}
