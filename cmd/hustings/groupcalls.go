package main

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"hustings/cmd/cli"
	"hustings/internal/party/officer"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/standing/daemon"
	"hustings/internal/standing/ledger"
)

func newCallsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "calls [NAME]", Short: "List the calls that this group has taken, or show one's election"}
	asJSON := cli.JSONFlag(cmd, "the list")
	return inGroup(cmd, cobra.MaximumNArgs(1), func(l *ledger.Ledger, args []string) error {
		out, listing := cmd.OutOrStdout(), l.State().Listing()
		if len(args) > 0 {
			c, found := l.State().Cases[args[0]]
			if !found {
				return fmt.Errorf("this group has no call named %.80q", args[0])
			}
			return officer.Preview{Manifest: c.Election.Manifest, Zone: time.Local}.Write(out)
		} else if *asJSON {
			return cli.PrintJSON(cmd, listing)
		}
		for _, s := range listing.Calls {
			state := map[election.Phase]string{election.Approved: ", and its roll is approved", election.Voting: ", and its poll has opened", election.Final: ", and it has its result"}[s.Phase]
			if s.Reason != "" && s.Phase == election.Final {
				state = ", but it was held and has its result: " + record.Printable(s.Reason)
			} else if s.Reason != "" {
				state = ": " + record.Printable(s.Reason)
			}
			fmt.Fprintf(out, "%s  %q\n  %s%s\n  opens %s\n  closes %s\n  officer's key %s\n", s.Name, s.Title, s.Verdict, state,
				officer.FormatTime(s.Opens, time.Local), officer.FormatTime(s.Closes, time.Local), election.Hash(s.Officer))
		}
		for _, r := range listing.Revoked {
			fmt.Fprintf(out, "revoked %s: %s\n", election.Hash(r.Key), r.Reason)
		}
		return nil
	})
}

func newConfirmCallCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "confirm NAME FINGERPRINT",
		Short: "Accept a call that waits for this group's operator",
		Long:  "Read the election with 'hustings group calls NAME', and get its fingerprint from the officer, in person or by phone.",
	}
	return inGroup(cmd, cobra.MinimumNArgs(2), func(l *ledger.Ledger, args []string) error {
		return l.Confirm(cmd.Context(), args[0], strings.Join(args[1:], " "))
	})
}

func newRefuseCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "refuse NAME REASON",
		Short: "Refuse a call for good, and say why in public",
		Long: "That is possible until a minute before its poll opens, and later only while some group has yet to accept it.\n" +
			"The others hear of it from this group's server, and the command ends once enough of them have.",
	}
	waitFlag(cmd, 5*time.Minute)
	cmd.Flag("wait").Usage = "how long to wait for the other groups"
	return inGroup(cmd, cobra.ExactArgs(2), func(l *ledger.Ledger, args []string) error {
		fmt.Fprintln(cmd.ErrOrStderr(), "The other groups need up to a minute to hear of a refusal.")
		ctx, cancel := startWait(cmd)
		defer cancel()
		return daemon.Refuse(ctx, l, args[0], args[1], time.Now())
	})
}

func newAbandonCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "abandon NAME REASON",
		Short: "Give up an election that can never have a result, and say why in public",
		Long:  "After its closing time, this stops the group's nodes and destroys their secrets and data. Each group must do so for itself.",
	}
	confirm := yesFlag(cmd)
	return inGroup(cmd, cobra.ExactArgs(2), func(l *ledger.Ledger, args []string) error {
		if err := confirm("If this group has a mixer, NOBODY CAN EVER COUNT that election's ballots afterwards. Abandon it?"); err != nil {
			return err
		}
		return daemon.Abandon(cmd.Context(), l, args[0], args[1], time.Now())
	})
}

func newRevokeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "revoke KEY REASON",
		Short: "Refuse every later call of an officer, and say why in public",
		Long: "KEY is the officer's, as on their card or in 'hustings group calls'. The secretary's key revokes all their officers too.\n" +
			"This cannot be undone, but the secretary can appoint a new key. Calls that this group has accepted go on.",
	}
	return inGroup(cmd, cobra.ExactArgs(2), func(l *ledger.Ledger, args []string) error {
		key, err := election.ParseHash(args[0])
		if err != nil {
			return cli.Usagef("%.80q is not an officer's key, which has 64 hexadecimal digits", args[0])
		}
		return l.Revoke(cmd.Context(), election.PublicKey(key), args[1], time.Now())
	})
}
