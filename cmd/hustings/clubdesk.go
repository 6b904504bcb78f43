package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/spf13/cobra"

	"hustings/cmd/cli"
	"hustings/internal/club"
	"hustings/internal/party/officer"
	"hustings/internal/party/registrar"
	"hustings/internal/standing/desk"
	"hustings/internal/standing/enrol"
	"hustings/internal/standing/founding"
	"hustings/internal/standing/ledger"
	"hustings/internal/util/journal"
)

func newClubDeskCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "desk MEMBERS.csv --public URL --backup FOLDER",
		Short: "Run a club's standing server, with a desk from which to call elections and meetings",
		Long: "In an empty folder, makes the club's key, backup and journal, takes in the member list, and prints the link to the desk.\n" +
			"If it stops, give the same command again. With --journal on other storage, that also works on any machine that has the backup.\n\n" + club.Trust,
		Example: `  hustings club desk members.csv --name 'Riverside Rowing Club' --public https://vote.club.example --acme \
    --backup /media/stick --smtp smtps://me@mail.club.example --from vote@club.example`,
		Args: cobra.ExactArgs(1),
	}
	var (
		server groupServer
		list   importer
		c      founding.Club
	)
	server.addFlags(cmd)
	listFlags(cmd, &list.reading)
	skipFlag(cmd, &list.reading)
	flags := cmd.Flags()
	flags.Lookup("peer-listen").Usage = "at the first start, the `address` on this machine at which the club's nodes meet (default " + clubPeer + ")"
	flags.StringVar(&c.URL, "public", "", "the `URL` at which members reach this machine")
	flags.StringVar(&c.Backup, "backup", "", "a `folder` on other storage for a copy of the key")
	flags.StringVar(&c.Name, "name", "The club", "at the first start, the `name` by which members know the club")
	flags.IntVar(&c.MaxMembers, "max-members", 20_000, "at the first start, the most members that the club may ever have")
	place := flags.String("journal", "", journal.PlaceUsage+" (default: local, or where it is already)")
	yesFlag(cmd)
	cli.Require(cmd, "public", "backup")
	cmd.RunE = func(_ *cobra.Command, args []string) (err error) {
		c.URL, c.Peer, c.PlaceGiven = strings.TrimRight(c.URL, "/"), cmp.Or(server.PeerListen, clubPeer), *place != ""
		server.PeerListen = ""
		if c.Place, err = registrar.ParsePlace(*place); err != nil {
			return cli.WrongCall(err)
		} else if err := officer.CheckPublic(c.URL); err != nil {
			return cli.WrongCall(err)
		} else if _, err := server.mail.openIfGiven(cmd); err != nil {
			return err
		}
		c.Warn = warner(cmd)
		l, err := c.Open(cmd.Context())
		if err == nil {
			err = serveClub(cmd, &server, l, &list, args[0])
		}
		return explainGroup(err)
	}
	return cmd
}

const clubPeer = "127.0.0.1:7443"

func serveClub(cmd *cobra.Command, server *groupServer, l *ledger.Ledger, list *importer, members string) error {
	// Once there is a list, neither a bad file nor a question may keep open polls from running.
	if len(l.State().Lists) == 0 {
		if err := list.replaceStanding(cmd, l, members, columnAsker(cmd)); err != nil {
			return err
		}
	} else if err := list.renewStanding(cmd, l, members); err != nil {
		warner(cmd)(fmt.Errorf("the standing list stays as it was, until you give 'hustings group import': %w", err))
	}
	server.Beside = func(routes *http.ServeMux) (func(context.Context) error, error) {
		d, err := club.OpenDesk(l, desk.Config{Page: server.Page, Log: server.Log}, routes)
		if err != nil {
			return nil, err
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "\n%s\n\nMembers find the club's elections at %s/\n", club.Trust, l.State().Charter().Groups[0].URL)
		if d.FirstLink == "" {
			fmt.Fprintf(cmd.ErrOrStderr(), "If you have lost your link to the desk, give 'hustings desk link Secretary --url %s' here.\n", d.URL)
		} else {
			fmt.Fprintln(cmd.ErrOrStderr(), "This is the secretary's personal link to the desk. It is not shown again.")
			fmt.Fprintln(cmd.OutOrStdout(), d.FirstLink)
		}
		return d.Run, nil
	}
	return server.run(cmd.Context(), cmd, l)
}

// renewStanding takes in the file that a club is started with, unless a reboot or an old folder would thereby undo a later import.
func (im *importer) renewStanding(cmd *cobra.Command, l *ledger.Ledger, path string) error {
	if err := enrol.CheckNew(l, path); errors.Is(err, enrol.ErrStanding) {
		fmt.Fprintf(cmd.ErrOrStderr(), "The standing list is from %s, and stays as it was read. To read it with other flags, give 'hustings group import'.\n", path)
		return nil
	} else if err != nil {
		return err
	}
	return im.replaceStanding(cmd, l, path, nil)
}
