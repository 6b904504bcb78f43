package main

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"hustings/cmd/cli"
	"hustings/internal/party/officer"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/server/partykey"
	"hustings/internal/server/site"
	"hustings/internal/setup"
	"hustings/internal/setup/join"
)

// restoring is one call of restore.
type restoring struct {
	joinFlags
	backups, roles []string
	front, issuer  string
}

func newRestoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore URL --backup FILE --fingerprint FINGERPRINT",
		Short: "Bring a machine back, from its backup and one replica's URL",
		Long: "In an empty folder, restores a party's key, or a group's keys for the roles that you name, and fetches the manifest\n" +
			"and the address book from the replica at URL. The nodes then run. With --host, --public or --peer they sign those new\n" +
			"addresses, and every other node follows within seconds. The old machine stops when it hears of the new one,\n" +
			"even at the same addresses. An intake node keeps its URL.\n" +
			"A registrar's roll comes from its journal, and --journal says where that is if its path has changed.\n" +
			"If a local journal went with the machine, --members rebuilds the roll from the list, with the same codes.\n" +
			"If it stops, give the same command again.\n" +
			"With --service, a registrar adds the flags of 'hustings roll serve'. A machine that has only --code-page needs no backup.",
		Example: `  hustings restore https://board.south.example --backup /media/stick/north.backup --fingerprint FINGERPRINT \
    --roles board,issuer --acme --service`,
		Args: cobra.ExactArgs(1),
	}
	var r restoring
	r.add(cmd)
	flags := cmd.Flags()
	flags.StringArrayVar(&r.backups, "backup", nil, "the backup's `file`; if the machine's roles joined one by one, give this for each")
	flags.StringSliceVar(&r.roles, "roles", nil, "the `roles` that this machine had, such as board,issuer")
	flags.StringVar(&r.front, "front", "", "the `name` of the front that this machine had")
	flags.StringVar(&r.issuer, "node", "", "for an issuer's front, the `URL` of the issuer's own listener")
	r.backup.secret.addFlag(cmd)
	cmd.Flag("fingerprint").Usage = "the election's `fingerprint`, as the officer published it"
	cli.Require(cmd, "fingerprint")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := errors.Join(officer.CheckPublic(args[0]), r.arrange()); err != nil {
			return cli.WrongCall(err)
		}
		return r.run(cmd, func() error {
			if r.isOnlyCodePage() {
				return r.RestoreManifest(cmd.Context(), args[0])
			}
			rings, err := r.readBackups(cmd)
			if err != nil {
				return err
			}
			return r.Restore(cmd.Context(), args[0], rings)
		})
	}
	return cmd
}

func (r *restoring) namesItsParts() bool { return r.roles != nil || r.front != "" }

func (r *restoring) isOnlyCodePage() bool { return r.more.page != "" && !r.namesItsParts() }

// arrange works out the machine's seats and its front.
func (r *restoring) arrange() (err error) {
	switch {
	case r.isOnlyCodePage() && r.backups != nil:
		return errors.New("a code page needs no key: leave out --backup, or name this machine's --roles too")
	case !r.isOnlyCodePage() && r.backups == nil:
		return errors.New("give the backup's file with --backup")
	}
	var roles []election.Role
	for _, name := range r.roles {
		role := election.Role(name)
		if !slices.Contains(election.Roles[1:], role) || slices.Contains(roles, role) {
			return fmt.Errorf("--roles takes each of %v at most once, and not %.40q", election.Roles[1:], name)
		}
		roles = append(roles, role)
	}
	if r.front != "" {
		roles = append(roles, frontRole)
	}
	roles = r.withCodePage(roles)
	if roles == nil {
		roles = append(roles, partykey.AnyRole)
	}
	intakeURL := r.machine.own["public"][election.Intake]
	r.Seats, err = r.machine.seats(roles, r.namesItsParts())
	for i := range r.Seats {
		seat := &r.Seats[i]
		if seat.Role == election.Intake && r.machine.host != "" {
			// The manifest fixes that URL, so --host does not move it.
			seat.Address.Public = intakeURL
			r.machine.own["public"][election.Intake] = intakeURL
		}
		err = errors.Join(err, seat.Address.Check(), seat.Listeners.CheckCertificate(seat.Address.Public))
	}
	if r.front == "" {
		return err
	}
	r.Front = &join.Front{Name: r.front, Options: r.machine.options(frontRole, newFrontCommand())}
	r.Front.Run = func(ctx context.Context, files node.Files) error {
		return runFront(ctx, node.Config{Files: files, Front: r.machine.listeners(frontRole)}, r.issuer, site.DefaultRate)
	}
	if r.machine.shared.ACME {
		return errFrontACME
	}
	return err
}

func (r *restoring) readBackups(cmd *cobra.Command) (map[string]partykey.Ring, error) {
	rings := map[string]partykey.Ring{}
	keys := 0
	for _, path := range r.backups {
		ring, err := partykey.ReadRing(path, setup.Files.KeyDir, func() (string, error) {
			return r.backup.secret.read(cmd, "The passphrase of "+path+": ")
		})
		if err != nil {
			return nil, err
		}
		rings[path] = ring
		keys += len(ring)
		// To restore them all would stop those of the group's machines that still run.
		if keys > 1 && !r.namesItsParts() {
			return nil, cli.Usagef("there are keys for several roles %v: name those of this machine with --roles, or its front with --front", ring.Roles())
		}
	}
	return rings, nil
}
