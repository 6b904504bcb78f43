package officer

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/transport/addressbook"
)

// Preview is an election as people check it before they agree to it.
type Preview struct {
	Manifest election.Manifest
	// Network may be nil.
	Network *addressbook.Network
	// Zone gives the local times.
	Zone *time.Location
	// Language, if set, chooses a translation of the ballot.
	Language string
	// Brief leaves out the candidates' statements, the constituencies' contests, and the parties' keys and addresses.
	Brief bool
	// Members holds the number in each class, if that is known.
	Members []int
}

// Write shows the times, the ballot, the parties and the trust placed in them.
func (p Preview) Write(w io.Writer) error {
	m := &p.Manifest
	languages := slices.Sorted(maps.Keys(m.Translations))
	if p.Language != "" && p.Language != m.Language && !slices.Contains(languages, p.Language) {
		return fmt.Errorf("the election is in %v, not in %.40q", append(languages, m.Language), p.Language)
	}
	e, err := election.SortIntoBoxes(m)
	if err != nil {
		return err
	}
	out := bufio.NewWriter(w) // It keeps its first error for Flush.
	fmt.Fprintf(out, "%s\n\n", p.translate(m.Title))
	if m.Suite != election.Production {
		fmt.Fprintf(out, "INSECURE: anyone can break the suite %s.\n\n", m.Suite)
	}
	if m.IsMeeting() {
		p.writeMeeting(out)
	} else {
		p.writeTimes(out)
	}
	p.writeSeal(out)
	if len(languages) > 0 {
		fmt.Fprintf(out, "Written in %s, with translations into %s.\n", m.Language, strings.Join(languages, ", "))
	}
	p.writePresentation(out)
	p.writeCodePages(out)
	p.writeClasses(out, e)
	for _, c := range m.Contests {
		if c.Constituency == "" || !p.Brief {
			p.writeContest(out, c)
		}
	}
	if err := p.writeMachines(out); err != nil {
		return err
	}
	if !p.Brief {
		p.writeParties(out)
	}
	p.writeTrust(out)
	return out.Flush()
}

func (p Preview) writeTimes(out io.Writer) {
	m := &p.Manifest
	fmt.Fprintf(out, "Opens   %s\nCloses  %s\n", FormatTime(m.Opens, p.Zone), FormatTime(m.Closes, p.Zone))
	if m.GraceSeconds == 0 {
		fmt.Fprintf(out, "Length  %s, with NO GRACE PERIOD: the poll closes on members who have started, and even in an outage\n", formatLength(m.Closes-m.Opens))
	} else {
		fmt.Fprintf(out, "Length  %s, then %s for those who have started to finish\n", formatLength(m.Closes-m.Opens), formatLength(m.GraceSeconds))
	}
	if m.ClosesByHand {
		fmt.Fprintln(out, "The officer can extend the poll, and can also END IT EARLY.")
	} else {
		fmt.Fprintln(out, "The officer can extend the poll, but cannot end it early.")
	}
	if limit := m.EndLimit(); limit != 0 {
		fmt.Fprintf(out, "If an outage holds the poll open for %s past its closing time, the replicas end it without the officer.\n", formatLength(limit))
	}
}

func (p Preview) translate(text string) string {
	return cmp.Or(p.Manifest.Translations[p.Language][text], text)
}

func (p Preview) writeClasses(out io.Writer, e *election.Election) {
	if len(e.ClassList) == 0 {
		return
	}
	if len(e.ConstituencyColumns) > 0 {
		open := slices.DeleteFunc(slices.Clone(e.ClassList), func(c election.ClassSpec) bool { return !c.OpenVotes })
		fmt.Fprintf(out, "\n== Constituencies\nConstituencies with a contest: %d. Members are placed by their %s, in %d classes.\n",
			len(e.Constituencies()), strings.Join(e.ConstituencyColumns, " and "), len(e.ClassList))
		if len(open) > 0 {
			fmt.Fprintf(out, "Classes whose votes MAY NOT BE SECRET, and whose ballots say so: %d.\n", len(open))
		}
		if p.Brief {
			return
		}
	}
	fmt.Fprintln(out, "\n== Classes of member")
	for _, class := range e.Classes {
		var ids []string
		for _, i := range class.Contests {
			ids = append(ids, e.Contests[i].ID)
		}
		fmt.Fprintf(out, "%s (%s): %s each, in %s\n", p.translate(class.Title), class.ID, count.Plural(class.Weight, "vote"),
			cmp.Or(strings.Join(ids, ", "), "the votes to which the chair admits them"))
		for _, cells := range class.ListedAs {
			fmt.Fprintf(out, "  Listed as %q.\n", cells)
		}
		if p.Members != nil {
			fmt.Fprintf(out, "  Members: %d.\n", p.Members[class.Index])
		}
		if class.OpenVotes {
			fmt.Fprintln(out, "  Their votes MAY NOT BE SECRET, and their ballots say so.")
		}
	}
}

