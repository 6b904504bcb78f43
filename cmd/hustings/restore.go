package main

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/spf13/cobra"

	"hustings/cmd/cli"
	"hustings/internal/party/officer"
	"hustings/internal/server/partykey"
	"hustings/internal/setup"
)

func newRestoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore URL --backup FILE",
		Short: "Bring any party back on a new machine, from its backup and one replica's URL",
		Long: "In an empty folder, restores this party's key, and fetches the manifest and the address book from the\n" +
			"replica at URL. A node then runs. With --public or --peer it signs those new addresses, and every other\n" +
			"node follows within seconds. A registrar also gives its member list. If it stops, give the same command again.",
		Example: `  hustings restore https://board.south.example --backup /media/stick/board.backup \
    --public https://spare.north.example --peer spare.north.example:7443 --acme`,
		Args: cobra.ExactArgs(1),
	}
	var j joinFlags
	j.add(cmd)
	j.Key = func(string) (*partykey.Key, error) {
		key, err := partykey.ReadBackup(j.backup.path, setup.Files.KeyDir, j.backup.secret.reader(cmd))
		if err != nil {
			return nil, err
		}
		held, err := partykey.Load(setup.Files.KeyDir)
		if errors.Is(err, fs.ErrNotExist) {
			return key, saveKey(key, setup.Files.KeyDir)
		} else if err == nil && held.Card() != key.Card() {
			err = fmt.Errorf("%s holds another key than the backup's: restore into an empty folder", setup.Files.KeyDir)
		}
		return key, err
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := errors.Join(officer.CheckPublic(args[0]), j.Address.Check(), j.Front.CheckCertificate(j.Address.Public)); err != nil {
			return cli.WrongCall(err)
		}
		return j.run(cmd, func() error { return j.Restore(cmd.Context(), args[0]) })
	}
	return cmd
}
