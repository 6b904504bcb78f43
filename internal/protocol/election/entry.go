package election

import "fmt"

// Entry is one item of the log: a pointer to the type of its kind. Fields
// named after a role hold the author's index in the manifest, from 0.
type Entry interface {
	Kind() Kind
	// fields visits what follows the kind, to encode or decode it.
	fields(*codec)
}

// An entry's type gives its rules by implementing any of the interfaces below.
// The State's lock is held while check, verify and apply run.
type (
	// A keyed entry has a unique key, and the log holds at most one entry with each
	// key. For a kind that is not keyed, the log holds at most one entry in all.
	keyed interface{ key() uniqueKey }
	// A ruled entry has further rules, beyond its phases and its key. They involve no
	// cryptography.
	ruled interface{ check(*State) *Refusal }
	// A proved entry carries more to verify than its author's signature.
	proved interface{ verify(*State) *Refusal }
	// An effective entry changes the state. It reports whether it is the vote that
	// completes a majority.
	effective interface{ apply(*State) (decisive bool) }
	// A bulky entry names blobs, which become part of the record.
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

// The kinds of entry in version 1. Their numbers are part of the record's format.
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

// kinds is filled by define.
var kinds [256]kindInfo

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
