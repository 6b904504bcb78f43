// Package logjournal keeps a club's log in a journal, of which the club's folder is a cache.
//
//  1. A checkpoint is stored, with its entries and their chunks, before anyone sees it.
//  2. Each segment extends the log of the one before it, so a journal holds one log.
//  3. Each start creates a segment. Any other copy of the club then fails its next write, and so confirms nothing more.
//
// A segment is a series of items, each a kind, a length and that many bytes. The first is the club's
// [State]. The others follow it, or are the segment's bulk data if they are many.
package logjournal

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/party/board/logstore"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/util/journal"
)

const (
	// Version is that of a segment.
	Version = 1
	// maxItem has room for a voting page.
	maxItem = 8 << 20
	// maxInline is the most that a segment holds without bulk data.
	maxInline = 1 << 20
	// readStep is how many entries are in memory at once.
	readStep = 1 << 12
)

// State is what a club knows beside its log's entries. Each segment has the whole of it.
type State struct {
	Version int `json:"version"`
	// Log is the size and root of the log, and Final says that it has a result.
	Log   tlog.Tree `json:"log"`
	Final bool      `json:"final,omitempty"`
	// Run names the start that wrote the segment.
	Run string `json:"run,omitempty"`
	// NeedsVisit says that some machine of the club's could not reach its own URL.
	NeedsVisit bool `json:"needs_visit,omitempty"`
	// Risks lists each time that the club went on by its operator's word.
	Risks  []election.Risk `json:"risks,omitempty"`
	Duties Duties          `json:"duties,omitzero"`
	// Ended, unless it is empty, says why the election cannot go on.
	Ended string `json:"ended,omitempty"`
}

// Duties is what a club owes before members may vote. Only NewKeys can arise after release 6.
type Duties struct {
	// NewKeys asks for a restore entry, and Settlement for the operator's word that the log is up to date.
	NewKeys    bool `json:"new_keys,omitempty"`
	Settlement bool `json:"settlement,omitempty"`
	// The club has declared the loss of ballots under its first LostKeys keys, and with LostBranch under keys that its log lacks.
	LostKeys   int  `json:"lost_keys,omitempty"`
	LostBranch bool `json:"lost_branch,omitempty"`
}

// Head is a place in the journal, with the state there.
type Head struct {
	At journal.Position `json:"position"`
	State
}

// Kind says what an item is.
type Kind byte

// Only a base has images, a page and that page's languages.
const (
	kindState Kind = iota + 1
	kindEntry
	kindChunk
	Image
	Page
	Language
)

// A File is an item that is no part of the log.
type File struct {
	Kind Kind
	Data []byte
}

var errMalformed = errors.New("a segment of the club's journal is malformed")

func writeItem(w io.Writer, kind Kind, data []byte) error {
	if _, err := w.Write(binary.BigEndian.AppendUint32([]byte{byte(kind)}, uint32(len(data)))); err != nil {
		return err
	}
	_, err := w.Write(data)
	return err
}

// readItem returns io.EOF only between items.
func readItem(r io.Reader) (Kind, []byte, error) {
	var header [5]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return 0, nil, err
	}
	kind, size := Kind(header[0]), binary.BigEndian.Uint32(header[1:])
	if kind < kindState || kind > Language || size > maxItem {
		return 0, nil, errMalformed
	}
	data := make([]byte, size)
	_, err := io.ReadFull(r, data)
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return kind, data, err
}

func eachItem(r io.Reader, use func(Kind, []byte) error) error {
	for buffered := bufio.NewReader(r); ; {
		kind, data, err := readItem(buffered)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		if err := use(kind, data); err != nil {
			return err
		}
	}
}

// splitState returns a segment's state, and the items that follow it.
func splitState(data []byte) (state State, rest io.Reader, err error) {
	rest = bytes.NewReader(data)
	kind, text, err := readItem(rest)
	if err != nil || kind != kindState {
		return State{}, nil, errMalformed
	}
	if err := election.RefuseLater(text, Version); err != nil {
		return State{}, nil, fmt.Errorf("the club's journal: %w", err)
	}
	if json.Unmarshal(text, &state) != nil || state.Version != Version || state.Log.N < 0 {
		return State{}, nil, errMalformed
	}
	return state, rest, nil
}

