package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"hustings/cmd/cli"
	"hustings/cmd/hustings/prompt"
	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/importing"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/server/partykey"
	"hustings/internal/setup"
	"hustings/internal/setup/join"
	"hustings/internal/setup/service"
	"hustings/internal/transport/addressbook"
	"hustings/internal/util/journal"
)

func newJoinCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "join INVITATION --backup FILE",
		Short: "Take part in an election, with the officer's invitation",
		Long: "In an empty folder, makes a key for each role in the invitation and one backup of them all, hands in the cards, and\n" +
			"waits for the manifest. It shows the election, and reads from standard input the fingerprint that you have heard from\n" +
			"the others. It then runs the nodes, and takes the remaining steps: a mixer shows its backup, a custodian\n" +
			"confirms its shares, and a registrar publishes the roll. If it stops, give the same command again.",
		Example: `  hustings join hustings-2/registrar+board+issuer+mixer/… --backup /media/stick/north.backup \
    --host vote.north.example --mixer-host mixer.north.example --members members.csv --acme --service
  hustings join hustings-1/board/… --backup /media/stick/board.backup \
    --public https://board.north.example --peer board.north.example:7443 --acme`,
		Args: cobra.MinimumNArgs(1),
	}
	var j joinFlags
	j.add(cmd)
	j.backup.add(cmd)
	cmd.Flags().StringVar(&j.machine.ballotHost, "ballot-host", "", "a second `name` of this machine, if it takes ballots beside other roles")
	cmd.Flags().StringVar(&j.machine.mixerHost, "mixer-host", "", "the `name` of your mixer's own machine, which gets its key from the backup")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		invitations, err := setup.ParseInvitation(strings.Join(args, ""))
		if err != nil {
			return err
		}
		if err := j.accept(invitations); err != nil {
			return cli.WrongCall(err)
		}
		j.Key = j.backup.keysOf(cmd, j.Seats)
		return j.run(cmd, func() error { return j.Run(cmd.Context()) })
	}
	return cmd
}

// accept makes a seat for each invitation.
func (j *joinFlags) accept(invitations setup.Invitations) (err error) {
	var roles []election.Role
	for _, v := range invitations {
		roles = append(roles, v.Role)
	}
	if slices.Contains(roles, election.Registrar) != (j.members != "") {
		return errors.New("a registrar, and no other party, gives its member list with --members")
	}
	if j.Journal != "" && j.members == "" {
		return errors.New("only a registrar has a journal: leave out --journal")
	}
	j.Seats, err = j.machine.seats(j.withCodePage(roles), len(roles) > 1)
	if err != nil {
		return err
	}
	for i := range j.Seats {
		seat := &j.Seats[i]
		seat.Invitation = invitations[slices.Index(roles, seat.Role)]
		if len(roles) > 1 && node.IsOnline(seat.Role) && seat.Address == (addressbook.Address{}) {
			return errors.New("give this machine's name with --host, as in --host vote.example.org")
		}
		if err := seat.Check(); err != nil {
			return err
		}
		if len(roles) > 1 && seat.Role == election.Mixer && !seat.Elsewhere {
			j.Warn(errors.New("a mixer should have a machine of its own, since another program there might learn how it shuffles: name one with --mixer-host"))
		}
	}
	return checkBallotHost(j.Seats)
}

// joinFlags serves the commands that set up a machine's folders: join and restore.
type joinFlags struct {
	join.Config
	machine machineFlags
	backup  backupFlags
	list    importer
	members string
	service bool
	more    registrarServices
}

// withCodePage adds to some roles the code page, if the machine has one.
func (j *joinFlags) withCodePage(roles []election.Role) []election.Role {
	if j.more.page == "" {
		return roles
	}
	return append(slices.Clone(roles), codePageRole)
}

