package letter

import (
	"cmp"
	_ "embed" // for the layout
	"html/template"
	"slices"

	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/server/site"
)

// This file adds to a letter what a member needs to vote by post. Every registrar sends a return code, and the first also the ballot paper and its envelopes.

//go:embed paper.tmpl
var paperLayout string

// AddBallotPaper makes the form's printed letters include the ballot paper, as some Withdraw and Correct entries have left it.
func (f *Form) AddBallotPaper(changes []election.Entry) {
	for _, text := range f.texts {
		text.ballot = f.e.Wording(changes, text.Tag)
	}
}

// A ballotPaper is the same for all members of a class who read one language.
type ballotPaper struct {
	Class    string
	Contests []paperContest
}

type paperContest struct {
	Title, Text string
	Ranked      bool
	// Least and Most bound the marks. Each is 0 if it need not be said.
	Least, Most int
	Options     []paperOption
}

type paperOption struct {
	Number    int
	Name      string
	Withdrawn bool
}

// ReturnAddress is where paper ballots go.
func (f *Form) ReturnAddress() string { return f.e.ReturnAddress }

// ReturnQR returns the return code as a QR code, for the desk's scanner.
func (l Letter) ReturnQR() (template.URL, error) { return l.QR(site.Link{URL: l.ReturnCode}) }

// BallotPaper returns nil unless this registrar sends it.
func (l Letter) BallotPaper() *ballotPaper {
	if l.ballot == nil {
		return nil
	}
	class := l.e.Classes[l.class]
	p := &ballotPaper{Class: cmp.Or(l.e.Translations[l.Tag][class.Title], class.Title)}
	for _, i := range class.Contests {
		p.Contests = append(p.Contests, l.paperContest(l.ballot.Contests[i], l.ballot.Withdrawn[i]))
	}
	return p
}

func (l Letter) paperContest(c election.Contest, withdrawn []int) paperContest {
	counting := c.Counting()
	printed := paperContest{Title: c.Title, Text: c.Text, Ranked: c.Rule.Ranked(), Least: counting.MinMarks(len(withdrawn))}
	if counting.MaxMarks() < counting.Options() {
		printed.Most = counting.MaxMarks()
	}
	for i, name := range c.OptionNames() {
		if c.Rule == count.Motion {
			name = l.Say([]string{"paper_for", "paper_against", "paper_abstain", "paper_chair"}[i])
		} else if i == len(c.Candidates) {
			name = l.Say("paper_reopen")
		}
		printed.Options = append(printed.Options, paperOption{i + 1, name, slices.Contains(withdrawn, i+1)})
	}
	return printed
}

// mailedReturnCode is for a member who gets their ballot paper from the first registrar, and only a mail from this one.
func (l Letter) mailedReturnCode() paragraph {
	if l.ReturnCode == "" || l.isFirst {
		return paragraph{}
	}
	return paragraph{Text: l.Say("paper_code"), Value: l.ReturnCode}
}
