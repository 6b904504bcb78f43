package election

import (
	"encoding/base32"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/schnorr"
	"hustings/internal/crypto/transcript"
)

const (
	// MaxCodeVersion is the number of times that a code can be reissued.
	MaxCodeVersion = 127
	// CodeSecretSize is the number of secret bytes in a code.
	CodeSecretSize = 13

	// CodeSize is the number of bytes that a voting code, a recovery code or a fingerprint spells.
	CodeSize = 20

	codeAlphabet = "0123456789ABCDEFGHJKMNPQRSTVWXYZ"
	// codeModulus is prime, so the checksum catches any one wrong character and
	// any swap of two.
	codeModulus = 65521
)

var crockford = base32.NewEncoding(codeAlphabet).WithPadding(base32.NoPadding)

// Code is the part of a member's voting code that one registrar gives.
type Code struct {
	Slot, Registrar, Version int
	// Class is the member's. In an election of several classes, it takes the place of
	// the secret's first bits, so that a device need not ask which contests to show.
	Class  int
	Secret [CodeSecretSize]byte
}

// bitsAfterClass is how many bits of a secret's first two bytes the class leaves.
func (e *Election) bitsAfterClass() int {
	if len(e.Classes) > 1 {
		return 16 - e.Rules().ClassBits
	}
	return 16
}

// codeBody is 30 bits of slot, 3 of registrar and 7 of version, then the secret.
func (e *Election) codeBody(c Code) []byte {
	rest := e.bitsAfterClass()
	first := binary.BigEndian.Uint16(c.Secret[:])
	binary.BigEndian.PutUint16(c.Secret[:], uint16(c.Class<<rest|int(first)&(1<<rest-1)))
	header := uint64(c.Slot)<<10 | uint64(c.Registrar)<<7 | uint64(c.Version)
	return append(binary.BigEndian.AppendUint64(make([]byte, 0, 24), header)[3:], c.Secret[:]...)
}

// FormatCode spells a code as a letter prints it: eight groups of four.
func (e *Election) FormatCode(c Code) string {
	body := e.codeBody(c)
	// The checksum makes the whole number congruent to the identity's first two bytes.
	rest := 0
	for _, b := range append(body, 0, 0) {
		rest = (rest<<8 | int(b)) % codeModulus
	}
	id := e.rollID()
	sum := (int(binary.BigEndian.Uint16(id[:])) + codeModulus - rest) % codeModulus
	return Spell(binary.BigEndian.AppendUint16(body, uint16(sum)))
}

// Spell writes the bytes of a code, a multiple of five, for people to type.
func Spell(raw []byte) string {
	text := crockford.EncodeToString(raw)
	groups := make([]string, 0, len(text)/4)
	for g := range slices.Chunk([]byte(text), 4) {
		groups = append(groups, string(g))
	}
	return strings.Join(groups, "-")
}

var lookAlikes = strings.NewReplacer("O", "0", "I", "1", "L", "1", "U", "V")

// ReadSpelling is the inverse of Spell, for size bytes. It forgives case, spaces, dashes and
// look-alike characters. Its errors call the text by name, and never repeat it.
func ReadSpelling(typed, name string, size int) ([]byte, error) {
	codeLength := crockford.EncodedLen(size)
	if len(typed) > 20*codeLength {
		return nil, fmt.Errorf("a %s has %d letters and digits, and this is far longer", name, codeLength)
	}
	text := []rune(lookAlikes.Replace(strings.Map(func(r rune) rune {
		if unicode.In(r, unicode.White_Space, unicode.Dash, unicode.Cf, unicode.Punct) {
			return -1
		}
		if '\u0660' <= r && r <= '\u0669' || '\u06f0' <= r && r <= '\u06f9' {
			return '0' + r%16 // Arabic and Persian keyboards have digits of their own.
		}
		return unicode.ToUpper(r)
	}, norm.NFKC.String(typed))))
	for i, r := range text {
		if !strings.ContainsRune(codeAlphabet, r) {
			return nil, fmt.Errorf("character %d of the %s is not a letter or digit", i+1, name)
		}
	}
	if len(text) != codeLength {
		return nil, fmt.Errorf("a %s has %d letters and digits, and this has %d", name, codeLength, len(text))
	}
	return crockford.DecodeString(string(text))
}

// ParseCode reads a code as a person typed it. Its errors never repeat the code.
func (e *Election) ParseCode(typed string) (Code, error) {
	raw, err := ReadSpelling(typed, "voting code", CodeSize)
	if err != nil {
		return Code{}, err
	}
	header := binary.BigEndian.Uint64(raw) >> 24
	c := Code{Slot: int(header >> 10), Registrar: int(header >> 7 & 7), Version: int(header & MaxCodeVersion)}
	copy(c.Secret[:], raw[5:])
	c.Class = int(binary.BigEndian.Uint16(c.Secret[:])) >> e.bitsAfterClass()
	if e.FormatCode(c) != Spell(raw) || c.Registrar >= len(e.Registrars) || c.Class >= len(e.Classes) {
		return Code{}, errors.New("the voting code has a typing mistake, or is for another election")
	}
	return c, nil
}

func (e *Election) codeSecrets(codes []Code) []group.Scalar {
	secrets := make([]group.Scalar, len(codes))
	for i, c := range codes {
		t := transcript.New(prefix+"code", e.rollID())
		t.Append("code", e.codeBody(c))
		secrets[i] = t.Challenge("secret")
	}
	return secrets
}

// CodeKeys returns the public key of each code, as the roll holds it.
func (e *Election) CodeKeys(codes []Code) []group.Element {
	return schnorr.Publics(e.Group, e.codeSecrets(codes))
}
