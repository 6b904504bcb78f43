package count

import (
	"bufio"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
)

// This file puts the stages of a count into words. Each names has one name for each of the contest's options.

// Action says what moved at a stage.
func (r *ContestResult) Action(stage Stage, names []string) string {
	names = r.Labels(names)
	switch excluded := stage.AllExcluded(); {
	case stage.Surplus != 0:
		return "Surplus of " + OneLine(names[stage.Surplus-1])
	case len(excluded) > 0:
		return "Exclusion of " + ListNames(excluded, names)
	case !r.Rule.Ranked():
		return "Votes"
	case stage.Stage == 1:
		return "First preferences"
	default:
		return "Surpluses of all the winners"
	}
}

// Reasons explains, a sentence each, why the stage at an index came out as it did.
func (r *ContestResult) Reasons(i int, names []string) []string {
	names = r.Labels(names)
	stage := r.Stages[i]
	var reasons sentences
	if i > 0 {
		r.explainMove(&reasons, i, names)
	}
	if stage.TieBrokenAt != 0 {
		reasons.say("There was a tie between %s. Their totals at stage %d decided it.", ListNames(stage.Tied, names), stage.TieBrokenAt)
	}
	if len(stage.Tied) > 0 && stage.TieBrokenAt == 0 && len(stage.Lot) == 0 {
		reasons.say("There was a tie between %s. No lot was drawn, and the count goes on in the order of their numbers.", ListNames(stage.Tied, names))
	}
	for _, lot := range [][]int{stage.Lot, stage.SeatLot} {
		if len(lot) > 0 {
			reasons.say("There was a tie between %s. It was decided by lot.", ListNames(lot, names))
		}
	}
	if r.Rule.Ranked() {
		r.explainElections(&reasons, i, names)
	}
	if len(stage.Doomed) > 0 {
		reasons.say("The limits leave no seat for: %s.", ListNames(stage.Doomed, names))
	}
	if len(stage.Guarded) > 0 {
		reasons.say("Needed to meet the limits, and so safe from exclusion: %s.", ListNames(stage.Guarded, names))
	}
	return reasons
}

func (r *ContestResult) explainMove(reasons *sentences, i int, names []string) {
	stage, before := r.Stages[i], r.Stages[i-1]
	excluded := stage.AllExcluded()
	who := ListNames(excluded, names)
	fewest := "the fewest votes"
	if slices.ContainsFunc(r.Stages[:i], func(s Stage) bool { return len(s.Guarded) > 0 }) {
		fewest += " among those who may be excluded"
	}
	switch c := stage.Surplus; {
	case c != 0:
		reasons.say("%s has %s votes, which is %s more than the quota of %s. That surplus is the largest, and passes to the next preferences.", OneLine(names[c-1]),
			r.ShortFigure(before.Total(c)), r.ShortFigure((before.Votes[c-1] - stage.Votes[c-1]).Decimal()), r.ShortFigure(r.QuotaAt(stage)))
	case len(excluded) == 0:
		reasons.say("Each winner passes on the share of every vote that they do not need.")
	case slices.Equal(excluded, before.AllExcluded()):
		reasons.say("The exclusion goes on, with the papers of the next lower value.")
	case slices.ContainsFunc(r.Stages[:i], func(s Stage) bool { return slices.Contains(s.Doomed, excluded[0]) }):
		reasons.say("Excluded to meet the limits: %s.", who)
	case r.Rule != ERS97 && len(excluded) > 1:
		reasons.say("Excluded together, since none of them could win: %s.", who)
	case r.Rule != ERS97:
		reasons.say("No surplus is left, and %s has %s, so is excluded.", who, fewest)
	case len(excluded) == 1:
		reasons.say("%s has %s, and no surplus could change that, so is excluded.", who, fewest)
	default:
		reasons.say("Excluded together, since all their votes and every surplus would not pass the next candidate: %s.", who)
	}
}

