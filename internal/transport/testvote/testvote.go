// Package testvote is what a replica and a node say to each other in a test vote, which takes a member's
// path without a claim or a ballot. A door is an issuer that serves members, with its fronts. docs/specification/http.md gives the formats.
//
//  1. A test begins with a replica's signed ticket, so no stranger can make the issuers work.
//  2. A door passes it if as many issuers sign the ticket as a credential needs, each having read the log that far.
//  3. An intake node passes it if it brings a standing checkpoint that is as long as the ticket asks.
//  4. No credential key signs anything here, and both kinds of signature have a tag of their own.
package testvote

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"hustings/internal/crypto/knownkey"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/hedge"
	"hustings/internal/transport/remote"
)

const (
	// ClaimPath is where a door answers with Signatures.
	ClaimPath = "/test/claim"
	// BallotPath is where an intake node answers with a checkpoint.
	BallotPath = "/test/ballot"
	// SignPath is where an issuer gives its signature to the door's issuer.
	SignPath = "/test/sign"

	// Timeout is how long a test may take. A member's device gives a round up after as long.
	Timeout = hedge.RoundTime
	// Interval is the time from the start of one test to the start of the next. The timetable's waits rest on it and the next two.
	Interval = 2 * time.Second
	// FailureMemory is how long a replica withholds Open or Works after a test of it has failed.
	FailureMemory = 10 * time.Second
	// FreshFor is how long a replica's reports are Fresh after it has seen the poll open.
	FreshFor = 20 * time.Second

	nonceSize = 16
	// TicketSize allows for the replica's index, the size of its log, a nonce and a signature.
	TicketSize = 1 + 8 + nonceSize + ed25519.SignatureSize

	ticketTag, issuerTag = "hustings/v7/test-ticket\x00", "hustings/v7/test-vote\x00"
	maxSignaturesSize    = 4 << 10
)

// A Ticket names one test.
type Ticket [TicketSize]byte

// NewTicket returns a replica's ticket for a test that must see a log of some size.
func NewTicket(e *election.Election, replica int, key ed25519.PrivateKey, size int64) Ticket {
	nonce := make([]byte, nonceSize)
	_, _ = rand.Read(nonce) // It never fails.
	body := slices.Concat([]byte{byte(replica)}, binary.BigEndian.AppendUint64(nil, uint64(size)), nonce)
	return Ticket(append(body, ed25519.Sign(key, statement(ticketTag, e, body))...))
}

func statement(tag string, e *election.Election, body []byte) []byte {
	return slices.Concat([]byte(tag), e.ID[:], body)
}

var errTicket = remote.Problemf(election.Forged, "only a replica of this election may begin a test vote")

// ParseTicket returns a ticket that one of the replicas has signed.
func ParseTicket(e *election.Election, data []byte) (Ticket, error) {
	const signed = TicketSize - ed25519.SignatureSize
	if len(data) != TicketSize || int(data[0]) >= len(e.Replicas) {
		return Ticket{}, errTicket
	}
	if !knownkey.Verify(e.Replicas[data[0]].SigningKey, statement(ticketTag, e, data[:signed]), data[signed:]) {
		return Ticket{}, errTicket
	}
	return Ticket(data), nil
}

// TicketOf returns the ticket in a request for ClaimPath or BallotPath.
func TicketOf(e *election.Election, r *http.Request) (Ticket, error) {
	data, err := hex.DecodeString(r.URL.Query().Get("ticket"))
	if err != nil {
		return Ticket{}, errTicket
	}
	return ParseTicket(e, data)
}

func (t Ticket) size() int64 { return int64(binary.BigEndian.Uint64(t[1:])) }

func (t Ticket) query() string { return "?ticket=" + hex.EncodeToString(t[:]) }

// without takes the ticket out of an error, which people will read.
func (t Ticket) without(err error) error {
	return errors.New(strings.ReplaceAll(err.Error(), t.query(), ""))
}

// Checkpoint asks the board for a checkpoint that is as long as the ticket asks.
func (t Ticket) Checkpoint(ctx context.Context, board *boardapi.Client) (record.Checkpoint, error) {
	path := fmt.Sprintf("/%s?after=%d", record.CheckpointFile, max(t.size()-1, 0))
	c, err := boardapi.Get(ctx, board, path, record.MaxCheckpointSize, func(note []byte) (record.Checkpoint, error) { return t.open(board.Verifier, note) })
	if err != nil { // Its text would name the replicas' peer addresses.
		return c, remote.Problemf(remote.Busy, "no replica gives this node a fresh checkpoint")
	}
	return c, nil
}

func (t Ticket) open(verifier *record.Verifier, note []byte) (record.Checkpoint, error) {
	c, err := verifier.Checkpoint(note)
	if err == nil && c.N < t.size() {
		return c, fmt.Errorf("its checkpoint has %d entries, and the log had %d", c.N, t.size())
	}
	return c, err
}

// Sign returns an issuer's signature.
func (t Ticket) Sign(e *election.Election, key ed25519.PrivateKey) []byte {
	return ed25519.Sign(key, statement(issuerTag, e, t[:]))
}

// IsSigned reports whether a signature is that of the issuer at an index.
func (t Ticket) IsSigned(e *election.Election, issuer int, signature []byte) bool {
	return issuer >= 0 && issuer < len(e.Issuers) && knownkey.Verify(e.Issuers[issuer].SigningKey, statement(issuerTag, e, t[:]), signature)
}

// Signatures are a door's answer, by the index of each issuer.
type Signatures map[int][]byte

// Claim says why a door would give no credential.
func (t Ticket) Claim(ctx context.Context, e *election.Election, door remote.Peer) error {
	var signatures Signatures
	if err := remote.CallJSON(ctx, door, ClaimPath+t.query(), maxSignaturesSize, Timeout, &signatures); err != nil {
		return t.without(err)
	}
	signers := 0
	for issuer, signature := range signatures {
		if t.IsSigned(e, issuer, signature) {
			signers++
		}
	}
	if signers < e.IssuerThreshold {
		return fmt.Errorf("it brings the signatures of %d issuers, and a credential needs %d", signers, e.IssuerThreshold)
	}
	return nil
}

// Cast says why an intake node would give no receipt.
func (t Ticket) Cast(ctx context.Context, verifier *record.Verifier, intake remote.Peer) error {
	note, err := remote.Call(ctx, intake.Client, intake.URL+BallotPath+t.query(), nil, record.MaxCheckpointSize, Timeout)
	if err != nil {
		return t.without(err)
	}
	_, err = t.open(verifier, note)
	return err
}
