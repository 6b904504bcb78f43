// Package setup passes cards, the manifest and slot files between the parties over the
// network, so that they need not exchange files by hand.
//
// The officer runs a Server, and sends each party an Invitation. A party's Client hands in
// its card, and fetches the manifest. Both sides prove a signing key in TLS 1.3:
//  1. The invitation pins the officer's key, so no certificate authority plays a part.
//  2. An invitation's secret belongs to the first key that hands in a card with it. Any other
//     key is refused, and both its holder and the officer are told.
//  3. Nobody has to trust the server. A party accepts a manifest only if it holds that
//     party's own card, and its operator has compared the fingerprint by another
//     channel.
//  4. The server cannot read or forge a slot file. It is encrypted from one registrar
//     to another, under their keys in that manifest.
package setup

import (
	"crypto/sha256"
	"encoding/base32"
	"errors"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"hustings/internal/protocol/election"
)

const pinSize, secretSize, checkSize = 20, 16, 4

// Invitation lets one party join.
type Invitation struct {
	Role election.Role
	// Address is the server's host and port.
	Address string
	// Pin is the start of the hash of the officer's signing key.
	Pin    [pinSize]byte
	Secret Secret
}

// Secret is the part of an invitation that only its party and the officer know.
type Secret [secretSize]byte

// MarshalText implements encoding.TextMarshaler.
func (s Secret) MarshalText() ([]byte, error) { return spelling.AppendEncode(nil, s[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Secret) UnmarshalText(text []byte) error {
	data, err := spelling.AppendDecode(nil, text)
	if err != nil || len(data) != secretSize {
		return errors.New("not an invitation's secret")
	}
	*s = Secret(data)
	return nil
}

func pinOf(key election.PublicKey) [pinSize]byte {
	hash := sha256.Sum256(append([]byte("hustings/v2/invitation\x00"), key[:]...))
	return [pinSize]byte(hash[:])
}

var (
	spelling       = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)
	invitationForm = regexp.MustCompile(`^hustings-([0-9]{1,4})/([a-z+]+)/([^/]+)/([a-z2-7]{64,})$`)
	hostForm       = regexp.MustCompile(`^[a-z0-9._:-]{1,253}$`)
)

// CheckAddress refuses an address that an invitation cannot hold.
func CheckAddress(address string) error {
	host, port, _ := net.SplitHostPort(address) // An error leaves both empty.
	if n, err := strconv.ParseUint(port, 10, 16); err != nil || n == 0 || !hostForm.MatchString(host) {
		return fmt.Errorf("%.80q is not a host and port in small letters, such as setup.example.org:7440", address)
	}
	return nil
}

// Invitations let a group join in several roles at once. All have one Address and Pin.
type Invitations []Invitation

func (v Invitation) String() string { return Invitations{v}.String() }

// String returns one word, which ends in a checksum of the rest. It has version 1 for one role, and 2 for more.
func (all Invitations) String() string {
	var roles []string
	body := slices.Clone(all[0].Pin[:])
	for _, v := range all {
		roles = append(roles, string(v.Role))
		body = append(body, v.Secret[:]...)
	}
	head := fmt.Sprintf("hustings-%d/%s/%s/", min(len(all), 2), strings.Join(roles, "+"), all[0].Address)
	check := sha256.Sum256(append([]byte(head), body...))
	return head + spelling.EncodeToString(append(body, check[:checkSize]...))
}

// Hash tells an invitation from others, whatever the server's address. It does not give the secret away.
func (v Invitation) Hash() election.Hash { return sha256.Sum256(v.Secret[:]) }

// ParseInvitation reads an invitation, as a mail program may have wrapped or quoted it. Its errors never quote it.
func ParseInvitation(text string) (Invitations, error) {
	text = strings.Map(func(r rune) rune {
		if unicode.IsSpace(r) || unicode.Is(unicode.Cf, r) || strings.ContainsRune(`<>"'“”‘’`, r) {
			return -1
		}
		return unicode.ToLower(r)
	}, text)
	text = strings.TrimRight(text, ".,")
	damaged := errors.New("the invitation is damaged or cut short: copy it again, from hustings- to the end of its line")
	parts := invitationForm.FindStringSubmatch(text)
	if parts == nil {
		return nil, damaged
	} else if parts[1] != "1" && parts[1] != "2" {
		return nil, fmt.Errorf("the invitation is of version %s, and this release reads up to version 2: install the officer's release", parts[1])
	}
	roles := strings.Split(parts[2], "+")
	body, err := spelling.DecodeString(parts[4])
	if err != nil || len(body) != pinSize+len(roles)*secretSize+checkSize || CheckAddress(parts[3]) != nil {
		return nil, damaged
	}
	var all Invitations
	for _, role := range election.Roles[1:] {
		if slices.Contains(roles, string(role)) {
			all = append(all, Invitation{role, parts[3], [pinSize]byte(body), Secret(body[pinSize+len(all)*secretSize:])})
		}
	}
	if all == nil || all.String() != text {
		return nil, damaged
	}
	return all, nil
}

// IsFrom reports whether the holder of a key made the invitation.
func (v Invitation) IsFrom(key election.PublicKey) bool { return pinOf(key) == v.Pin }
