// Command hustings runs every part of a verifiable online election.
package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"hustings/cmd/cli"
	"hustings/web"
)

// commands holds a constructor for each top-level command. The file that
// defines a command adds it here.
var commands []func() *cobra.Command

func register(constructors ...func() *cobra.Command) {
	commands = append(commands, constructors...)
}

func main() {
	// 'go build' and 'go install' cannot bundle the pages, and cannot say so themselves.
	if _, err := web.VotingPage(); err != nil {
		fmt.Fprintln(os.Stderr, "warning:", err)
	}
	os.Exit(cli.Run(commands, os.Args[1:]))
}
