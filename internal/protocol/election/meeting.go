package election

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"hustings/internal/protocol/count"
)

// A meeting is a manifest without contests. Its log holds the roll, and a notice for each round, and takes no claim or ballot.
// A round is an election of its own, whose manifest follows from the meeting's and its notice. docs/specification/meetings.md has the rules.

const (
	// MaxMeetingClasses is the most that a device can load without sheets.
	MaxMeetingClasses = mostWithoutSheets
	// MaxRounds is the most in a meeting.
	MaxRounds = 1000
	// MaxLiveRounds is the most that may have a notice and not yet be filed.
	MaxLiveRounds = 4
	// MaxAgendaSize lets a notice fit in an entry.
	MaxAgendaSize = 65_000
)

// MeetingTerms makes a manifest a meeting's.
type MeetingTerms struct {
	// Omission lets a round go without one mixer, and without the issuers beyond the threshold.
	Omission bool `json:"omission"`
}

// RoundTerms makes a manifest a round's.
type RoundTerms struct {
	// Meeting is the meeting's identity.
	Meeting Hash `json:"meeting"`
	Number  int  `json:"number"`
	// Rolls and Omitted are the Agenda's.
	Rolls   []Hash   `json:"rolls"`
	Omitted []string `json:"omitted,omitempty"`
}

// An Agenda is all that the chair says about a round.
type Agenda struct {
	// Rolls holds the index of each registrar's blob of code keys, as the meeting's log has it.
	Rolls []Hash `json:"rolls"`
	// Omitted holds the groups whose issuers and mixers have no part in the round.
	Omitted  []string  `json:"omitted,omitempty"`
	Contests []Contest `json:"contests"`
}

// IsMeeting reports whether the manifest is a meeting's.
func (m *Manifest) IsMeeting() bool { return m.Meeting != nil }

// IsRound reports whether the manifest is that of one round of a meeting.
func (m *Manifest) IsRound() bool { return m.Round != nil }

// RoundsFolder is in a meeting's record, and holds its rounds' records.
const RoundsFolder = "r"

// RoundPath is what a round adds to each of the meeting's URLs, and to the folder of its record.
func RoundPath(number int) string { return "/" + RoundsFolder + "/" + strconv.Itoa(number) }

// rollID is the identity that voting codes and the registrars' entries bind. All of a meeting's rounds share it.
func (e *Election) rollID() Hash {
	if e.IsRound() {
		return e.Round.Meeting
	}
	return e.ID
}

func (m *Manifest) validateMeeting() error {
	if !m.IsMeeting() && !m.IsRound() {
		return nil
	}
	pictured := func(c Contest) bool {
		return slices.ContainsFunc(c.Candidates, func(c Candidate) bool { return c.Photo != Hash{} })
	}
	switch {
	case !m.Rules().Meetings:
		return errors.New("meetings are new in version 7")
	case m.IsMeeting() && (m.IsRound() || len(m.Contests) > 0):
		return errors.New("a meeting has no contests of its own: the chair puts them in rounds")
	case len(m.ClassList) > MaxMeetingClasses:
		return fmt.Errorf("a meeting has at most %d classes", MaxMeetingClasses)
	case m.TakesPaper() || m.HeldUntil != 0 || m.NeedsChair() || len(m.Custodians) > 0 || len(m.Chairs) > 0:
		return errors.New("a meeting has no paper ballots, held result, chair_decides or custodians")
	case m.GraceSeconds != 0 || m.ClosesByHand != m.IsRound():
		return errors.New("a meeting has no grace period, and only its rounds have closes_by_hand")
	case slices.ContainsFunc(m.Contests, pictured):
		return errors.New("a round has no photos")
	case m.IsRound() && (m.Round.Number < 1 || m.Round.Number > MaxRounds || len(m.Round.Rolls) != len(m.Registrars)):
		return fmt.Errorf("a round has a number from 1 to %d, and names each registrar's roll", MaxRounds)
	}
	return nil
}

// FewestMixers is how many mixers at least hold the key of any ballot. That is all of them, unless a meeting allows omission.
func (m *Manifest) FewestMixers() int {
	if m.Meeting == nil || !m.Meeting.Omission {
		return len(m.Mixers)
	}
	return max(len(m.Mixers)-1, Majority(len(m.Mixers)))
}

// SampleRound returns a round with one motion for every class. No round has larger boxes, so what it cannot do, none can.
func (e *Election) SampleRound(omitted []string) (*Election, error) {
	motion := Contest{ID: "any", Rule: count.Motion, Title: "A motion"}
	return e.NewRound(1, Agenda{Rolls: make([]Hash, len(e.Registrars)), Omitted: omitted, Contests: []Contest{motion}})
}

