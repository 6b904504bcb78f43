package boardapi

import (
	"encoding/json"
	"strconv"
	"sync/atomic"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/transport/remote"
)

// ClassQuery names the class for which a device asks about the poll, in an election that has sheets.
const ClassQuery = "class"

// Audience returns the class that a ClassQuery names, or Election.Everyone if it is empty.
// It is nil in an election without sheets, whose devices read all the entries about the poll.
func Audience(e *election.Election, query string) (*election.Class, error) {
	if !e.HasSheets() {
		return nil, nil
	}
	if query == "" {
		return e.Everyone(), nil
	}
	index, err := strconv.Atoi(query)
	if err != nil || index < 0 || index >= len(e.Classes) {
		return nil, remote.Problemf(election.Malformed, "the election has no class %.20q", query)
	}
	return e.Classes[index], nil
}

// A Sieve picks, from a Watch's receipts, those that concern one class. It is safe for concurrent use.
type Sieve struct {
	e    *election.Election
	last atomic.Pointer[readReceipts]
}

type readReceipts struct {
	texts   []string
	entries []election.Entry
}

// NewSieve returns the sieve for one list, which only grows.
func NewSieve(e *election.Election) *Sieve {
	s := &Sieve{e: e}
	s.last.Store(new(readReceipts))
	return s
}

// Sift takes a JSON array of count receipts. It returns those that concern an Audience, or nil unless they are more than known.
func (s *Sieve) Sift(list []byte, count int, class *election.Class, known int) ([]byte, error) {
	if count <= known {
		return nil, nil
	} else if class == nil {
		return list, nil
	}
	all, err := s.read(list, count)
	if err != nil {
		return nil, err
	}
	own := []string{}
	for i, entry := range all.entries {
		if class.IsConcernedBy(entry) {
			own = append(own, all.texts[i])
		}
	}
	if len(own) <= known {
		return nil, nil
	}
	return json.Marshal(own)
}

func (s *Sieve) read(list []byte, count int) (*readReceipts, error) {
	if last := s.last.Load(); len(last.entries) == count {
		return last, nil
	}
	receipts, err := ReadList(record.NewVerifier(s.e), list, 0)
	if err != nil {
		return nil, err
	}
	read := new(readReceipts)
	for _, receipt := range receipts {
		entry, err := s.e.Parse(receipt.Entry)
		if err != nil {
			return nil, err
		}
		read.texts, read.entries = append(read.texts, string(receipt.Text())), append(read.entries, entry)
	}
	s.last.Store(read)
	return read, nil
}
