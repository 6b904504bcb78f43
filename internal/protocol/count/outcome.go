package count

import (
	"fmt"
	"slices"
	"strings"
)

// This file puts a result into words. Each names has one name for each of the contest's options.

// ReopenName is the name of the option that a contest with Reopen adds.
const ReopenName = "Re-open nominations"

// Labels returns a name for each total of a stage. That adds the further copies of "Re-open nominations".
func (r *ContestResult) Labels(names []string) []string {
	labels := slices.Clone(names)
	for seat := 2; !r.IsIncomplete() && len(labels) < len(r.Stages[0].Votes); seat++ {
		labels = append(labels, fmt.Sprintf("%s (%d)", ReopenName, seat))
	}
	return labels
}

// Entered lists the options that have a place in the count's tables: all but the copies of "Re-open nominations" that never had a turn.
func (r *ContestResult) Entered() (options []int) {
	last := len(r.Stages[0].Votes)
	if r.Reopen && r.Rule.Ranked() {
		last = min(last, last-r.Seats+len(r.reopenings())+1)
	}
	for option := 1; option <= last; option++ {
		options = append(options, option)
	}
	return options
}

// Figure writes a number of votes to the decimal places that the rule works in.
func (r *ContestResult) Figure(d Decimal) string {
	switch {
	case r.Rule == ERS97:
		return strings.TrimSuffix(string(d), "000")
	case r.Rule.Ranked():
		return string(d)
	default:
		return d.Short()
	}
}

// QuotaAt returns the quota at a stage of an STV count.
func (r *ContestResult) QuotaAt(stage Stage) Decimal {
	if stage.Quota != "" {
		return stage.Quota
	}
	return (Votes(r.Quota) * OneVote).Decimal()
}

// ShortFigure is Figure without the decimal places of a whole number.
func (r *ContestResult) ShortFigure(d Decimal) string { return Decimal(r.Figure(d)).Short() }

// Won is the word for a winner: an answer to a question is chosen, and a person is elected.
func (r *ContestResult) Won() string {
	if r.Question {
		return "chosen"
	}
	return "elected"
}

func capital(word string) string { return strings.ToUpper(word[:1]) + word[1:] }

// Outcome says who or what won, and what became of any seat that was re-opened or is undecided.
func (r *ContestResult) Outcome(names []string) string {
	if r.IsIncomplete() {
		return noOutcome
	}
	if r.Rule == Motion {
		return r.motionOutcome()
	}
	names = r.Labels(names)
	var parts []string
	if len(r.Winners) > 0 {
		parts = append(parts, r.listWinners(names))
	}
	switch {
	case r.Undecided > 0 && r.Question:
		parts = append(parts, "Tied, and undecided: "+ListNames(r.Tied, names))
	case r.Undecided > 0:
		parts = append(parts, fmt.Sprintf("Tied for %s, and undecided: %s", Plural(r.Undecided, "seat"), ListNames(r.Tied, names)))
	}
	if r.Reopened > 0 {
		parts = append(parts, "Nominations are re-opened for "+Plural(r.Reopened, "seat"))
	}
	switch {
	case len(parts) > 0:
		return strings.Join(parts, ". ")
	case r.Question:
		return "Nothing is chosen."
	default:
		return "Nobody is elected."
	}
}

func (r *ContestResult) motionOutcome() string {
	switch {
	case r.Winners[0] == For:
		return "The motion is carried."
	case r.Motion != nil && !r.Motion.QuorumMet:
		return "The motion is not carried: it lacks its quorum."
	case r.Motion != nil && r.Motion.Majority != "":
		return fmt.Sprintf("The motion is not carried: it lacks its majority of %s.", r.Motion.Majority)
	default:
		return "The motion is not carried."
	}
}