// Source is where a club holds its log.
type Source struct {
	Log    *logstore.Store
	Chunks chunk.Source
}

// writeEntries writes a range of the log, with the chunks that it names, and reports whether it has a result.
func (s Source) writeEntries(ctx context.Context, w io.Writer, e *election.Election, from, to int64) (final bool, err error) {
	for ; from < to; from += readStep {
		entries, err := s.Log.Entries(from, min(from+readStep, to))
		if err != nil {
			return false, err
		}
		for _, raw := range entries {
			if err := writeItem(w, kindEntry, raw); err != nil {
				return false, err
			}
			kind := election.Kind(raw[0])
			final = final || kind == election.KindResult
			if kind == election.KindClaim || kind == election.KindBallot {
				continue
			}
			if err := s.writeChunks(ctx, w, e, raw); err != nil {
				return false, err
			}
		}
	}
	return final, nil
}

func (s Source) writeChunks(ctx context.Context, w io.Writer, e *election.Election, raw []byte) error {
	entry, err := e.Parse(raw)
	if err != nil {
		return err
	}
	hashes, err := chunk.Named(ctx, s.Chunks, election.Blobs(entry))
	if err != nil {
		return err
	}
	for _, hash := range hashes {
		data, err := s.Chunks.Get(ctx, hash)
		if err != nil {
			return err
		}
		if err := writeItem(w, kindChunk, data); err != nil {
			return err
		}
	}
	return nil
}

// A draft is a segment that has yet to be created.
type draft struct {
	state State
	data  []byte
	bulk  journal.Bulk
}

var errNotInline = errors.New("the items need bulk data")

// inline is a buffer of at most maxInline bytes.
type inline struct{ data []byte }

func (b *inline) Write(data []byte) (int, error) {
	if len(b.data)+len(data) > maxInline {
		return 0, errNotInline
	}
	b.data = append(b.data, data...)
	return len(data), nil
}

// compose makes a segment of a state, and of whatever items writes. That may change the state, and may be called twice.
func compose(ctx context.Context, j *journal.Journal, state State, items func(io.Writer, *State) error) (d draft, err error) {
	state.Version = Version
	var few inline
	err = items(&few, &state)
	if errors.Is(err, errNotInline) {
		few.data = nil
		d.bulk, err = j.WriteBulk(ctx, func(w io.Writer) error { return items(w, &state) })
	}
	if err != nil {
		return draft{}, err
	}
	text, err := json.Marshal(state)
	if err != nil {
		return draft{}, err
	}
	var data bytes.Buffer
	err = writeItem(&data, kindState, text)
	d.state = state
	d.data = append(data.Bytes(), few.data...)
	return d, err
}

// WriteBase begins a journal with a folder's files, and its log as far as state.Log.
func WriteBase(ctx context.Context, j *journal.Journal, e *election.Election, state State, from Source, files []File) (Head, error) {
	d, err := compose(ctx, j, state, func(w io.Writer, state *State) (err error) {
		for _, file := range files {
			if err := writeItem(w, file.Kind, file.Data); err != nil {
				return err
			}
		}
		state.Final, err = from.writeEntries(ctx, w, e, 0, state.Log.N)
		return err
	})
	if err != nil {
		return Head{}, err
	}
	at, err := j.Append(ctx, journal.Position{}, d.data, d.bulk)
	return Head{at, d.state}, err
}

// Holds reports whether a log begins with a tree.
func Holds(log *logstore.Store, tree tlog.Tree) (bool, error) {
	if tree.N == 0 || tree.N > log.Committed().N {
		return tree.N == 0, nil
	}
	prover, err := log.Prover(tree.N)
	return err == nil && prover.Tree() == tree, err
}
