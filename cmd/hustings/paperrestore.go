package main

import (
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"hustings/cmd/cli"
	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/paper"
)

// This file holds the commands with which a registrar makes good what an old copy of its folder lacks.

// withRepair completes such a command. It asks a question, and says afterwards whether envelopes are still lacking.
func withRepair(cmd *cobra.Command, question string, repair func(*registrar.Book, []string) error) *cobra.Command {
	confirm := yesFlag(cmd)
	return withBook(cmd, func(book *registrar.Book, args []string) error {
		if !book.Identity().Election.TakesPaper() {
			return paper.ErrNoPaper
		}
		if err := confirm(question); err != nil {
			return err
		}
		if err := repair(book, args); err != nil {
			return err
		}
		if err := book.HasAllEnvelopes(); err != nil {
			fmt.Fprintf(cmd.ErrOrStderr(), "That is noted. Nothing can be marked yet, since %v.\n", err)
			return nil
		}
		fmt.Fprintln(cmd.ErrOrStderr(), "That is noted. The roll lacks no envelope.")
		return nil
	})
}

func envelopeNumbers(args []string) (numbers []int, err error) {
	for _, arg := range args {
		number, err := strconv.Atoi(arg)
		if err != nil {
			return nil, cli.Usagef("%.40q is not an envelope's number", arg)
		}
		numbers = append(numbers, number)
	}
	return numbers, nil
}

func newPaperNumberedCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "numbered HIGHEST",
		Short: "After a restore, say how many envelopes the desk has numbered",
		Long:  "Give the highest number that this registrar's clerks have written on an envelope, or 0 if they have recorded none.",
		Args:  cobra.ExactArgs(1),
	}
	const question = "This cannot be changed, and an envelope with a higher number may go uncounted. Have you looked at the envelopes themselves?"
	return withRepair(cmd, question, func(book *registrar.Book, args []string) error {
		numbers, err := envelopeNumbers(args)
		if err != nil {
			return err
		}
		return book.CountEnvelopes(numbers[0])
	})
}

func newPaperWriteOffCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "write-off NUMBER...",
		Short: "After a restore, give up numbered envelopes that nobody can find",
		Args:  cobra.MinimumNArgs(1),
	}
	const question = "These envelopes will not count, unless they are found and recorded as new ones. Go on without them?"
	return withRepair(cmd, question, func(book *registrar.Book, args []string) error {
		numbers, err := envelopeNumbers(args)
		if err != nil {
			return err
		}
		return book.WriteOff(numbers)
	})
}

func newPaperDecideCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "decide keep|cancel ID...",
		Short: "After a restore, say whether members' earlier return codes still count",
		Long: "An old copy of the data folder does not show why a code was replaced. 'hustings paper mark' names the members whose\n" +
			"envelopes depend on that. Cancel the codes of those whose letter may have been in other hands, and keep the others'.\n" +
			"If several of a member's letters are undecided, each cancel takes the earliest.\n" +
			"In a club that has gone on from a copy, the marking may name single return codes. Give those in the place of ids.",
		Args: cobra.MinimumNArgs(2),
	}
	waitFlag(cmd, rollWait)
	return withRepair(cmd, "This cannot be changed. Go on?", func(book *registrar.Book, args []string) error {
		if args[0] != "keep" && args[0] != "cancel" {
			return cli.Usagef("give keep or cancel before the members' ids")
		}
		ctx, cancel := startWait(cmd)
		defer cancel()
		return book.DecidePaper(ctx, args[1:], args[0] == "cancel")
	})
}