// wasInLot leaves out a lot for the order of two surpluses, which takes nobody's seat.
func (r *ContestResult) wasInLot(candidate int) bool {
	return slices.ContainsFunc(r.Stages, func(s Stage) bool {
		return s.Surplus == 0 && slices.Contains(s.Lot, candidate) || slices.Contains(s.SeatLot, candidate)
	})
}

func (r *ContestResult) listWinners(names []string) string {
	marked := slices.Clone(names)
	for _, c := range r.Winners {
		if r.wasInLot(c) {
			marked[c-1] += " (by lot)"
		}
		if r.WithoutLimits != nil && !slices.Contains(r.WithoutLimits, c) {
			marked[c-1] += " (by a limit)"
		}
	}
	if r.Rule.Ranked() && len(r.Winners) > 1 {
		return capital(r.Won()) + ": " + ListNames(slices.Concat(r.orderOfElection()...), marked) + " (in order of election)"
	}
	return capital(r.Won()) + ": " + ListNames(r.Winners, marked)
}

// orderOfElection returns the winners by the stage that elected them, and within one by falling total.
// ERS97 orders equal totals by the earliest stage at which they differ. Those who are still level share a place.
func (r *ContestResult) orderOfElection() (places [][]int) {
	for _, stage := range r.Stages {
		elected := filter(stage.Elected, func(c int) bool { return slices.Contains(r.Winners, c) })
		deciding := []Stage{stage}
		if r.Rule == ERS97 && len(elected) > 1 {
			deciding = append(deciding, r.Stages[:stage.Stage]...)
		}
		precedence := func(a, b int) int {
			for _, s := range deciding {
				if order := s.Total(b).Compare(s.Total(a)); order != 0 {
					return order
				}
			}
			return 0
		}
		slices.SortStableFunc(elected, precedence)
		for i, c := range elected {
			if i == 0 || precedence(c, elected[i-1]) != 0 {
				places = append(places, nil)
			}
			places[len(places)-1] = append(places[len(places)-1], c)
		}
	}
	return places
}

// sentences gathers what a report says.
type sentences []string

func (s *sentences) say(format string, args ...any) { *s = append(*s, fmt.Sprintf(format, args...)) }

// Notes gives, a sentence each, what else a declaration must say: a motion's rule and whether each part
// was met, who left the count, what the limits did, how many seats stay unfilled, and where a lot was drawn.
func (r *ContestResult) Notes(names []string) []string {
	names = r.Labels(names)
	var notes sentences
	if r.Motion != nil {
		r.noteMotion(&notes)
	}
	for _, level := range r.orderOfElection() {
		if r.Rule.Ranked() && len(level) > 1 {
			notes.say("%s at the same stage with equal totals, so that none came before another: %s.", capital(r.Won()), ListNames(level, names))
		}
	}
	r.noteLeavers(&notes, names)
	r.noteLimits(&notes, names)
	if r.Short > 0 {
		notes.say("Papers that had too few marks, and are counted as spoiled: %d.", r.Short)
	}
	if wanting := r.Unfilled - r.Reopened; wanting > 0 && len(r.Limits) > 0 {
		notes.say("Seats left unfilled, for want of candidates whom the limits allow: %d of %d.", wanting, r.Seats)
	} else if wanting > 0 {
		notes.say("Seats left unfilled, for want of candidates: %d of %d.", wanting, r.Seats)
	}
	if r.TooManyTies {
		notes.say("So many candidates were level that not every way of settling their ties could be tried. Only those who are certain to win are declared, and the tied are all who could not be ruled out.")
	}
	if r.Undecided > 0 && r.isUnvoted() {
		notes.say("No candidate has a vote.")
	} else if r.Undecided > 0 && r.Rule.Ranked() && !r.TooManyTies {
		notes.say("Which of the tied would win depends on how a tie in the count is settled.")
	}
	if r.Undecided > 0 {
		notes.say("No lot was drawn for the tie. The organisation's own rules must settle it.")
	}
	r.noteLots(&notes, names)
	if r.Paper != nil {
		r.notePaper(&notes, names)
	}
	return notes
}

