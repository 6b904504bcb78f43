// Package prompt is the dialogue with a voter at a terminal. It sends nothing.
package prompt

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"

	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/voter"
)

// ErrLeft means that the voter quit, or that the input ended, before an answer.
var ErrLeft = errors.New("stopped before anything was sent")

// Booth asks one voter questions.
type Booth struct {
	e   *voter.Election
	in  *bufio.Scanner
	out io.Writer
	// interrupted ends a wait for the voter.
	interrupted <-chan struct{}
}

// New returns a booth that reads answers from in until ctx ends.
func New(ctx context.Context, e *voter.Election, in io.Reader, out io.Writer) *Booth {
	fmt.Fprintf(out, "%s\nElection fingerprint: %s\n", e.Title, e.Fingerprint())
	return &Booth{e, bufio.NewScanner(in), out, ctx.Done()}
}

// ask repeats a question until accept takes the answer.
func (b *Booth) ask(question string, accept func(answer string) error) error {
	for {
		fmt.Fprintf(b.out, "%s: ", question)
		scanned := make(chan bool, 1)
		go func() { scanned <- b.in.Scan() }()
		select {
		case <-b.interrupted:
			return ErrLeft
		case ok := <-scanned:
			if !ok {
				fmt.Fprintln(b.out)
				return ErrLeft
			}
		}
		err := accept(strings.TrimSpace(b.in.Text()))
		if err == nil || errors.Is(err, ErrLeft) {
			return err
		}
		fmt.Fprintf(b.out, "  %v\n", err)
	}
}

// Codes reads the given voting codes, and asks for any that are missing.
func (b *Booth) Codes(given []string) (codes []voter.Code, err error) {
	accept := func(typed string) error {
		code, err := b.e.ParseCode(typed)
		if err != nil {
			return err
		}
		if hasCodeFrom(codes, code.Registrar) {
			return fmt.Errorf("you have already given the code from %s", b.e.Registrars[code.Registrar].Name)
		}
		codes = append(codes, code)
		return nil
	}
	for i, typed := range given {
		if err := accept(typed); err != nil {
			return nil, fmt.Errorf("code %d: %w", i+1, err)
		}
	}
	for len(codes) < len(b.e.Registrars) {
		question := fmt.Sprintf("Voting code %d of %d", len(codes)+1, len(b.e.Registrars))
		if err := b.ask(question, accept); err != nil {
			return nil, fmt.Errorf("%w: you need your code from %s", err, b.missing(codes))
		}
	}
	return codes, nil
}

// missing names the registrars from whom codes has none.
func (b *Booth) missing(codes []voter.Code) string {
	var names []string
	for i, registrar := range b.e.Registrars {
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
// If none is given, it asks about every contest.
func (b *Booth) Marks(given []string) (voter.Marks, error) {
	if len(given) == 0 {
		return b.askMarks()
	}
	var ids []string
	for _, contest := range b.e.Contests {
		ids = append(ids, contest.ID)
	}
	marks, seen := make(voter.Marks, len(ids)), map[int]bool{}
	for _, text := range given {
		id, choices, ok := strings.Cut(text, "=")
		i := slices.Index(ids, id)
		if !ok || i < 0 {
			return nil, fmt.Errorf("%.40q is not CONTEST=CHOICES for one of the contests: %s", text, strings.Join(ids, ", "))
		}
		if seen[i] {
			return nil, fmt.Errorf("contest %s is marked twice: give all its choices together, apart by commas", id)
		}
		seen[i] = true
		var err error
		if marks[i], err = parseMarks(b.e.Contests[i], choices); err != nil {
			return nil, fmt.Errorf("contest %s: %w", id, err)
		}
	}
	return marks, nil
}

func (b *Booth) askMarks() (voter.Marks, error) {
	marks := make(voter.Marks, len(b.e.Contests))
	for i, contest := range b.e.Contests {
		b.show(contest)
		err := b.ask(question(contest)+", or nothing to leave it blank", func(answer string) (err error) {
			marks[i], err = parseMarks(contest, answer)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return marks, nil
}

func (b *Booth) show(contest election.Contest) {
	fmt.Fprintf(b.out, "\n%s\n", strings.TrimSpace(contest.Title+"\n"+contest.Text))
	names := contest.OptionNames()
	order := rand.Perm(len(names))
	if !contest.Shuffle {
		slices.Sort(order)
	}
	for _, i := range order {
		fmt.Fprintf(b.out, "%4d  %s\n", i+1, names[i])
		if i < len(contest.Candidates) && contest.Candidates[i].Statement != "" {
			fmt.Fprintf(b.out, "      %s\n", strings.ReplaceAll(contest.Candidates[i].Statement, "\n", "\n      "))
		}
	}
}

func question(contest election.Contest) string {
	switch contest.Rule {
	case count.ScottishSTV:
		return "Type as many numbers as you like, your first choice first"
	case count.Approval:
		return fmt.Sprintf("Type up to %d numbers", contest.Counting().MaxMarks())
	default:
		return "Type one number"
	}
}

// Review shows the marks and commits to an encryption of them, before the voter
// says whether to cast it or challenge it. It returns the one to cast.
func (b *Booth) Review(client *voter.Client, marks voter.Marks) (*voter.Encryption, error) {
	fmt.Fprintln(b.out, "\nYour ballot, not yet cast:")
	PrintMarks(b.out, b.e, marks)
	for {
		x, err := client.Encrypt(marks)
		if err != nil {
			return nil, err
		}
		fmt.Fprintf(b.out, "\nIt is encrypted, with the fingerprint %s.\n", voter.Fingerprint(x.Ciphertext))
		var choice string
		err = b.ask(`Type "cast" to cast it, "challenge" to check this device first, or "quit"`, func(answer string) error {
			switch choice = strings.ToLower(answer); choice {
			case "cast", "challenge":
				return nil
			case "quit":
				return ErrLeft
			}
			return errors.New("that is none of the three")
		})
		if err != nil {
			return nil, err
		}
		if choice == "cast" {
			return x, nil
		}
		fmt.Fprintf(b.out, "\nSave this line in a file on another device, and run 'hustings challenge FILE' there.\n"+
			"It shows your marks, so it will not be cast.\n\n%s", client.Challenge(x))
	}
}

// ConfirmRecoveryCode shows the recovery code, and has the voter type it back.
func (b *Booth) ConfirmRecoveryCode(secret voter.Secret) error {
	fmt.Fprintf(b.out, "\nYour recovery code is %s.\nWrite it down. Once you claim, you cannot vote without it or this device.\n", secret.RecoveryCode(b.e))
	return b.ask("Type it back", func(answer string) error {
		typed, err := voter.ParseRecoveryCode(b.e, answer)
		if err == nil && typed != secret {
			return errors.New("that is another recovery code")
		}
		return err
	})
}
