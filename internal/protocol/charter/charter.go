// Package charter defines the standing agreement under which groups hold many elections, and the calls that begin them.
// It reads no clock, disk or socket.
//
// A [Charter] fixes the groups and the offices. An officer signs a [Call], which holds an ordinary manifest. Each group
// answers with a signed [Decision], and an election opens only with the acceptance of every group. For every [Called]:
//  1. The secretary, or an officer whom the secretary appointed to that office, has signed it.
//  2. Its manifest names exactly the charter's parties and quorums.
//  3. Its salt hashes the charter, the office and the serial number, so no signature of one election fits another.
//
// docs/specification/charter.md gives the bytes and the rules.
package charter

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
)

const (
	// Version is that of the charter and of its messages.
	Version = 1
	// File is the name of a charter in a folder.
	File = "charter.json"
	// MaxSize bounds a charter.
	MaxSize = 4 << 20

	maxGroups, maxOffices, maxSeconds = 128, 5000, 10 * 366 * 24 * 60 * 60
)

// Roles are those that a group can have, in the manifest's order.
var Roles = []election.Role{election.Registrar, election.Board, election.Issuer, election.Intake, election.Mixer}

// Terms is what a charter says.
type Terms struct {
	Version   int           `json:"version"`
	Suite     string        `json:"suite"`
	Salt      election.Hash `json:"salt"`
	Title     string        `json:"title"`
	Secretary election.Card `json:"secretary"`
	Groups    []Group       `json:"groups"`
	election.Sides
	BoardQuorum     string `json:"board_quorum,omitempty"`
	ReceiptQuorum   int    `json:"receipt_quorum"`
	IssuerThreshold int    `json:"issuer_threshold"`
	// MaxElections is the most that may be under way at once.
	MaxElections int `json:"max_elections"`
	// KeepRollsSeconds is how long after an election's end the registrars keep its map from slots to members.
	KeepRollsSeconds int64    `json:"keep_rolls_seconds"`
	Offices          []Office `json:"offices"`
}

// A Group is one organisation's server.
type Group struct {
	Name string `json:"name"`
	// URL is the server's for officers, members and the other groups. BallotURL is its intake node's, and Peer the host
	// and port of its replica and mixer.
	URL       string `json:"url"`
	BallotURL string `json:"ballot_url,omitempty"`
	Peer      string `json:"peer,omitempty"`
	// Cards has the card for each of Roles. The first signs the group's decisions.
	Roles []election.Role `json:"roles"`
	Cards []election.Card `json:"cards"`
}

// An Office may call elections among one electorate.
type Office struct {
	ID    string `json:"id"`
	Title string `json:"title"`
	// The electorate is the members who have one of Values in the list's Column, or without a column the whole list.
	Column string   `json:"column,omitempty"`
	Values []string `json:"values,omitempty"`
	// MaxMembers and CallsAYear together bound the mail that the office can cause.
	MaxMembers          int   `json:"max_members"`
	CallsAYear          int   `json:"calls_a_year"`
	LeastNoticeSeconds  int64 `json:"least_notice_seconds"`
	ShortestPollSeconds int64 `json:"shortest_poll_seconds"`
	// Classes lets a call divide the electorate, and so give weights and make small boxes.
	Classes bool `json:"classes,omitempty"`
	// Confirm makes each call wait for every group's operator.
	Confirm bool `json:"confirm,omitempty"`
	// Meetings lets a call be a meeting, whose votes have no notice or least length. Omission lets its rounds go without a group.
	Meetings bool `json:"meetings,omitempty"`
	Omission bool `json:"omission,omitempty"`
}

// A Charter is checked terms. It must not be changed.
type Charter struct {
	Terms
	// ID is the SHA-256 of Bytes, which is the one valid encoding.
	ID    election.Hash
	Bytes []byte
}

// New checks terms and encodes them.
func New(t Terms) (*Charter, error) {
	if t.Version != Version {
		return nil, fmt.Errorf("charter: version %d is not known: this release reads version %d", t.Version, Version)
	}
	c := &Charter{Terms: t}
	if err := c.validate(); err != nil {
		return nil, fmt.Errorf("charter: %w", err)
	}
	data, err := json.MarshalIndent(t, "", " ")
	if err != nil {
		return nil, err
	}
	c.Bytes = append(data, '\n')
	c.ID = sha256.Sum256(c.Bytes)
	if len(c.Bytes) > MaxSize {
		return nil, errSize
	}
	return c, nil
}

var errSize = fmt.Errorf("charter: larger than %d MiB", MaxSize>>20)

