package main

import (
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"hustings/cmd/cli"
	"hustings/internal/crypto/elgamal"
	"hustings/internal/rehearsal/mixbench"
	"hustings/internal/server/node"
)

// maxBenchElements keeps a benchmark to about 10 GiB of memory, and as much in temporary files.
const maxBenchElements = 1 << 27

func newBenchCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "bench", Short: "Measure this machine"}
	cmd.AddCommand(newBenchMixCommand())
	return cmd
}

func newBenchMixCommand() *cobra.Command {
	var ballots, width, rows int
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "mix --ballots N",
		Short: "Time one mixer's shuffle, proof and decryption, and their checks",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if width < 1 || width > elgamal.MaxWidth {
				return cli.Usagef("--width must be from 1 to %d", elgamal.MaxWidth)
			}
			if most := maxBenchElements / (width + 1); ballots < 1 || ballots > most {
				return cli.Usagef("--ballots must be from 1 to %d", most)
			}
			go node.TuneCollector(cmd.Context())
			report, err := mixbench.Run(cmd.Context(), ballots, width, rows)
			if err != nil {
				return err
			}
			if asJSON {
				return cli.PrintJSON(cmd, report)
			}
			return printMixBench(cmd.OutOrStdout(), report)
		},
	}
	cmd.Flags().IntVar(&ballots, "ballots", 0, "number of ballots (required)")
	cmd.Flags().IntVar(&width, "width", 1, "group elements in a ballot")
	cmd.Flags().IntVar(&rows, "rows", 0, "rows in the proof's layout (default: as a mixer chooses)")
	// --json gives stable fields, and is off since people read plain text. Turn it on for a script.
	cmd.Flags().BoolVar(&asJSON, "json", false, "print one JSON object")
	return cmd
}

func printMixBench(out io.Writer, r *mixbench.Report) error {
	w := tabwriter.NewWriter(out, 0, 0, 3, ' ', 0)
	fmt.Fprintf(w, "%d ballots of width %d, on %s arithmetic\n", r.Ballots, r.Width, r.Path)
	fmt.Fprintf(w, "proof: %d rows, %.1f bytes a ballot\n", r.Rows, r.ProofBytes)
	fmt.Fprintf(w, "X, the time of one X25519 exchange: %.1f µs\n\n", r.X25519)
	fmt.Fprintln(w, "step\tCPU µs a ballot\tin X\twall seconds")
	line := func(name string, figure func(mixbench.Steps) float64) {
		fmt.Fprintf(w, "%s\t%.2f\t%.3f\t%.2f\n", name, figure(r.CPU), figure(r.CPU)/r.X25519, figure(r.Wall))
	}
	line("precompute", func(s mixbench.Steps) float64 { return s.Precompute })
	line("shuffle", func(s mixbench.Steps) float64 { return s.Shuffle })
	line("prove", func(s mixbench.Steps) float64 { return s.Prove })
	line("those three", func(s mixbench.Steps) float64 { return s.Precompute + s.Shuffle + s.Prove })
	line("verify", func(s mixbench.Steps) float64 { return s.Verify })
	line("decrypt", func(s mixbench.Steps) float64 { return s.Decrypt })
	line("verify decryption", func(s mixbench.Steps) float64 { return s.VerifyDecrypt })
	return w.Flush()
}
