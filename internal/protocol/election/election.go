// Package election defines what an election's record may hold: the manifest,
// the entries of the log, and the state machine that says which entry may
// follow which. It reads no clock, disk or socket.
//
// In every log that a State accepts:
//  1. A slot of the roll has at most one claim, made under its current codes.
//  2. A credential has at most one ballot, and the issuers signed it for the
//     ballot's class, so that its papers go only to that class's boxes.
//  3. Every ballot lies between the Open and the Close entry.
//  4. Only the party that the manifest names wrote each kind of entry.
//  5. Every signature and proof binds the election's identity.
//
// Whether a mixer's proofs hold is left to package verifier, since they lie in
// blobs outside the log. docs/specification/log.md gives the bytes and rules.
package election

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"hustings/internal/crypto/blindsig"
	"hustings/internal/crypto/group"
	"hustings/internal/crypto/transcript"
)

// ErrInsecure refuses the test-small suite where nobody asked for it.
var ErrInsecure = errors.New("this election uses the INSECURE suite test-small, which is for tests only")

// Election is a checked manifest, with all that follows from it. It must not be
// changed, and is safe for concurrent use.
type Election struct {
	Manifest
	// ID is the election's identity: the SHA-256 of Head.
	ID Hash
	// Bytes is the manifest's one valid encoding.
	Bytes []byte
	// Head is the same, unless the election HasSheets.
	Head []byte
	// Group holds ballots, codes and the mix.
	Group group.Group
	// Blind is the signature scheme of credentials.
	Blind blindsig.Suite
	// Classes and Boxes each hold at least one.
	Classes []*Class
	Boxes   []*Box

	width  int
	sheets *sheets
}

func newElection(m Manifest) (*Election, error) {
	e := &Election{Manifest: m, Group: group.Ristretto255(), Blind: blindsig.BLS12381()}
	if e.Insecure() {
		e.Group, e.Blind = group.TestSmall(), blindsig.TestSmall()
	}
	if !m.hasKnownVersion() {
		return nil, fmt.Errorf("manifest: version %d is not known: this release reads versions 1 to %d", m.Version, Version)
	}
	return e, nil
}

// New checks a manifest and encodes it.
func New(m Manifest) (*Election, error) {
	e, err := newElection(m)
	if err != nil {
		return nil, err
	}
	if err := m.validate(); err != nil {
		return nil, fmt.Errorf("manifest: %w", err)
	}
	if err := e.sortIntoBoxes(); err != nil {
		return nil, fmt.Errorf("manifest: %w", err)
	}

	if m.Contests == nil { // A meeting's empty list has one encoding.
		m.Contests = []Contest{}
	}
	var out bytes.Buffer
	encoder := json.NewEncoder(&out)
	encoder.SetEscapeHTML(false)
	encoder.SetIndent("", " ")
	if err := encoder.Encode(m); err != nil {
		return nil, err
	}
	if out.Len() > MaxManifestSize {
		return nil, errManifestSize
	}
	e.Bytes = out.Bytes()
	e.makeSheets()
	e.ID = sha256.Sum256(e.Head)
	return e, nil
}

var errManifestSize = fmt.Errorf("manifest: larger than %d MiB", MaxManifestSize>>20)

// Load reads an encoded manifest. Unless allowInsecure is set, it refuses the
// test-small suite with ErrInsecure.
func Load(data []byte, allowInsecure bool) (*Election, error) {
	if len(data) > MaxManifestSize {
		return nil, errManifestSize
	}
	if err := checkListItems(data); err != nil {
		return nil, err
	}
	if bytes.HasPrefix(data, []byte(headPrefix)) {
		return nil, errors.New("manifest: this is only its head, which members' devices load: a replica has the whole")
	}
	var m Manifest
	if err := json.Unmarshal(data, &m); err != nil {
		return nil, fmt.Errorf("manifest: %w", cmp.Or(RefuseLater(data, Version), err))
	}
	e, err := New(m)
	switch {
	case err != nil:
		return nil, err
	case !bytes.Equal(e.Bytes, data):
		return nil, errors.New("manifest: not in its one valid encoding: it was edited, or an editor or mail program changed its line ends")
	case e.Insecure() && !allowInsecure:
		return nil, ErrInsecure
	}
	return e, nil
}

// Insecure reports whether the election runs on groups that anyone can break.
func (e *Election) Insecure() bool { return e.Suite == TestSmall }

// Fingerprint is the start of the identity, in groups that people can read
// aloud. Its 160 bits resist even an officer who searches for a collision.
func (e *Election) Fingerprint() string { return Spell(e.ID[:20]) }

// CheckIdentity refuses an election that is not the one whose identity or
// fingerprint a person has typed.
func (e *Election) CheckIdentity(typed string) error {
	hash, err := ParseHash(strings.ToLower(strings.NewReplacer("-", "", " ", "").Replace(strings.TrimSpace(typed))))
	want := hash[:]
	if err != nil {
		if want, err = ReadSpelling(typed, "fingerprint", CodeSize); err != nil {
			return err
		}
	}
	if !bytes.HasPrefix(e.ID[:], want) {
		return errors.New("the manifest is not that of the election named")
	}
	return nil
}

// prefix starts every label that this package signs or hashes.
const prefix = "hustings/v1/"

func (e *Election) transcript(label string) *transcript.Transcript {
	return transcript.New(prefix+label, e.ID)
}
