package desk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"hustings/internal/party/officer"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
)

const changePatience, maxAwaited = time.Minute, 50

// An order is a change that an officer asks for. It is made only once Agreed repeats its effect.
type order struct {
	// Do is "extend", with Closes; "withdraw", with a contest's id and a candidate's number; "stop"; or "end".
	Do        string `json:"do"`
	Closes    string `json:"closes"`
	Contest   string `json:"contest"`
	Candidate int    `json:"candidate"`
	Agreed    string `json:"agreed"`
}

// A reply has a Question if the officer has yet to agree to the Effect.
type reply struct {
	Question string `json:"question,omitempty"`
	Effect   string `json:"effect"`
}

// A withdrawal is one that a person has ordered.
type withdrawal struct {
	Who       string `json:"who"`
	Name      string `json:"name"`
	Contest   string `json:"contest"`
	Candidate int    `json:"candidate"`
}

func (o order) prepare(ctx context.Context, id *node.Identity) (officer.Change, error) {
	switch o.Do {
	case "extend":
		closes, err := officer.ParseTime(o.Closes)
		if err != nil {
			return officer.Change{}, err
		}
		return officer.Extension(ctx, id, closes, true) // Its question says how much it adds.
	case "withdraw":
		at, err := officer.FindCandidate(id.Election, o.Contest, o.Candidate)
		if err != nil {
			return officer.Change{}, err
		}
		return officer.Withdrawal(ctx, id, at)
	case "stop":
		thin, err := officer.StopQuestion(ctx, id)
		question := strings.TrimSpace("Members who have not begun can then no longer vote, and the poll cannot be opened again.\n" + thin)
		return officer.Change{Entry: &election.Stop{}, Effect: officer.AfterStop(id.Election), Question: question}, err
	case "end":
		return officer.Ending(ctx, id)
	}
	return officer.Change{}, fmt.Errorf("a desk cannot %.20q", o.Do)
}

func (c *call) change(ctx context.Context, p person, o order) (reply, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, changePatience, errors.New("the election's servers did not answer in time: see below whether the change was made, and otherwise try again"))
	defer cancel()
	id, err := c.identity(ctx)
	if err != nil {
		return reply{}, err
	}
	change, err := o.prepare(ctx, id)
	if o.Do == "stop" || o.Do == "end" {
		for _, w := range c.read().Awaited {
			change.Question = fmt.Sprintf("%s is not withdrawn yet, since a registrar has not agreed, and can still be elected.\n", w.Name) + change.Question
		}
	}
	switch {
	case err != nil || change.Entry == nil:
		return reply{Effect: change.Effect}, err
	case change.Question != "" && o.Agreed != change.Effect:
		return reply{change.Question, change.Effect}, nil
	}
	defer c.changed.Raise()
	if o.Do == "stop" {
		err = officer.Stop(ctx, id)
	} else {
		err = c.make(ctx, id, change)
	}
	if x, ok := change.Entry.(*election.Withdraw); ok && lacksConsent(err) {
		return c.await(p, withdrawal{p.Name, c.Election.Contests[x.Contest].Candidates[x.Candidate-1].Name, o.Contest, o.Candidate})
	} else if err != nil {
		return reply{}, err
	}
	deeds := map[string]string{"stop": "Stopped the poll.", "end": "Ended the poll in an outage."}
	if err := c.record(p, cmp.Or(deeds[o.Do], change.Effect)); err != nil {
		change.Effect += fmt.Sprintf(" That is done, but the desk could not note it below: %v.", err)
	}
	return reply{Effect: change.Effect}, nil
}

func (c *call) make(ctx context.Context, id *node.Identity, change officer.Change) error {
	if c.desk.Consent != nil && change.Hash != (election.Hash{}) {
		if err := c.desk.Consent(ctx, c.Called, change); err != nil {
			return err
		}
	}
	return change.Make(ctx, id)
}

func lacksConsent(err error) bool {
	refusal, ok := errors.AsType[*election.Refusal](err)
	return ok && refusal.Reason == election.OutOfOrder
}

// await keeps a withdrawal for tend.
func (c *call) await(p person, w withdrawal) (reply, error) {
	said := reply{Effect: fmt.Sprintf("%s will be withdrawn as soon as every registrar has agreed.", w.Name)}
	switch awaited := c.read().Awaited; {
	case slices.ContainsFunc(awaited, w.isSame):
		return said, nil
	case len(awaited) >= maxAwaited:
		return reply{}, fmt.Errorf("%d withdrawals already wait for the registrars", maxAwaited)
	}
	if err := c.note(func(n *notes) { n.Awaited = append(slices.Clip(n.Awaited), w) }); err != nil {
		return reply{}, err
	}
	return said, c.record(p, fmt.Sprintf("Asked the registrars to agree that %s is withdrawn.", w.Name))
}

func (w withdrawal) isSame(other withdrawal) bool {
	return w.Contest == other.Contest && w.Candidate == other.Candidate
}

// retryWithdrawals makes those to which the registrars have since agreed.
func (c *call) retryWithdrawals(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, changePatience)
	defer cancel()
	id, err := c.identity(ctx)
	if err != nil {
		return err
	}
	for _, w := range c.read().Awaited {
		change, err := order{Do: "withdraw", Contest: w.Contest, Candidate: w.Candidate}.prepare(ctx, id)
		if err == nil {
			err = c.make(ctx, id, change)
		}
		if lacksConsent(err) {
			continue
		} else if refusal, ok := errors.AsType[*election.Refusal](err); ok {
			change.Effect = fmt.Sprintf("%s could not be withdrawn: %v", w.Name, refusal)
		} else if err != nil {
			return err
		}
		if err := c.record(person{Name: w.Who}, change.Effect); err != nil {
			return err
		}
		if err := c.note(func(n *notes) { n.Awaited = slices.DeleteFunc(slices.Clone(n.Awaited), w.isSame) }); err != nil {
			return err
		}
	}
	return nil
}

// A standing is a contest's candidates who have not been withdrawn.
type standing struct {
	ID         string         `json:"id"`
	Title      string         `json:"title"`
	Candidates map[int]string `json:"candidates"`
}

func (c *call) candidates(ctx context.Context, _ person, _ struct{}) (contests []standing, err error) {
	ctx, cancel := context.WithTimeout(ctx, changePatience)
	defer cancel()
	id, err := c.identity(ctx)
	if err != nil {
		return nil, err
	}
	wording, err := id.Board.Wording(ctx, "")
	if err != nil {
		return nil, err
	}
	for i, contest := range wording.Contests {
		s := standing{contest.ID, contest.Title, map[int]string{}}
		for j, candidate := range contest.Candidates {
			if !slices.Contains(wording.Withdrawn[i], j+1) {
				s.Candidates[j+1] = candidate.Name
			}
		}
		if len(s.Candidates) > 0 {
			contests = append(contests, s)
		}
	}
	return contests, nil
}
