package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"hustings/cmd/cli"
	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/sending"
	"hustings/internal/protocol/record"
)

func newRollBouncesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "bounces MAILBOX...",
		Short: "Find the members whose mail has bounced, and queue letters for them",
		Long: "Reads the delivery reports in the sender's mailbox: an mbox file, a Maildir, a folder of .eml files,\n" +
			"or one mail. Each member whose mail has not arrived then waits for 'hustings roll letters'. If the mail has failed,\n" +
			"their code is replaced, unless they may hold it and the report does not show it. A code that a notice of delay shows\n" +
			"works until 'hustings roll send' replaces it and mails the new one. To read a report again changes nothing.",
		Example: "  hustings roll bounces /var/mail/vote",
		Args:    cobra.MinimumNArgs(1),
	}
	asJSON := cli.JSONFlag(cmd, "the counts")
	return withBook(cmd, func(book *registrar.Book, paths []string) error {
		found, err := sending.New(book).ReadBounces(cmd.Context(), paths)
		if found == nil {
			return err
		}
		out := cmd.ErrOrStderr()
		fmt.Fprintf(out, "Mails read: %d. Reports of failure or delay: %d. Members newly found without their mail: %d. Codes replaced: %d.\n",
			found.Mails, found.Reports, found.Bounced, found.Replaced)
		if found.Quoted > 0 {
			fmt.Fprintf(out, "Members who may hold a code that a report shows: %d. Run 'hustings roll send' now, which mails them new ones in its place.\n", found.Quoted)
		}
		for _, line := range found.Unclear {
			fmt.Fprintln(out, "  to read:", record.Printable(line))
		}
		if *asJSON {
			if err := cli.PrintJSON(cmd, found); err != nil {
				return err
			}
		}
		if err != nil {
			return cli.WithHint(err, "run the command again before you write the letters")
		}
		adviseOnBook(cmd, book)
		if len(found.Unclear) > 0 {
			return cli.WithHint(fmt.Errorf("a person must read %d of the mails", len(found.Unclear)),
				"for a code that did not arrive, run 'hustings roll reissue ID' and 'hustings roll letters --member ID'; then move those mails out of the mailbox")
		}
		return nil
	})
}