func (r *ContestResult) explainElections(reasons *sentences, i int, names []string) {
	stage := r.Stages[i]
	if stage.Quota != "" && (i == 0 || stage.Quota != r.Stages[i-1].Quota) {
		reasons.say("The quota is %s.", r.Figure(stage.Quota))
	}
	reached := filter(stage.Elected, func(c int) bool { return stage.Total(c).Compare(r.QuotaAt(stage)) >= 0 })
	below := without(stage.Elected, slices.Concat(reached, r.protected))
	if len(reached) > 0 {
		reasons.say("%s on reaching the quota: %s.", capital(r.Won()), ListNames(reached, names))
	}
	why := "no more candidates remain than seats"
	switch {
	case r.Undecided > 0 && i == len(r.Stages)-1:
		why = "they win however the tie is settled"
	case r.Rule == ERS97:
		why = "too few votes or candidates remain for others to take the seats"
	}
	if len(below) > 0 {
		reasons.say("%s below the quota, since %s: %s.", capital(r.Won()), why, ListNames(below, names))
	}
}

// WriteReport writes the count for people to read. A motion needs no names. With stages, it shows
// every stage of an STV count, each with the totals that changed; without, only the first.
func (r *ContestResult) WriteReport(w io.Writer, names []string, stages bool) error {
	if r.Rule == Motion && !r.IsIncomplete() {
		names = MotionOptions()
	}
	names = r.Labels(names)
	out := bufio.NewWriter(w) // It keeps its first error for Flush.
	fmt.Fprintf(out, "%d valid, %d blank", r.Valid, r.Blank)
	if r.Spoiled > 0 {
		fmt.Fprintf(out, ", %d spoiled", r.Spoiled)
	}
	if r.ValidVotes > r.Valid {
		fmt.Fprintf(out, ", %d votes after weighting", r.ValidVotes)
	}
	if r.IsIncomplete() {
		r.writeOnline(out, names)
		return out.Flush()
	}
	if r.Rule == ScottishSTV {
		fmt.Fprintf(out, ", quota %d, decided at stage %d", r.Quota, len(r.Stages))
	} else if r.Rule.Ranked() {
		fmt.Fprintf(out, ", by %s, decided at stage %d", r.Rule.Title(), len(r.Stages))
	}
	fmt.Fprintln(out)
	for i := range r.Stages {
		if i == 0 || stages {
			r.writeStage(out, i, names)
		}
	}
	fmt.Fprintf(out, "\n%s\n", strings.Join(append(r.Notes(names), r.Outcome(names)), "\n"))
	return out.Flush()
}

func (r *ContestResult) writeStage(out io.Writer, i int, names []string) {
	stage := r.Stages[i]
	if action := r.Action(stage, names); i > 0 {
		fmt.Fprintf(out, "\nStage %d: the %s%s\n", stage.Stage, strings.ToLower(action[:1]), action[1:])
	} else if r.Rule.Ranked() {
		fmt.Fprint(out, "\nStage 1: first preferences\n")
	}
	for _, reason := range r.Reasons(i, names) {
		fmt.Fprintf(out, "  %s\n", reason)
	}
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	for _, option := range r.Entered() {
		note := ""
		if slices.Contains(stage.Elected, option) {
			note = " (" + r.Won() + ")"
		} else if r.isOut(option) || i > 0 && stage.Total(option) == r.Stages[i-1].Total(option) {
			continue
		}
		fmt.Fprintf(table, "%s\t  %s%s\n", r.Figure(stage.Total(option)), OneLine(names[option-1]), note)
	}
	if stage.Lost().Short() != "0" {
		fmt.Fprintf(table, "%s\t  non-transferable\n", r.Figure(stage.Lost()))
	}
	_ = table.Flush() // out keeps the error.
}

// isOut reports whether a candidate took no part in the count.
func (r *ContestResult) isOut(c int) bool {
	return slices.Contains(r.Withdrawn, c) || slices.Contains(r.ElectedElsewhere, c)
}
