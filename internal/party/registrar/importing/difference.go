package importing

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"strings"

	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/members"
)

// Counts sums up what a list does to the book.
type Counts struct {
	// Added counts the ids that are new, Changed those whose details change, and Unchanged those that stay as they are.
	Added, Changed, Unchanged int
	// Kept counts the members of whom the list gives a detail that has since been corrected.
	Kept int
	// Unconfirmed counts the members who keep their addresses, since the list may have others on a portal's word.
	Unconfirmed int
	// Resumed counts the members whom an earlier list lacked, and who are back before they were struck.
	Resumed int
	// Confirmed counts the members whose details are no longer in doubt.
	Confirmed int
	// Each of these is a Decision.
	Strike, Replace, Readmit, Claimed, Undo, Differ, Namesakes int
}

// Difference is what a list does to the book, member by member.
type Difference struct {
	Counts
	// Earlier is the number of slots that the book has, and Slots the number that it will have.
	Earlier, Slots int
	// Redraws says that the slots which are not published are drawn again.
	Redraws bool
	// VotedAndLeft counts all the members who have claimed and are not on the list.
	VotedAndLeft int
	// Cancelled counts the members whose papers are cancelled by a change of their details, and Voided those among them whose envelope has come.
	Cancelled, Voided int
	// OtherLanguage counts the list's members whose language the election lacks.
	OtherLanguage int

	lines []line
	list  *members.List
	// isAdded says which of the list's members have a new id, and isNamesake which Namesakes counts.
	isAdded, isNamesake []bool
	// unshown is why Lines ended early.
	unshown error
}

// maxDiffering is the most members of the roll that one list can change or strike, since a difference is kept in memory.
const maxDiffering = 3_000_000

func checkDiffering(members int) error {
	if members > maxDiffering {
		return fmt.Errorf("the file would change or strike more than %d of the roll's members: make sure that it is whole, and is the right one. "+
			"If so, give the changed details to 'hustings roll correct' in parts first, or strike with several lists in turn", maxDiffering)
	}
	return nil
}

// Changes reports whether the difference changes anything.
func (c Counts) Changes() bool {
	return c.Added+c.Changed+c.Resumed+c.Confirmed+c.Strike+c.Replace+c.Readmit+c.Claimed > 0
}

// A Decision is a part of a difference that a plain yes does not confirm, because a wrong list would cost a member their vote, or give them two.
// A person must give its number.
type Decision struct {
	// Flag names the command's flag for the number.
	Flag   string
	Number int
	// Counted says what the number counts, and Means what giving it confirms.
	Counted, Means string
}

// AllDecisions returns each kind of decision, even if its number is 0.
func (c Counts) AllDecisions() []Decision {
	return []Decision{
		{"strike", c.Strike, "members to strike", "A list is the whole membership, and their present codes will stop working for good."},
		{"replace", c.Replace, "codes to replace", "They may have gone to a name or address that changes, so these members will get new ones."},
		{"readmit", c.Readmit, "struck members who are on the list", "They will get a vote again. If they should have none, take them off the list."},
		{"claimed", c.Claimed, "members who have used their code, and are missing or changed", "They keep that vote. Make sure that none is on the list under another id, and that no other person now has their id."},
		{"undo", c.Undo, "members whose corrections the list undoes", "It has their old details under another name. If one is the same person, put the correction on the list, or their code goes to the old address."},
		{"differ", c.Differ, "members who have another name or a namesake's address on the first registrar's list, or whom only one of the two lists strikes", "Make sure that each id is the same person on both lists, or they cannot vote."},
		{"namesakes", c.Namesakes, "namesakes whose ids may be swapped", "No address shows that the registrars' lists give them the same ids. Make sure that each address is that of the member with the id, or they cannot vote."},
	}
}

// Decisions returns those that the difference needs.
func (c Counts) Decisions() []Decision {
	return slices.DeleteFunc(c.AllDecisions(), func(d Decision) bool { return d.Number == 0 })
}

// Undecided is the error for decisions that nobody has made.
func Undecided(decisions []Decision) error {
	var text, flags strings.Builder
	for _, d := range decisions {
		fmt.Fprintf(&text, "\n  %s", d)
		fmt.Fprintf(&flags, " --%s %d", d.Flag, d.Number)
	}
	return fmt.Errorf("a person must confirm these numbers:%s\nIf they are right, give%s", &text, &flags)
}

func (d Decision) String() string {
	return fmt.Sprintf("%s%s: %d. %s", strings.ToUpper(d.Counted[:1]), d.Counted[1:], d.Number, d.Means)
}

// A line is one member's part of a difference. now is empty if only the member as they were is of interest.
type line struct {
	kind     lineKind
	was, now members.Row
}

type lineKind int

// The kinds of line, in the order in which they are shown. Those that matter most come last, beside the question.
const (
	lineKept lineKind = iota
	lineAsked
	lineUnconfirmed
	lineChanged
	lineReplaced
	lineVoided
	lineUndecided
	lineUndone
	lineStranger
	lineDiffers
	lineExchanged
	lineOnlyOurs
	lineOnlyTheirs
	lineResumed
	lineReadmitted
	lineMoved
	lineDropped
	lineStruck
	lineVoterChanged
	lineVoterStranger
	lineVoterLeft
	lineVoterUnknown
)

