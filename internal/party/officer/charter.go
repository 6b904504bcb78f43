package officer

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"hustings/internal/protocol/charter"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
)

type charterFile struct {
	Version         int      `toml:"version"`
	Title           string   `toml:"title"`
	MaxElections    int      `toml:"max_elections"`
	KeepRolls       string   `toml:"keep_rolls"`
	BallotsOnly     []string `toml:"ballots_only"`
	ClaimCarriers   []string `toml:"claim_carriers"`
	BallotCarriers  []string `toml:"ballot_carriers"`
	BoardQuorum     string   `toml:"board_quorum"`
	ReceiptQuorum   int      `toml:"receipt_quorum"`
	IssuerThreshold int      `toml:"issuer_threshold"`
	Groups          []struct {
		Name      string          `toml:"name"`
		Roles     []election.Role `toml:"roles"`
		URL       string          `toml:"url"`
		BallotURL string          `toml:"ballot_url"`
		Peer      string          `toml:"peer"`
	} `toml:"group"`
	Offices []struct {
		ID           string   `toml:"id"`
		Title        string   `toml:"title"`
		Column       string   `toml:"column"`
		Values       []string `toml:"values"`
		MaxMembers   int      `toml:"max_members"`
		CallsAYear   int      `toml:"calls_a_year"`
		LeastNotice  string   `toml:"least_notice"`
		ShortestPoll string   `toml:"shortest_poll"`
		// Classes allows weights and contests for a part of the electorate. It is off since an officer could then choose who outweighs whom,
		// or make a box so small that it shows votes. Turn it on for an office that needs them. See journal/operating/standing-servers.md.
		Classes bool `toml:"classes"`
		// Confirm has every operator look at each call. It is off since a call then waits for them all. Turn it on for the elections
		// that matter most. See journal/operating/standing-servers.md.
		Confirm bool `toml:"confirm"`
		// Meetings allows votes that take seconds. It is off since they promise less than a poll, and have no notice or least length.
		// Omission lets a meeting go on without a lost group. It is off since secrecy then needs two honest mixers. Turn both on for
		// an office whose meetings must not wait for a group. See journal/meetings/design.md.
		Meetings bool `toml:"meetings"`
		Omission bool `toml:"omission"`
	} `toml:"office"`
}

// ReadTerms reads a secretary's charter file. The terms have no cards or salt yet.
func ReadTerms(path string) (t charter.Terms, err error) {
	data, err := record.ReadFile(path, charter.MaxSize)
	if err != nil {
		return t, err
	}
	f := charterFile{MaxElections: 20, KeepRolls: "30d"}
	doc, err := decodeDocument(path, data, charter.Version, &f)
	if err != nil {
		return t, err
	}
	d := &Draft{doc: doc}
	doc.checkVersion(f.Version, charter.Version)
	d.chooseQuorum(f.BoardQuorum)
	t = charter.Terms{
		Version: charter.Version, Suite: election.Production, Title: strings.TrimSpace(f.Title),
		MaxElections: f.MaxElections, KeepRollsSeconds: d.spanOrNone("keep_rolls", f.KeepRolls), BoardQuorum: d.Manifest.BoardQuorum,
	}
	t.BallotsOnly = d.sideNames("ballots_only", f.BallotsOnly)
	t.ClaimCarriers = d.sideNames("claim_carriers", f.ClaimCarriers)
	t.BallotCarriers = d.sideNames("ballot_carriers", f.BallotCarriers)
	for _, g := range f.Groups {
		slices.SortStableFunc(g.Roles, func(a, b election.Role) int { return slices.Index(charter.Roles, a) - slices.Index(charter.Roles, b) })
		group := charter.Group{Name: strings.TrimSpace(g.Name), Roles: g.Roles, URL: strings.TrimRight(g.URL, "/"), BallotURL: strings.TrimRight(g.BallotURL, "/"), Peer: g.Peer}
		if slices.Equal(g.Roles, []election.Role{election.Intake}) {
			group.BallotURL = cmp.Or(group.BallotURL, group.URL)
		}
		t.Groups = append(t.Groups, group)
	}
	majority := func(role election.Role) int {
		return election.Majority(len((&charter.Charter{Terms: t}).Holders(role)))
	}
	t.ReceiptQuorum, t.IssuerThreshold = cmp.Or(f.ReceiptQuorum, majority(election.Board)), cmp.Or(f.IssuerThreshold, majority(election.Issuer))
	for i, o := range f.Offices {
		at := "office/" + strconv.Itoa(i) + "/"
		t.Offices = append(t.Offices, charter.Office{
			ID: o.ID, Title: strings.TrimSpace(o.Title), Column: strings.TrimSpace(o.Column), Values: o.Values, Classes: o.Classes, Confirm: o.Confirm,
			Meetings: o.Meetings, Omission: o.Omission,
			MaxMembers: cmp.Or(o.MaxMembers, 100_000), CallsAYear: cmp.Or(o.CallsAYear, 24),
			LeastNoticeSeconds:  d.spanOrNone(at+"least_notice", cmp.Or(o.LeastNotice, "1d")),
			ShortestPollSeconds: d.spanOrNone(at+"shortest_poll", cmp.Or(o.ShortestPoll, "1d")),
		})
	}
	return t, doc.err()
}

