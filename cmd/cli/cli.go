// Package cli holds what the programs hustings and hustings-lab share: exit statuses,
// the wording of errors, and the flags of a node.
package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"hustings/internal/protocol/record"
)

// Exit statuses that scripts rely on.
const (
	exitRefused   = 1 // a check failed, or input was refused
	exitWrongCall = 2
	exitFinal     = 3 // a server has stopped for good, and its service must not start it again
)

type finalError struct{ error }

func (f finalError) Unwrap() error { return f.error }

// Final marks an error after which a server must not be started again unattended.
func Final(err error) error { return finalError{err} }

// usageError is a wrong call that only a command's own code can notice.
type usageError struct{ error }

// WrongCall marks an error as a wrong call.
func WrongCall(err error) error { return usageError{err} }

// Usagef describes a wrong call.
func Usagef(format string, args ...any) error {
	return usageError{fmt.Errorf(format, args...)}
}

// hinted is an error with advice on what to do next.
type hinted struct {
	error
	hint string
}

func (h hinted) Unwrap() error { return h.error }

// WithHint adds advice to an error.
func WithHint(err error, hint string) error { return hinted{err, hint} }

// Hint returns the advice that an error carries, if any.
func Hint(err error) string {
	h, _ := errors.AsType[hinted](err)
	return h.hint
}

// A Group is the commands of one kind of user, which the help lists together under a title.
type Group struct {
	Title    string
	Commands []func() *cobra.Command
}

// For returns a group.
func For(title string, commands ...func() *cobra.Command) Group { return Group{title, commands} }

// Run runs the command that args name, and returns the exit status.
func Run(groups []Group, args []string) int {
	cobra.EnableCommandSorting = false // The help lists commands in the order in which they are used.
	root := &cobra.Command{
		Use:           "hustings",
		Short:         "Run and check secret, verifiable online elections",
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	// A script need not know which commands ask. Those that do have a --yes of their own, which their help lists.
	// --yes lets a script give --yes to every command, and does nothing on one that asks no question. It is off so that people are asked.
	root.PersistentFlags().Bool("yes", false, "")
	cobra.CheckErr(root.PersistentFlags().MarkHidden("yes"))
	for _, group := range groups {
		root.AddGroup(&cobra.Group{ID: group.Title, Title: group.Title + ":"})
		for _, newCommand := range group.Commands {
			cmd := newCommand()
			cmd.GroupID = group.Title
			root.AddCommand(cmd)
		}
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
	if hint := Hint(err); hint != "" {
		fmt.Fprintln(os.Stderr, "hint:", hint)
	}
	if errors.As(err, new(finalError)) {
		return exitFinal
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
			return Usagef("%s needs a command", c.CommandPath())
		}
	}
	cmd.RunE = func(c *cobra.Command, args []string) error {
		*started = true
		return body(c, args)
	}
}

// PrintJSON writes the one object that --json promises.
func PrintJSON(cmd *cobra.Command, v any) error {
	return json.NewEncoder(cmd.OutOrStdout()).Encode(v)
}

// Sibling returns the path of a program in the folder of this one.
func Sibling(name string) (string, error) {
	self, err := os.Executable()
	if err == nil {
		self, err = filepath.EvalSymlinks(self)
	}
	if err != nil {
		return "", err
	}
	path, err := exec.LookPath(filepath.Join(filepath.Dir(self), name))
	if err != nil {
		return "", WithHint(fmt.Errorf("this command needs the program %s beside %s", name, self),
			"'make build' and the release's archive have both programs: keep them in one folder")
	}
	return path, nil
}
