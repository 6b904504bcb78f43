package count

import (
	"bufio"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
)

// MotionOptions returns the names of For, Against and Abstain.
func MotionOptions() []string { return []string{"For", "Against", "Abstain"} }

// WriteReport writes the count for people to read. names has one name for each
// candidate; a motion needs none. With stages, it shows every stage of an STV
// count, each with the totals that changed; without, only the first.
func (r *ContestResult) WriteReport(w io.Writer, names []string, stages bool) error {
	if r.Rule == Motion {
		names = MotionOptions()
	}
	out := bufio.NewWriter(w) // It keeps its first error for Flush.
	fmt.Fprintf(out, "%d valid, %d blank", r.Valid, r.Blank)
	if r.Rule == ScottishSTV {
		fmt.Fprintf(out, ", quota %d, decided at stage %d", r.Quota, len(r.Stages))
	}
	fmt.Fprintln(out)
	for i := range r.Stages {
		if i == 0 || stages {
			r.writeStage(out, i, names)
		}
	}
	switch {
	case r.Rule != Motion:
		fmt.Fprintf(out, "\nElected: %s\n", listNames(r.Winners, names))
	case r.Winners[0] == For:
		fmt.Fprint(out, "\nThe motion is carried.\n")
	default:
		fmt.Fprint(out, "\nThe motion is not carried.\n")
	}
	return out.Flush()
}

func (r *ContestResult) writeStage(out io.Writer, i int, names []string) {
	stage := r.Stages[i]
	switch {
	case stage.Surplus != 0:
		fmt.Fprintf(out, "\nStage %d: the surplus of %s\n", stage.Stage, listNames([]int{stage.Surplus}, names))
	case stage.Excluded != 0:
		fmt.Fprintf(out, "\nStage %d: the exclusion of %s\n", stage.Stage, listNames([]int{stage.Excluded}, names))
	case r.Rule == ScottishSTV:
		fmt.Fprint(out, "\nStage 1: first preferences\n")
	}
	if len(stage.Lot) > 0 {
		fmt.Fprintf(out, "  Decided by lot among %d tied candidates.\n", len(stage.Lot))
	}
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	for option, votes := range stage.Votes {
		note := ""
		if slices.Contains(stage.Elected, option+1) {
			note = " (elected)"
		} else if i > 0 && votes == r.Stages[i-1].Votes[option] {
			continue
		}
		total := votes.String()
		if r.Rule != ScottishSTV {
			total = votes.Short()
		}
		fmt.Fprintf(table, "%s\t  %s%s\n", total, oneLine(names[option]), note)
	}
	if stage.NonTransferable > 0 {
		fmt.Fprintf(table, "%s\t  non-transferable\n", stage.NonTransferable)
	}
	_ = table.Flush() // out keeps the error.
}

func listNames(candidates []int, names []string) string {
	listed := make([]string, len(candidates))
	for i, c := range candidates {
		listed[i] = oneLine(names[c-1])
	}
	return strings.Join(listed, "; ")
}
