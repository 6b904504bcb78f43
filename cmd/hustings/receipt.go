package main

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"hustings/cmd/cli"
	"hustings/internal/protocol/record"
	"hustings/internal/transport/boardapi"
	"hustings/internal/util/durable"
	"hustings/voter"
)

func newReceiptCommand() *cobra.Command {
	var (
		source   voterSource
		recovery string
		asJSON   *bool
	)
	cmd := &cobra.Command{
		Use:   "receipt FILE",
		Short: "Check that a receipt proves a saved ballot",
		Long: `Check a ballot's receipt. With --manifest alone, this needs no network. With
--board or --network, it also checks that the public record holds the ballot now.

If you have lost the receipt, --recovery-code fetches it into FILE.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			e, err := source.election(cmd)
			if err == nil {
				e, err = source.recall(cmd, e, 0)
			}
			if err != nil {
				return err
			}
			var client *voter.Client
			if source.online() || recovery != "" {
				if client, err = source.connect(cmd, e, 0); err != nil {
					return err
				}
			}
			if recovery != "" {
				if err := recoverReceipt(cmd, client, recovery, args[0]); err != nil {
					return err
				}
			}
			receipt, err := checkReceiptFile(cmd, e, client, args[0])
			if err != nil {
				return err
			}
			if !*asJSON {
				defer fmt.Fprintln(cmd.ErrOrStderr(), "The signatures prove only these details, and not the file's date or any of its other words. No receipt shows a vote.")
			}
			return savedBallot{receipt: receipt, path: args[0]}.print(cmd, e, *asJSON)
		},
	}
	source.addFlags(cmd)
	cmd.Flags().StringVar(&recovery, "recovery-code", "", "fetch the receipt of the ballot that was cast with this `code`")
	asJSON = cli.JSONFlag(cmd, "the outcome")
	return cmd
}

func recoverReceipt(cmd *cobra.Command, client *voter.Client, recovery, path string) error {
	secret, err := voter.ParseRecoveryCode(client.Election(), recovery)
	if err != nil {
		return err
	}
	receipt, err := client.FindReceipt(cmd.Context(), secret.Credential(client.Election()).Key)
	if err != nil {
		return cli.WithHint(fmt.Errorf("no server gave a receipt: %w", err), "if the poll is still open, vote with this recovery code; a ballot cannot count twice")
	}
	text, err := voter.ReceiptFile(client.Election(), receipt)
	if err != nil {
		return err
	}
	return durable.CreateFile(path, text, 0o600)
}

// checkReceiptFile also asks the board, unless client is nil.
func checkReceiptFile(cmd *cobra.Command, e *voter.Election, client *voter.Client, path string) (*voter.Receipt, error) {
	text, err := record.ReadFile(path, record.MaxReceiptSize)
	if err != nil {
		return nil, err
	}
	receipt, ballot, err := voter.CheckReceipt(e, text)
	if err != nil || client == nil {
		return receipt, err
	}
	now, err := client.FindReceipt(cmd.Context(), ballot.Credential)
	if err == nil && (now.Index != receipt.Index || !bytes.Equal(now.Entry, receipt.Entry)) {
		err = errors.Join(errors.New("it has signed a different history"), client.HandIn(cmd.Context(), receipt))
	} else if errors.Is(err, boardapi.ErrNone) {
		err = errors.Join(err, client.HandIn(cmd.Context(), receipt))
	}
	if err != nil {
		return nil, cli.WithHint(fmt.Errorf("the receipt is good, but the servers do not show its ballot: %w", err),
			"keep the receipt, which proves that the ballot was saved; if this lasts, show it to the election officer")
	}
	return receipt, nil
}

// savedBallot is what a member is told of their ballot. Only the run that cast it has a checkCode.
type savedBallot struct {
	receipt         *voter.Receipt
	path, checkCode string
}

func (s savedBallot) print(cmd *cobra.Command, e *voter.Election, asJSON bool) error {
	ballot, err := voter.BallotOf(e, s.receipt)
	if err != nil {
		return err
	}
	fingerprint := voter.Fingerprint(ballot.Ciphertext)
	if asJSON {
		fields := map[string]any{
			"saved": true, "election": e.ID, "index": s.receipt.Index, "fingerprint": fingerprint,
			"credential": fmt.Sprintf("%x", ballot.Credential[:]), "receipt": s.path,
		}
		if s.checkCode != "" {
			fields["check_code"] = s.checkCode
		}
		return cli.PrintJSON(cmd, fields)
	}
	text := fmt.Sprintf("Your ballot is saved, as number %d in the public record.\n"+
		"Election:         %s\nBallot reference: %s\nReceipt:          %s\n",
		s.receipt.Index, e.Title, fingerprint, s.path)
	if s.checkCode != "" {
		text += "Check code:       " + s.checkCode + "\n\n" +
			"To see that the saved ballot holds your choices, give the check code to your letter's check link\n" +
			"or to 'hustings check', on another device. It is not stored, and it shows your vote to anyone who has it.\n"
	}
	_, err = fmt.Fprint(cmd.OutOrStdout(), text)
	return err
}
