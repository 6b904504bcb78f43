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

// An entry's type gives its rules by implementing any of the interfaces below.
// The State's lock is held while check, verify and apply run.
type (
	// A keyed entry says which others it excludes. The log holds at most one entry
	// of any kind that is not keyed.
	keyed interface{ key() uniqueKey }
	// A ruled entry has rules beyond its phases and its key. They do no cryptography.
	ruled interface{ check(*State) *Refusal }
	// A proved entry carries more to verify than its author's signature.
	proved interface{ verify(*State) *Refusal }
	// An effective entry changes the state. It reports whether it is the vote that
	// completes a majority.
	effective interface{ apply(*State) (decisive bool) }
	// A bulky entry makes blobs part of the record.
	bulky interface{ blobs() []Blob }
)

// Blobs returns the blobs that an entry makes part of the record.
func Blobs(entry Entry) []Blob {
	if entry, ok := entry.(bulky); ok {
		return entry.blobs()
	}
	return nil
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
	KindStart:    {"start", Officer, Unstarted, Unstarted, func() Entry { return new(Start) }},
	KindDeal:     {"deal", Issuer, Setup, Setup, func() Entry { return new(Deal) }},
	KindConfirm:  {"confirm", Issuer, Setup, Setup, func() Entry { return new(Confirm) }},
	KindMixerKey: {"mixer-key", Mixer, Setup, Setup, func() Entry { return new(MixerKey) }},
	KindBackup:   {"backup", Mixer, Setup, Setup, func() Entry { return new(Backup) }},
	KindRoll:     {"roll", Registrar, Setup, Approved, func() Entry { return new(Roll) }},
	KindStrike:   {"strike", Registrar, Setup, Approved, func() Entry { return new(Strike) }},
	KindReissue:  {"reissue", Registrar, Setup, Voting, func() Entry { return new(Reissue) }},
	KindApprove:  {"approve", Officer, Setup, Setup, func() Entry { return new(Approve) }},
	KindOpen:     {"open", Board, Approved, Approved, func() Entry { return new(Open) }},
	KindClaim:    {"claim", "", Setup, Voting, func() Entry { return new(Claim) }},
	KindBallot:   {"ballot", "", Voting, Closing, func() Entry { return new(Ballot) }},
	KindExtend:   {"extend", Officer, Setup, Voting, func() Entry { return new(Extend) }},
	KindStop:     {"stop", Officer, Voting, Voting, func() Entry { return new(Stop) }},
	KindLastCall: {"last-call", Board, Voting, Voting, func() Entry { return new(LastCall) }},
	KindClose:    {"close", Board, Closing, Closing, func() Entry { return new(Close) }},
	KindResult:   {"result", Board, Mixing, Mixing, func() Entry { return new(Result) }},
}

// firstOfVersion2 is the lowest number of a kind that version 1 lacks.
const firstOfVersion2 Kind = 30

// define adds kinds of entry. The file that holds their types calls it from init.
func define(more map[Kind]kindInfo) {
	for kind, info := range more {
		if kinds[kind].create != nil {
			panic(fmt.Sprintf("election: %s and %s have one number", kind, info.name))
		}
		kinds[kind] = info
	}
}

// Has reports whether the election's version has a kind of entry.
func (e *Election) Has(kind Kind) bool {
	return kinds[kind].create != nil && (kind < firstOfVersion2 || e.Version >= 2)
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

// Result says that the replicas have checked the mix and counted.
type Result struct {
	// List is the Index of the chain's last list.
	List Hash
	// Count is the digest of the count.
	Count Hash
}