// lineFormats are given the id, the details as they were, and as they become.
var lineFormats = [...]string{
	lineKept:          "keep     %q: the list has (%s), which was corrected to (%s)",
	lineAsked:         "keep     %q (%s), whom a registrar has asked to strike%s",
	lineUnconfirmed:   "confirm  %q keeps (%s), though the list has (%s)",
	lineChanged:       "change   %q from (%s) to (%s)",
	lineReplaced:      "replace  %q: a new code, since (%s) becomes (%s)",
	lineVoided:        "void     %q (%s) has posted an envelope, which will not count; their next letter says so%s",
	lineUndecided:     "decide   %q (%s) may have had a paper there: 'hustings paper mark' will ask whether it counts%s",
	lineUndone:        "undo     %q, who was corrected to (%s), becomes (%s)",
	lineStranger:      "doubt    %q (%s) had another name or address, and is sent nothing until 'hustings roll correct' gives the right ones%s",
	lineDiffers:       "differs  %q (%s) from the first registrar's member%s",
	lineExchanged:     "namesake %q (%s) gets an address that another of that name had%s",
	lineOnlyOurs:      "differs  %q (%s) is on your list, and not on the first registrar's%s",
	lineOnlyTheirs:    "differs  %q (%s) is on the first registrar's list, and not on yours%s",
	lineResumed:       "readmit  %q (%s), whom you have asked to strike%s",
	lineReadmitted:    "readmit  %q, who was struck as (%s), as (%s)",
	lineMoved:         "move     %q: strike (%s), and add (%s)",
	lineDropped:       "strike   %q (%s), who was not yet published%s",
	lineStruck:        "strike   %q (%s)%s",
	lineVoterChanged:  "claimed  %q has used their code as (%s), and is listed as (%s)",
	lineVoterStranger: "claimed  %q (%s) has used their code, and had another name or address%s",
	lineVoterLeft:     "claimed  %q (%s) has used their code, and cannot be struck%s",
	lineVoterUnknown:  "claimed  %q with a code that this folder never sent, so the voter may be someone other than (%s)%s",
}

func (d *Difference) note(kind lineKind, was, now members.Row) {
	d.lines = append(d.lines, line{kind, was, now})
}

func (d *Difference) countChange(kind lineKind, was, now members.Row) {
	if was == now {
		d.Unchanged++
		return
	}
	d.Changed++
	d.note(kind, was, now)
}

// Lines yields a line of text for each member who differs, and then a summary. The members of a first list are only counted.
// Their order says nothing of the slots.
func (d *Difference) Lines() iter.Seq[string] {
	slices.SortFunc(d.lines, func(a, b line) int { return cmp.Or(cmp.Compare(a.kind, b.kind), cmp.Compare(a.was, b.was)) })
	return func(yield func(string) bool) {
		if err := d.yieldAdded(yield); err != nil {
			d.unshown = registrar.UnlessEnough(err)
			return
		}
		for _, l := range d.lines {
			if !yield(fmt.Sprintf(lineFormats[l.kind], l.was.ID(), details(l.was), details(l.now))) {
				return
			}
		}
		if err := d.yieldListed("namesake", d.isNamesake, yield); err != nil {
			d.unshown = registrar.UnlessEnough(err)
			return
		}
		for _, sentence := range d.summary() {
			if !yield(sentence) {
				return
			}
		}
	}
}

func (d *Difference) yieldAdded(yield func(string) bool) error {
	if d.Earlier == 0 || d.Added == 0 {
		return nil
	}
	return d.yieldListed("add", d.isAdded, yield)
}

// yieldListed yields a line for each of the list's members who is chosen, by their index.
func (d *Difference) yieldListed(word string, isChosen []bool, yield func(string) bool) error {
	if isChosen == nil {
		return nil
	}
	return d.list.SomeInFileOrder(func(i int) bool { return isChosen[i] }, func(m members.Listed) error {
		if !yield(fmt.Sprintf("%-8s %q (%s)", word, m.ID(), details(m.Row))) {
			return registrar.ErrEnough
		}
		return nil
	})
}

func (d *Difference) summary() []string {
	sentences := []string{fmt.Sprintf("Members to add: %d. To change: %d. To strike: %d. Unchanged: %d.", d.Added+d.Readmit, d.Changed, d.Strike, d.Unchanged)}
	for _, more := range []struct {
		number int
		format string
	}{
		{d.Kept, "Members who keep a correction that this list lacks: %d. If the list is right, give their rows to 'hustings roll correct'."},
		{d.Unconfirmed, "Members who keep their addresses, since the new ones may come from the portal: %d. Confirm each with the member, other than by the portal or a new address, and give those rows to 'hustings roll correct'."},
		{d.Cancelled, "Members whose ballot paper is cancelled, since it went to a name or address that changes: %d. If those were their own, and nobody else has it, give --keep-papers, which a club does with 'hustings roll import'."},
		{d.VotedAndLeft, "Members who have used their code and are no longer on the list: %d. The officer gives that number to 'hustings results --voted-then-left'."},
		{d.OtherLanguage, "Members whose language the election lacks, and who get its main one: %d."},
	} {
		if more.number > 0 {
			sentences = append(sentences, fmt.Sprintf(more.format, more.number))
		}
	}
	return sentences
}

// details gives all but the id of a member on one line.
func details(row members.Row) string {
	m := row.Member()
	parts := []string{m.Describe(), m.Class, m.Language}
	if m.NoEmail {
		parts = append(parts, "wants no email")
	}
	return strings.Join(slices.DeleteFunc(parts, func(part string) bool { return part == "" }), ", ")
}