// Load reads a charter. Unless allowInsecure is set, it refuses the test-small suite.
func Load(data []byte, allowInsecure bool) (*Charter, error) {
	if len(data) > MaxSize {
		return nil, errSize
	}
	var t Terms
	if err := json.Unmarshal(data, &t); err != nil {
		return nil, fmt.Errorf("charter: %w", cmp.Or(election.RefuseLater(data, Version), err))
	}
	c, err := New(t)
	switch {
	case err != nil:
		return nil, err
	case !bytes.Equal(c.Bytes, data):
		return nil, errors.New("charter: not in its one valid encoding: it was edited, or a program changed its line ends")
	case c.Suite == election.TestSmall && !allowInsecure:
		return nil, election.ErrInsecure
	}
	return c, nil
}

// Fingerprint is the start of the identity, as people read it to one another.
func (c *Charter) Fingerprint() string { return (&election.Election{ID: c.ID}).Fingerprint() }

// CheckIdentity refuses a charter that is not the one whose identity or fingerprint a person has typed.
func (c *Charter) CheckIdentity(typed string) error {
	if (&election.Election{ID: c.ID}).CheckIdentity(typed) != nil {
		return fmt.Errorf("%.80q is not this charter's fingerprint: if it was typed right, this is another charter than the one that you were told of", typed)
	}
	return nil
}

var (
	officeID    = regexp.MustCompile(`^[a-z0-9]([a-z0-9-]{0,22}[a-z0-9])?$`)
	hostAndPort = regexp.MustCompile(`^([a-z0-9.-]{1,253}|\[[0-9a-f:.]+\]):[1-9][0-9]{0,4}$`)
)

func (c *Charter) validate() error {
	if len(c.Groups) > maxGroups || len(c.Offices) == 0 || len(c.Offices) > maxOffices {
		return fmt.Errorf("it must have from 1 to %d offices, and at most %d groups", maxOffices, maxGroups)
	}
	errs := []error{election.CheckLine("title", c.Title), within("max_elections", int64(c.MaxElections), 1, 10_000), within("keep_rolls", c.KeepRollsSeconds, 0, maxSeconds)}
	taken := map[[2]string]bool{}
	once := func(what, value string) {
		if taken[[2]string{what, value}] && value != "" {
			errs = append(errs, fmt.Errorf("the %s %.80q is given twice", what, value))
		}
		taken[[2]string{what, value}] = true
	}
	for _, g := range c.Groups {
		once("group", g.Name)
		once("URL", g.URL)
		once("peer address", g.Peer)
		if g.BallotURL != g.URL {
			once("URL", g.BallotURL)
		}
		if err := g.validate(); err != nil {
			errs = append(errs, fmt.Errorf("the group %.80q: %w", g.Name, err))
		}
	}
	for _, o := range c.Offices {
		once("office", o.ID)
		if err := o.validate(); err != nil {
			errs = append(errs, fmt.Errorf("the office %.40q: %w", o.ID, err))
		}
	}
	if err := errors.Join(errs...); err != nil {
		return err
	}
	e, err := election.New(c.Sample())
	if err != nil {
		return err
	}
	for _, g := range c.Groups {
		if len(g.Roles) > 1 || !g.Has(election.Intake) {
			errs = append(errs, e.CheckURL(election.Party{Role: election.Board}, g.URL))
		}
	}
	if errors.Join(errs...) != nil {
		return errors.New("a ballot_url has the host name of a group's url, which could tie ballots to members: give it a name that no other role uses")
	}
	return nil
}

func (g Group) validate() error {
	inOrder := slices.DeleteFunc(slices.Clone(Roles), func(r election.Role) bool { return !g.Has(r) })
	if len(g.Roles) == 0 || !slices.Equal(g.Roles, inOrder) {
		return fmt.Errorf("its roles must be some of %v, each once", Roles)
	}
	if len(g.Cards) != len(g.Roles) || slices.ContainsFunc(g.Cards, func(card election.Card) bool { return card.Name != g.Name }) {
		return errors.New("it must have a card with its name for each role")
	}
	switch needsPeer := g.Has(election.Board) || g.Has(election.Mixer); {
	case needsPeer && !hostAndPort.MatchString(g.Peer) || !needsPeer && g.Peer != "":
		return errors.New("a group with a board or a mixer, and no other, needs a peer such as vote.example.org:7443")
	case g.Has(election.Intake) != (g.BallotURL != ""):
		return errors.New("a group with an intake node, and no other, needs a ballot_url")
	case g.BallotURL != "":
		return errors.Join(checkOrigin(g.URL), checkOrigin(g.BallotURL))
	}
	return checkOrigin(g.URL)
}

func checkOrigin(address string) error {
	if _, err := election.HostOf(address); err != nil {
		return err
	}
	u, err := url.Parse(address)
	if err != nil {
		return err
	}
	machine, _ := netip.ParseAddr(u.Hostname()) // A name gives an address that is not on loopback.
	if u.Path != "" || u.Scheme != "https" && u.Hostname() != "localhost" && !machine.IsLoopback() {
		return fmt.Errorf("%.80q must begin with https://, and have no path", address)
	}
	return nil
}

