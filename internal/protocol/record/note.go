package record

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/crypto/knownkey"
	"hustings/internal/protocol/election"
)

// The signature types of c2sp.org/signed-note.
const (
	typeEd25519     = 0x01
	typeCosignature = 0x04
)

const (
	keyIDSize       = 4
	timestampSize   = 8
	provisionalWord = "provisional"
)

// A Head is the size and root hash of a log, which replicas sign and witnesses cosign.
type Head struct {
	tlog.Tree
	// Provisional marks a head that is for witnesses alone, and never stands.
	Provisional bool
	// Round is one more than the epoch in which a provisional head was signed, or 0 in the notes of earlier releases.
	// Term and Index say where in the replicated log its tree lies.
	Round, Term, Index uint64 `json:",omitzero"`
}

// Body returns the text that is signed.
func (h Head) Body(e *election.Election) []byte {
	body := fmt.Appendf(nil, "%s\n%d\n%s\n", Origin(e), h.N, h.Hash)
	if h.Provisional && h.Round > 0 {
		body = fmt.Appendf(body, "%s %d %d %d\n", provisionalWord, h.Round, h.Term, h.Index)
	} else if h.Provisional {
		body = append(body, provisionalWord+"\n"...)
	}
	return body
}

// A SignedTree is a head with the signature of each replica and the cosignature
// of each witness, by index. A missing one is nil.
type SignedTree struct {
	Head
	Signatures, Cosignatures [][]byte
}

// Origin is the first line of an election's checkpoints.
func Origin(e *election.Election) string { return "hustings/" + e.ID.String() }

// KeyName is the name under which a replica signs checkpoints.
func KeyName(replica int) string { return "replica-" + strconv.Itoa(replica+1) }

// WitnessName is the name under which a mixer cosigns checkpoints.
func WitnessName(mixer int) string { return "witness-" + strconv.Itoa(mixer+1) }

func keyID(name string, kind byte, key election.PublicKey) []byte {
	sum := sha256.Sum256(slices.Concat([]byte(name), []byte{'\n', kind}, key[:]))
	return sum[:keyIDSize]
}

func appendLine(text []byte, name string, kind byte, card election.Card, signature []byte) []byte {
	if signature == nil {
		return text
	}
	encoded := base64.StdEncoding.EncodeToString(slices.Concat(keyID(name, kind, card.SigningKey), signature))
	return fmt.Appendf(text, "— %s %s\n", name, encoded)
}

// Note returns the signed note (c2sp.org/signed-note).
func (s *SignedTree) Note(e *election.Election) []byte {
	note := append(s.Body(e), '\n')
	for i, signature := range s.Signatures {
		note = appendLine(note, KeyName(i), typeEd25519, e.Replicas[i], signature)
	}
	for i, cosignature := range s.Cosignatures {
		note = append(note, CosignatureLine(e, i, cosignature)...)
	}
	return note
}

// CosignatureLine returns the line of a note that holds a witness's cosignature.
func CosignatureLine(e *election.Election, witness int, cosignature []byte) []byte {
	return appendLine(nil, WitnessName(witness), typeCosignature, e.Mixers[witness], cosignature)
}

// ErrOrigin marks a note of another log than the election's.
var ErrOrigin = errors.New("not of this election")

// ParseNote reads a signed note, and verifies no signature. It passes over the
// lines of keys that the manifest does not name. Version 1 allows no such line,
// and only one order of the others.
func ParseNote(e *election.Election, note []byte) (*SignedTree, error) {
	if len(note) > MaxCheckpointSize {
		return nil, fmt.Errorf("longer than %d bytes", MaxCheckpointSize)
	}
	body, signatures, _ := strings.Cut(string(note), "\n\n")
	lines := strings.Split(body, "\n")
	if len(lines) < 3 || signatures == "" {
		return nil, errors.New("cut short")
	}
	if lines[0] != Origin(e) {
		return nil, ErrOrigin
	}
	q := QuorumOf(e)
	s := &SignedTree{Signatures: make([][]byte, q.Replicas), Cosignatures: make([][]byte, q.Witnesses)}
	// Parse errors are ignored here. The body is encoded again below, and must equal
	// the input.
	size, _ := strconv.ParseUint(lines[1], 10, 32)
	s.N = int64(size)
	s.Provisional = len(lines) > 3 && q.Witnesses > 0
	s.Hash, _ = tlog.ParseHash(lines[2])
	if s.Provisional {
		_, _ = fmt.Sscanf(lines[3], provisionalWord+" %d %d %d", &s.Round, &s.Term, &s.Index)
	}
	if string(s.Body(e)) != body+"\n" {
		return nil, errEncoding
	}
	if err := s.ReadLines(e, signatures); err != nil {
		return nil, err
	}
	if !e.Rules().Witnesses && !bytes.Equal(s.Note(e), note) {
		return nil, errEncoding
	}
	return s, nil
}

