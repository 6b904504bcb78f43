package officer

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
)

// Change is an entry that is ready for the officer's signature.
type Change struct {
	// Entry is nil if there is nothing to do.
	Entry election.Entry
	// Effect says what it does. Question, if not empty, is what to ask first.
	Effect, Question string
	// Hash names a withdrawal or correction in a registrar's consent.
	Hash election.Hash
}

func (c Change) asked() Change {
	c.Question = c.Effect + "\nThis is public, and stays on the record. Go on?"
	return c
}

// Make signs the change and puts it on the board.
func (c Change) Make(ctx context.Context, id *node.Identity) error {
	if c.Entry == nil {
		return nil
	}
	_, err := id.Board.Submit(ctx, id.Sign(c.Entry))
	if extension, ok := c.Entry.(*election.Extend); ok && err == nil {
		awaitIssuers(ctx, id, extension.Deadline)
	}
	return err
}

// Agree puts a registrar's consent to a withdrawal or correction on the board.
func (c Change) Agree(ctx context.Context, registrar *node.Identity) error {
	if !registrar.Election.Has(election.KindConsent) {
		return errors.New("this election began under an earlier version of the record, in which the officer makes such a change alone")
	}
	_, err := registrar.Board.Submit(ctx, registrar.Sign(&election.Consent{Registrar: registrar.Self.Index, Change: c.Hash}))
	return err
}

// ContestIndex finds a contest by its id.
func ContestIndex(contests []election.Contest, id string) (int, error) {
	var ids []string
	for _, c := range contests {
		ids = append(ids, c.ID)
	}
	if i := slices.Index(ids, id); i >= 0 {
		return i, nil
	}
	if len(ids) > election.MaxBallotContests {
		return 0, fmt.Errorf("there is no contest %.40q: 'hustings preview' gives each contest's id", id)
	}
	return 0, fmt.Errorf("there is no contest %.40q: the election has %s", id, strings.Join(ids, ", "))
}

// FindCandidate finds a candidate, counted from 1, in the contest with an id.
func FindCandidate(e *election.Election, contest string, candidate int) (election.Place, error) {
	i, err := ContestIndex(e.Contests, contest)
	switch {
	case err != nil:
	case len(e.Contests[i].Candidates) == 0:
		err = fmt.Errorf("contest %s is a motion, and has no candidates", contest)
	case candidate < 1 || candidate > len(e.Contests[i].Candidates):
		err = fmt.Errorf("contest %s has no candidate %d: they run from 1 to %d, as 'hustings preview' lists them", contest, candidate, len(e.Contests[i].Candidates))
	}
	return election.Place{Contest: i, Candidate: candidate}, err
}

// Withdrawal prepares to withdraw the candidate at a place.
func Withdrawal(ctx context.Context, id *node.Identity, at election.Place) (Change, error) {
	if err := id.Election.CheckTakesVotes(); err != nil {
		return Change{}, err
	}
	w, err := id.Board.Wording(ctx, "")
	if err != nil {
		return Change{}, err
	}
	contest, earlier := w.Contests[at.Contest], w.Withdrawn[at.Contest]
	c := Change{Effect: fmt.Sprintf("%s is withdrawn from: %s.", contest.Candidates[at.Candidate-1].Name, contest.Title)}
	if !slices.Contains(earlier, at.Candidate) {
		c.Entry = &election.Withdraw{Contest: at.Contest, Candidate: at.Candidate}
		c.Hash = id.Election.ChangeHash(c.Entry, nil)
		if left := len(contest.Candidates) - len(earlier) - 1; left < contest.Seats {
			c.Effect += fmt.Sprintf(" That leaves %s for %s.", count.Plural(left, "candidate"), count.Plural(contest.Seats, "seat"))
		}
		if err := contest.ToCount(append(slices.Clone(earlier), at.Candidate)).CheckReachable(); err != nil {
			c.Effect += fmt.Sprintf(" Then, %v. The count will meet the limits as nearly as it can.", err)
		}
	}
	return c.asked(), nil
}

