package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"hustings/cmd/cli"
	"hustings/internal/protocol/election"
	"hustings/internal/server/partykey"
	"hustings/internal/setup"
	"hustings/internal/setup/join"
)

func newKeysBackupCommand(dir *string) *cobra.Command {
	var secret passphrase
	cmd := &cobra.Command{
		Use:   "backup FILE",
		Short: "Write a backup of the key, encrypted with a passphrase",
		Long: "One backup, made on the first day, restores all that the party needs in any election.\n" +
			"In a group's folder, it takes the key of each role on this machine.\n" +
			"A registrar also needs its journal's place and key, which are written beside FILE once it has a journal.\n" +
			"One who does not use 'hustings join' must give this command after the import for that.\n" +
			"FILE is a short text in the age format. Keep it off this machine, apart from its passphrase.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			ring, err := heldKeys(cmd, *dir)
			if err != nil {
				return err
			}
			if _, err = writeBackup(cmd, ring, args[0], &secret); err != nil {
				return err
			}
			key := cmp.Or(ring[partykey.AnyRole], ring[election.Registrar])
			if key == nil {
				return nil
			}
			if err := join.AddBackup(key, args[0]); err != nil {
				return cli.WithHint(err, "the key is backed up, but the backup may lack this registrar's slots, or its journal's place and key")
			}
			return nil
		},
	}
	secret.addFlag(cmd)
	return cmd
}

// heldKeys returns the keys that a group has on this machine, or else the one in dir.
func heldKeys(cmd *cobra.Command, dir string) (partykey.Ring, error) {
	joined, err := join.FindJoined()
	if err != nil {
		return nil, err
	}
	if cmd.Flags().Changed("keys") || !slices.ContainsFunc(joined, func(j join.Joined) bool { return j.Dir != "." }) {
		key, err := partykey.Load(dir)
		return partykey.Ring{partykey.AnyRole: key}, err
	}
	ring := partykey.Ring{}
	for _, j := range joined {
		if j.Left {
			warner(cmd)(fmt.Errorf("this backup LACKS the key of your %s: make another on that machine before you destroy the old one", j.Role))
			continue
		}
		if j.IsErased() {
			warner(cmd)(errors.New("this backup LACKS the key of your mixer, which is gone from this machine: keep the old one unless you have erased that key after the result"))
			continue
		}
		ring[j.Role], err = partykey.Load(setup.FilesIn(cmp.Or(j.Service, j.Dir)).KeyDir)
		if err != nil {
			return nil, cli.WithHint(err, "only root can read the key of a node that is a service")
		}
	}
	return ring, nil
}

// writeBackup writes a new backup, and returns its passphrase.
func writeBackup(cmd *cobra.Command, ring partykey.Ring, path string, secret *passphrase) (string, error) {
	chosen, err := secret.choose(cmd)
	if err != nil {
		return "", err
	}
	backup, err := ring.Backup(chosen)
	if err != nil {
		return "", err
	}
	if err := createFile(path, backup, 0o600); err != nil {
		return "", err
	}
	if roles := ring.Roles(); len(roles) > 0 {
		fmt.Fprintf(cmd.ErrOrStderr(), "The backup holds the keys for the roles %v, and no others.\n", roles)
	}
	fmt.Fprintf(cmd.ErrOrStderr(), "Keep %s off this machine, and its passphrase somewhere else.\n", path)
	return chosen, nil
}

// backupFlags serves the commands that make a key and its backup on their way.
type backupFlags struct {
	path   string
	secret passphrase
}

func (b *backupFlags) add(cmd *cobra.Command) {
	cmd.Flags().StringVar(&b.path, "backup", "", "the `file` for the key's backup, on storage that you will keep apart from this machine")
	b.secret.addFlag(cmd)
	cli.Require(cmd, "backup")
}

// keyWithBackup is ringWithBackup for one key.
func (b *backupFlags) keyWithBackup(cmd *cobra.Command, name string) (*partykey.Key, error) {
	ring, err := b.ringWithBackup(cmd, name, map[election.Role]string{partykey.AnyRole: "."})
	return ring[partykey.AnyRole], err
}

