package main

import (
	"context"
	"errors"
	"fmt"
	"net/mail"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"hustings/cmd/cli"
	"hustings/internal/party/registrar/mailer"
	"hustings/internal/protocol/election"
	"hustings/internal/server/checklist"
	"hustings/internal/util/durable"
	"hustings/internal/util/wait"
)

const lookEvery, alertTimeout = 2 * time.Second, time.Minute

// nightWatch is 'hustings status --watch'.
type nightWatch struct {
	checklist.Watch
	command, to string
	// call, if set, ends the name of each alert.
	call   string
	mail   mailFlags
	server *mailer.Server
}

func (w *nightWatch) addFlags(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.DurationVar(&w.After, "after", 30*time.Second, "how long a trouble must have lasted, or have been over, before the watch tells of it")
	flags.StringVar(&w.command, "run", "", "a shell `command` to run for each alert, with $HUSTINGS_ALERT, $HUSTINGS_STATE and $HUSTINGS_MESSAGE")
	flags.StringVar(&w.to, "mail-to", "", "an `address` to mail each alert to, with --smtp and --from")
	w.mail.add(cmd)
	cmd.MarkFlagsRequiredTogether("mail-to", "smtp", "from")
	for _, name := range []string{"rate", "connections"} {
		cobra.CheckErr(flags.MarkHidden(name))
	}
}

// run watches until the result is final. replicas is asked afresh for each look, since one may have moved.
func (w *nightWatch) run(cmd *cobra.Command, replicas func() (boardView, error)) (err error) {
	view, err := replicas()
	if err != nil {
		return err
	}
	following, stop := context.WithCancel(cmd.Context())
	defer stop()
	go view.followMoves(following, warner(cmd))
	if err := w.begin(cmd); err != nil {
		return err
	}
	return w.follow(cmd.Context(), cmd, replicas)
}

// begin sends a first alert. A mistake in the command or the mail server must show now, and not in the night.
func (w *nightWatch) begin(cmd *cobra.Command) error {
	if w.to != "" {
		to, err := mail.ParseAddress(w.to)
		if err != nil {
			return cli.Usagef("--mail-to: %v", err)
		}
		w.to = to.Address
		w.mail.Connections = 1
		if w.server, err = w.mail.open(cmd); err != nil {
			return err
		}
	}
	return w.tell(cmd, checklist.Alert{Name: "watch", Began: true, Message: "The watch has begun, and its alerts will come like this one."})
}

func (w *nightWatch) follow(ctx context.Context, cmd *cobra.Command, replicas func() (boardView, error)) error {
	for again := true; again; again = wait.Sleep(ctx, lookEvery) {
		view, err := replicas()
		look := checklist.Look{Report: checklist.Report{At: time.Now(), Err: err}}
		if err == nil {
			look.Report = view.Report(ctx)
		}
		if look.Free, look.Size, err = durable.Space("."); err != nil {
			return err
		}
		if w.deliver(ctx, cmd, w.Alerts(look)) && look.Status != nil && look.Status.Phase == election.Final {
			return w.tell(cmd, checklist.Alert{Name: "watch", Message: "The result is final."})
		}
	}
	return nil
}

// deliver tells some alerts, and reports whether all have gone. If not, it pauses before they are tried again.
func (w *nightWatch) deliver(ctx context.Context, cmd *cobra.Command, alerts []checklist.Alert) (delivered bool) {
	delivered = true
	for _, alert := range alerts {
		if ctx.Err() != nil {
			return false
		} else if err := w.tell(cmd, alert); err != nil {
			warner(cmd)(fmt.Errorf("that alert will be tried again: %w", err))
			delivered = false
		} else {
			w.Told(alert)
		}
	}
	if !delivered {
		wait.Sleep(ctx, w.After)
	}
	return delivered
}

// followMoves keeps the address book of a folder up to date, unless a node does that. It needs the folder's key.
func (v boardView) followMoves(ctx context.Context, warn func(error)) {
	id, err := v.idleParty()
	for id != nil && err == nil && wait.Sleep(ctx, lookEvery) {
		err = id.LearnMoves(ctx)
	}
	if err != nil {
		warn(fmt.Errorf("the watch will not follow a replica that moves: %w", err))
	}
}

func (w *nightWatch) tell(cmd *cobra.Command, alert checklist.Alert) error {
	alert.Name = strings.TrimSpace(alert.Name + " " + w.call)
	state := "ended"
	if alert.Began {
		state = "began"
	}
	line := fmt.Sprintf("%s %s %s: %s", time.Now().Format(time.RFC3339), alert.Name, state, alert.Message)
	fmt.Fprintln(cmd.OutOrStdout(), line)
	ctx, cancel := context.WithTimeout(cmd.Context(), alertTimeout)
	defer cancel()
	var errs []error
	if w.command != "" {
		// The message may quote a server, so it reaches the command only through the environment.
		run := exec.CommandContext(ctx, "sh", "-c", w.command)
		if runtime.GOOS == "windows" {
			run = exec.CommandContext(ctx, "powershell", "-Command", w.command)
		}
		run.Env = append(os.Environ(), "HUSTINGS_ALERT="+alert.Name, "HUSTINGS_STATE="+state, "HUSTINGS_MESSAGE="+alert.Message)
		run.Stdout, run.Stderr, run.WaitDelay = cmd.ErrOrStderr(), cmd.ErrOrStderr(), time.Second
		if err := run.Run(); err != nil {
			errs = append(errs, fmt.Errorf("--run: %w", err))
		}
	}
	if w.server != nil {
		failure, err := w.server.SendOne(ctx, mailer.Mail{To: w.to, Subject: fmt.Sprintf("Hustings: %s %s", alert.Name, state), Body: line + "\n"})
		errs = append(errs, err)
		if failure != nil {
			errs = append(errs, fmt.Errorf("the mail to %s: %s", w.to, failure.Reason))
		}
	}
	return errors.Join(errs...)
}
