package members

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// No list of words knows every heading under which a membership system notes who has left. So the shape of each column
// that is not read decides whether a person is asked about it. A column that says the same of all members cannot set any apart.

// A Question is about a column that is not read, and may bear on who votes or what they are called. An Answer ends it.
type Question struct {
	Column string `json:"column"`
	// Message is Finding, followed by the flags that answer it.
	Message string `json:"message"`
	// Finding says why the column is in doubt, with its values and their counts.
	Finding string `json:"-"`
	// Values holds all its values, if they are few.
	Values []string `json:"-"`
	// Marked says whom Answer.LeaveOut would leave out. It is empty if that is no answer.
	Marked string `json:"-"`
	// MayBeName says that the column may hold a part of the names.
	MayBeName bool `json:"-"`
}

// Questions is an error that lists those which have no answer.
type Questions []Question

func (qs Questions) Error() string {
	text := "the member list needs a decision on each of these columns, which --yes does not give:"
	for _, q := range qs {
		text += "\n  " + q.Message
	}
	return text
}

// A doubt is the reason for a question.
type doubt string

const (
	noDoubt     doubt = ""
	someMarked  doubt = "is filled in for only some members, so it may mark who has left"
	someDated   doubt = "has dates for only some members, so it may mark who has left"
	aroundToday doubt = "has dates both before and after today, so it may say whose membership has ended"
	fewValues   doubt = "has a few repeated values, so it may say who has a vote"
	worded      doubt = "speaks of members who have died or left"
	amounts     doubt = "has numbers that differ, so it may give members more or fewer votes"
	namePart    doubt = "may hold a part of the members' names, which their letters would lack"
	someWords   doubt = "has words that differ from member to member, so it may say who has left"
	unclearMark doubt = "has values of which --leave-out cannot tell which mark a member as gone"
)

// A heading can only spare or add a question where the shape alone would do otherwise. In other languages the shape decides.
var (
	// plainHeading names dates or numbers that some members often lack.
	plainHeading  = regexp.MustCompile(`^(date|year)?(of)?(join|birth)|^(dob|age|membersince|startdate)$`)
	weightHeading = regexp.MustCompile(`share|weight|votes`)
)

// doubt judges the survey of a column. isByName says that a name may lack this column.
func (s *survey) doubt(c Column, isByName bool) doubt {
	kinds := len(s.values)
	switch {
	case s.filled == 0:
		return noDoubt
	case s.worded > 0:
		return worded
	case isByName:
		return namePart
	case kinds == 1:
		return s.doubtOfAll(c)
	case s.numbers == s.filled && weightHeading.MatchString(c.key):
		return amounts
	case s.contacts == s.filled && 2*s.dates <= s.filled,
		(s.dates == s.filled || s.numbers == s.filled) && (plainHeading.MatchString(c.key) || isUsual(ID, c.key)):
		return noDoubt
	case s.dates == s.filled:
		return s.doubtOfDates()
	case s.dates > s.bareDates:
		return someDated
	case s.filled < s.rows || 2*s.contacts > s.rows && s.numbers < s.filled:
		return someMarked
	case s.numbers == s.rows && kinds > 2 && !s.areLabels(s.rows):
		return amounts
	// A handful of rows cannot show whether values repeat.
	case kinds <= maxValues && (4*kinds <= 3*s.rows || s.rows <= 5 && (s.numbers < s.rows || s.length < 4)), 2*s.commonest() > s.rows:
		return fewValues
	case 2*s.names >= s.rows:
		return namePart
	case s.withWords > 0:
		return someWords
	}
	return noDoubt
}

// doubtOfAll is for a column with one value, such as "Yes" under "Deceased" in a list of one.
func (s *survey) doubtOfAll(c Column) doubt {
	if value := s.commonestFirst()[0]; c.sense == forLeavers && !isNo(value) || c.sense == forVoters && isNo(value) {
		return worded
	}
	return noDoubt
}

