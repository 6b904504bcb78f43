package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"hustings/audit"
	"hustings/internal/rehearsal"
	"hustings/internal/rehearsal/opendemo"
	"hustings/web"
)

func newDemoCommand() *cobra.Command {
	var (
		options rehearsal.Options
		open    bool
	)
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Run and verify a small whole election on this machine",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			o, err := withProgram(cmd, options)
			if err != nil {
				return err
			}
			if o.Dir == "" {
				if o.Dir, err = os.MkdirTemp("", "hustings-demo-"); err != nil {
					return err
				}
				defer os.RemoveAll(o.Dir)
			}
			if open {
				return holdOpen(cmd, o)
			}
			r, err := rehearsal.Demo(cmd.Context(), o)
			if err != nil {
				return err
			}
			if !r.OK {
				r.Summarise(cmd.ErrOrStderr())
				return errors.New("the demonstration failed")
			}
			o.Logf("the nodes are stopped: checking the record again from its folder, as anyone can\n")
			folder := filepath.Join(o.Dir, rehearsal.RecordFolder)
			verified, err := audit.Verify(cmd.Context(), folder, audit.Options{Election: r.Election})
			if err := errors.Join(err, verified.WriteText(cmd.OutOrStdout(), false)); err != nil {
				return err
			}
			fmt.Fprintln(cmd.OutOrStdout())
			r.Summarise(cmd.OutOrStdout())
			if options.Dir != "" {
				fmt.Fprintf(cmd.OutOrStdout(), "To check it yourself: hustings verify %s --stages\n", folder)
			}
			return nil
		},
	}
	cmd.Flags().StringVar(&options.Dir, "dir", "", "keep the record and the nodes' data in this `folder`")
	// --open lets a person try the pages, and is off so that the demo ends by itself. Turn it on to call elections and vote in a browser.
	cmd.Flags().BoolVar(&open, "open", false, "run standing servers instead, and print links to the officers' desk and to members' ballots")
	return cmd
}

// holdOpen runs until Enter or the end of the input.
func holdOpen(cmd *cobra.Command, o rehearsal.Options) error {
	if _, err := web.VotingPage(); err != nil {
		return err
	}
	ctx, stop := context.WithCancel(cmd.Context())
	go func() {
		defer stop()
		_, _ = bufio.NewReader(cmd.InOrStdin()).ReadString('\n')
	}()
	return opendemo.Run(ctx, o.Program, o.Dir, cmd.OutOrStdout())
}
