package election

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"filippo.io/edwards25519"

	"hustings/internal/protocol/count"
	"hustings/internal/util/recent"
)

// This file holds the checks on a manifest. Those on its classes are in box.go, and those on its addresses in addresses.go.

func (m *Manifest) validate() error {
	if m.Suite != Production && m.Suite != TestSmall {
		return fmt.Errorf("suite %.40q is not known: want %s or %s", m.Suite, Production, TestSmall)
	}
	if err := errors.Join(m.validateMeeting(), m.validateContests(), m.validateClasses(), m.validateConstituencies(), m.validateTexts(), m.validatePresentation(), m.validateTimes(), m.validateSeal(), m.validateMemberLimit(), m.validateZone(), m.validateParties()); err != nil {
		return err
	}
	return errors.Join(m.validateAddresses(), m.CheckCodePages(), m.CheckReminders(), m.CheckSides()) // They compare lists whose lengths are now known to be small.
}

func (m *Manifest) validateContests() error {
	if m.IsMeeting() && len(m.Contests) == 0 {
		return nil
	}
	if n := len(m.Contests); n > m.Rules().MaxContests {
		return fmt.Errorf("there are %d contests, and the limit is %d", n, m.Rules().MaxContests)
	}
	candidates := 0
	var errs []error
	contests := make([]count.Contest, len(m.Contests))
	for i, c := range m.Contests {
		contests[i] = c.Counting()
		candidates += len(c.Candidates)
		if err := c.validateRules(m.Rules()); err != nil {
			errs = append(errs, fmt.Errorf("contest %.40q: %w", c.ID, err))
		}
	}
	if !m.Rules().Classes && len(m.ClassList) > 0 {
		errs = append(errs, errors.New("version 1 has no classes"))
	}
	if err := errors.Join(count.ValidateContests(contests), errors.Join(errs...)); err != nil {
		return err
	}
	if candidates > MaxAllCandidates {
		return fmt.Errorf("there are %d candidates in all, and the limit is %d", candidates, MaxAllCandidates)
	}
	earlier := make(map[string]int, len(m.Contests))
	for i, c := range m.Contests { // These checks compare lists whose lengths are now known to be small.
		if err := c.CheckOwnRules(m.linkedTo(c, earlier), m.Rules().OlderCount); err != nil {
			return fmt.Errorf("contest %.40q: %w", c.ID, err)
		}
		earlier[c.ID] = i
	}
	return nil
}

// linkedTo returns, in the manifest's order, those of the earlier contests whose winners leave c.
func (m *Manifest) linkedTo(c Contest, earlier map[string]int) (linked []Contest) {
	indexes := map[int]bool{}
	for _, id := range c.WithoutWinnersOf {
		if i, ok := earlier[id]; ok {
			indexes[i] = true
		}
	}
	for _, i := range slices.Sorted(maps.Keys(indexes)) {
		linked = append(linked, m.Contests[i])
	}
	return linked
}

func (c Contest) validateRules(rules *Rules) error {
	special := c.Majority != "" || c.Quorum != ""
	switch {
	case c.Rule == count.Motion && (c.Seats != 0 || len(c.Candidates) != 0 || c.Shuffle):
		return errors.New("a motion has no seats or candidates")
	case special && (c.Rule != count.Motion || !rules.Thresholds):
		return errors.New("only a motion has a majority or a quorum, and none in version 1")
	case !rules.ContestRules && (c.Rule == count.Meek || c.Rule == count.ERS97 || c.hasOwnRules() || len(c.Recommended) > 0):
		return errors.New("versions 1 to 4 have no rule meek or ers97, and no contest has rules of its own")
	case c.ChairDecides && c.Rule != count.Motion:
		return errors.New("only a motion has chair_decides")
	case !rules.UnfilledSeats && c.Seats > len(c.Candidates):
		return errors.New("version 1 has no more seats than candidates")
	case c.Majority != "" && c.Majority.CheckMajority() != nil:
		return c.Majority.CheckMajority()
	case c.Quorum != "":
		return c.Quorum.Check()
	}
	return nil
}