func (s *survey) doubtOfDates() doubt {
	switch kinds := len(s.values); {
	case s.filled < s.rows:
		return someDated
	case s.side() == bothSides:
		return aroundToday
	// Subscriptions end on a few days, and one date may stand for "never".
	case kinds <= 4 && s.rows >= 3*kinds, s.rows > 5 && 2*s.commonest() > s.rows:
		return fewValues
	}
	return noDoubt
}

// mayBeName reports whether an unread column may complete the names. It may if there are none, if they look like halves, or if it has single words beside them.
func (l *List) mayBeName(i int) bool {
	h, s := l.header, &l.surveys[i]
	if 2*s.names < s.rows {
		return false
	}
	if !h.has(Name, FirstName, LastName) {
		return len(s.values) > 1
	}
	if !h.has(Name) && h.has(FirstName) != h.has(LastName) {
		return true
	}
	isName := func(i int) bool {
		return i >= 0 && i < len(h.columns) && slices.Contains([]Field{Name, FirstName, LastName}, h.columns[i].Field)
	}
	isBeside := (isName(i-1) || isName(i+1)) && 2*s.oneWordNames >= s.rows
	return len(s.values) > 1 && (isBeside || 2*l.oneWordNames >= s.rows)
}

// survey adds a row to the surveys. Those whom an answer has left out raise no further question.
func (l *List) survey(r *parsedRow, isLeftOut bool) {
	if !isLeftOut && !strings.Contains(r.member.Name, " ") {
		l.oneWordNames++
	}
	for n, s := range r.shapes {
		i := l.header.watched[n]
		if l.header.columns[i].leavesOut {
			l.marks[i].add(s, r.line)
		}
		if !isLeftOut {
			l.surveys[i].add(s, r.line)
		}
	}
}

// raiseQuestions is for when all rows have been surveyed.
func (l *List) raiseQuestions() {
	for _, i := range l.header.watched {
		switch c, s := l.header.columns[i], &l.surveys[i]; {
		case c.leavesOut && !l.marks[i].areClear(c):
			l.Questions = append(l.Questions, newQuestion(c, unclearMark, &l.marks[i].tally, ""))
			if c.sense == noSense && l.marks[i].worded > 0 {
				l.worded = append(l.worded, c.key)
			}
		case !c.IsIgnored():
		default:
			if d := s.doubt(c, l.mayBeName(i)); d != noDoubt {
				l.Questions = append(l.Questions, newQuestion(c, d, &s.tally, s.marked(c)))
			}
		}
	}
}

// marked says whom --leave-out would leave out, if that is clear.
func (s *survey) marked(c Column) string {
	switch {
	case s.dates == s.filled && s.side() != future:
		return "those whose date has passed"
	case s.worded > 0:
		return "those whom it calls dead or gone"
	case c.sense == forVoters:
		return "those who have a no"
	case c.sense == forLeavers || s.filled < s.rows && len(s.values) == 2 && !slices.ContainsFunc(s.commonestFirst(), func(v string) bool { return isNo(v) || !isMark(v) }):
		return "those who have a mark"
	}
	return ""
}

func newQuestion(c Column, d doubt, t *tally, marked string) Question {
	q := Question{Column: c.label, Finding: fmt.Sprintf("%.60q %s: %s.", c.label, d, t), Marked: marked, MayBeName: d == namePart}
	var ways []string
	if q.MayBeName {
		ways = append(ways, fmt.Sprintf("--column %q or --column %q to read it", "first-name="+c.label, "last-name="+c.label))
	}
	if marked != "" {
		ways = append(ways, fmt.Sprintf("--leave-out %q to leave out %s", c.label, marked))
	}
	if len(t.values) <= maxValues {
		q.Values = t.commonestFirst()
	}
	if len(t.values) <= maxValues || t.values[""] != nil {
		ways = append(ways, fmt.Sprintf("--eligible %q for each value that may vote, with nothing after the = for an empty cell", c.label+"=VALUE"))
	}
	if d == amounts {
		ways = append(ways, fmt.Sprintf("--column %q to check it against the classes' weights", "votes="+c.label))
	}
	ways = append(ways, fmt.Sprintf("--ignore %q if it makes no difference", c.label))
	q.Message = q.Finding + " Give " + strings.Join(ways, "; or ") + "."
	return q
}
