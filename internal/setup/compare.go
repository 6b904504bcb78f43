package setup

import (
	"context"
	"errors"
	"fmt"
	"io"

	"hustings/internal/protocol/record"
)

// A Comparison is the step in which an operator checks an election, or a charter, with the other groups.
type Comparison struct {
	// Fingerprint, if set, takes the place of asking for it with ReadLine.
	Fingerprint string
	Confirm     func(question string) error
	ReadLine    func(context.Context) (string, error)
	// Out takes the preview and the fingerprint.
	Out, Messages io.Writer
}

// Agreed is an election or a charter.
type Agreed interface {
	Fingerprint() string
	CheckIdentity(typed string) error
}

// Say prints a line, which may hold others' text.
func (c *Comparison) Say(format string, args ...any) {
	fmt.Fprintln(c.Messages, record.Printable(fmt.Sprintf(format, args...)))
}

// Compare returns nil once the operator has given the fingerprint. It first asks about the namesakes, which are
// other cards with a name like the group's own, and which no other group could know to be false.
func (c *Comparison) Compare(ctx context.Context, shown Agreed, namesakes []string) error {
	for _, other := range namesakes {
		c.Say("This card also bears your group's name: %s. If your group has no such key, do not take part.", other)
		if err := c.Confirm("Is that key on one of your group's own machines?"); err != nil {
			return fmt.Errorf("%w. If that key is not your group's, someone else holds one under your name: tell the other groups, and do not take part", err)
		}
	}
	const differs = "do not take part until every group reads out the same fingerprint"
	fmt.Fprintf(c.Out, "\nFingerprint %s\n", shown.Fingerprint())
	if c.Fingerprint != "" {
		if err := shown.CheckIdentity(c.Fingerprint); err != nil {
			return fmt.Errorf("%w: %s", err, differs)
		}
		return nil
	}
	c.Say("Check all that is above. Then compare the fingerprint with whoever invited you AND the other groups, in person or by phone.")
	for {
		fmt.Fprint(c.Messages, "The fingerprint that they read out: ")
		typed, err := c.ReadLine(ctx)
		if err != nil {
			c.Say("")
			return errors.New("no fingerprint was confirmed: once you have compared it, give the same command with --fingerprint")
		}
		if err = shown.CheckIdentity(typed); err == nil {
			return nil
		}
		c.Say("That does not match (%v). If it was typed right, %s.", err, differs)
	}
}
