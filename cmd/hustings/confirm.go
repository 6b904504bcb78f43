package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"
)

var errNotConfirmed = errors.New("stopped, since the answer was not yes")

// yesFlag adds --yes, and returns a function that asks a question. It asks only
// at a terminal, and returns an error unless the answer is yes.
func yesFlag(cmd *cobra.Command) (confirm func(question string) error) {
	yes := cmd.Flags().Bool("yes", false, "go on without asking; without a terminal nothing is asked")
	return func(question string) error {
		if *yes || !atTerminal(cmd) {
			return nil
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "%s [y/N] ", question)
		answer, _ := newLineReader(cmd.InOrStdin()).read(cmd.Context()) // No answer is no.
		if answer = strings.ToLower(answer); answer == "y" || answer == "yes" {
			return nil
		}
		return cmp.Or(context.Cause(cmd.Context()), errNotConfirmed)
	}
}

func atTerminal(cmd *cobra.Command) bool {
	in, isFile := cmd.InOrStdin().(*os.File)
	return isFile && term.IsTerminal(int(in.Fd()))
}

// lineReader reads what a person types, without keeping the program from an interrupt.
type lineReader struct{ *bufio.Scanner }

func newLineReader(in io.Reader) lineReader { return lineReader{bufio.NewScanner(in)} }

// read must not be called again after an error.
func (l lineReader) read(ctx context.Context) (string, error) {
	scanned := make(chan bool, 1)
	go func() { scanned <- l.Scan() }()
	select {
	case ok := <-scanned:
		if !ok {
			return "", cmp.Or(l.Err(), io.EOF)
		}
		return strings.TrimSpace(l.Text()), nil
	case <-ctx.Done():
		return "", context.Cause(ctx)
	}
}
