package main

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"hustings/cmd/cli"
	"hustings/internal/party/registrar/codepage"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
)

func newCodePageCommand() *cobra.Command {
	var config node.Config
	cmd := &cobra.Command{
		Use:   "code-page ADDRESS",
		Short: "Serve a registrar's public page, at which members sign in or ask for their code again",
		Long: "Serve the page that has this address in the election file. It needs only the manifest, so run it on another machine\n" +
			"than the registrar's. The registrar collects its requests with 'hustings roll serve'.",
		Example: "  hustings code-page https://codes.example.org --acme",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			e, err := config.Election()
			if err != nil {
				return err
			}
			if err := e.CheckTakesVotes(); err != nil {
				return err
			}
			spec, err := codePageAt(e, args[0])
			if err != nil {
				return err
			}
			page, err := codepage.New(e, spec)
			if err != nil {
				return err
			}
			n, err := config.OpenKeyless(e, election.Party{Role: election.Registrar, Index: spec.Registrar}, spec.Address, filepath.Dir(config.Manifest))
			if err != nil {
				return err
			}
			defer n.Close()
			n.Public.Handle("/", page)
			n.Health = page.Health
			return n.Serve(cmd.Context())
		},
	}
	cmd.Flags().StringVar(&config.Manifest, "manifest", "manifest.json", "the election's manifest `file`")
	cli.InsecureFlag(cmd, &config.AllowInsecure)
	cli.FrontFlags(cmd, &config.Front)
	return cmd
}

func codePageAt(e *election.Election, address string) (election.CodePage, error) {
	var addresses []string
	for _, page := range e.CodePages {
		if page.Address == strings.TrimRight(address, "/") {
			return page, nil
		}
		addresses = append(addresses, page.Address)
	}
	if addresses == nil {
		return election.CodePage{}, errors.New("this election has no code page: its file has no [[resend]] or [[sign_in]]")
	}
	return election.CodePage{}, fmt.Errorf("this election has no code page at %.200q: give one of %s", address, strings.Join(addresses, ", "))
}
