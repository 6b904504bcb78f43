package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/spf13/cobra"

	"hustings/cmd/cli"
	"hustings/internal/party/officer"
	"hustings/internal/protocol/election"
	"hustings/internal/server/partykey"
	"hustings/internal/transport/addressbook"
	"hustings/internal/util/durable"
)

func newKeysCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "keys",
		Short: "Make, back up and restore a party's key",
		Long: "Each party makes one key for each of its roles, on the machine that will use it, and sends\n" +
			"the officer only the public card.",
	}
	dir := cmd.PersistentFlags().String("keys", "keys", "this party's key `folder`")
	cmd.AddCommand(newKeysCreateCommand(dir), newKeysCardCommand(dir), newKeysBackupCommand(dir), newKeysRestoreCommand(dir))
	return cmd
}

// cardCommand completes a command that writes the card of the key that get returns.
func cardCommand(cmd *cobra.Command, get func() (*partykey.Key, error), keep func(*partykey.Key) error) *cobra.Command {
	var card officer.Card
	flags := cmd.Flags()
	flags.StringVar((*string)(&card.Role), "role", "", fmt.Sprintf("the party's `role`: one of %v", election.Roles))
	addressFlags(cmd, &card.Address)
	out := flags.String("card", "", "the card's `file` (default ROLE-NAME.card)")
	cli.Require(cmd, "role")
	var roles []string
	for _, role := range election.Roles {
		roles = append(roles, string(role))
	}
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc("role", cobra.FixedCompletions(roles, cobra.ShellCompDirectiveNoFileComp)))
	cmd.Args = cobra.NoArgs
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		key, err := get()
		if err != nil {
			return err
		}
		card = officer.NewCard(key, card.Role, card.Address)
		if err := errors.Join(card.Check(), card.CheckPlainURL()); err != nil {
			return cli.WrongCall(err)
		}
		path := cmp.Or(*out, card.FileName())
		if old, err := officer.ReadCard(path); !errors.Is(err, fs.ErrNotExist) && old.Card != card.Card {
			return cli.WithHint(fmt.Errorf("%s exists, and is not this key's card", path), "name another file with --card")
		}
		if err := keep(key); err != nil {
			return err
		}
		if err := durable.WriteFile(path, card.Bytes(), 0o644); err != nil {
			return cli.WithHint(err, "the key is safe; write its card with 'hustings keys card'")
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "Send the officer %s, which holds no secret:\n", path)
		_, err = cmd.OutOrStdout().Write(card.Bytes())
		return err
	}
	return cmd
}

func newKeysCreateCommand(dir *string) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "create --role ROLE --name NAME",
		Short: "Make a party's key and its public card",
		Example: `  hustings keys create --role officer --name "Returning Officer"
  hustings keys create --role board --name "North Branch" \
    --public https://board.north.example --peer board.north.example:7443`,
	}
	name := cmd.Flags().String("name", "", "the `name` by which members know this party")
	cli.Require(cmd, "name")
	return cardCommand(cmd, func() (*partykey.Key, error) { return partykey.Generate(*name), nil }, func(key *partykey.Key) error {
		if err := saveKey(key, *dir); err != nil {
			return err
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "The secret key is %s. Back it up now with 'hustings keys backup'.\n", filepath.Join(*dir, partykey.KeyFile))
		return nil
	})
}

func saveKey(key *partykey.Key, dir string) error {
	err := key.Save(dir)
	if errors.Is(err, fs.ErrExist) {
		return cli.WithHint(fmt.Errorf("%s holds a key already, and none is ever replaced", dir), "each role needs a folder of its own: name one with --keys")
	}
	return err
}

func newKeysCardCommand(dir *string) *cobra.Command {
	cmd := &cobra.Command{Use: "card --role ROLE", Short: "Write the public card again"}
	return cardCommand(cmd, func() (*partykey.Key, error) { return partykey.Load(*dir) }, func(*partykey.Key) error { return nil })
}

// createFile writes a file that must not exist.
func createFile(path string, data []byte, perm fs.FileMode) error {
	err := durable.CreateFile(path, data, perm)
	if errors.Is(err, fs.ErrExist) {
		return cli.WithHint(fmt.Errorf("%s exists", path), "name another file, or delete this one first")
	}
	return err
}

// addressFlags adds the flags for the addresses on a party's card.
func addressFlags(cmd *cobra.Command, a *addressbook.Address) {
	cmd.Flags().StringVar(&a.Public, "public", "", "the `URL` at which voters reach a board, issuer or intake node")
	cmd.Flags().StringVar(&a.Peer, "peer", "", "the `host:port` at which other parties reach a board or mixer")
}
