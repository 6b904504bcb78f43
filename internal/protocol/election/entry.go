package election

import (
	"fmt"

	"hustings/internal/crypto/blindsig"
	"hustings/internal/crypto/group"
	"hustings/internal/crypto/schnorr"
)

// Entry is one item of the log: a pointer to one of the types below. Fields
// named after a role hold the author's index in the manifest, from 0.
type Entry interface {
	Kind() Kind
	// fields visits what follows the kind, to encode or decode it.
	fields(*codec)
}

// Kind is the first byte of an entry.
type Kind byte

// The kinds of entry. Their numbers are part of the record's format.
const (
	KindStart Kind = iota + 1
	KindDeal
	KindConfirm
	KindMixerKey
	KindBackup
	KindRoll
	KindStrike
	KindReissue
	KindApprove
	KindOpen
	KindClaim
	KindBallot
	KindExtend
	KindStop
	KindLastCall
	KindClose
	KindAttempt
	KindCompletion
	KindAbandon
	KindMove
	KindDecryption
	KindResult
	KindEscrow
	KindMixerHold
	KindCustodianHold
	KindStandIn
	KindStandInShuffle
	KindMixerHolderDecryption
	KindCustodianDecryption
)

// kindInfo says what a kind is called, who writes it, and when.
type kindInfo struct {
	name string
	// author is empty for voters, and Board for a majority of replicas.
	author      Role
	first, last Phase
	create      func() Entry
}

var kinds = [256]kindInfo{
	KindStart:      {"start", Officer, Unstarted, Unstarted, func() Entry { return new(Start) }},
	KindDeal:       {"deal", Issuer, Setup, Setup, func() Entry { return new(Deal) }},
	KindConfirm:    {"confirm", Issuer, Setup, Setup, func() Entry { return new(Confirm) }},
	KindMixerKey:   {"mixer-key", Mixer, Setup, Setup, func() Entry { return new(MixerKey) }},
	KindBackup:     {"backup", Mixer, Setup, Setup, func() Entry { return new(Backup) }},
	KindRoll:       {"roll", Registrar, Setup, Approved, func() Entry { return new(Roll) }},
	KindStrike:     {"strike", Registrar, Setup, Approved, func() Entry { return new(Strike) }},
	KindReissue:    {"reissue", Registrar, Setup, Voting, func() Entry { return new(Reissue) }},
	KindApprove:    {"approve", Officer, Setup, Setup, func() Entry { return new(Approve) }},
	KindOpen:       {"open", Board, Approved, Approved, func() Entry { return new(Open) }},
	KindClaim:      {"claim", "", Setup, Voting, func() Entry { return new(Claim) }},
	KindBallot:     {"ballot", "", Voting, Closing, func() Entry { return new(Ballot) }},
	KindExtend:     {"extend", Officer, Setup, Voting, func() Entry { return new(Extend) }},
	KindStop:       {"stop", Officer, Voting, Voting, func() Entry { return new(Stop) }},
	KindLastCall:   {"last-call", Board, Voting, Voting, func() Entry { return new(LastCall) }},
	KindClose:      {"close", Board, Closing, Closing, func() Entry { return new(Close) }},
	KindAttempt:    {"attempt", Mixer, Mixing, Mixing, func() Entry { return new(Attempt) }},
	KindCompletion: {"completion", Mixer, Mixing, Mixing, func() Entry { return new(Completion) }},
	KindAbandon:    {"abandon", Mixer, Mixing, Mixing, func() Entry { return new(Abandon) }},
	KindMove:       {"move", Mixer, Mixing, Mixing, func() Entry { return new(Move) }},
	KindDecryption: {"decryption", Mixer, Mixing, Mixing, func() Entry { return new(Decryption) }},
	KindResult:     {"result", Board, Mixing, Mixing, func() Entry { return new(Result) }},

	KindEscrow:                {"escrow", Mixer, Setup, Setup, func() Entry { return new(Escrow) }},
	KindMixerHold:             {"mixer-hold", Mixer, Setup, Setup, func() Entry { return &Hold{Party{Role: Mixer}} }},
	KindCustodianHold:         {"custodian-hold", Custodian, Setup, Setup, func() Entry { return &Hold{Party{Role: Custodian}} }},
	KindStandIn:               {"stand-in", Custodian, Mixing, Mixing, func() Entry { return new(StandIn) }},
	KindStandInShuffle:        {"stand-in-shuffle", Custodian, Mixing, Mixing, func() Entry { return new(StandInShuffle) }},
	KindMixerHolderDecryption: {"holder-decryption", Mixer, Mixing, Mixing, func() Entry { return &HolderDecryption{Holder: Party{Role: Mixer}} }},
	KindCustodianDecryption:   {"custodian-decryption", Custodian, Mixing, Mixing, func() Entry { return &HolderDecryption{Holder: Party{Role: Custodian}} }},
}