// keysOf returns a function that gives each seat's key, and asks for the passphrase only once.
func (b *backupFlags) keysOf(cmd *cobra.Command, seats []join.Seat) func(string, election.Role) (*partykey.Key, error) {
	dirs := map[election.Role]string{}
	for _, seat := range seats {
		dirs[seat.Role] = seat.Dir
	}
	var ring partykey.Ring
	return func(name string, role election.Role) (_ *partykey.Key, err error) {
		if len(seats) == 1 {
			return b.keyWithBackup(cmd, name)
		}
		if ring == nil {
			ring, err = b.ringWithBackup(cmd, name, dirs)
		}
		return ring[role], err
	}
}

// ringWithBackup makes a key in each role's folder and one backup of them all, where they do not exist yet. It returns
// the keys as the backup restores them. A lost key folder is never restored unasked, since its node may be running.
func (b *backupFlags) ringWithBackup(cmd *cobra.Command, name string, dirs map[election.Role]string) (partykey.Ring, error) {
	_, err := os.Stat(b.path)
	isNew := errors.Is(err, fs.ErrNotExist)
	held := partykey.Ring{}
	for role, dir := range dirs {
		held[role], err = b.holdKey(dir, name, isNew)
		if err != nil {
			return nil, err
		}
	}
	read := b.secret.reader(cmd)
	if isNew {
		chosen, err := writeBackup(cmd, held, b.path, &b.secret)
		if err != nil {
			return nil, err
		}
		read = func() (string, error) { return chosen, nil }
	}
	stored, err := partykey.ReadRing(b.path, setup.Files.KeyDir, read)
	if err != nil {
		return nil, err
	}
	restored := partykey.Ring{}
	for role, key := range held {
		restored[role] = stored[role]
		if key != nil {
			restored[role] = stored.Copy(key)
		}
		if restored[role] == nil {
			return nil, b.errForeign(dirs[role])
		}
	}
	return restored, nil
}

// holdKey returns the key in a role's folder, which it makes if the backup is new too. It returns nil for a key that has left for another machine.
func (b *backupFlags) holdKey(dir, name string, isNew bool) (*partykey.Key, error) {
	steps, err := join.ReadSteps(dir)
	if steps.Left && isNew {
		return nil, cli.WithHint(fmt.Errorf("there is no %s, and only the backup has your %s's key", b.path, steps.Role), "attach the backup, and name it with --backup")
	} else if err != nil || steps.Left {
		return nil, err
	}
	keys := setup.FilesIn(dir).KeyDir
	key, err := partykey.Load(keys)
	if !errors.Is(err, fs.ErrNotExist) {
		return key, err
	} else if !isNew {
		return nil, b.errForeign(dir)
	}
	key = partykey.Generate(name)
	return key, saveKey(key, keys)
}

func (b *backupFlags) errForeign(dir string) error {
	return cli.WithHint(fmt.Errorf("%s exists, and is not a backup of a key in %s", b.path, setup.FilesIn(dir).KeyDir),
		"name another file with --backup; or, if this party's key was lost, bring it back with 'hustings keys restore'")
}

func newKeysRestoreCommand(dir *string) *cobra.Command {
	var secret passphrase
	cmd := &cobra.Command{
		Use:   "restore FILE",
		Short: "Restore the key from a backup, into a new key folder",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			ring, err := partykey.ReadRing(args[0], *dir, secret.reader(cmd))
			if err != nil {
				return err
			}
			for role, key := range ring {
				folder := filepath.Join(join.FolderOf(role), *dir)
				if err := saveKey(key, folder); err != nil {
					return err
				}
				fmt.Fprintf(cmd.ErrOrStderr(), "Restored the key of %q in %s. Never run two nodes with one key.\n", key.Card().Name, folder)
			}
			return nil
		},
	}
	secret.addFlag(cmd)
	return cmd
}
