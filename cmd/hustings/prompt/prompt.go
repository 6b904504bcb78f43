// Package prompt is the dialogue with a voter at a terminal. It sends nothing.
package prompt

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"hustings/internal/protocol/election"
	"hustings/voter"
)

// ErrLeft means that the voter quit, or that the input ended, before an answer.
var ErrLeft = errors.New("stopped before anything was sent")

// errNoInput is the ErrLeft of an input that ended cleanly.
var errNoInput = fmt.Errorf("%w", ErrLeft)

// Dialogue asks one voter questions.
type Dialogue struct {
	e    *voter.Election
	read func() (string, error)
	out  io.Writer
}

// New returns a dialogue that reads answers from in until ctx ends.
func New(ctx context.Context, e *voter.Election, in io.Reader, out io.Writer) *Dialogue {
	fmt.Fprintf(out, "%s\nElection reference: %s\n", e.Title, e.Fingerprint())
	lines := Lines(in)
	return &Dialogue{e: e, read: func() (string, error) { return lines(ctx) }, out: out}
}

// Lines returns a function that reads the next line that a person types, without keeping the
// program from an interrupt, at which its error is ErrLeft. It must not be called again after an error.
func Lines(in io.Reader) func(context.Context) (string, error) {
	lines := bufio.NewScanner(in)
	return func(ctx context.Context) (string, error) {
		scanned := make(chan bool, 1)
		go func() { scanned <- lines.Scan() }()
		select {
		case ok := <-scanned:
			if !ok {
				return "", cmp.Or(lines.Err(), errNoInput)
			}
			return strings.TrimSpace(lines.Text()), nil
		case <-ctx.Done():
			return "", ErrLeft
		}
	}
}

// ask repeats a question until accept takes the answer.
func (d *Dialogue) ask(question string, accept func(answer string) error) error {
	for {
		fmt.Fprintf(d.out, "%s: ", question)
		answer, err := d.read()
		if err != nil {
			fmt.Fprintln(d.out)
			return err
		}
		if err = accept(answer); err == nil || errors.Is(err, ErrLeft) {
			return err
		}
		fmt.Fprintf(d.out, "  %v\n", err)
	}
}

// confirm is ask, for a question that --yes would have saved.
func (d *Dialogue) confirm(question string, accept func(answer string) error) error {
	err := d.ask(question, accept)
	if errors.Is(err, errNoInput) {
		return fmt.Errorf("%w, since nobody answered: a script gives --yes", err)
	}
	return err
}

// Codes reads the given voting codes, and asks for any that are missing.
func (d *Dialogue) Codes(given []string) (codes []voter.Code, err error) {
	accept := func(typed string) error {
		code, err := d.e.ParseCode(typed)
		if err != nil {
			return err
		}
		if hasCodeFrom(codes, code.Registrar) {
			return fmt.Errorf("you have already given the code from %s", d.e.Registrars[code.Registrar].Name)
		}
		codes = append(codes, code)
		return nil
	}
	for i, typed := range given {
		if err := accept(typed); err != nil {
			return nil, fmt.Errorf("code %d: %w", i+1, err)
		}
	}
	for len(codes) < len(d.e.Registrars) {
		question := fmt.Sprintf("Voting code %d of %d", len(codes)+1, len(d.e.Registrars))
		if err := d.ask(question, accept); err != nil {
			return nil, fmt.Errorf("%w: you need your code from %s", err, d.missing(codes))
		}
	}
	return codes, nil
}

// missing names the registrars from whom codes has none.
func (d *Dialogue) missing(codes []voter.Code) string {
	var names []string
	for i, registrar := range d.e.Registrars {
		if !hasCodeFrom(codes, i) {
			names = append(names, registrar.Name)
		}
	}
	return strings.Join(names, ", and from ")
}

func hasCodeFrom(codes []voter.Code, registrar int) bool {
	return slices.ContainsFunc(codes, func(c voter.Code) bool { return c.Registrar == registrar })
}

// Marks reads marks given as CONTEST=CHOICES, and leaves other contests blank.
// If none is given, it asks about every contest of the paper.
func (d *Dialogue) Marks(p Paper, given []string) (voter.Marks, error) {
	p.printNotes(d.out)
	if len(given) == 0 {
		return d.askMarks(p)
	}
	var ids []string
	for _, i := range p.Class.Contests {
		ids = append(ids, p.Contests[i].ID)
	}
	marks, seen := make(voter.Marks, len(p.Contests)), map[int]bool{}
	for _, text := range given {
		id, choices, ok := strings.Cut(text, "=")
		at := slices.Index(ids, id)
		if !ok || at < 0 {
			return nil, fmt.Errorf("%.40q is not CONTEST=CHOICES for one of the contests: %s. You have a vote in no other", text, strings.Join(ids, ", "))
		}
		i := p.Class.Contests[at]
		if seen[i] {
			return nil, fmt.Errorf("contest %s is marked twice: give all its choices together, apart by commas", id)
		}
		seen[i] = true
		var err error
		if marks[i], err = p.parseMarks(i, choices); err != nil {
			return nil, fmt.Errorf("contest %s: %w", id, err)
		}
	}
	return marks, nil
}

func (d *Dialogue) askMarks(p Paper) (voter.Marks, error) {
	marks := make(voter.Marks, len(p.Contests))
	for _, i := range p.Class.Contests {
		p.printContest(d.out, i)
		err := d.ask(question(p.Contests[i], len(p.Withdrawn[i]))+", or nothing to leave it blank", func(answer string) (err error) {
			marks[i], err = p.parseMarks(i, answer)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return marks, nil
}

func question(contest election.Contest, withdrawn int) string {
	marks := contest.Counting().MarksRule(withdrawn)
	switch {
	case contest.Counting().MaxMarks() == 1:
		return "Type one number"
	case contest.Rule.Ranked():
		return fmt.Sprintf("Type numbers, %s, your first choice first", marks)
	default:
		return fmt.Sprintf("Type %s numbers", marks)
	}
}

// Review shows the marks, and returns ErrLeft unless the voter says to cast them.
func (d *Dialogue) Review(p Paper, marks voter.Marks) error {
	fmt.Fprintln(d.out, "\nYour ballot, not yet cast:")
	p.PrintMarks(d.out, marks)
	return d.confirm(`Type "cast" to cast it, or "quit"`, func(answer string) error {
		switch strings.ToLower(answer) {
		case "cast":
			return nil
		case "quit":
			return ErrLeft
		}
		return errors.New("that is neither of the two")
	})
}