// NewRound returns the election of one round of a meeting. The chair chooses nothing of it but the agenda.
func (e *Election) NewRound(number int, a Agenda) (*Election, error) {
	if !e.IsMeeting() {
		return nil, errors.New("only a meeting has rounds")
	}
	m := e.Manifest
	m.Meeting, m.Round = nil, &RoundTerms{e.ID, number, a.Rolls, a.Omitted}
	m.Contests, m.ClosesByHand, m.Closes = a.Contests, true, e.Closes+year // A meeting may overrun.
	m.Introduction, m.Logo, m.Translations, m.Mail, m.Page = "", Hash{}, nil, nil, Hash{}
	omitted := func(c Card) bool { return slices.Contains(a.Omitted, c.Name) }
	m.Issuers, m.Mixers = slices.DeleteFunc(slices.Clone(e.Issuers), omitted), slices.DeleteFunc(slices.Clone(e.Mixers), omitted)
	m.IntakeAddresses = nil
	for _, address := range e.IntakeAddresses {
		m.IntakeAddresses = append(m.IntakeAddresses, address+RoundPath(number))
	}
	for i, name := range a.Omitted {
		named := func(c Card) bool { return c.Name == name }
		if slices.Contains(a.Omitted[:i], name) || !slices.ContainsFunc(slices.Concat(e.Issuers, e.Mixers), named) {
			return nil, fmt.Errorf("%.80q is omitted twice, or has no issuer or mixer", name)
		}
	}
	switch {
	case len(a.Omitted) > 0 && !e.Meeting.Omission:
		return nil, errors.New("this meeting may omit no group")
	case len(m.Mixers) < e.FewestMixers():
		return nil, errors.New("a round may omit only one mixer, and only from three or more")
	case len(m.Issuers) < e.IssuerThreshold:
		return nil, fmt.Errorf("a round needs %d issuers", e.IssuerThreshold)
	}
	return New(m)
}

// NewNotice returns the notice of a round, for the officer to sign with the same key, and the round's election.
func (e *Election) NewNotice(number int, a Agenda, officer ed25519.PrivateKey) (*RoundNotice, *Election, error) {
	round, err := e.NewRound(number, a)
	if err != nil {
		return nil, nil, err
	}
	x := &RoundNotice{Number: number, Agenda: compact(a)}
	if len(x.Agenda) > MaxAgendaSize {
		return nil, nil, fmt.Errorf("a round's wording has at most %d bytes, and this has %d", MaxAgendaSize, len(x.Agenda))
	}
	copy(x.Start[:], round.Sign(&Start{}, officer)[1:])
	return x, round, nil
}

// RoundOf returns the election that a notice begins. It checks that the officer has signed that election, and so the whole notice.
func (e *Election) RoundOf(x *RoundNotice) (*Election, error) {
	var a Agenda
	if err := json.Unmarshal(x.Agenda, &a); err != nil || !bytes.Equal(compact(a), x.Agenda) {
		return nil, errors.New("the agenda is not in its one valid encoding")
	}
	round, err := e.NewRound(x.Number, a)
	if err != nil {
		return nil, err
	}
	_, err = round.Authenticate(x.StartEntry())
	return round, err
}

// PartyIn returns the party that a meeting's party is in one of its rounds, or the reverse. It reports false for one that is omitted.
func (e *Election) PartyIn(other *Election, p Party) (Party, bool) {
	card, _ := e.Card(p)
	i := slices.Index(other.Cards(p.Role), card)
	return Party{p.Role, i}, i >= 0
}

// meetingHas reports false for a kind of entry that this election lacks because it is, or is not, a meeting or a round.
func (e *Election) meetingHas(kind Kind) bool {
	switch kind {
	case KindNotice, KindCountdown, KindFiled, KindAdjourn:
		return e.IsMeeting()
	case KindVoid, KindVoidRequest, KindReplicaVoid:
		return e.IsRound()
	case KindStrike, KindRemoval, KindAmend, KindExtend, KindEnd, KindWithdraw, KindCorrect, KindConsent, KindDirection, KindRestore:
		return !e.IsMeeting() && !e.IsRound()
	case KindClaim, KindBallot, KindStop, KindLastCall, KindClose:
		return !e.IsMeeting()
	case KindBackup, KindDelivery, KindImage:
		return !e.IsRound()
	}
	return true
}
