package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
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
		in, isFile := cmd.InOrStdin().(*os.File)
		if *yes || !isFile || !term.IsTerminal(int(in.Fd())) {
			return nil
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "%s [y/N] ", question)
		answers := make(chan string, 1)
		go func() {
			line, _ := bufio.NewReader(in).ReadString('\n') // No answer is no.
			answers <- strings.ToLower(strings.TrimSpace(line))
		}()
		select {
		case answer := <-answers:
			if answer == "y" || answer == "yes" {
				return nil
			}
			return errNotConfirmed
		case <-cmd.Context().Done():
			return context.Cause(cmd.Context())
		}
	}
}