// checkMore finds a mistake in the flags for a registrar's services now, and not after days of waiting for the manifest.
func (j *joinFlags) checkMore() error {
	mayBeRegistrar := func(seat join.Seat) bool { return seat.Role == election.Registrar || seat.Role == partykey.AnyRole }
	switch {
	case !j.more.areAsked():
		return nil
	case !j.service:
		return cli.Usagef("--code-page and the flags for 'roll serve' need --service: without systemd, run 'hustings code-page' and 'hustings roll serve' yourself")
	case !slices.ContainsFunc(j.Seats, mayBeRegistrar) && (len(j.Seats) > 0 || j.Front != nil || j.more.serveArguments() != nil):
		return cli.Usagef("'roll serve' is for a registrar's machine, and --code-page for that or for a machine of its own")
	}
	_, err := service.ThisMachine(systemRoot)
	return err
}

func (j *joinFlags) add(cmd *cobra.Command) {
	j.machine.add(cmd)
	j.list.addFlags(cmd)
	j.more.add(cmd)
	cmd.Flags().StringVar(&j.members, "members", "", "a registrar's member list, a CSV or .xlsx `file`")
	cmd.Flags().StringVar(&j.Journal, "journal", "", "for a registrar, "+journal.PlaceUsage+" (default: local, or where it is already)")
	cmd.Flags().StringVar(&j.Fingerprint, "fingerprint", "", "the `fingerprint` that you have heard from the others, in place of being asked for it")
	// --service saves the command 'hustings service', and is off since it needs root and systemd. Turn it on where you have both. See journal/operating/three-parties.md.
	cmd.Flags().BoolVar(&j.service, "service", false, "hand the nodes to systemd once they are set up, as 'hustings service' does; needs root")
	cli.AsItStandsFlag(cmd, &j.AsItStands)
	j.Confirm = yesFlag(cmd)
	j.Warn = warner(cmd)
}

// checkList finds what is wrong with a first list before the wait for the manifest. A later one is read with its book's answers.
func (j *joinFlags) checkList(cmd *cobra.Command) error {
	j.list.path = j.members
	if err := j.list.readSlots(); err != nil {
		return err
	}
	if join.HasRoll() {
		_, err := os.Stat(j.members)
		return err
	}
	var unasked error
	j.list.reading.Constituencies, unasked = j.ConstituencyColumns(cmd.Context())
	if err := j.list.read(cmd, nil); err != nil {
		return err
	}
	if unasked != nil && j.list.list.Questions != nil {
		j.Warn(fmt.Errorf("the officer's server did not say which columns choose constituencies, if any: %w", unasked))
	}
	if err := j.list.list.Refusal(j.list.reading.Lenient); err != nil && j.list.list.Problems != nil {
		return cli.WithHint(err, "correct the list; --skip-problems leaves out a row whose problem concerns no other")
	} else if err != nil {
		return err
	}
	return nil
}

func (j *joinFlags) run(cmd *cobra.Command, steps func() error) error {
	if err := j.checkMore(); err != nil {
		return err
	}
	if j.Journal != "" {
		if _, err := registrar.ParsePlace(j.Journal); err != nil {
			return cli.WrongCall(err)
		}
	}
	runsHere := func(seat join.Seat) bool {
		return seat.Role == partykey.AnyRole || node.IsOnline(seat.Role) && !seat.Elsewhere
	}
	if j.service && (j.Front != nil || slices.ContainsFunc(j.Seats, runsHere)) {
		systemd, err := service.ThisMachine(systemRoot)
		if err != nil {
			return err
		}
		systemd.LeaveRunning = j.Front == nil // A registrar gives its command again during the poll.
		j.Install = func(ctx context.Context) error { return installServices(ctx, cmd, systemd) }
	}
	if j.members != "" {
		if err := j.checkList(cmd); err != nil {
			return err
		}
		j.Slots = j.list.Slots
		j.Import = func(ctx context.Context, book *registrar.Book, o importing.ImportOptions) error {
			_, err := j.list.into(ctx, cmd, book, o)
			return err
		}
	}
	j.Backup = j.backup.path
	j.Out, j.Messages, j.ReadLine = cmd.OutOrStdout(), cmd.ErrOrStderr(), prompt.Lines(cmd.InOrStdin())
	err := steps()
	if err != nil && cmd.Context().Err() != nil {
		return cli.WithHint(errors.New("interrupted"), "give the same command again, and it goes on where it stopped")
	}
	if err != nil || !j.service {
		return err
	}
	return j.more.install(cmd, j.machine.options(codePageRole, newCodePageCommand()))
}