func (o Office) validate() error {
	errs := []error{
		election.CheckLine("title", o.Title),
		within("max_members", int64(o.MaxMembers), 1, election.MaxMembers), within("calls_a_year", int64(o.CallsAYear), 1, 100_000),
		within("least_notice", o.LeastNoticeSeconds, 0, maxSeconds), within("shortest_poll", o.ShortestPollSeconds, 0, maxSeconds),
	}
	if o.Omission && !o.Meetings {
		errs = append(errs, errors.New("omission needs meetings"))
	}
	if !officeID.MatchString(o.ID) {
		errs = append(errs, errors.New("its id must be up to 24 small letters and digits, with any hyphens between them"))
	}
	if (o.Column == "") != (len(o.Values) == 0) || strings.Contains(o.Column, "=") {
		errs = append(errs, errors.New("an electorate needs both a column, whose heading has no =, and its values"))
	} else if o.Column != "" {
		errs = append(errs, election.CheckLine("column", o.Column))
	}
	for _, value := range o.Values {
		errs = append(errs, election.CheckLine("a value", value))
	}
	return errors.Join(errs...)
}

func within(name string, value, least, most int64) error {
	if value < least || value > most {
		return fmt.Errorf("%s must be from %d to %d", name, least, most)
	}
	return nil
}

// Has reports whether the group has a role.
func (g Group) Has(role election.Role) bool { return slices.Contains(g.Roles, role) }

// IsClub reports whether one group has every role.
func (c *Charter) IsClub() bool { return len(c.Groups) == 1 }

// Office finds an office by its id.
func (c *Charter) Office(id string) (Office, bool) {
	i := slices.IndexFunc(c.Offices, func(o Office) bool { return o.ID == id })
	if i < 0 {
		return Office{}, false
	}
	return c.Offices[i], true
}

// Holders returns the index of the group of each party of a role, in the manifest's order.
func (c *Charter) Holders(role election.Role) (groups []int) {
	for i, g := range c.Groups {
		if g.Has(role) {
			groups = append(groups, i)
		}
	}
	return groups
}

// Name tells a call from all others that a group's server may hold. It is a part of the election's URLs.
func (c *Charter) Name(office string, serial int) string {
	return fmt.Sprintf("%s-%d-%x", office, serial, c.ID[:4])
}

// Paths gives the first part of the path at which a group serves each role that has a public URL.
var Paths = map[election.Role]string{election.Board: "board", election.Issuer: "vote", election.Intake: "cast"}

// Public returns the URL of the group's node for a role in the election with a name, or nothing if the role has none.
func (g Group) Public(role election.Role, name string) string {
	switch {
	case Paths[role] == "":
		return ""
	case role == election.Intake:
		return g.BallotURL + "/" + Paths[role] + "/" + name
	}
	return g.URL + "/" + Paths[role] + "/" + name
}

// Complete returns a manifest with all that the charter fixes for an office's call.
func (c *Charter) Complete(m election.Manifest, office Office, serial int, officer election.Card) election.Manifest {
	cards := func(role election.Role) (cards []election.Card) {
		for _, i := range c.Holders(role) {
			cards = append(cards, c.Groups[i].Cards[slices.Index(c.Groups[i].Roles, role)])
		}
		return cards
	}
	m.Suite, m.Salt = c.Suite, sha256.Sum256(message("salt", c.ID, office.ID, serial))
	m.Officer, m.Registrars, m.Mixers = officer, cards(election.Registrar), cards(election.Mixer)
	m.Replicas, m.Issuers, m.Intakes = cards(election.Board), cards(election.Issuer), cards(election.Intake)
	m.Custodians, m.Chairs = nil, nil
	m.Sides, m.BoardQuorum, m.ReceiptQuorum, m.IssuerThreshold = c.Sides, c.BoardQuorum, c.ReceiptQuorum, c.IssuerThreshold
	m.MemberLimit, m.Round = office.MaxMembers, nil
	if m.IsMeeting() {
		m.Meeting = &election.MeetingTerms{Omission: office.Omission}
	}
	m.IntakeAddresses = nil
	for _, i := range c.Holders(election.Intake) {
		m.IntakeAddresses = append(m.IntakeAddresses, c.Groups[i].Public(election.Intake, c.Name(office.ID, serial)))
	}
	return m
}

// Sample returns the manifest of one motion, from which the charter's parties can be checked and described.
func (c *Charter) Sample() election.Manifest {
	return c.Complete(election.Manifest{
		Version: election.Version, Title: c.Title, Language: "en", TimeZone: "UTC", Opens: 1, Closes: 2, GraceSeconds: 60, MixerDeadlineSeconds: 60,
		Contests: []election.Contest{{ID: "motion", Rule: count.Motion, Title: "A motion"}},
	}, c.Offices[0], 1, c.Secretary)
}
