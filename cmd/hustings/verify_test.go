package main

import (
	"testing"

	"github.com/spf13/cobra"
)

func TestAnEmptyFingerprintIsNotTakenForNone(t *testing.T) {
	t.Parallel()
	term := terminal{t: t}
	for _, cmd := range []*cobra.Command{newVerifyCommand(), newResultsCommand(), newRecountCommand()} {
		term.find(term.run(cmd, "", "--election=", t.TempDir()).failure, `"--election" flag: it is empty`)
	}
}
