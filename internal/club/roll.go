package club

import (
	"context"
	"errors"
	"fmt"
	"time"

	"hustings/internal/party/officer"
	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/importing"
	"hustings/internal/party/registrar/members"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
)

// readMembers reads the member list, and fits it to the election's classes.
func (c *club) readMembers(m *election.Manifest, reading members.Options) (*members.List, error) {
	reading.Constituencies = m.ConstituencyColumns
	list, err := members.ReadFile(c.MembersFile, reading)
	if err != nil {
		return nil, err
	}
	return c.fitMembers(list, m, reading)
}

// readFirstMembers is readMembers for a new election, whose classes may follow from the list.
func (c *club) readFirstMembers(draft *officer.Draft) (*members.List, error) {
	reading := c.Reading
	reading.Constituencies = draft.Manifest.ConstituencyColumns
	list, err := members.ReadFile(c.MembersFile, reading)
	if err != nil {
		return nil, err
	}
	if reading.Constituencies != nil {
		if err := list.Refusal(reading.Lenient); err != nil {
			return nil, fmt.Errorf("%s: %w", c.MembersFile, err)
		}
		if !list.Has(members.Class) {
			return nil, fmt.Errorf("%s needs the columns that choose constituencies: %q", c.MembersFile, reading.Constituencies)
		}
		census := draft.NewCensus(c.MembersFile)
		err := list.InFileOrder(func(m members.Listed) error {
			census.Add(m.Line, members.ConstituenciesOf(m.Class()))
			return nil
		})
		if err != nil {
			return nil, err
		}
		if err := census.MakeClasses(); err != nil {
			return nil, err
		}
	}
	return c.fitMembers(list, &draft.Manifest, reading)
}

func (c *club) fitMembers(list *members.List, m *election.Manifest, reading members.Options) (*members.List, error) {
	err := importing.FitClasses(list, m, true)
	if !reading.Lenient || list.Partial || list.Len() == 0 || list.Questions != nil {
		err = errors.Join(list.Refusal(reading.Lenient), err)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", c.MembersFile, err)
	}
	return list, nil
}

