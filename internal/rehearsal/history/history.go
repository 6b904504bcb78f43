// Package history records what the clients of an election sent and got back,
// and what its readers saw, and judges that against the public record. It
// takes no node's word for anything, and shares no logic with the board.
//
// A history is two files of JSON lines: one Voter a line, and one Observation a
// line. The check streams both, and keeps about 100 bytes for each voter and 4 for each member.
package history

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/rehearsal/workload"
	"hustings/internal/transport/mixerapi"
	"hustings/internal/util/parallel"
)

// Millis is a time in milliseconds. Moments count from the start of the first segment.
type Millis float64

// MillisOf converts d, to the nearest 10 µs.
func MillisOf(d time.Duration) Millis { return Millis(d/(10*time.Microsecond)) / 100 }

// Duration is the inverse of MillisOf.
func (m Millis) Duration() time.Duration {
	return time.Duration(float64(m) * float64(time.Millisecond))
}

// Voter is all that one voter did.
type Voter struct {
	// Poll names the election or round, in a rehearsal that has several.
	Poll   string          `json:"poll,omitempty"`
	Number int             `json:"voter"`
	Intent workload.Intent `json:"intent"`
	Slot   int             `json:"slot"`
	// At is the scheduled moment, and Late how long after it the voter started.
	At   Millis `json:"at_ms"`
	Late Millis `json:"late_ms"`
	// Wait runs from At to the first checked receipt, if there was one, but leaves out Think.
	Wait Millis `json:"wait_ms,omitempty"`
	// Think is the time between Loaded and the press on Cast.
	Think Millis `json:"think_ms,omitempty"`
	// Loaded runs from At until a new device had the page's data. It is 0 for other voters.
	Loaded Millis `json:"loaded_ms,omitempty"`
	// Shown runs from the chair's Put until the device showed the round. It is 0 for a member who came later.
	Shown Millis `json:"shown_ms,omitempty"`
	// Stamped says that a front gave the voter a stamp.
	Stamped bool `json:"stamped,omitempty"`
	// Received counts the bytes that a new device got over TCP, Connections those that it made, and Pictures those that it loaded.
	Connections int64 `json:"connections,omitempty"`
	Received    int64 `json:"received_bytes,omitempty"`
	Pictures    int64 `json:"pictures,omitempty"`
	// Claims and Ballots list each request with its answer, as the answers came.
	Claims  []Claim  `json:"claims,omitempty"`
	Ballots []Ballot `json:"ballots,omitempty"`
	// Paper is the paper ballot that the voter posted, if any, with a list for each contest of their class.
	Paper count.Marks `json:"paper,omitempty"`
}

// Answer is how a request ended: one of these, or the reason for a refusal.
type Answer string

// The answers that are no refusal.
const (
	Accepted   Answer = "accepted"
	Unanswered Answer = "unanswered"
)

// Exchange is one request and its answer.
type Exchange struct {
	// Sent is the leaf hash that the request has, or would have, in the log.
	Sent   tlog.Hash `json:"sent"`
	Answer Answer    `json:"answer"`
	// Receipt is for the request, or for the earlier entry that took its place.
	Receipt Receipt `json:"receipt,omitzero"`
	// LateAt is the moment of a refusal as late.
	LateAt Millis `json:"late_at_ms,omitempty"`
	// Again counts further sendings that got the same answer.
	Again int `json:"again,omitempty"`
}

// Receipt is what a receipt says, once the voter has checked its signatures and proof.
type Receipt struct {
	Index int64 `json:"index"`
	Checkpoint
}

// Checkpoint is a tree head that stands.
type Checkpoint struct {
	Size int64     `json:"size"`
	Root tlog.Hash `json:"root"`
}

// CheckpointOf converts a tree head.
func CheckpointOf(tree tlog.Tree) Checkpoint { return Checkpoint{tree.N, tree.Hash} }

// repeats reports whether x is the request of earlier, with the same answer.
func (x Exchange) repeats(earlier Exchange) bool {
	x.Again = earlier.Again
	return x == earlier
}

// Claim is a request for a credential.
type Claim struct {
	Exchange
	// Resent is the leaf hash of the claim as it was last signed again, such as with its stamp. The log may hold either form.
	Resent tlog.Hash `json:"resent,omitzero"`
	// Signature is the credential's, once it is unblinded.
	Signature []byte `json:"signature,omitempty"`
}

