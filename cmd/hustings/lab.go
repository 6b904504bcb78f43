package main

import (
	"github.com/spf13/cobra"

	"hustings/cmd/cli"
)

// labCommand passes a command, with all its arguments, to the program hustings-lab.
func labCommand(name, short string) func() *cobra.Command {
	return func() *cobra.Command {
		run := func(_ *cobra.Command, args []string) error {
			lab, err := cli.Sibling("hustings-lab")
			if err != nil {
				return err
			}
			return become(lab, append([]string{name}, args...))
		}
		cmd := &cobra.Command{Use: name, Short: short, DisableFlagParsing: true, RunE: run}
		cmd.SetHelpFunc(func(cmd *cobra.Command, _ []string) { cobra.CheckErr(run(cmd, []string{"--help"})) })
		return cmd
	}
}
