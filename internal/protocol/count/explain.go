package count

import (
	"fmt"
	"slices"
	"strings"
)

// This file says a contest's rules in plain words.

// MotionOptions returns the names of For, Against and Abstain.
func MotionOptions() []string { return []string{"For", "Against", "Abstain"} }

// MotionRule says in a sentence what a motion needs to be carried.
func MotionRule(majority Share, quorum Quorum, chairDecides bool) string {
	rule := "To be carried, it needs more votes for it than against"
	if majority != "" {
		rule = fmt.Sprintf("To be carried, it needs at least %s of the votes for and against", majority)
	}
	marks := "For, Against or Abstain"
	if chairDecides {
		marks += ", or leave it to the chair"
	}
	switch {
	case quorum == "":
		return rule + "."
	case membersForm.MatchString(string(quorum)):
		return fmt.Sprintf("%s, and at least %s members must mark %s.", rule, quorum, marks)
	}
	return fmt.Sprintf("%s, and at least %s of its electorate must mark %s.", rule, quorum, marks)
}

// Title is the name of an STV rule for people.
func (r Rule) Title() string {
	return map[Rule]string{ScottishSTV: "Scottish STV", Meek: "Meek STV", ERS97: "ERS97 STV"}[r]
}

// Explain says how an STV rule counts, with or without limits.
func (r Rule) Explain(hasLimits bool) string {
	common := "Each ballot counts for its first choice, and passes to later choices when a candidate has more votes than they need or too few to win. "
	switch {
	case hasLimits:
		common += "A candidate who reaches the quota wins a seat only if the limits leave one for them."
	case r == ERS97:
		common += "A candidate who reaches the quota wins a seat, unless they are tied for the last one."
	default:
		common += "A candidate who reaches the quota is sure of a seat, because there are not enough votes for more candidates to reach it than there are seats."
	}
	switch r {
	case Meek:
		return common + " Under Meek's method, each winner keeps the same share of every vote that reaches them, at any stage, and passes on the rest. " +
			"The quota falls as ballots run out of choices."
	case ERS97:
		return common + " Under the Electoral Reform Society's rules of 1997, a surplus is passed on by the last ballots that the winner received, " +
			"and waits if it could not save those who are excluded next. The number of votes needed falls as ballots run out of choices."
	default:
		return common
	}
}

// MarksRule says how many options a voter may choose, when some number of candidates have withdrawn.
func (c Contest) MarksRule(withdrawn int) string {
	least, most := c.MinMarks(withdrawn), c.MaxMarks()
	isOpenEnded := c.Rule.Ranked() && most == c.Options()
	switch {
	case least < 2 && isOpenEnded:
		return "as many as you like"
	case most == 1:
		return "one"
	case least < 2:
		return fmt.Sprintf("up to %d", most)
	case least == most:
		return fmt.Sprintf("exactly %d", most)
	case isOpenEnded:
		return fmt.Sprintf("at least %d", least)
	default:
		return fmt.Sprintf("from %d to %d", least, most)
	}
}

func (l Limit) describe() string {
	switch {
	case l.Most == 0:
		return "at least " + Plural(l.Least, "seat")
	case l.Least == 0:
		return "at most " + Plural(l.Most, "seat")
	case l.Least == l.Most:
		return "exactly " + Plural(l.Most, "seat")
	default:
		return fmt.Sprintf("from %d to %d seats", l.Least, l.Most)
	}
}

// OwnRules says, a sentence or two each, what the contest adds to its Rule. linked holds the titles of WithoutWinnersOf.
func (q Question) OwnRules(linked []string) []string {
	var rules sentences
	if q.LeastMarks > 0 || q.MostMarks > 0 {
		rules.say("A ballot that is not blank here marks %s.", strings.Replace(q.MarksRule(0), "as many as you like", "any number", 1))
	}
	if q.LeastMarks > 1 {
		rules.say("If withdrawals leave fewer than %d candidates, it is enough to mark them all.", q.LeastMarks)
	}
	if q.Reopen && q.LeastMarks > 0 && q.Older.ReopenExcuses {
		rules.say("One that marks %q may mark fewer.", ReopenName)
	} else if q.Reopen && q.LeastMarks > 0 {
		rules.say("A ballot may also mark %q alone.", ReopenName)
	}
	if q.Reopen && q.Rule.Ranked() {
		rules.say("%q stands like a candidate for every seat. A seat that it wins stays unfilled.", ReopenName)
	} else if q.Reopen {
		rules.say("A candidate needs more votes than %q to win. Any seat that is left stays unfilled.", ReopenName)
	}
	for _, l := range q.Limits {
		var holders []int
		for i, tags := range q.Tags {
			if slices.Contains(tags, l.Tag) {
				holders = append(holders, i+1)
			}
		}
		rules.say("Candidates marked %q take %s. They are: %s.", l.Tag, l.describe(), ListNames(holders, q.Names))
	}
	if len(q.Limits) > 0 {
		rules.say("The count goes on as usual, but the limits come first: whatever their votes, nobody wins or loses if the limits could not then be met. This is I. D. Hill's method for constraints.")
	}
	if len(linked) > 0 {
		rules.say("The winners of these contests leave this one, and ballots pass over them: %s.", strings.Join(linked, "; "))
	}
	switch {
	case !q.DeclareTies:
	case q.Rule.Ranked() && q.Older.DrawsTies:
		rules.say("A tie for the last place is declared if only a lot could settle it. A tie earlier in the count may still need a lot.")
	case q.Rule.Ranked():
		rules.say("A tie for the last place is declared, and not settled by lot. So is any seat whose winner would depend on a lot earlier in the count.")
	default:
		rules.say("A tie for the last place is declared, and not settled by lot.")
	}
	return rules
}
