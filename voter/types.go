package voter

import (
	"hustings/internal/crypto/group"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
)

// The types that a voter shares with the other parties.
type (
	// Election is a checked manifest. Its ParseCode reads a voting code, and its
	// CheckIdentity compares it with the fingerprint in a letter.
	Election = election.Election
	// Contest is one question on the ballot.
	Contest = election.Contest
	// Class is a set of members who have the same contests and weight.
	Class = election.Class
	// Wording is what the ballot paper says, after the officer's changes.
	Wording = election.Wording
	// Candidate is one option in a contest.
	Candidate = election.Candidate
	// Network is the address book of an election's nodes.
	Network = record.Network
	// Code is the part of a member's voting code that one registrar gave.
	Code = election.Code
	// Marks holds, for each contest, the chosen options in order, numbered from 1.
	Marks = count.Marks
	// Payload is the part of a ballot's marks that one group element carries.
	Payload = count.Payload
	// Ballot is an encrypted vote under a credential, ready to cast.
	Ballot = election.Ballot
	// CredentialKey names a credential, and its ballot on the board.
	CredentialKey = group.Element
	// Receipt proves that the board holds an entry.
	Receipt = record.Receipt
	// Refusal is an error that the nodes agree on. Trying again will not help,
	// unless its reason is TooEarly.
	Refusal = election.Refusal
	// Reason is the class of a Refusal.
	Reason = election.Reason
	// TakenError proves that a different claim or ballot came first.
	TakenError = record.TakenError
)

// The rules by which a Contest is counted.
const (
	ScottishSTV = count.ScottishSTV
	Approval    = count.Approval
	Motion      = count.Motion
)

// The options of a Motion.
const (
	For     = count.For
	Against = count.Against
	Abstain = count.Abstain
)

// The reasons for a Refusal that a voter can act on.
const (
	// TooEarly and TooLate say that the poll has not opened, or has closed.
	TooEarly = election.TooEarly
	TooLate  = election.TooLate
	// OldCode is a code that its registrar has replaced.
	OldCode = election.OldCode
	// NotOnRoll is a slot that was struck out, or never added.
	NotOnRoll = election.NotOnRoll
	// Forged is a wrong code, or a credential that the issuers did not sign.
	Forged = election.Forged
	// Excess says that the ballot is on the record as proof that credentials were forged.
	Excess = election.Excess
)

// LoadElection reads a manifest. Unless allowInsecure is set, it refuses an
// election on the insecure suite for tests.
func LoadElection(manifest []byte, allowInsecure bool) (*Election, error) {
	return election.Load(manifest, allowInsecure)
}

// LoadNetwork reads an address book.
func LoadNetwork(book []byte) (*Network, error) { return record.ParseNetwork(book) }
