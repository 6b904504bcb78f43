package chairpage

import (
	"errors"
	"fmt"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"hustings/internal/party/officer"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
)

// A question is a contest as the chair's form has it.
type question struct {
	Rule       count.Rule `json:"rule" toml:"rule"`
	Title      string     `json:"title" toml:"title"`
	Text       string     `json:"text,omitempty" toml:"text"`
	Majority   string     `json:"majority,omitempty" toml:"majority,omitempty"`
	Quorum     string     `json:"quorum,omitempty" toml:"quorum,omitempty"`
	Seats      int        `json:"seats,omitempty" toml:"seats"`
	Candidates []string   `json:"candidates,omitempty" toml:"-"`
	Classes    *[]string  `json:"classes,omitempty" toml:"classes"`
}

func questionOf(c election.Contest) question {
	q := question{Rule: c.Rule, Title: c.Title, Text: c.Text, Majority: string(c.Majority), Quorum: string(c.Quorum), Seats: c.Seats}
	if c.Rule != count.Motion {
		q.Candidates = c.OptionNames()
	}
	if c.Classes != nil {
		q.Classes = &c.Classes
	}
	return q
}

// pasted takes out what a word processor puts into a copied text, and a ballot cannot have.
var pasted = strings.NewReplacer("\t", " ", "\v", "\n", "\r", "")

// contestsOf writes the questions as an election file would have them, so that they meet the same checks.
func contestsOf(questions []question, meeting *election.Manifest) ([]election.Contest, error) {
	type contest struct {
		ID string `toml:"id"`
		question
		// A lot would settle a tie before the hall could hold a run-off.
		DeclareTies bool                `toml:"declare_ties"`
		Candidates  []map[string]string `toml:"candidate,omitempty"`
	}
	var contests []contest
	for i, q := range questions {
		q.Majority, q.Quorum = strings.TrimSpace(q.Majority), strings.TrimSpace(q.Quorum)
		q.Title, q.Text = pasted.Replace(q.Title), pasted.Replace(q.Text)
		c := contest{ID: fmt.Sprint("question-", i+1), question: q, DeclareTies: q.Rule != count.Motion}
		for _, name := range q.Candidates {
			c.Candidates = append(c.Candidates, map[string]string{"name": pasted.Replace(name)})
		}
		contests = append(contests, c)
	}
	text, err := toml.Marshal(map[string]any{"contest": contests})
	if err != nil {
		return nil, err
	}
	parsed, err := officer.ParseRound("the vote", text, meeting)
	return parsed, withoutLines(err)
}

// withoutLines leaves out where each mistake is, since the chair has not seen the text.
func withoutLines(err error) error {
	if joined, ok := err.(interface{ Unwrap() []error }); ok {
		var errs []error
		for _, each := range joined.Unwrap() {
			errs = append(errs, withoutLines(each))
		}
		return errors.Join(errs...)
	}
	if mistake, ok := errors.AsType[officer.Mistake](err); ok {
		return mistake.Err
	}
	return err
}