func (r *ContestResult) noteMotion(notes *sentences) {
	m, votes := r.Motion, r.Stages[0].Votes
	met := map[bool]string{true: "met", false: "NOT met"}
	notes.say("%s", MotionRule(m.Majority, m.Quorum, m.Chair != nil))
	notes.say("Majority %s: %s of %s votes were for, and %s.", met[m.MajorityMet], votes[For-1].Short(), (votes[For-1] + votes[Against-1]).Short(), needed(m.VotesNeeded))
	if m.Quorum != "" {
		notes.say("Quorum %s: %d of %d members took part, and %s.", met[m.QuorumMet], r.Valid, r.Electorate, needed(m.MembersNeeded))
	}
	if m.Chair != nil {
		r.noteChair(notes)
	}
}

func needed(n int) string {
	if n == 1 {
		return "1 was needed"
	}
	return fmt.Sprintf("%d were needed", n)
}

func (r *ContestResult) noteLeavers(notes *sentences, names []string) {
	for _, c := range r.Withdrawn {
		notes.say("%s withdrew.", OneLine(names[c-1]))
	}
	for _, c := range r.ElectedElsewhere {
		notes.say("%s was %s in a linked contest, and so is passed over here like a withdrawn candidate.", OneLine(names[c-1]), r.Won())
	}
	if r.passedOver > 0 {
		notes.say("Papers that ranked only withdrawn candidates, and are counted as blank: %d.", r.passedOver)
	}
	if r.Rule == Approval && !r.IsIncomplete() && len(r.Withdrawn)+len(r.ElectedElsewhere) > 0 {
		notes.say("A mark for a withdrawn candidate counts for nobody, but its paper is counted as valid.")
	}
}

func (r *ContestResult) noteLimits(notes *sentences, names []string) {
	for _, l := range r.Limits {
		notes.say("%s for %q: %d won.", capital(l.describe()), l.Tag, l.Elected)
		if l.Waived > 0 {
			notes.say("Too few candidates were left to meet that limit, so its least was lowered to %d.", l.Least-l.Waived)
		}
	}
	gained, lost := without(r.Winners, r.WithoutLimits), without(r.WithoutLimits, r.Winners)
	switch {
	case len(r.Limits) == 0:
	case r.WithoutLimits == nil:
		notes.say("The limits decided no seat: a count without them has the same winners.")
	case len(gained) == 0:
		notes.say("The limits decided %s. A count without them would also have %s: %s.", Plural(len(lost), "seat"), r.Won(), ListNames(lost, names))
	default:
		notes.say("The limits decided %s. A count without them would have %s %s, and not %s.", Plural(len(lost), "seat"), r.Won(), ListNames(lost, names), ListNames(gained, names))
	}
}

func (r *ContestResult) noteLots(notes *sentences, names []string) {
	for _, s := range r.Stages {
		for _, lot := range [][]int{s.Lot, s.SeatLot} {
			if len(lot) > 0 && r.Valid == 0 {
				notes.say("No candidate had any vote, so the lot alone decided this count.")
				return
			}
			if len(lot) > 0 && r.Rule.Ranked() {
				notes.say("At stage %d, a lot broke the tie between %s.", s.Stage, ListNames(lot, names))
			}
		}
	}
}

// ListNames joins the names of some candidates on one line.
func ListNames(candidates []int, names []string) string {
	listed := make([]string, len(candidates))
	for i, c := range candidates {
		listed[i] = OneLine(names[c-1])
	}
	return strings.Join(listed, "; ")
}

// Plural writes a number with its noun.
func Plural(n int, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", n, noun)
}

// reopenings lists the copies of "Re-open nominations" that the stages of an STV count elect.
func (r *ContestResult) reopenings() (copies []int) {
	for _, stage := range r.Stages {
		copies = append(copies, without(stage.Elected, r.Winners)...)
	}
	return copies
}
