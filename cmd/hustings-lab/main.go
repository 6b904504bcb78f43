// Command hustings-lab holds the commands of hustings that test and measure it. They
// include nodes that cheat and lie, which have no place in the program that operators run.
package main

import (
	"os"

	"hustings/cmd/cli"
)

func main() {
	os.Exit(cli.Run([]cli.Group{cli.For("To try it out and measure it", newDemoCommand, newRehearseCommand, newBenchCommand)}, os.Args[1:]))
}
