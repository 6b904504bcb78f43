package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"hustings/internal/party/officer"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/node"
	"hustings/internal/server/partykey"
	"hustings/internal/setup"
	"hustings/internal/util/durable"
)

func init() { register(newJoinCommand) }

// joining is one run of 'hustings join'.
type joining struct {
	cmd         *cobra.Command
	address     record.Address
	node        node.Config
	backup      backupFlags
	fingerprint string
	members     string
	importer    importer
	confirm     func(string) error

	invitation setup.Invitation
	progress   *setup.Progress
	client     *setup.Client
	// restored is the key as its backup gave it, if this run has read the backup.
	restored *partykey.Key
}

func newJoinCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "join INVITATION --backup FILE",
		Short: "Take part in an election, with the officer's invitation",
		Long: "In an empty folder, makes this party's key and backup, hands in its card, and waits for the manifest.\n" +
			"It shows the election, and reads from standard input the fingerprint that you have heard from the others.\n" +
			"It then runs the node, and does the party's remaining steps: a mixer shows its backup, a custodian\n" +
			"confirms its shares, and a registrar publishes the roll. If it stops, give the same command again.",
		Example: `  hustings join hustings-1/board/… --backup /media/stick/board.backup \
    --public https://board.north.example --peer board.north.example:7443 --acme
  hustings join hustings-1/registrar/… --backup /media/stick/registrar.backup --members members.csv`,
		Args: cobra.MinimumNArgs(1),
	}
	j := &joining{cmd: cmd, confirm: yesFlag(cmd), node: node.Config{Files: usualFiles, DataDir: "data"}}
	addressFlags(cmd, &j.address)
	frontFlags(cmd, &j.node.Front)
	peerListenFlag(cmd, &j.node.PeerListen)
	j.backup.add(cmd)
	j.importer.addFlags(cmd)
	cmd.Flags().StringVar(&j.members, "members", "", "a registrar's member list, a CSV or .xlsx `file`")
	cmd.Flags().StringVar(&j.fingerprint, "fingerprint", "", "the `fingerprint` that you have heard from the others, in place of typing it; --yes does not give it")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if j.invitation, err = setup.ParseInvitation(strings.Join(args, "")); err != nil {
			return err
		}
		if err := j.checkFlags(); err != nil {
			return usageError{err}
		}
		if err = j.run(cmd.Context()); err != nil && cmd.Context().Err() != nil {
			return withHint(errors.New("interrupted"), "give the same command again, and it goes on where it stopped")
		}
		return err
	}
	return cmd
}

func (j *joining) say(format string, args ...any) {
	fmt.Fprintln(j.cmd.ErrOrStderr(), record.Printable(fmt.Sprintf(format, args...)))
}

// checkFlags finds a wrong call now, and not after days of waiting for the manifest.
func (j *joining) checkFlags() error {
	role, front := j.invitation.Role, j.node.Front
	switch {
	case (role == election.Registrar) != (j.members != ""):
		return errors.New("a registrar, and no other party, gives its member list with --members")
	case !node.HasData(role) && j.node.PeerListen != "":
		return fmt.Errorf("the role %s has no peer listener: leave out --peer-listen", role)
	case strings.HasPrefix(j.address.Public, "https:") && !front.ACME && front.TLSCert == "" && front.Listen == "":
		return node.NeedsCertificate(j.address.Public)
	}
	return officer.Card{Card: election.Card{Name: string(role)}, Role: role, Address: j.address}.Check()
}

