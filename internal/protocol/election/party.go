package election

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// Role is the part that a party plays.
type Role string

// The roles.
const (
	Officer   Role = "officer"
	Registrar Role = "registrar"
	Board     Role = "board"
	Issuer    Role = "issuer"
	Intake    Role = "intake"
	Mixer     Role = "mixer"
	Custodian Role = "custodian"
	Chair     Role = "chair"
)

// Roles lists every role, in the order of the manifest.
var Roles = []Role{Officer, Registrar, Board, Issuer, Intake, Mixer, Custodian, Chair}

// IsOptional reports whether an election may have no party in the role.
func (r Role) IsOptional() bool { return r == Custodian || r == Chair }

// Party is one holder of a key in the manifest. Index counts from 0, and the
// text form from 1: the first mixer is "mixer:1".
type Party struct {
	Role  Role
	Index int
}

// ParseParty reads the text form of a Party.
func ParseParty(text string) (Party, error) {
	role, number, _ := strings.Cut(text, ":")
	n, err := strconv.Atoi(number)
	p := Party{Role(role), n - 1}
	if err != nil || n < 1 || !slices.Contains(Roles, p.Role) || p.String() != text {
		return Party{}, fmt.Errorf("%.40q is not a party: want a role and a number from 1, such as mixer:3", text)
	}
	return p, nil
}

func (p Party) String() string { return fmt.Sprintf("%s:%d", p.Role, p.Index+1) }

// MarshalText implements encoding.TextMarshaler.
func (p Party) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Party) UnmarshalText(text []byte) (err error) {
	*p, err = ParseParty(string(text))
	return err
}

// PublicKey is an Ed25519 or X25519 public key. Its text form is that of a Hash.
type PublicKey [32]byte

// MarshalText implements encoding.TextMarshaler.
func (k PublicKey) MarshalText() ([]byte, error) { return Hash(k).MarshalText() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *PublicKey) UnmarshalText(text []byte) error { return (*Hash)(k).UnmarshalText(text) }

// Card is all that a party hands over: who it is, and its public keys.
type Card struct {
	Name string `json:"name"`
	// SigningKey is the Ed25519 key for entries, checkpoints and TLS.
	SigningKey PublicKey `json:"signing_key"`
	// BoxKey is the X25519 key that shares are encrypted to.
	BoxKey PublicKey `json:"box_key"`
}