var languageTag = regexp.MustCompile(`^[a-z]{2,3}(-[A-Za-z0-9]{2,8}){0,3}$`)

func (m *Manifest) validateTexts() error {
	errs := []error{CheckLine("title", m.Title)}
	for _, c := range m.Contests {
		where := fmt.Sprintf("contest %.40q", c.ID)
		errs = append(errs, CheckLine(where+": id", c.ID), CheckLine(where+": title", c.Title), CheckText(where+": text", c.Text))
		for i, candidate := range c.Candidates {
			where := fmt.Sprintf("%s: candidate %d", where, i+1)
			errs = append(errs, CheckLine(where+": name", candidate.Name), CheckText(where+": statement", candidate.Statement))
		}
	}
	for _, language := range append(slices.Sorted(maps.Keys(m.Translations)), m.Language) {
		errs = append(errs, CheckLanguage(language))
	}
	for language, texts := range m.Translations {
		where := fmt.Sprintf("translations into %.40s", language)
		if len(texts) == 0 {
			errs = append(errs, fmt.Errorf("%s: there are none", where))
		}
		for from, to := range texts {
			errs = append(errs, CheckText(where, from), CheckText(where, to))
		}
	}
	return errors.Join(errs...)
}

// CheckLanguage checks the tag of a language.
func CheckLanguage(tag string) error {
	if !languageTag.MatchString(tag) {
		return fmt.Errorf("language %.40q is not a tag such as en or pt-BR, whose first part is two or three small letters", tag)
	}
	return nil
}

// CheckLine checks a name or title.
func CheckLine(field, text string) error {
	switch {
	case strings.TrimSpace(text) == "":
		return fmt.Errorf("%s is empty", field)
	case len(text) > maxLine || strings.Contains(text, "\n"):
		return fmt.Errorf("%s must be one line of at most %d bytes", field, maxLine)
	}
	return CheckText(field, text)
}

// CheckText allows only characters that every JSON writer spells alike.
func CheckText(field, text string) error {
	if len(text) > maxStatement {
		return fmt.Errorf("%s is longer than %d bytes", field, maxStatement)
	}
	for _, r := range text {
		if r == utf8.RuneError || r == '\u2028' || r == '\u2029' || unicode.IsControl(r) && r != '\n' {
			return fmt.Errorf("%s holds the character %U, which is not allowed", field, r)
		}
	}
	return nil
}

// maxLoggedGrace keeps the reports of a poll without faults to about 90,000 for each replica.
const maxLoggedGrace = 24 * 60 * 60

func (m *Manifest) validateTimes() error {
	switch {
	case m.Opens < 0 || m.Closes <= m.Opens || m.Closes > maxTime:
		return errors.New("the poll must close after it opens, between the years 1970 and 9999")
	case m.MaxDelaySeconds != 0 && !m.Rules().MaxDelay:
		return errors.New("max_delay_seconds is new in version 6")
	case m.MaxDelaySeconds < 0 || m.MaxDelaySeconds > year:
		return errors.New("max_delay_seconds must be from 1 to a year")
	case m.HasStamps() && m.GraceSeconds > maxLoggedGrace:
		return errors.New("the grace period may be at most a day, since the replicas log test votes throughout it")
	case m.GraceSeconds < 0 || m.GraceSeconds > year:
		return errors.New("grace_seconds must be from 0 to a year")
	case m.MixerDeadlineSeconds < 1 || m.MixerDeadlineSeconds > year:
		return errors.New("mixer_deadline_seconds must be from 1 to a year")
	}
	return m.validateLimits()
}

func (m *Manifest) validateMemberLimit() error {
	switch {
	case m.MemberLimit != 0 && !m.Rules().MemberLimit:
		return errors.New("max_members is new in version 5")
	case m.MemberLimit < 0 || m.MemberLimit > MaxMembers:
		return fmt.Errorf("max_members must be from 1 to %d", MaxMembers)
	}
	return nil
}

