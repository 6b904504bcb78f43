package election

import (
	"bytes"
	"errors"
	"fmt"

	"hustings/internal/crypto/blindsig"
	"hustings/internal/crypto/group"
	"hustings/internal/crypto/schnorr"
)

// Claim asks for a slot's one credential. ClassKeys.NewClaim makes it.
type Claim struct {
	Class, Slot int
	// Versions holds the version of each registrar's code.
	Versions []byte
	Blinded  blindsig.Blinded
	Root     blindsig.Root
	Proof    schnorr.Proof
	ClaimTerms
}

// ClaimTerms is what a claim says of the poll. Two claims that differ only in their terms and proofs are the same claim.
type ClaimTerms struct {
	// Changes is the number of withdrawals and corrections that the device has seen, and its class heeds. Nothing proves that a list
	// of them is whole, but the log takes the claim only if it is. It is not there before version 5.
	Changes int
	// Deadline is 0 until a poll has been extended after a last call. From then on it is a closing time later
	// than that call's, so a claim that was refused as late can never enter the log. It is not there before version 4.
	Deadline int64
	// Stamp is needed after the last call, and allowed before it, in an election that HasStamps.
	Stamp *Stamp
}

const (
	claimSlotSize    = 4
	claimChangesSize = 4
)

// Kind implements Entry.
func (*Claim) Kind() Kind { return KindClaim }

func (x *Claim) fields(c *codec) {
	c.voter(&x.Class)
	number(c, &x.Slot, claimSlotSize)
	c.bytes(&x.Versions, len(c.e.Registrars))
	if c.e.Rules().ClaimsNameChanges {
		number(c, &x.Changes, claimChangesSize)
	}
	c.fixed(x.Blinded[:])
	c.root(&x.Root)
	c.fixed(x.Proof[:])
	if !c.e.Rules().DatedClaims || x.Deadline == 0 && x.Stamp == nil && (!c.decoding || len(c.data) == 0) {
		return
	}
	number(c, &x.Deadline, timeSize)
	if c.decoding && len(c.data) == StampSize {
		x.Stamp = new(Stamp)
	}
	if x.Stamp != nil {
		x.Stamp.fields(c)
	} else if x.Deadline == 0 {
		c.fail("has the deadline 0")
	}
}

// ClaimSizes returns the length of a claim up to the end of its proof, and the most that a claim can have.
func (e *Election) ClaimSizes() (undated, most int) {
	claim := Claim{Versions: make([]byte, len(e.Registrars))}
	undated = len(e.Encode(&claim))
	claim.Deadline = 1
	if e.HasStamps() {
		claim.Stamp = new(Stamp)
	}
	return undated, len(e.Encode(&claim))
}

// Repeats reports whether two claims ask for the same credential under the same codes.
func (x *Claim) Repeats(y *Claim) bool {
	return x.Class == y.Class && x.Slot == y.Slot && bytes.Equal(x.Versions, y.Versions) && x.Blinded == y.Blinded
}

// AppendRequest appends the bytes of an encoded claim that say what it asks for, which are all but its terms and its proof.
func (e *Election) AppendRequest(to, claim []byte) []byte {
	c := codec{e: e, decoding: true, data: claim[1:]}
	c.class(new(int))
	c.take(claimSlotSize + len(e.Registrars))
	to = append(to, claim[:len(claim)-len(c.data)]...)
	if e.Rules().ClaimsNameChanges {
		c.take(claimChangesSize)
	}
	return append(to, c.take(e.ClaimTailSize()-schnorr.ProofSize)...)
}

// ClaimTerms returns the terms for a claim that is to follow these entries about a poll, which are in the log's order.
func (c *Class) ClaimTerms(entries []Entry) (terms ClaimTerms) {
	e, called := c.e, false
	for _, entry := range entries {
		switch entry := entry.(type) {
		case *LastCall:
			called = true
		case *Extend:
			if called && e.Rules().DatedClaims {
				terms.Deadline = entry.Deadline
			}
		default:
			if contest, ok := ChangedContest(entry); ok && e.Rules().ClaimsNameChanges && c.Heeds(contest) {
				terms.Changes++
			}
		}
	}
	return terms
}

// ClaimTailSize is the length of a claim from its blinded credential to the end of its proof.
func (e *Election) ClaimTailSize() int {
	size := len(blindsig.Blinded{}) + schnorr.ProofSize
	if e.Rules().Roots {
		size += len(blindsig.Root{})
	}
	return size
}

func (x *Claim) check(s *State) *Refusal {
	if s.summary.Phase == Closing && (x.Stamp == nil || !s.timetable.Schedule().Timely(x.Stamp.Time)) {
		return refuse(TooLate, "too late for a claim: the last call has passed, and it has no stamp from before the closing time")
	}
	if s.setup.keys == nil {
		return refuse(TooEarly, "too early for a claim: the election's keys are not ready")
	}
	if refusal := s.roll.checkFree(x.Slot); refusal != nil {
		return refusal
	}
	for registrar, version := range x.Versions {
		if current := s.roll.version(x.Slot, registrar); int(version) != current {
			return refuse(OldCode, "the code from %s has version %d, and the current one has %d", Party{Registrar, registrar}, version, current)
		}
	}
	if x.Class != s.roll.class(x.Slot) {
		return refuse(Forged, "the claim is for another class than the roll gives slot %d", x.Slot)
	}
	if s.e.Rules().DatedClaims && s.reopened != 0 && x.Deadline <= s.reopened {
		return refuse(OutOfOrder, "the claim was made before the poll was extended: make it again for the new closing time")
	}
	if heeded := s.changes.heeded[x.Class]; s.e.Rules().ClaimsNameChanges && x.Changes != heeded {
		return refuse(Changed, "the claim names %d withdrawals and corrections, and the log has %d for its class", x.Changes, heeded)
	}
	return nil
}