// rereadMembers reads the list with the answers that the book has. Only with mayAsk does it ask further questions.
func (c *club) rereadMembers(mayAsk bool) (*members.List, error) {
	reading := c.Reading
	err := c.withBook(func(book *registrar.Book) (err error) {
		if book.Len() > 0 {
			reading.Answers, err = importing.New(book).Answers()
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	reading.Ask = nil
	if mayAsk && c.Reading.Ask != nil {
		reading.Ask = func(q members.Question) (members.Answer, error) {
			var a members.Answer
			if err := inTime(func() (err error) { a, err = c.Reading.Ask(q); return err }); err != nil {
				return members.Answer{}, errors.Join(members.Questions{q}, err)
			}
			return a, nil
		}
	}
	return c.readMembers(&c.e.Manifest, reading)
}

// describe says, once in each start, how the member list was read and what is doubtful in it.
func (c *club) describe(list *members.List) {
	c.described.Do(func() {
		for _, problem := range list.Problems.Grouped() {
			c.Say("skipped: %s", problem)
		}
		c.Say("%s", list.Describe(len(list.Warnings)))
	})
}

// updateRoll makes the roll equal to the member list, and finishes any change that was begun before.
// Once the opening is approved, a bad list must not keep the poll from running.
func (c *club) updateRoll(ctx context.Context, phase election.Phase) error {
	if phase > election.Voting || phase != election.Setup && !c.e.Rules().TakesVotes {
		return nil
	}
	if phase == election.Setup {
		return c.enrol(ctx, phase)
	}
	if unread := c.enrol(ctx, phase); unread != nil {
		c.Say("warning: the roll does not follow %s: %v", c.MembersFile, unread)
	}
	if unfinished := c.finishChanges(ctx); unfinished != nil {
		c.Say("warning: changes that were imported are not on the roll, so some members have no code: %v", unfinished)
	}
	return nil
}

func (c *club) enrol(ctx context.Context, phase election.Phase) error {
	list, err := c.rereadMembers(true)
	if err != nil {
		return err
	}
	defer list.Drop()
	return c.withBook(func(book *registrar.Book) error {
		c.describe(list)
		o := importing.ImportOptions{SkipProblems: c.Reading.Lenient}
		o.Show = c.confirmer().Show
		if book.Len() > 0 {
			o.Confirmer = c.confirmer()
		}
		if c.wasPaused {
			o.Papers = importing.AskAboutPapers
		}
		d, err := importing.New(book).Import(ctx, list, o)
		if err != nil || phase != election.Setup && !d.Changes() {
			return err
		}
		return c.publish(ctx, book)
	})
}

// confirmer shows how a later list differs, and asks before it changes the roll.
func (c *club) confirmer() importing.Confirmer {
	return importing.Confirmer{
		Show: func(d *importing.Difference) {
			for line := range d.Lines() {
				c.Say("%s", record.Printable(line))
			}
		},
		Decide: func(decisions []importing.Decision) error {
			return inTime(func() error { return c.Decide(decisions) })
		},
		Approve: func(d *importing.Difference) error {
			if !d.Changes() {
				return nil
			}
			return inTime(func() error { return c.Confirm("Change the roll?") })
		},
	}
}

// finishChanges puts on the board what the book has and the roll lacks, as after 'hustings roll import' or a kill in the middle of enrol.
func (c *club) finishChanges(ctx context.Context) error {
	return c.withBook(func(book *registrar.Book) error {
		status, err := book.Status(ctx)
		unpublished, owed := status.Members[registrar.Unpublished], status.Owed-status.Overtaken
		if err != nil || unpublished+owed == 0 {
			return err
		}
		c.Say("Members who were imported, and are not yet on the roll: %d. Strikes and replacements that are not yet made: %d.", unpublished, owed)
		if err := inTime(func() error { return c.Confirm("Make these changes?") }); err != nil {
			return err
		}
		return c.publish(ctx, book)
	})
}

func (c *club) publish(ctx context.Context, book *registrar.Book) error {
	err := ChangeRoll(ctx, book, c.ids[election.Officer], c.Say)
	if err != nil {
		return err
	}
	status, err := book.Status(ctx)
	if status.Overtaken > 0 {
		c.Say("warning: %d of the members used their code just before it was to stop working, so no new code goes out. Stop this, and give the same command again to decide.", status.Overtaken)
	}
	return err
}

// answerTime is how long a restart waits for an answer. The codes and the result wait behind it, and nobody may be at the terminal.
const answerTime = 5 * time.Minute

// inTime gives a question up to answerTime.
func inTime(ask func() error) error {
	answer := make(chan error, 1)
	go func() { answer <- ask() }()
	select {
	case err := <-answer:
		return err
	case <-time.After(answerTime):
		return errors.New("nobody answered: give --yes to change the roll unasked")
	}
}

// compareMembers warns if the member list differs from the roll.
func (c *club) compareMembers(ctx context.Context) {
	var d *importing.Difference
	list, err := c.rereadMembers(false)
	if err == nil {
		defer list.Drop()
		err = c.withBook(func(book *registrar.Book) (err error) {
			d, err = importing.New(book).Import(ctx, list, importing.ImportOptions{SkipProblems: c.Reading.Lenient, DryRun: true})
			return err
		})
	}
	switch {
	case err != nil:
		c.Say("warning: %s cannot be compared with the roll, which stays as it was: %v", c.MembersFile, err)
	case d.Changes():
		c.Say("warning: %s differs from the roll, and that has no effect: %d new, %d changed and %d missing. "+
			"To make the roll follow the list, stop this and give the same command again.", c.MembersFile, d.Added+d.Readmit, d.Changed, d.Strike+d.Claimed)
	}
}