func (m *Manifest) validateParties() error {
	errs := []error{m.validateBoard()}
	owners := map[PublicKey]Party{}
	for _, role := range Roles {
		cards, least, most := m.Cards(role), 1, MaxParties
		if role.IsOptional() {
			least = 0
		}
		if role == Chair {
			most = 1
		}
		if role == Registrar {
			most = MaxRegistrars
		}
		if len(cards) < least || len(cards) > most {
			return fmt.Errorf("there are %d parties in the role %s: want %d to %d", len(cards), role, least, most)
		}
		for i, card := range cards {
			p := Party{role, i}
			errs = append(errs, CheckLine(p.String()+": name", card.Name))
			if !isSigningKey(card.SigningKey) {
				errs = append(errs, fmt.Errorf("%s: signing_key is not an Ed25519 key of prime order", p))
			}
			for _, key := range []PublicKey{card.SigningKey, card.BoxKey} {
				if other, ok := owners[key]; ok {
					errs = append(errs, fmt.Errorf("%s has a key of %s: each party needs keys of its own", p, other))
				}
				owners[key] = p
			}
		}
	}
	if len(m.Custodians) > 0 && len(m.Mixers) < 2 {
		errs = append(errs, errors.New("custodians need at least 2 mixers, or they alone could open the ballots"))
	}
	if n := len(m.Replicas); m.ReceiptQuorum < Majority(n) || m.ReceiptQuorum > n {
		errs = append(errs, fmt.Errorf("receipt_quorum must be from %d to %d, with %d replicas", Majority(n), n, n))
	}
	if n := len(m.Issuers); m.IssuerThreshold < Majority(n) || m.IssuerThreshold > n {
		errs = append(errs, fmt.Errorf("issuer_threshold must be from %d to %d, with %d issuers", Majority(n), n, n))
	}
	return errors.Join(errs...)
}

// isSigningKey reports whether key is the canonical encoding of a point of
// prime order. Under any other key, Ed25519 libraries disagree on what verifies.
func isSigningKey(key PublicKey) bool {
	signingKeys.Lock()
	defer signingKeys.Unlock()
	if !signingKeys.Get(key) {
		signingKeys.Put(key, hasPrimeOrder(key))
	}
	return signingKeys.Get(key)
}

// signingKeys holds the latest verdicts. A group's server checks the same keys twice in each copy of each call.
var signingKeys = struct {
	sync.Mutex
	recent.Map[PublicKey, bool]
}{Map: recent.Map[PublicKey, bool]{Size: 256}}

func hasPrimeOrder(key PublicKey) bool {
	p, err := new(edwards25519.Point).SetBytes(key[:])
	if err != nil || PublicKey(p.Bytes()) != key || p.Equal(edwards25519.NewIdentityPoint()) == 1 {
		return false
	}
	// Dividing by 8 after multiplying by it removes any part of small order.
	eighth, _ := edwards25519.NewScalar().SetCanonicalBytes(append([]byte{8}, make([]byte, 31)...))
	cleared := new(edwards25519.Point).MultByCofactor(p)
	return cleared.ScalarMult(eighth.Invert(eighth), cleared).Equal(p) == 1
}

// A manifest's time zone is checked only against zoneForm. Readers have different
// tables of zones, and they must all agree on whether a manifest is valid.
var zoneForm = regexp.MustCompile(`^(UTC|[+-]([01]\d|2[0-3]):[0-5]\d|[A-Za-z]{1,30}(/[A-Za-z0-9_+-]{1,30}){1,2})$`)

func (m *Manifest) validateZone() error {
	switch {
	case !m.Rules().Presentation && m.TimeZone != "":
		return errors.New("version 1 has no time_zone")
	case m.Rules().Presentation && !zoneForm.MatchString(m.TimeZone):
		return fmt.Errorf("time_zone %.60q is not a name such as Europe/London, an offset such as +05:30, or UTC", m.TimeZone)
	}
	return nil
}
