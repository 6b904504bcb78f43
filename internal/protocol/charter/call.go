package charter

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"

	"hustings/internal/protocol/election"
)

const (
	// MaxManifestSize bounds a call's manifest.
	MaxManifestSize = 4 << 20
	// MaxCallSize bounds a call with its acceptances, as JSON.
	MaxCallSize = 6 << 20
	maxSerial   = 999_999_999
)

// message is what is signed or hashed: a label and some fields, each on a line. Only the last field can hold a line feed.
func message(label string, fields ...any) []byte {
	text := []byte("hustings/v1/charter/" + label + "\n")
	for _, field := range fields {
		text = fmt.Appendln(text, field)
	}
	return text
}

func sign(key ed25519.PrivateKey, text []byte) string {
	return hex.EncodeToString(ed25519.Sign(key, text))
}

func signedBy(key election.PublicKey, text []byte, signature string) bool {
	decoded, err := hex.DecodeString(signature)
	return err == nil && ed25519.Verify(key[:], text, decoded)
}

// An Appointment is the secretary's word that an officer holds an office.
type Appointment struct {
	Officer   election.Card `json:"officer"`
	Signature string        `json:"signature"`
}

func (c *Charter) appointing(office string, officer election.Card) []byte {
	return message("appointment", c.ID, office, election.Hash(officer.SigningKey), election.Hash(officer.BoxKey), officer.Name)
}

// Appoint signs an appointment with the secretary's key.
func (c *Charter) Appoint(office string, officer election.Card, secretary ed25519.PrivateKey) Appointment {
	return Appointment{officer, sign(secretary, c.appointing(office, officer))}
}

// A Call is an officer's request for an election, as it is sent. Nothing in it is checked.
type Call struct {
	Version int           `json:"version"`
	Charter election.Hash `json:"charter"`
	Office  string        `json:"office"`
	Serial  int           `json:"serial"`
	// Time is when the officer made it, in seconds since 1970.
	Time        int64       `json:"time"`
	Appointment Appointment `json:"appointment"`
	Manifest    []byte      `json:"manifest"`
	Signature   string      `json:"signature"`
}

func (call Call) message() []byte {
	return message("call", call.Charter, call.Office, call.Serial, call.Time, election.Hash(sha256.Sum256(call.Manifest)))
}

// Signed returns the call with the officer's signature.
func (call Call) Signed(officer ed25519.PrivateKey) Call {
	call.Signature = sign(officer, call.message())
	return call
}

// Called is a call that Open has checked.
type Called struct {
	Call     Call
	Charter  *Charter
	Office   Office
	Election *election.Election
	// Name is the charter's name for the office and serial number, and ID the hash of all that the officer has signed.
	Name string
	ID   election.Hash
}

// Open checks that a call is the work of one of the charter's officers, and names the charter's parties. Its error is a *Refusal.
func (c *Charter) Open(call Call) (*Called, error) {
	office, found := c.Office(call.Office)
	officer := call.Appointment.Officer
	switch {
	case call.Version != Version:
		return nil, refuse("H1", "the call has version %d, and this release reads version %d", call.Version, Version)
	case call.Charter != c.ID:
		return nil, refuse("H1", "the call is made under another charter than %s", c.Fingerprint())
	case !found || call.Serial < 1 || call.Serial > maxSerial:
		return nil, refuse("H1", "the charter has no office %.40q, or the call's number is out of range", call.Office)
	case len(call.Manifest) > MaxManifestSize:
		return nil, refuse("H1", "a call's manifest has at most %d MiB", MaxManifestSize>>20)
	case !signedBy(c.Secretary.SigningKey, c.appointing(office.ID, officer), call.Appointment.Signature):
		return nil, refuse("H2", "the secretary has not appointed this officer to the office %s", office.ID)
	case !signedBy(officer.SigningKey, call.message(), call.Signature):
		return nil, refuse("H2", "the officer has not signed this call")
	}
	e, err := election.Load(call.Manifest, true)
	if err != nil {
		return nil, refuse("H3", "%v", err)
	}
	if fixed, err := election.New(c.Complete(e.Manifest, office, call.Serial, officer)); err != nil || !bytes.Equal(fixed.Bytes, e.Bytes) {
		return nil, refuse("H3", "the manifest's parties, quorums, max_members or salt are not those that the charter fixes")
	}
	return &Called{call, c, office, e, c.Name(office.ID, call.Serial), sha256.Sum256(call.message())}, nil
}

// A Verdict is a group's answer to a call. Only Waiting and Accepted can be followed by another.
type Verdict string

// The verdicts. Waiting is for the group's operator.
const (
	Waiting  Verdict = "waiting"
	Accepted Verdict = "accepted"
	Refused  Verdict = "refused"
)

// A Decision is a verdict under a group's signature.
type Decision struct {
	// Call is the ID of the call, and Group an index in the charter.
	Call    election.Hash `json:"call"`
	Group   int           `json:"group"`
	Verdict Verdict       `json:"verdict"`
	Reason  string        `json:"reason,omitempty"`
	// Addresses comes with an acceptance, and has each of the group's nodes' own signature on its public URL.
	Addresses map[election.Role]string `json:"addresses,omitempty"`
	Signature string                   `json:"signature"`
}

func (d Decision) message() []byte {
	return message("decision", d.Call, d.Group, string(d.Verdict), d.Reason)
}

// Signed returns the decision under the key on its group's first card.
func (d Decision) Signed(key ed25519.PrivateKey) Decision {
	d.Signature = sign(key, d.message())
	return d
}

// CheckDecision refuses a decision that is not a group's own on this call.
func (c *Called) CheckDecision(group int, d Decision) error {
	g := c.Charter.Groups[group]
	known := d.Verdict == Waiting || d.Verdict == Accepted || d.Verdict == Refused
	if d.Call != c.ID || d.Group != group || !known || !signedBy(g.Cards[0].SigningKey, d.message(), d.Signature) {
		return fmt.Errorf("%s has not signed that decision on this call", g.Name)
	}
	return nil
}

// CheckAccepted refuses decisions unless they are every group's acceptance, in the charter's order.
func (c *Called) CheckAccepted(decisions []Decision) error {
	if len(decisions) != len(c.Charter.Groups) {
		return refuse("H12", "the call needs the acceptance of all %d groups", len(c.Charter.Groups))
	}
	for i, d := range decisions {
		if c.CheckDecision(i, d) != nil || d.Verdict != Accepted {
			return refuse("H12", "%s has not accepted the call", c.Charter.Groups[i].Name)
		}
	}
	return nil
}

// A Refusal names the rule that a call breaks.
type Refusal struct{ Rule, Reason string }

func (r *Refusal) Error() string { return fmt.Sprintf("%s (the charter's rule %s)", r.Reason, r.Rule) }

func refuse(rule, format string, args ...any) error {
	return &Refusal{rule, fmt.Sprintf(format, args...)}
}

// RuleOf returns the rule that an error names, or nothing.
func RuleOf(err error) string {
	if r, ok := errors.AsType[*Refusal](err); ok {
		return r.Rule
	}
	return ""
}
