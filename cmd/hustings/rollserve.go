package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"hustings/cmd/cli"
	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/attend"
	"hustings/internal/party/registrar/codepage"
	"hustings/internal/party/registrar/letter"
	"hustings/internal/party/registrar/paper"
	"hustings/internal/party/registrar/sending"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
)

// clientSecretVariable holds the registrar's secret at the portal. No flag does, since other users can see flags.
const clientSecretVariable = "HUSTINGS_CLIENT_SECRET"

// portalFlags says who a registrar is at the portal.
type portalFlags struct{ clientID, secretFile string }

func (p *portalFlags) add(cmd *cobra.Command) {
	cmd.Flags().StringVar(&p.clientID, "client-id", "", "for sign-in, the `id` under which the portal knows this registrar")
	cmd.Flags().StringVar(&p.secretFile, "client-secret-file", "", "a `file` with that client's secret (default: $"+clientSecretVariable+")")
}

func (p *portalFlags) open(cmd *cobra.Command, page election.CodePage) (_ *attend.Portal, err error) {
	secret := os.Getenv(clientSecretVariable)
	if p.secretFile != "" {
		secret, err = readSecret(p.secretFile)
		if err = cmp.Or(err, checkTyped(p.secretFile, secret)); err != nil {
			return nil, err
		}
	}
	if p.clientID == "" || secret == "" {
		return nil, cli.Usagef("members sign in for this registrar's code: register a client at %s with the redirect URI %s, and give its --client-id, with its secret in $%s",
			page.Portal, codepage.ReturnURL(page), clientSecretVariable)
	}
	return attend.OpenPortal(cmd.Context(), page, p.clientID, secret)
}

// serveFlags are those of 'roll serve'.
type serveFlags struct {
	mail   mailFlags
	portal portalFlags
	letter letter.Options
	noMail bool
}

func (s *serveFlags) add(cmd *cobra.Command) {
	s.mail.add(cmd)
	s.portal.add(cmd)
	letterFlags(cmd, &s.letter)
	cmd.MarkFlagsRequiredTogether("smtp", "from")
	// --no-mail lets a registrar do without a mail server, and is off since mailed members would wait in vain. Turn it on if every code goes on paper.
	// See journal/registrar/code-pages.md.
	cmd.Flags().BoolVar(&s.noMail, "no-mail", false, "take requests for letters only, and send no reminders")
	cmd.MarkFlagsMutuallyExclusive("smtp", "no-mail")
}

func hasMembersToServe(id *node.Identity) bool {
	return id.Election.CodePageOf(id.Self.Index).Address != "" || len(id.Election.Reminders) > 0
}

// open returns the mail server and the portal that a registrar needs.
func (s *serveFlags) open(cmd *cobra.Command, id *node.Identity) (config attend.Config, err error) {
	config.Letter = s.letter
	page := id.Election.CodePageOf(id.Self.Index)
	switch {
	case !hasMembersToServe(id) && !paper.IsHeld(id.Election):
		err = errors.New("there is nothing to serve: the election has no reminders, no papers under a held result, and no [[resend]] or [[sign_in]] for this registrar")
	case len(s.mail.URLs) > 0:
		config.Mail, err = s.mail.open(cmd)
	case page.Portal == "" && !s.noMail:
		err = cli.Usagef("give --smtp and --from, or --no-mail if this registrar sends only letters")
	}
	if err == nil && page.Portal != "" {
		config.Portal, err = s.portal.open(cmd, page)
	}
	return config, err
}

func newRollServeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "serve",
		Short: "Answer the requests from this registrar's code page, and send the scheduled reminders",
		Long:  "Runs until the election has its result, or with sign-in until it is stopped, and listens on no port. The election file says what there is to do.",
		Example: `  hustings roll serve --smtp smtps://desk@mail.example.org --from vote@example.org
  hustings roll serve --client-id hustings --client-secret-file secret.txt`,
	}
	var flags serveFlags
	flags.add(cmd)
	return withBook(cmd, func(book *registrar.Book, _ []string) error {
		id := book.Identity()
		config, err := flags.open(cmd, id)
		if err != nil {
			return err
		}
		config.Sender = sending.New(book)
		config.Say = sayer(cmd)
		if page := id.Election.CodePageOf(id.Self.Index); page.Address != "" {
			config.Page = codepage.NewLink(id)
			config.Say("Serving the members who come to %s", page.Address)
		}
		config.Sender.Planned = func(p sending.Plan) error {
			text, _ := describePlan(p, flags.mail.Rate, len(flags.mail.URLs), time.Now())
			_, err := fmt.Fprint(cmd.ErrOrStderr(), text)
			return err
		}
		if config.Portal != nil {
			config.Say("Leave this running, also after the result, since members sign in to see their receipts. Stop it before 'hustings roll erase'.")
		} else {
			config.Say("Leave this running. It ends by itself once the election has its result.")
		}
		return attend.Run(cmd.Context(), config)
	})
}
