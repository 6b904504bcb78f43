package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"hustings/cmd/cli"
	"hustings/cmd/hustings/prompt"
	"hustings/internal/protocol/record"
)

var (
	errNotConfirmed = errors.New("stopped, since the answer was not yes")
	errNoTerminal   = errors.New("stopped, since there is no terminal to answer at: give --yes to go on without the question")
)

// yesFlag adds --yes, and returns a function that asks a question. That function returns
// an error unless the flag was given, or a person at a terminal answers yes.
func yesFlag(cmd *cobra.Command) (confirm func(question string) error) {
	// --yes saves the question, and is off since most of these steps cannot be undone. Turn it on for a script. See journal/board/silence-is-not-consent.md.
	yes := cmd.Flags().Bool("yes", false, "go on without asking; a script needs this")
	return func(question string) error {
		if *yes {
			return nil
		}
		if !atTerminal(cmd) {
			fmt.Fprintf(cmd.ErrOrStderr(), "This needs a yes first:\n%s\n", strings.TrimSpace(question))
			return errNoTerminal
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "%s [y/N] ", question)
		answer, _ := prompt.Lines(cmd.InOrStdin())(cmd.Context()) // No answer is no.
		answer = strings.ToLower(answer)
		if answer == "y" || answer == "yes" {
			return nil
		}
		return cmp.Or(context.Cause(cmd.Context()), errNotConfirmed)
	}
}

func atTerminal(cmd *cobra.Command) bool {
	in, isFile := cmd.InOrStdin().(*os.File)
	return isFile && term.IsTerminal(int(in.Fd()))
}

// warner returns a function that prints a failure which stops nothing.
func warner(cmd *cobra.Command) func(error) {
	return func(err error) { fmt.Fprintln(cmd.ErrOrStderr(), "warning:", record.Printable(err.Error())) }
}

// maxSecretSize bounds a file that holds a passphrase or a password.
const maxSecretSize = 4 << 10

// readSecret returns the first line of a file.
func readSecret(path string) (string, error) {
	data, err := record.ReadFile(path, maxSecretSize)
	line, _, _ := strings.Cut(strings.TrimPrefix(string(data), "\ufeff"), "\n")
	return strings.TrimSuffix(line, "\r"), err
}

// checkTyped refuses a file's secret if nobody could type it. A backup that has such a passphrase already must still open.
func checkTyped(path, secret string) error {
	if !utf8.ValidString(secret) || strings.Contains(secret, "\x00") {
		return fmt.Errorf("%s is not UTF-8 text: save it again as plain text in UTF-8", path)
	}
	return nil
}

// passphrase is a backup's, typed at the terminal or read from a file.
type passphrase struct{ file string }

func (p *passphrase) addFlag(cmd *cobra.Command) {
	cmd.Flags().StringVar(&p.file, "passphrase-file", "", "read the backup's passphrase from the first line of this `file`, not the terminal")
}

func (p *passphrase) reader(cmd *cobra.Command) func() (string, error) {
	return func() (string, error) { return p.read(cmd, "The backup's passphrase: ") }
}

// choose asks for a new passphrase, twice if it is typed.
func (p *passphrase) choose(cmd *cobra.Command) (string, error) {
	first, err := p.read(cmd, "A passphrase for the backup: ")
	if err == nil && p.file != "" {
		err = checkTyped(p.file, first)
	}
	if err != nil || p.file != "" {
		return first, err
	}
	second, err := p.read(cmd, "The same again: ")
	if err == nil && first != second {
		err = errors.New("the two passphrases differ")
	}
	return first, err
}

func (p *passphrase) read(cmd *cobra.Command, question string) (string, error) {
	if p.file != "" {
		return readSecret(p.file)
	}
	terminal := int(os.Stdin.Fd())
	state, err := term.GetState(terminal)
	if err != nil {
		return "", cli.Usagef("there is no terminal to type the passphrase at: give --passphrase-file")
	}
	fmt.Fprint(cmd.ErrOrStderr(), question)
	defer fmt.Fprintln(cmd.ErrOrStderr())
	var typed []byte
	done := make(chan error, 1)
	go func() {
		var err error
		typed, err = term.ReadPassword(terminal)
		done <- err
	}()
	select {
	case err := <-done:
		return string(typed), err
	case <-cmd.Context().Done():
		return "", errors.Join(errors.New("interrupted"), term.Restore(terminal, state))
	}
}

// sayer returns a function that prints a line for people.
func sayer(cmd *cobra.Command) func(format string, args ...any) {
	return func(format string, args ...any) { fmt.Fprintf(cmd.ErrOrStderr(), format+"\n", args...) }
}
