package main

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding"

	"hustings/cmd/cli"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/count/blt"
)

func newCountCommand() *cobra.Command {
	var (
		rule   string
		seed   count.Seed
		asJSON *bool
		saved  = encoding.Nop
	)
	cmd := &cobra.Command{
		Use:   "count --rule scottish-stv FILE.blt",
		Short: "Count a BLT ballot file, stage by stage",
		Long: "Count a BLT ballot file with the code that counts elections. A FILE of - is standard input.\n" +
			"To repeat an election's lots, give --seed the seed that its result shows for the contest.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if !count.Rule(rule).Ranked() {
				return cli.Usagef("--rule is %q, but a BLT file holds rankings, whose rules are %s, %s and %s", rule, count.ScottishSTV, count.Meek, count.ERS97)
			}
			file, err := readBLT(cmd.InOrStdin(), args[0], saved)
			if err != nil {
				return err
			}
			if !*asJSON && strings.ContainsRune(file.Title+strings.Join(file.Names, ""), utf8.RuneError) {
				return cli.WithHint(fmt.Errorf("%s: its names are not in UTF-8", args[0]), "give its encoding, such as --encoding windows-1252")
			}
			result := file.Count(count.Rule(rule), seed)
			drawn := slices.ContainsFunc(result.Stages, func(s count.Stage) bool { return len(s.Lot)+len(s.SeatLot) > 0 })
			if drawn && !cmd.Flags().Changed("seed") {
				cmd.PrintErrln("note: a tie was settled by lot from the all-zero seed; give --seed for a draw that nobody could foresee")
			}
			if last := file.Names[len(file.Names)-1]; file.Title == "" && !*asJSON {
				cmd.PrintErrf("note: the file has no title; if %.80q is meant as one, a name is missing and the names below may be wrong\n", last)
			}
			if *asJSON {
				return cli.PrintJSON(cmd, withQuota(result))
			}
			fmt.Fprintln(cmd.OutOrStdout(), file.Title)
			return result.WriteReport(cmd.OutOrStdout(), file.Names, true)
		},
	}
	cmd.Flags().StringVar(&rule, "rule", string(count.ScottishSTV), "the counting `rule`: scottish-stv, meek or ers97")
	cmd.Flags().Func("seed", "64 hexadecimal `digits` to draw lots from (default all zeros)", func(text string) error {
		return seed.UnmarshalText([]byte(text))
	})
	encodingFlag(cmd, &saved, "the file's")
	asJSON = cli.JSONFlag(cmd, "the result")
	return cmd
}

// withQuota gives a Meek or ERS97 count, whose stages each have a quota, the last of those as its own.
func withQuota(result count.ContestResult) any {
	if result.Rule == count.ScottishSTV {
		return result
	}
	return struct {
		count.ContestResult
		Quota json.Number `json:"quota"`
	}{result, json.Number(result.Figure(result.Stages[len(result.Stages)-1].Quota))}
}

func readBLT(stdin io.Reader, path string, saved encoding.Encoding) (*count.BLT, error) {
	in := stdin
	if path != "-" {
		f, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer f.Close()
		in = f
	}
	file, err := blt.Read(saved.NewDecoder().Reader(in))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return file, nil
}
