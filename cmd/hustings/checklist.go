package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"runtime"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"hustings/cmd/cli"
	"hustings/internal/server/checklist"
	"hustings/internal/server/node"
	"hustings/internal/util/wait"
)

const checklistEvery = time.Second

func newChecklistCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "checklist [URL...]",
		Short: "Show each party's state, address, clock and next step",
		Long: "Ask the replicas at the given URLs, or all those in the address book, where each party stands.\n" +
			"Before any replica runs, 'hustings officer setup' shows the same list.",
	}
	replicas := replicaFlags(cmd)
	// --watch shows each party as it joins, and is off since it never exits. Turn it on during the set-up. See
	// journal/operating/joining.md.
	watch := cmd.Flags().Bool("watch", false, "keep the list up to date until an interrupt")
	asJSON := cli.JSONFlag(cmd, "the list")
	cmd.MarkFlagsMutuallyExclusive("watch", "json")
	cmd.RunE = func(cmd *cobra.Command, urls []string) error {
		for view := (liveView{out: cmd.OutOrStdout()}); ; {
			list, servers, err := askBoard(cmd, replicas, urls, checklist.Source.List)
			switch {
			case err != nil && servers.Replicas == nil:
				return err
			case err != nil && *watch:
				view.show("No replica of this election answers.\n" + servers.strays(cmd.Context()))
			case err != nil:
				fmt.Fprint(cmd.ErrOrStderr(), servers.strays(cmd.Context()))
				return err
			case *asJSON:
				return cli.PrintJSON(cmd, list)
			case !*watch:
				_, err := fmt.Fprint(cmd.OutOrStdout(), list)
				return err
			default:
				view.show(list.String())
			}
			if !wait.Sleep(cmd.Context(), checklistEvery) {
				return nil
			}
		}
	}
	return cmd
}

// strays lists the nodes that run another election. Only a party can ask them, so elsewhere it lists none.
func (v boardView) strays(ctx context.Context) string {
	id, err := v.files.Load("")
	if err != nil {
		return ""
	}
	var prober checklist.Prober
	prober.Once(ctx, id)
	if rows := prober.Strays(id.Election); len(rows) > 0 {
		return (&checklist.List{Rows: rows}).String()
	}
	return ""
}

// liveView shows a text whenever it changes. At a terminal it replaces the last one.
type liveView struct {
	out   io.Writer
	shown string
}

func (v *liveView) show(text string) {
	if text == v.shown {
		return
	}
	before := "\n"
	if file, ok := v.out.(*os.File); ok && term.IsTerminal(int(file.Fd())) && runtime.GOOS != "windows" {
		before = "\x1b[H\x1b[J"
	}
	v.shown = text
	fmt.Fprint(v.out, before, text)
}

// reportErased puts an erasure on the checklist. The erasure stands whether or not the board hears of it.
func reportErased(cmd *cobra.Command, id *node.Identity) {
	if checklist.ReportErased(cmd.Context(), id) != nil {
		fmt.Fprintln(cmd.ErrOrStderr(), "Not every replica could be told, so the checklist may not show this.")
	}
}
