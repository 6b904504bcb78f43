package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"hustings/cmd/cli"
	"hustings/internal/party/officer"
	"hustings/internal/protocol/charter"
	"hustings/internal/protocol/record"
	"hustings/internal/standing/caller"
	"hustings/internal/standing/groupapi"
)

func newCallCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "call OFFICE [FILE]",
		Short: "Call an election on a charter's standing servers",
		Long: "Signs the election in FILE, by default election.toml, gives it to every group, and approves the roll on which the registrars\n" +
			"agree. The groups then mail the codes, and open, close and count the poll by themselves. It prints the election's folder, in\n" +
			"which 'hustings status' and the commands of 'hustings officer' work. If it stops, give the same command again.",
		Args: cobra.RangeArgs(1, 2),
	}
	confirm := yesFlag(cmd)
	waitFlag(cmd, time.Hour)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		messages := cmd.ErrOrStderr()
		o, err := caller.Load(".", args[0])
		if err != nil {
			return err
		}
		draft, err := officer.ReadDraft(fileArgument(args[1:]))
		if err != nil {
			return err
		}
		called, err := o.Prepare(cmd.Context(), draft, pageHash(cmd), func(c *charter.Called) error {
			if err := (officer.Preview{Manifest: c.Election.Manifest, Zone: draft.Zone, Brief: true}).Write(messages); err != nil {
				return err
			}
			return confirm("\nMembers will be mailed their codes. Call this election?")
		})
		if err != nil {
			return err
		}
		fmt.Fprintf(messages, "The call is %s, and its election's fingerprint is %s.\n", called.Name, called.Election.Fingerprint())
		o.Waiting = func(what string) { fmt.Fprintf(messages, "Waiting: %.2000s\n", record.Printable(what)) }
		ctx, cancel := startWait(cmd)
		defer cancel()
		members, err := o.Hold(ctx, called)
		if errors.As(err, new(*caller.Refused)) {
			return cli.WithHint(err, "once the cause is mended, the same command makes a new call")
		} else if err != nil && !errors.Is(err, caller.ErrHeld) {
			return cli.WithHint(err, "give the same command again, and it goes on with this call")
		} else if err != nil {
			return err
		}
		fmt.Fprintf(messages, "The roll has %d members, and the poll opens at %s.\nIts record and result will be at %s/\n",
			members, officer.FormatTime(max(called.Election.Opens, time.Now().Unix()), draft.Zone), groupapi.Replicas(called)[0].URL)
		_, err = fmt.Fprintln(cmd.OutOrStdout(), o.Folder(called))
		return err
	}
	return cmd
}