// Ballot is a request to save a ballot.
type Ballot struct {
	Exchange
	// Marks is the vote inside, with a list for each contest of the voter's class. It is
	// absent if the plaintext is no valid marking.
	Marks count.Marks `json:"marks,omitempty"`
}

// AddClaim notes a claim, or that the last one was sent again.
func (v *Voter) AddClaim(c Claim) {
	if n := len(v.Claims); n > 0 && c.repeats(v.Claims[n-1].Exchange) && c.Resent == v.Claims[n-1].Resent && bytes.Equal(c.Signature, v.Claims[n-1].Signature) {
		v.Claims[n-1].Again++
		return
	}
	v.Claims = append(v.Claims, c)
}

// AddBallot notes a ballot, or that the last one was sent again.
func (v *Voter) AddBallot(b Ballot) {
	if n := len(v.Ballots); n > 0 && b.repeats(v.Ballots[n-1].Exchange) {
		v.Ballots[n-1].Again++
		return
	}
	v.Ballots = append(v.Ballots, b)
}

// Saved returns the ballot for which the voter holds a receipt, or nil.
func (v *Voter) Saved() *Ballot {
	for i := range v.Ballots {
		if v.Ballots[i].Answer == Accepted {
			return &v.Ballots[i]
		}
	}
	return nil
}

// Observation is one thing that a reader saw at one node. Each node has one reader.
type Observation struct {
	Node election.Party `json:"node"`
	At   Millis         `json:"at_ms"`
	// Checkpoint is what a replica served. With Result, it was read just after it.
	Checkpoint Checkpoint `json:"checkpoint,omitzero"`
	// Refused is what a replica served in its place, though that did not stand.
	Refused Checkpoint `json:"refused,omitzero"`
	// Result is the digest of a count that a replica published.
	Result election.Hash `json:"result,omitzero"`
	// Released is a list, and later its proof, that has left a mixer.
	Released mixerapi.Release `json:"released,omitzero"`
}

// Writer appends lines to a file. It is safe for concurrent use.
type Writer[T Voter | Observation] struct {
	mu   sync.Mutex
	file io.Closer
	out  *bufio.Writer
	err  error
}

// Append opens the file at path, and creates it if need be.
func Append[T Voter | Observation](path string) (*Writer[T], error) {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	return NewWriter[T](f), nil
}

// NewWriter returns one that writes to a file which is open already.
func NewWriter[T Voter | Observation](file io.WriteCloser) *Writer[T] {
	return &Writer[T]{file: file, out: bufio.NewWriterSize(file, 1<<20)}
}

// AddText appends a line that another Writer has encoded.
func (w *Writer[T]) AddText(line []byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	_, _ = w.out.Write(line) // The buffer keeps a failure for Close.
}

// Flush writes the lines so far.
func (w *Writer[T]) Flush() {
	w.mu.Lock()
	defer w.mu.Unlock()
	_ = w.out.Flush() // The buffer keeps a failure for Close.
}

// Add appends a line. Close reports any failure.
func (w *Writer[T]) Add(line T) {
	text, err := json.Marshal(line)
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err == nil {
		w.err = err
		if err == nil {
			_, w.err = w.out.Write(append(text, '\n'))
		}
	}
}

// Close writes what is left.
func (w *Writer[T]) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return errors.Join(w.err, w.out.Flush(), w.file.Close())
}

// batchBytes is how much text Read decodes at a time.
const batchBytes = 8 << 20

// Read decodes the file at path on all cores, and calls each on its lines in order.
func Read[T Voter | Observation](path string, each func(*T)) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	in := bufio.NewReaderSize(f, 1<<20)
	for first := 1; ; {
		texts, err := readBatch(in)
		if len(texts) == 0 || err != nil {
			return err
		}
		lines := make([]T, len(texts))
		err = parallel.Ranges(len(texts), 256, func(lo, hi int) error {
			for i := lo; i < hi; i++ {
				if err := json.Unmarshal(texts[i], &lines[i]); err != nil {
					return fmt.Errorf("%s: line %d: %w", path, first+i, err)
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
		for i := range lines {
			each(&lines[i])
		}
		first += len(lines)
	}
}

func readBatch(in *bufio.Reader) (texts [][]byte, err error) {
	for size := 0; size < batchBytes && err == nil; {
		var text []byte
		if text, err = in.ReadBytes('\n'); len(text) > 0 {
			texts = append(texts, text)
			size += len(text)
		}
	}
	if err == io.EOF {
		err = nil
	}
	return texts, err
}