// Correction prepares to replace the text at a place, in one translation or, with no
// language, in all of them.
func Correction(ctx context.Context, id *node.Identity, at election.Place, language, text string) (Change, error) {
	e := id.Election
	if err := e.CheckTakesVotes(); err != nil {
		return Change{}, err
	}
	earlier, err := id.Board.AllEntries(ctx, election.KindCorrect)
	if err != nil {
		return Change{}, err
	}
	if language == e.Language {
		language = ""
	}
	text = strings.TrimSpace(norm.NFC.String(strings.ReplaceAll(text, "\r\n", "\n")))
	x := &election.Correct{Number: len(earlier) + 1, Place: at, Language: language, Text: text}
	if refusal := e.CheckCorrection(x, earlier); refusal != nil {
		return Change{}, refusal
	}
	if err := checkLookalike(e, earlier, x); err != nil {
		return Change{}, err
	}
	was := replaced(e, earlier, x)
	if was == text {
		return Change{Effect: fmt.Sprintf("%s reads %q.", e.DescribePlace(at), text)}, nil
	}
	status, err := Status(ctx, id)
	if err != nil {
		return Change{}, err
	}
	if refusal := e.CheckRewording(x, status.Claims, status.Ballots); refusal != nil { // Before version 7, the log would take it.
		return Change{}, refusal
	}
	c := Change{Entry: x, Effect: fmt.Sprintf("%s is corrected from %q to %q.", e.DescribePlace(at), was, text), Hash: e.ChangeHash(x, earlier)}
	if language == "" && len(e.Translations) > 0 {
		c.Effect += " This replaces its translations too, until you correct each with --language."
	}
	shown, err := id.Board.Wording(ctx, language)
	if err != nil {
		return Change{}, err
	}
	warnings, err := checkLinkedName(e, shown, at, text)
	if err != nil {
		return Change{}, err
	}
	c.Effect += warnings
	return c.asked(), nil
}

// replaced returns a text that a correction changes, in its own language or else in a translation that it replaces too.
// If it changes none, that is its own text.
func replaced(e *election.Election, earlier []election.Entry, x *election.Correct) string {
	languages := []string{x.Language}
	if x.Language == "" {
		languages = append(languages, slices.Sorted(maps.Keys(e.Translations))...)
	}
	for _, language := range languages {
		corrections := e.Wording(append(slices.Clip(earlier), x), language).Corrections
		if was := corrections[len(corrections)-1].Was; was != x.Text {
			return was
		}
	}
	return x.Text
}

// Amendment prepares to make the changes to the roll that every registrar has asked for.
func Amendment(ctx context.Context, id *node.Identity) (Change, error) {
	if err := id.Election.CheckTakesVotes(); err != nil {
		return Change{}, err
	}
	listed, err := countListed(ctx, id)
	if err != nil {
		return Change{}, err
	}
	p, err := id.Board.Proposal(ctx)
	if err != nil {
		return Change{}, err
	}
	// The proposal is the later reading, so a list that comes in between is not taken for a dispute.
	disputed := ""
	if n := listed - p.Total() - p.Struck - p.Dropped; n > 0 {
		disputed = fmt.Sprintf(" The registrars disagree on the class of %s, who cannot vote until every registrar imports a list with the same class, and readmits them, unless that has been done. A registrar's 'hustings roll list --state struck' names them.", count.Plural(n, "member"))
	}
	if p.Added+p.Struck == 0 {
		return Change{Effect: fmt.Sprintf("The roll has %s, and no change to it has the agreement of every registrar.", count.Plural(p.Total(), "member")) + disputed}, nil
	}
	c := Change{Entry: p.Amend(), Effect: fmt.Sprintf("The roll gains %s and loses %d, so that it has %d.", count.Plural(p.Added, "member"), p.Struck, p.Total()) + disputed}
	if small := id.Election.CheckBoxSizes(p.Members); small != nil {
		c.Effect += fmt.Sprintf(" Beware: %v.", small)
	}
	return c.asked(), nil
}

// countListed counts the slots that every registrar has listed, less those struck on purpose. It is 0 where no class can be disputed.
func countListed(ctx context.Context, id *node.Identity) (int, error) {
	if len(id.Election.Classes) == 1 || len(id.Election.Registrars) == 1 {
		return 0, nil
	}
	entries, err := id.Board.AllEntries(ctx, election.KindRoll, election.KindStrike, election.KindAmend)
	lengths, struck := make([]int, len(id.Election.Registrars)), 0
	for _, entry := range entries {
		switch x := entry.(type) {
		case *election.Roll:
			lengths[x.Registrar] = x.First + x.Keys.Rows
		case *election.Strike:
			struck++
		case *election.Amend:
			struck += x.Struck
		}
	}
	return slices.Min(lengths) - struck, err
}
