package prompt

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"hustings/internal/protocol/election"
	"hustings/voter"
)

// checkCodeTries is how often a member may type a check code. A dishonest device can give
// one that only looks miscopied, so the member must not be left to blame themselves for ever.
const checkCodeTries = 3

// OneCode reads the given voting code, or asks for any one of the member's.
func (d *Dialogue) OneCode(given string) (code voter.Code, err error) {
	if given != "" {
		return d.e.ParseCode(given)
	}
	err = d.ask("A voting code from your letter", func(typed string) (err error) {
		code, err = d.e.ParseCode(typed)
		return err
	})
	return code, err
}

// CheckCode reads the given check code, or asks for it a few times.
func (d *Dialogue) CheckCode(e *voter.Election, given string) (voter.CheckCode, error) {
	if given != "" {
		return voter.ParseCheckCode(e, given)
	}
	for try := 1; ; try++ {
		fmt.Fprint(d.out, "The check code that came with your receipt: ")
		typed, err := d.read()
		if err != nil {
			fmt.Fprintln(d.out)
			return voter.CheckCode{}, err
		}
		code, err := voter.ParseCheckCode(e, typed)
		if err == nil || try == checkCodeTries {
			return code, err
		}
		fmt.Fprintf(d.out, "  %v\n", err)
	}
}

// ConfirmRecoveryCode shows the recovery code, and has the voter type back two of its groups, which they cannot foresee.
func (d *Dialogue) ConfirmRecoveryCode(secret voter.Secret) error {
	code := secret.RecoveryCode(d.e)
	fmt.Fprintf(d.out, "\nYour recovery code is %s.\nWrite it down. Once you go on, you cannot vote without it or this device.\n", code)
	groups := strings.Split(code, "-")
	first := rand.N(len(groups) - 1)
	before, after := groups[:first], groups[first+2:]
	gapped := strings.Join(slices.Concat(before, []string{"____", "____"}, after), "-")
	return d.confirm("From what you wrote down, type the 8 characters that are missing in "+gapped, func(answer string) error {
		filled := strings.Join(slices.Concat(before, []string{answer}, after), "-")
		if spells(filled, code) || spells(answer, code) {
			return nil
		}
		return errors.New("that is not what the recovery code has there")
	})
}

func spells(typed, code string) bool {
	raw, err := election.ReadSpelling(typed, "recovery code", election.CodeSize)
	return err == nil && election.Spell(raw) == code
}
