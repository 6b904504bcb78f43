package main

import (
	"fmt"
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"hustings/cmd/cli"
	"hustings/internal/club"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/setup"
	"hustings/internal/standing/caller"
	"hustings/internal/standing/desk"
	"hustings/web"
)

func newDeskCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "desk --url URL",
		Short: "Serve the page at which officers call and conduct a charter's elections",
		Long: "Runs in the secretary's folder, or in an officer's, and signs with that folder's key. People sign in by personal\n" +
			"links, the first of which comes from 'hustings desk link'. After a restart it goes on with its calls.",
		Example: "  hustings desk --url https://desk.society.example --acme",
		Args:    cobra.NoArgs,
	}
	config := desk.Config{Dir: ".", Page: web.Hash(), Log: slog.New(slog.NewJSONHandler(os.Stderr, nil))}
	var front node.Front
	cli.FrontFlags(cmd, &front)
	link := &cobra.Command{
		Use:   "link NAME --url URL",
		Short: "Print a secretary's personal link to the desk, in place of any earlier one",
		Long:  "A secretary holds every office of the desk, and on its page gives and revokes the officers' links.",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			officers, err := caller.LoadAll(config.Dir)
			if err == nil && officers[0].Charter.IsClub() {
				err = club.CheckPeople(cmd.Context(), config.Dir)
			}
			if err != nil {
				return err
			}
			link, err := desk.Link(config.Dir, config.URL, args[0])
			if err == nil {
				fmt.Fprintf(cmd.ErrOrStderr(), "Give this link to %s alone. It is not shown again.\n", args[0])
				fmt.Fprintln(cmd.OutOrStdout(), link)
			}
			return err
		},
	}
	for _, each := range []*cobra.Command{cmd, link} {
		each.Flags().StringVar(&config.URL, "url", "", "the `URL` at which people reach the desk")
		cli.Require(each, "url")
	}
	cmd.AddCommand(link)
	cmd.RunE = func(*cobra.Command, []string) error {
		if err := desk.CheckURL(config.URL); err != nil {
			return cli.WrongCall(err)
		}
		d, err := desk.Open(config)
		if err != nil {
			return err
		}
		n, err := front.OpenKeyless(&election.Election{ID: d.Charter().ID}, election.Party{Role: "desk"}, config.URL, setup.Files.KeyDir)
		if err != nil {
			return err
		}
		defer n.Close()
		n.Public.Handle("/", d)
		return n.Serve(cmd.Context(), d.Run)
	}
	return cmd
}
