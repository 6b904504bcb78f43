package record

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"strconv"

	"hustings/internal/protocol/election"

	"golang.org/x/mod/sumdb/tlog"
)

// MaxReceiptSize is above the size of the receipt for the largest entry.
const MaxReceiptSize = 128 << 10

const (
	receiptFormat = "c2sp.org/tlog-proof@v"
	receiptHeader = receiptFormat + "1\nextra "
)

// ErrReceipt marks a receipt that is malformed or proves nothing.
var ErrReceipt = errors.New("bad receipt")

// Receipt proves that the log holds an entry. Its text is a c2sp.org/tlog-proof
// whose extra data is the entry, so it is checked with the manifest alone.
type Receipt struct {
	Entry      []byte
	Index      int64
	Proof      tlog.RecordProof
	Checkpoint Checkpoint
}

// Text returns the receipt as it is sent and stored.
func (r *Receipt) Text() []byte {
	text := make([]byte, 0, 64+2*len(r.Entry)+45*len(r.Proof)+len(r.Checkpoint.Note))
	text = base64.StdEncoding.AppendEncode(append(text, receiptHeader...), r.Entry)
	text = append(strconv.AppendInt(append(text, "\nindex "...), r.Index, 10), '\n')
	for _, h := range r.Proof {
		text = append(base64.StdEncoding.AppendEncode(text, h[:]), '\n')
	}
	return append(append(text, '\n'), r.Checkpoint.Note...)
}

// Check verifies the inclusion proof under a checkpoint that is known to be good.
func (r *Receipt) Check() error {
	if tlog.CheckRecord(r.Proof, r.Checkpoint.N, r.Checkpoint.Hash, r.Index, tlog.RecordHash(r.Entry)) != nil {
		return fmt.Errorf("%w: its entry is not number %d of the signed log", ErrReceipt, r.Index)
	}
	return nil
}

// Receipt reads and checks the text of a receipt.
func (v *Verifier) Receipt(text []byte) (*Receipt, error) {
	if len(text) > MaxReceiptSize {
		return nil, fmt.Errorf("%w: longer than %d bytes", ErrReceipt, MaxReceiptSize)
	}
	rest, ok := bytes.CutPrefix(text, []byte(receiptHeader))
	if version := 0; !ok {
		if _, err := fmt.Sscanf(string(text), receiptFormat+"%d", &version); err == nil && version > 1 {
			return nil, fmt.Errorf("%w: it has version %d, and this release reads version 1", ErrReceipt, version)
		}
	}
	head, note, _ := bytes.Cut(rest, []byte("\n\n"))
	lines := bytes.Split(head, []byte("\n"))
	if !ok || len(lines) < 2 {
		return nil, fmt.Errorf("%w: it does not begin as a receipt does", ErrReceipt)
	}
	// Parse errors are ignored here. The receipt is encoded again below, and must equal
	// the input.
	r := &Receipt{Proof: make(tlog.RecordProof, len(lines)-2)}
	r.Entry, _ = base64.StdEncoding.AppendDecode(nil, lines[0])
	r.Index, _ = strconv.ParseInt(string(bytes.TrimPrefix(lines[1], []byte("index "))), 10, 64)
	var scratch [2 * tlog.HashSize]byte
	for i, line := range lines[2:] {
		h, _ := base64.StdEncoding.AppendDecode(scratch[:0], line)
		copy(r.Proof[i][:], h)
	}
	var err error
	if r.Checkpoint, err = v.Checkpoint(note); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrReceipt, err)
	}
	if !bytes.Equal(r.Text(), text) {
		return nil, fmt.Errorf("%w: not in its one valid encoding", ErrReceipt)
	}
	if err := r.Check(); err != nil {
		return nil, err
	}
	return r, nil
}

// Conflict reports whether two different encoded entries exclude one another.
func (v *Verifier) Conflict(a, b []byte) bool {
	x, errX := v.e.Parse(a)
	y, errY := v.e.Parse(b)
	return errX == nil && errY == nil && string(a) != string(b) && election.Conflict(x, y)
}