func (p Preview) writeContest(out io.Writer, c election.Contest) {
	paragraph := func(indent, text string) {
		for line := range strings.Lines(p.translate(text)) {
			fmt.Fprintln(out, indent+strings.TrimSuffix(line, "\n"))
		}
	}
	fmt.Fprintf(out, "\n== %s (%s)\n", p.translate(c.Title), c.ID)
	paragraph("", c.Text)
	if len(c.Classes) > 0 && c.Constituency == "" {
		fmt.Fprintf(out, "Only for: %s.\n", strings.Join(c.Classes, ", "))
	}
	prize := "seat"
	if c.Question {
		prize = "winning answer"
	}
	switch c.Rule {
	case count.Motion:
		fmt.Fprintln(out, count.MotionRule(c.Majority, c.Quorum, c.ChairDecides))
		fmt.Fprintln(out, "Mark one.\n  [ ]", strings.Join(c.OptionNames(), "\n  [ ] "))
	case count.Approval:
		fmt.Fprintf(out, "%s. Mark %s.\n", count.Plural(c.Seats, prize), c.Counting().MarksRule(0))
	default:
		fmt.Fprintf(out, "%s, by %s. Rank %s.\n", count.Plural(c.Seats, prize), c.Rule.Title(), c.Counting().MarksRule(0))
	}
	for _, rule := range c.OwnRules(p.Manifest.Contests, p.Manifest.Rules().OlderCount) {
		fmt.Fprintln(out, rule)
	}
	p.writeLinks(out, c)
	if unfilled := c.Seats - len(c.Candidates); unfilled > 0 && !c.Reopen {
		fmt.Fprintf(out, "There are FEWER CANDIDATES THAN SEATS: all will be elected, and %s will stay unfilled.\n", count.Plural(unfilled, "seat"))
	}
	if c.Shuffle {
		fmt.Fprintln(out, "Each voter sees the candidates in an order of their own.")
	}
	for i, candidate := range c.Candidates {
		fmt.Fprintf(out, "  [ ] %d. %s\n", i+1, p.translate(candidate.Name))
		if !p.Brief {
			paragraph("         ", candidate.Statement)
		}
	}
	if c.Reopen {
		fmt.Fprintf(out, "  [ ] %d. %s\n", len(c.Candidates)+1, count.ReopenName)
	}
}

// writeLinks lists who stands in each linked contest too, so that a name which is spelt in two ways shows.
func (p Preview) writeLinks(out io.Writer, c election.Contest) {
	for _, other := range c.Linked(p.Manifest.Contests) {
		both := election.InOrderOf(c.ToCount(nil).Names, other.ToCount(nil).Names)
		fmt.Fprintf(out, "Also standing in %s, by exactly the same name: %s.\n", other.ID, cmp.Or(strings.Join(both, "; "), "NOBODY"))
	}
}

func (p Preview) writeParties(out io.Writer) {
	var lines []string
	for who, card := range p.Manifest.Parties() {
		address, key := p.address(who), election.Hash(card.SigningKey).String()
		if card.SigningKey == (election.PublicKey{}) {
			key = "(to be invited)"
		}
		if card.Name != "" {
			line := fmt.Sprintf("%-13s%-16.16s  %s  %s", who, key, card.Name, strings.TrimSpace(address.Public+"  "+address.Peer))
			lines = append(lines, strings.TrimSpace(line))
		}
	}
	if lines == nil {
		return
	}
	fmt.Fprintf(out, "\n== Parties, with the start of each key\n%s\n", strings.Join(lines, "\n"))
}

// writeTrust says as much as is known before all the parties are.
func (p Preview) writeTrust(out io.Writer) {
	if m := &p.Manifest; len(m.Registrars) > 0 && len(m.Replicas) > 0 && len(m.Issuers) > 0 && len(m.Mixers) > 0 {
		if len(m.Intakes) > 0 {
			fmt.Fprintf(out, "\n== Who would have to collude\n%s", Collusion(m))
		}
		fmt.Fprintf(out, "\n== Trust\n%s", Trust(m))
	} else if len(m.PageAddresses) > 0 {
		fmt.Fprintf(out, "\n== Trust\n%s", trustInHosts)
	} else {
		return
	}
	p.writeHosts(out)
}