func (j *joining) run(ctx context.Context) (err error) {
	if j.members != "" {
		if err := j.importer.read(j.cmd, j.members); err != nil {
			return err
		}
		if err := j.importer.list.Err(); err != nil && !j.importer.SkipProblems {
			return withHint(err, "correct the list, or give --skip-problems")
		}
	}
	if j.progress, err = setup.OpenProgress(joinFolder); err != nil {
		return err
	}
	defer j.progress.Close()
	e, err := usualFiles.Election()
	switch confirmed := err == nil && e.ID == j.progress.Election; {
	case confirmed && j.progress.Invitation != j.invitation.Hash():
		return withHint(fmt.Errorf("this folder has joined %q with another invitation", e.Title), "each party, in each election, needs a folder of its own")
	case confirmed && j.fingerprint != "" && e.CheckIdentity(j.fingerprint) != nil:
		return fmt.Errorf("this folder has joined the election %s, which is not the one named", e.Fingerprint())
	case !confirmed:
		if err := j.enter(ctx); err != nil {
			return err
		}
	}
	id, err := usualFiles.Load(j.invitation.Role)
	if err != nil {
		return err
	}
	j.say("You are %s in the election %s.", id.Self, id.Election.Fingerprint())
	if err := j.connect(id.Key); err != nil {
		return err
	}
	return j.takePart(ctx, id)
}

func (j *joining) connect(key *partykey.Key) (err error) {
	if j.client, err = setup.NewClient(j.invitation, key); err == nil {
		j.client.Waiting = func(why error) { j.say("Waiting, since %v.", why) }
	}
	return err
}

// enter takes the party from its invitation to a manifest whose fingerprint its operator has confirmed.
func (j *joining) enter(ctx context.Context) error {
	if err := j.connect(partykey.Generate("")); err != nil {
		return err
	}
	name, err := j.client.Name(ctx)
	if err != nil {
		return err
	}
	if j.restored, err = j.backup.keyWithBackup(j.cmd, usualFiles.KeyDir, name); err != nil {
		return err
	}
	card := officer.NewCard(j.restored, j.invitation.Role, j.address)
	j.say("This is the %s of %s. Its key begins %.16s.", card.Role, card.Name, election.Hash(card.SigningKey))
	if err := j.connect(j.restored); err != nil {
		return err
	}
	if err := j.client.HandIn(ctx, card); err != nil {
		return err
	}
	j.say("The officer has your card.")
	e, network, err := j.client.Election(ctx, card)
	if err != nil {
		return err
	}
	if old, err := os.ReadFile(usualFiles.Manifest); !errors.Is(err, fs.ErrNotExist) && !bytes.Equal(old, e.Bytes) {
		return withHint(fmt.Errorf("the %s in this folder is not the officer's present one", usualFiles.Manifest), "if the officer has replaced it, delete it and the data or roll folder")
	}
	if err := (officer.Preview{Manifest: e.Manifest, Network: network, Zone: time.Local}).Write(j.cmd.OutOrStdout()); err != nil {
		return err
	}
	if err := j.compare(ctx, e); err != nil {
		return err
	}
	if err := errors.Join(durable.WriteFile(usualFiles.Network, network.Bytes(), 0o644), durable.WriteFile(usualFiles.Manifest, e.Bytes, 0o644)); err != nil {
		return err
	}
	j.progress.Steps = setup.Steps{Role: card.Role, Invitation: j.invitation.Hash(), Election: e.ID}
	return j.progress.Save()
}

// compare returns nil once the operator has given the election's fingerprint.
func (j *joining) compare(ctx context.Context, e *election.Election) error {
	const differs = "do not take part until every group reads out the same fingerprint"
	fmt.Fprintf(j.cmd.OutOrStdout(), "\nFingerprint %s\n", e.Fingerprint())
	if j.fingerprint != "" {
		if err := e.CheckIdentity(j.fingerprint); err != nil {
			return withHint(err, differs)
		}
		return nil
	}
	j.say("Check the election above. Then compare the fingerprint with the officer AND the other groups, in person or by phone.")
	for lines := newLineReader(j.cmd.InOrStdin()); ; {
		fmt.Fprint(j.cmd.ErrOrStderr(), "The fingerprint that they read out: ")
		typed, err := lines.read(ctx)
		if err != nil {
			j.say("")
			return withHint(errors.New("no fingerprint was confirmed"), "once you have compared it, give the same command with --fingerprint")
		}
		if err = e.CheckIdentity(typed); err == nil {
			return nil
		}
		j.say("That does not match (%v). If it was typed right, %s.", err, differs)
	}
}
