// Command hustings runs every part of a verifiable online election.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"hustings/internal/protocol/record"
	"hustings/web"

	"github.com/spf13/cobra"
	"golang.org/x/term"
)

// Exit statuses that scripts rely on.
const (
	exitRefused   = 1 // a check failed, or input was refused
	exitWrongCall = 2
)

// commands holds a constructor for each top-level command. The file that
// defines a command adds it here.
var commands []func() *cobra.Command

func register(constructors ...func() *cobra.Command) {
	commands = append(commands, constructors...)
}

// usageError is a wrong call that only a command's own code can notice.
type usageError struct{ error }

func usagef(format string, args ...any) error {
	return usageError{fmt.Errorf(format, args...)}
}

// hinted is an error with advice on what to do next.
type hinted struct {
	error
	hint string
}

func (h hinted) Unwrap() error { return h.error }

func withHint(err error, hint string) error { return hinted{err, hint} }

func main() {
	// 'go build' and 'go install' cannot bundle the pages, and cannot say so themselves.
	if _, err := web.VotingPage(); err != nil {
		fmt.Fprintln(os.Stderr, "warning:", err)
	}
	os.Exit(run(os.Args[1:]))
}

func run(args []string) int {
	root := &cobra.Command{
		Use:           "hustings",
		Short:         "Run and check secret, verifiable online elections",
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	for _, newCommand := range commands {
		root.AddCommand(newCommand())
	}
	started := false
	noteStart(root, &started)
	root.SetArgs(args)

	cmd, err := root.ExecuteContextC(untilInterrupt())
	if err == nil {
		return 0
	}
	// An error may quote a file or a server.
	fmt.Fprintf(os.Stderr, "error: %.10000s\n", record.Printable(err.Error()))
	if !started || errors.As(err, new(usageError)) {
		fmt.Fprintf(os.Stderr, "hint: see '%s --help'\n", cmd.CommandPath())
		return exitWrongCall
	}
	if h, ok := errors.AsType[hinted](err); ok {
		fmt.Fprintln(os.Stderr, "hint:", h.hint)
	}
	return exitRefused
}

// untilInterrupt returns a context that ends at an interrupt. If the command has
// not stopped soon after, as when it waits for a pipe, another interrupt kills it.
func untilInterrupt() context.Context {
	const patience = 2 * time.Second
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, func() {
		time.Sleep(patience)
		stop()
		if term.IsTerminal(int(os.Stderr.Fd())) {
			fmt.Fprintln(os.Stderr, "still stopping: interrupt again to quit at once")
		}
	})
	return ctx
}

// noteStart makes every command set started when its own code begins. An error before
// that point is a mistake in the command line. So is naming a command that only groups
// others.
func noteStart(cmd *cobra.Command, started *bool) {
	for _, sub := range cmd.Commands() {
		noteStart(sub, started)
	}
	body := cmd.RunE
	if body == nil {
		cmd.Args = cobra.NoArgs
		body = func(c *cobra.Command, _ []string) error {
			return usagef("%s needs a command", c.CommandPath())
		}
	}
	cmd.RunE = func(c *cobra.Command, args []string) error {
		*started = true
		return body(c, args)
	}
}

// printJSON writes the one object that --json promises.
func printJSON(cmd *cobra.Command, v any) error {
	return json.NewEncoder(cmd.OutOrStdout()).Encode(v)
}
