// Command hustings-lab holds the commands of hustings that test and measure it. They
// include nodes that cheat and lie, which have no place in the program that operators run.
package main

import (
	"os"

	"github.com/spf13/cobra"

	"hustings/cmd/cli"
)

func main() {
	os.Exit(cli.Run([]func() *cobra.Command{newRehearseCommand, newDemoCommand, newBenchCommand}, os.Args[1:]))
}