const trustInHosts = "Whoever serves a member the voting page can read and change that member's vote.\n"

// writeHosts lists those from whom members get the voting page.
func (p Preview) writeHosts(out io.Writer) {
	m := &p.Manifest
	hosts := m.PageAddresses
	if len(hosts) == 0 {
		for who, card := range m.Parties() {
			if who.Role == m.HostRole() && m.ServesMembers(who) {
				hosts = append(hosts, strings.TrimSpace(fmt.Sprintf("%s  %s  %s", who, card.Name, p.address(who).Public)))
			}
		}
	}
	fmt.Fprintf(out, "Members get the page from:\n  %s\n", strings.Join(hosts, "\n  "))
	if len(hosts) == 1 {
		fmt.Fprintln(out, "With one host, letters have no spare link, and none of their links to vote works while it is down.")
	}
}

func (p Preview) address(of election.Party) addressbook.Address {
	if p.Network == nil {
		return addressbook.Address{}
	}
	return p.Network.Nodes[of]
}

// Trust says in plain words whom an election relies on, and for what.
func Trust(m *election.Manifest) string {
	all := func(n int, noun string) string {
		if n == 1 {
			return "the one " + noun
		}
		if n == 2 {
			return "both " + noun + "s together"
		}
		return fmt.Sprintf("all %d %ss together", n, noun)
	}
	var b strings.Builder
	fmt.Fprintf(&b, "Voting needs %d of %s, %d of %s and one intake node to be up.\n",
		m.ReceiptQuorum, count.Plural(len(m.Replicas), "replica"), m.IssuerThreshold, count.Plural(len(m.Issuers), "issuer"))
	b.WriteString(describeQuorum(m))
	fmt.Fprintf(&b, "It takes %s to vote for members who do not, and %s to forge credentials.\n",
		all(len(m.Registrars), "registrar"), count.Plural(m.IssuerThreshold, "issuer"))
	fmt.Fprintf(&b, "It takes %s to open ballots that have not been shuffled:\n  %s.\n", all(len(m.Mixers), "mixer"), names(m.Mixers))
	if m.FewestMixers() < len(m.Mixers) {
		fmt.Fprintf(&b, "In a vote that leaves one of them out, it takes only the other %d.\n", m.FewestMixers())
	}
	if len(m.Custodians) == 0 {
		b.WriteString("There are no custodians: a mixer can see the result and refuse to count. If it does, or loses its key and its backup, there is no result.\n")
	} else {
		fmt.Fprintf(&b, "There are custodians, so the count can go on without a mixer. In return, any %d of those mixers\n"+
			"together with any %d of these custodians could also open the ballots:\n  %s.\n",
			m.HolderThreshold(election.Mixer), m.HolderThreshold(election.Custodian), names(m.Custodians))
	}
	b.WriteString(trustInSides(m))
	b.WriteString(trustInHosts)
	return b.String()
}

func names(cards []election.Card) string {
	var quoted []string
	for _, card := range cards {
		quoted = append(quoted, `"`+card.Name+`"`)
	}
	return strings.Join(quoted, ", ")
}

// describeQuorum says when the board needs the mixers, and how many lying replicas it withstands.
func describeQuorum(m *election.Manifest) (text string) {
	if !m.Rules().Witnesses || len(m.Replicas) < 3 {
		return ""
	}
	q := record.NewQuorum(len(m.Replicas), m.ReceiptQuorum, len(m.Mixers))
	alone := q.VotersAlone(m.StrictQuorum())
	if alone > q.Signers {
		text = fmt.Sprintf("With fewer than %d replicas, it also needs %d of %s.\n", alone, q.Cosigners, count.Plural(q.Witnesses, "mixer"))
	}
	name := election.PlainQuorum
	if m.StrictQuorum() {
		name = "strict"
	}
	// Two quorums must share an honest replica, and most replicas must be honest.
	liars := min(alone+q.Signers-q.Replicas-1, (q.Replicas-1)/2)
	return text + fmt.Sprintf("The board's quorum is %s: it keeps one log if at most %s of %d should lie.\n", name, count.Plural(liars, "replica"), q.Replicas)
}