func (k Kind) String() string {
	if kinds[k].name == "" {
		return fmt.Sprintf("kind %d", byte(k))
	}
	return kinds[k].name
}

// Author is the role that writes entries of this kind: Board for a majority of
// replicas, and empty for voters.
func (k Kind) Author() Role { return kinds[k].author }

// ParseKind returns the kind that String calls name.
func ParseKind(name string) (Kind, error) {
	for k := range kinds {
		if name != "" && kinds[k].name == name {
			return Kind(k), nil
		}
	}
	return 0, fmt.Errorf("%.40q is no kind of entry", name)
}

// Start is the officer's signature on the manifest, and the first entry.
type Start struct{}

// Deal is an issuer's part in generating the credential key. See package dkg.
type Deal struct {
	Issuer int
	Deal   []byte
}

// Confirm says that an issuer holds a good share. It repeats the outcome of the
// key generation, so that a voter need not work it out.
type Confirm struct {
	Issuer int
	Joint  blindsig.Key
	Shares []blindsig.Key
}

// MixerKey is a mixer's part of each ballot key. Election.NewMixerKey makes it.
type MixerKey struct {
	Mixer int
	Keys  []group.Element
	Proof schnorr.Proof
}

// Backup is made from a mixer's backup, to show that it restores the mixer's
// secrets. Election.NewBackup makes it.
type Backup struct {
	Mixer int
	Proof schnorr.Proof
}

// Roll adds a registrar's code keys, one a row, for the slots from First on.
type Roll struct {
	Registrar int
	First     int
	Keys      Blob
}

// Strike takes an unclaimed slot off the roll.
type Strike struct {
	Registrar int
	Slot      int
}

// Reissue replaces one registrar's code key at an unclaimed slot.
type Reissue struct {
	Registrar int
	Slot      int
	Version   int
	Key       group.Element
}

// Approve is the officer's word that keys, backups and roll are ready.
type Approve struct{}

// Open says that the opening time has come.
type Open struct{}

// Claim asks for a slot's one credential. Election.NewClaim makes it.
type Claim struct {
	Slot int
	// Versions holds the version of each registrar's code.
	Versions []byte
	Blinded  blindsig.Blinded
	Proof    schnorr.Proof
}

// Ballot is an encrypted vote under a credential. Keys.NewBallot makes it.
type Ballot struct {
	Credential group.Element
	Signature  blindsig.Signature
	Ciphertext []byte
	Proof      schnorr.Proof
}

// Extend moves the deadline later.
type Extend struct{ Deadline int64 }

// Stop makes the deadline 0, where the manifest closes by hand.
type Stop struct{}

// LastCall says that the current deadline has passed. No claim follows it.
type LastCall struct{ Deadline int64 }

// Close says that the grace after the last call has passed. No ballot follows it.
type Close struct{ Deadline int64 }

// Shuffling is the statement that one attempt at a shuffle is about.
type Shuffling struct {
	// Position is the number of links before this one in the chain.
	Position int
	// Input is the Index of the list to shuffle.
	Input Hash
	// Rows is m, the number of rows in which the proof lays the list out.
	Rows int
}

// Attempt ties a sealed seed to one statement, before any output leaves.
type Attempt struct {
	Mixer int
	// Number counts the mixer's attempts from 1.
	Number int
	Shuffling
	Sealed []byte
}

// Completion ends an attempt with its output and proof.
type Completion struct {
	Mixer  int
	Number int
	Shuffling
	Output, Proof Blob
}

// Abandon ends an attempt with nothing.
type Abandon struct {
	Mixer  int
	Number int
}

// Move is a mixer's vote to send Target to the end of the order.
type Move struct {
	Mixer  int
	Target int
	// Round is the number of times that a majority has moved Target before.
	Round int
}

// Decryption is a mixer's shares for a list, one row for each ciphertext.
type Decryption struct {
	Mixer int
	// Number counts the mixer's decryptions from 1.
	Number int
	List   Hash
	Shares Blob
	Proof  []byte
	// Lot is the mixer's proved part of the seed for lots.
	Lot []byte
}

// Result says that the replicas have checked the mix and counted.
type Result struct {
	// List is the Index of the chain's last list.
	List Hash
	// Count is the digest of the count.
	Count Hash
}

// Blobs returns the blobs that an entry makes part of the record.
func Blobs(entry Entry) []Blob {
	switch entry := entry.(type) {
	case *Roll:
		return []Blob{entry.Keys}
	case *Completion:
		return []Blob{entry.Output, entry.Proof}
	case *Decryption:
		return []Blob{entry.Shares}
	case *StandInShuffle:
		return []Blob{entry.Output, entry.Proof}
	case *HolderDecryption:
		return []Blob{entry.Shares}
	}
	return nil
}