// CheckCharter applies to a charter's groups the rules that a new election's parties must meet.
func CheckCharter(c *charter.Charter) error {
	m := c.Sample()
	return (&Draft{doc: &document{name: "the charter"}, noCustodians: true}).checkParties(&m)
}

// CheckForCall refuses an election file that still has the template's examples, or that sets what a charter fixes.
func (d *Draft) CheckForCall() error {
	found := document{name: d.doc.name, lines: d.doc.lines}
	for _, setting := range []string{"group/0", "cards", "max_members", "ballots_only", "claim_carriers", "ballot_carriers", "board_quorum", "receipt_quorum", "issuer_threshold"} {
		if d.doc.lines[setting] != 0 {
			found.failf(setting, "the charter fixes the groups, their quorums and max_members: remove this")
		}
	}
	if len(d.codePages) > 0 || d.Manifest.NeedsChair() {
		found.failf("", "an election under a charter cannot have [[sign_in]], [[resend]] or chair_decides")
	}
	return errors.Join(found.err(), d.CheckExamples())
}

// WriteCharter shows what a group agrees to.
func WriteCharter(w io.Writer, c *charter.Charter) error {
	var out strings.Builder
	fmt.Fprintf(&out, "%s\nThe secretary is %s, whose key begins %.16s.\n\nGroups\n", c.Title, c.Secretary.Name, election.Hash(c.Secretary.SigningKey))
	for _, g := range c.Groups {
		fmt.Fprintf(&out, "  %q %v at %s\n", g.Name, g.Roles, strings.Join(strings.Fields(g.URL+" "+g.BallotURL+" "+g.Peer), ", "))
	}
	out.WriteString("\nOffices\n")
	for _, o := range c.Offices {
		electorate := "all members"
		if o.Column != "" {
			electorate = fmt.Sprintf("the members whose %q is one of %q", o.Column, o.Values)
		}
		fmt.Fprintf(&out, "  %s, %q: %s, up to %d\n    %d calls a year, with a notice of at least %s, and a poll of at least %s\n",
			o.ID, o.Title, electorate, o.MaxMembers, o.CallsAYear, formatLength(o.LeastNoticeSeconds), formatLength(o.ShortestPollSeconds))
		if o.Classes {
			out.WriteString("    Its officer may give classes weights and ballot boxes of their own.\n")
		}
		if o.Meetings {
			out.WriteString("    It may hold meetings, whose chair puts and closes each vote at any moment.\n")
		}
		if o.Omission {
			out.WriteString("    Their chair may leave out one mixer, so SECRECY IN A MEETING NEEDS TWO HONEST MIXERS.\n")
		}
		if o.Confirm {
			out.WriteString("    Every group's operator must confirm each call.\n")
		}
	}
	m := c.Sample()
	fmt.Fprintf(&out, "\nAt most %d elections are under way at once. OPENING ONE NEEDS EVERY GROUP. Registrars erase a roll %s after its result.\n\n%s\n",
		c.MaxElections, formatLength(c.KeepRollsSeconds), Trust(&m))
	_, err := io.WriteString(w, out.String())
	return err
}