func (x *Claim) verify(s *State) *Refusal {
	check := s.judgeClaims(s.setup.keys, []*Claim{x}, [][]keyPlace{s.roll.keyPlaces(x)})
	if check == nil {
		return refuse(TooEarly, "the claim cannot be checked yet: %v", s.Err())
	}
	return check.finishAlone(s.e)[0]
}

// OrderCodes checks that codes are one member's, one from each registrar, and returns
// them in the registrars' order.
func (e *Election) OrderCodes(codes []Code) ([]Code, error) {
	if len(codes) != len(e.Registrars) {
		return nil, fmt.Errorf("this election needs %d voting codes, one from each registrar, not %d", len(e.Registrars), len(codes))
	}
	ordered, given := make([]Code, len(codes)), make([]bool, len(codes))
	for _, c := range codes {
		switch {
		case c.Registrar < 0 || c.Registrar >= len(codes) || given[c.Registrar]:
			return nil, errors.New("two of the voting codes are from the same registrar")
		case c.Slot != codes[0].Slot:
			return nil, errors.New("the voting codes belong to different members")
		case c.Class != codes[0].Class || c.Class < 0 || c.Class >= len(e.Classes):
			return nil, errors.New("the voting codes are for different classes of member: ask the registrars")
		}
		ordered[c.Registrar] = c
		given[c.Registrar] = true
	}
	return ordered, nil
}

// NewClaim signs a blinded credential under a member's codes, one from each
// registrar, in any order. Class.ClaimTerms gives the terms. Equal arguments give equal bytes.
func (k *ClassKeys) NewClaim(codes []Code, blinded blindsig.Blinded, terms ClaimTerms) (*Claim, error) {
	e := k.Class.e
	codes, err := e.OrderCodes(codes)
	if err != nil {
		return nil, err
	}
	claim := &Claim{Class: k.Class.Index, Slot: codes[0].Slot, Versions: versionsOf(codes), Blinded: blinded, Root: e.rootOf(blinded), ClaimTerms: terms}
	secrets := e.codeSecrets(codes)
	s := k.claimStatement(claim, schnorr.Publics(e.Group, secrets))
	claim.Proof = schnorr.Prove(e.Group, s.Transcript, secrets, s.Publics)
	return claim, nil
}

func versionsOf(codes []Code) (versions []byte) {
	for _, c := range codes {
		versions = append(versions, byte(c.Version))
	}
	return versions
}

func (k *ClassKeys) claimStatement(c *Claim, codeKeys []group.Element) schnorr.Statement {
	t := k.claimTranscript.Clone()
	t.AppendUint64("slot", uint64(c.Slot))
	t.Append("versions", c.Versions)
	if k.Class.e.Rules().ClaimsNameChanges {
		t.AppendUint64("changes", uint64(c.Changes))
	}
	t.Append("blinded", c.Blinded[:])
	if c.Deadline != 0 {
		t.AppendUint64("deadline", uint64(c.Deadline))
	}
	if c.Stamp != nil {
		t.Append("stamp", c.Stamp.Bytes())
	}
	return schnorr.Statement{Transcript: t, Publics: codeKeys, Proof: c.Proof}
}

// beginClaims begins to verify claims[i] under the code keys in codeKeys[i].
func (k *Keys) beginClaims(claims []*Claim, codeKeys [][]group.Element) *begun {
	verdicts := k.checkClaimProofs(claims, codeKeys)
	blinded := survivors(verdicts, claims, func(c *Claim) blindsig.Blinded { return c.Blinded })
	roots := survivors(verdicts, claims, func(c *Claim) blindsig.Root { return c.Root })
	return &begun{k.e.Blind.BeginBlinded(blinded, k.e.given(roots)...), func(errs []error) []*Refusal {
		verdicts.note(errs, "the claim's blinded credential")
		return verdicts
	}}
}

// CheckClaimProofs verifies, on the calling goroutine, that claims are signed under
// the voting codes that they name. The state must have applied each claim, or one that
// it repeats, and must not have applied the close. It fails if a key cannot be read.
func (s *State) CheckClaimProofs(claims []*Claim) ([]*Refusal, error) {
	places := make([][]keyPlace, len(claims))
	s.mu.RLock()
	keys := s.setup.keys
	for i, c := range claims {
		places[i] = s.roll.keyPlaces(c)
	}
	s.mu.RUnlock()
	codeKeys, err := readKeys(places)
	if err != nil || len(claims) == 0 { // Without a claim there may be no keys yet.
		return nil, err
	}
	return keys.checkClaimProofs(claims, codeKeys), nil
}

func (k *Keys) checkClaimProofs(claims []*Claim, codeKeys [][]group.Element) verdicts {
	statements := make([]schnorr.Statement, len(claims))
	for i, c := range claims {
		statements[i] = k.classes[c.Class].claimStatement(c, codeKeys[i])
	}
	verdicts := make(verdicts, len(claims))
	verdicts.note(schnorr.VerifyBatch(k.e.Group, statements), "the claim is not signed under the slot's voting codes")
	k.e.checkStamps(verdicts, claims, codeKeys)
	return verdicts
}