var errEncoding = errors.New("not in its one valid encoding")

// ReadLines adds to s the signatures in a note's signature lines.
func (s *SignedTree) ReadLines(e *election.Election, lines string) error {
	for line := range strings.Lines(lines) {
		name, raw, ok := parseLine(line)
		if !ok {
			return errors.New("a signature line is malformed")
		}
		slot := s.slot(e, name, raw[:keyIDSize])
		if slot == nil {
			continue
		}
		if *slot != nil {
			return fmt.Errorf("%s signs twice", name)
		}
		*slot = raw[keyIDSize:]
	}
	return nil
}

func parseLine(line string) (name string, raw []byte, ok bool) {
	name, encoded, _ := strings.Cut(strings.TrimPrefix(line, "— "), " ")
	raw, _ = base64.StdEncoding.DecodeString(encoded) // A fault shows when the line is written again.
	badName := name == "" || strings.ContainsFunc(name, func(r rune) bool { return r <= ' ' || r == '+' || r == utf8.RuneError })
	return name, raw, !badName && len(raw) > keyIDSize && line == "— "+name+" "+base64.StdEncoding.EncodeToString(raw)+"\n"
}

// slot returns where a key's signature belongs, or nil for an unknown key.
func (s *SignedTree) slot(e *election.Election, name string, id []byte) *[]byte {
	_, number, _ := strings.Cut(name, "-")
	n, err := strconv.Atoi(number)
	switch i := n - 1; {
	case err != nil || n < 1:
	case i < len(s.Signatures) && name == KeyName(i) && bytes.Equal(id, keyID(name, typeEd25519, e.Replicas[i].SigningKey)):
		return &s.Signatures[i]
	case i < len(s.Cosignatures) && name == WitnessName(i) && bytes.Equal(id, keyID(name, typeCosignature, e.Mixers[i].SigningKey)):
		return &s.Cosignatures[i]
	}
	return nil
}

// cosignedText is the message of c2sp.org/tlog-cosignature, version 1.
func cosignedText(e *election.Election, h Head, timestamp uint64) []byte {
	return append(fmt.Appendf(nil, "cosignature/v1\ntime %d\n", timestamp), h.Body(e)...)
}

// Cosign returns a witness's cosignature, made at a time in seconds since 1970.
func Cosign(e *election.Election, key ed25519.PrivateKey, h Head, timestamp uint64) []byte {
	return append(binary.BigEndian.AppendUint64(nil, timestamp), ed25519.Sign(key, cosignedText(e, h, timestamp))...)
}

// A SignatureChecker verifies signatures on heads.
type SignatureChecker interface {
	Signed(replica int, h Head, signature []byte) bool
	Cosigned(witness int, h Head, cosignature []byte) bool
}

// ManifestKeys is the SignatureChecker of an election.
type ManifestKeys struct{ Election *election.Election }

// Signed reports whether a replica's signature holds.
func (k ManifestKeys) Signed(replica int, h Head, signature []byte) bool {
	return knownkey.Verify(k.Election.Replicas[replica].SigningKey, h.Body(k.Election), signature)
}

// Cosigned reports whether a witness's cosignature holds.
func (k ManifestKeys) Cosigned(witness int, h Head, cosignature []byte) bool {
	if len(cosignature) < timestampSize {
		return false
	}
	timestamp := binary.BigEndian.Uint64(cosignature)
	return timestamp <= math.MaxInt64 &&
		knownkey.Verify(k.Election.Mixers[witness].SigningKey, cosignedText(k.Election, h, timestamp), cosignature[timestampSize:])
}

// Verify fails unless every signature and cosignature that is present holds.
func (s *SignedTree) Verify(keys SignatureChecker) error {
	for i, signature := range s.Signatures {
		if signature != nil && !keys.Signed(i, s.Head, signature) {
			return fmt.Errorf("the signature of %s does not hold", election.Party{Role: election.Board, Index: i})
		}
	}
	for i, cosignature := range s.Cosignatures {
		if cosignature != nil && !keys.Cosigned(i, s.Head, cosignature) {
			return fmt.Errorf("the cosignature of %s does not hold", election.Party{Role: election.Mixer, Index: i})
		}
	}
	return nil
}
