package election

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"hustings/internal/protocol/count"
)

// This file holds the entries by which the officer changes what a ballot paper shows.

// MaxCorrections bounds the Correct entries of one election, all of which a device reads.
const MaxCorrections = 1000

// changes holds those entries in the log's order.
type changes struct {
	withdrawals []*Withdraw
	corrections []Entry
	consents    [MaxRegistrars][]Hash
	// heeded counts those that each class heeds.
	heeded []int
	// contests holds the index of each one's contest, in two bytes.
	contests []byte
}

// Withdraw takes a candidate, numbered from 1, out of the contest at an index. It cannot
// follow the close, so its author can know nothing of the votes.
type Withdraw struct{ Contest, Candidate int }

// Kind implements Entry.
func (*Withdraw) Kind() Kind { return KindWithdraw }

func (x *Withdraw) fields(c *codec) {
	c.contest(&x.Contest)
	number(c, &x.Candidate, 2)
	if c.decoding && (x.Candidate == 0 || !c.e.hasPlace(Place{Contest: x.Contest, Candidate: x.Candidate})) {
		c.fail("names no candidate of this election")
	}
}

func (x *Withdraw) key() uniqueKey { return keyFor(KindWithdraw, 0, x.Contest, x.Candidate) }

func (x *Withdraw) check(s *State) *Refusal { return cmp.Or(s.checkTakesChanges(), s.checkConsent(x)) }

// checkTakesChanges refuses a change that would leave members less than the grace period in which to see it.
func (s *State) checkTakesChanges() *Refusal {
	if s.e.Rules().ChangesEndWithPoll && !s.timetable.takesChanges() {
		return refuse(TooLate, "too late for a withdrawal or correction: they end at the closing time, or when the officer stops the poll")
	}
	return nil
}

func (x *Withdraw) apply(s *State) {
	s.changes.withdrawals = append(s.changes.withdrawals, x)
	s.noteChange(x.Contest)
}

func withdrawn(entries []*Withdraw) map[int][]int {
	byContest := map[int][]int{}
	for _, x := range entries {
		byContest[x.Contest] = append(byContest[x.Contest], x.Candidate)
	}
	for _, candidates := range byContest {
		slices.Sort(candidates)
	}
	return byContest
}

// WholeElection stands for the contest of the Place that is the election's own title.
const WholeElection = 1<<16 - 1

// Place is where one text stands in the manifest.
type Place struct {
	// Contest is an index, or WholeElection.
	Contest int `json:"contest"`
	// Candidate counts from 1, and is 0 for the contest's own title and text.
	Candidate int `json:"candidate"`
	// Long marks a contest's text or a candidate's statement, as against the title or name.
	Long bool `json:"long"`
}

// hasPlace allows any place in a contest that a partial election lacks.
func (e *Election) hasPlace(p Place) bool {
	return p == Place{Contest: WholeElection} || p.Contest < len(e.Contests) && (e.Contests[p.Contest].ID == "" || p.Candidate <= len(e.Contests[p.Contest].Candidates))
}

// ChangedContest returns the contest that an entry changes, which may be WholeElection. It is false for any entry but a Withdraw or a Correct.
func ChangedContest(entry Entry) (int, bool) {
	switch x := entry.(type) {
	case *Withdraw:
		return x.Contest, true
	case *Correct:
		return x.Contest, true
	}
	return 0, false
}

// Heeds reports whether the class's claims must count a change to the contest at an index, or to WholeElection.
func (c *Class) Heeds(contest int) bool {
	return !c.e.Rules().OwnChanges || contest == WholeElection || slices.Contains(c.Contests, contest)
}

// ChangedContests returns two bytes for each withdrawal and correction, in the log's order: the index of its contest.
func (s *State) ChangedContests() []byte {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.Clip(s.changes.contests)
}

// noteChange counts a change for each class that heeds it.
func (s *State) noteChange(contest int) {
	s.summary.Changes++
	s.changes.contests = binary.BigEndian.AppendUint16(s.changes.contests, uint16(contest))
	for _, class := range s.e.Classes {
		if class.Heeds(contest) {
			s.changes.heeded[class.Index]++
		}
	}
}

// DescribePlace names a place for people, at the start of a sentence.
func (m *Manifest) DescribePlace(p Place) string {
	switch {
	case p.Contest == WholeElection:
		return "The election's title"
	case p.Candidate == 0 && p.Long:
		return "The text of contest " + m.Contests[p.Contest].ID
	case p.Candidate == 0:
		return "The title of contest " + m.Contests[p.Contest].ID
	case p.Long:
		return fmt.Sprintf("The statement of candidate %d in contest %s", p.Candidate, m.Contests[p.Contest].ID)
	}
	return fmt.Sprintf("The name of candidate %d in contest %s", p.Candidate, m.Contests[p.Contest].ID)
}

// textAt points to the text at a place that the manifest has.
func textAt(title *string, contests []Contest, p Place) *string {
	if p.Contest == WholeElection {
		return title
	}
	line, long := &contests[p.Contest].Title, &contests[p.Contest].Text
	if p.Candidate > 0 {
		candidate := &contests[p.Contest].Candidates[p.Candidate-1]
		line = &candidate.Name
		long = &candidate.Statement
	}
	if p.Long {
		return long
	}
	return line
}

// Correct replaces one text. The manifest keeps the original, and the options keep their numbers.
type Correct struct {
	// Number counts the corrections from 1.
	Number int `json:"number"`
	Place
	// Language is that of a translation, or empty to correct the text in every language.
	Language string `json:"language,omitempty"`
	Text     string `json:"text"`
}

// Kind implements Entry.
func (*Correct) Kind() Kind { return KindCorrect }

func (x *Correct) fields(c *codec) {
	long := 0
	if x.Long {
		long = 1
	}
	number(c, &x.Number, 2)
	c.contest(&x.Contest)
	number(c, &x.Candidate, 2)
	number(c, &long, 1)
	c.text(&x.Language)
	c.text(&x.Text)
	if c.decoding {
		x.Long = long == 1
		if long > 1 || !c.e.hasPlace(x.Place) {
			c.fail("names no text of this election")
		}
	}
}

func (x *Correct) key() uniqueKey { return keyFor(KindCorrect, 0, 0, x.Number) }

func (x *Correct) check(s *State) *Refusal {
	var reworded *Refusal
	if s.e.Rules().FixedMotions {
		reworded = s.e.CheckRewording(x, s.summary.Claims, s.summary.Ballots)
	}
	return cmp.Or(s.checkTakesChanges(), reworded, s.e.CheckCorrection(x, s.changes.corrections), s.checkConsent(x))
}

// CheckRewording refuses a correction of a motion's title or text, in any language, once the log holds a claim or a ballot.
// A ballot may be on its way from its claim on, and cannot be cast again, so it would count for words that its member never saw.
func (e *Election) CheckRewording(x *Correct, claims, ballots int) *Refusal {
	if claims+ballots == 0 || x.Contest == WholeElection || e.Contests[x.Contest].Rule != count.Motion {
		return nil
	}
	return refuse(TooLate, "the motion %s cannot be reworded, since members have used their codes under its present words: "+
		"to put other words to the members, hold a new vote", e.Contests[x.Contest].ID)
}

// CheckCorrection refuses a correction, of a place that exists, that may not follow the earlier Correct entries.
func (e *Election) CheckCorrection(x *Correct, earlier []Entry) *Refusal {
	switch next := len(earlier) + 1; {
	case x.Number != next:
		return refuse(OutOfOrder, "the next correction has number %d, not %d", next, x.Number)
	case x.Number > MaxCorrections:
		return refuse(TooLarge, "an election has at most %d corrections", MaxCorrections)
	}
	if err := x.checkText(e); err != nil {
		return refuse(Malformed, "%v", err)
	}
	if other := x.Namesake(e, earlier, foldName); other != 0 {
		return refuse(OutOfOrder, "candidate %d has or had that name, and a correction may not swap candidates", other)
	}
	return nil
}

func (x *Correct) checkText(e *Election) error {
	check := CheckLine
	if x.Long {
		check = CheckText
	}
	if x.Language != "" && e.Translations[x.Language] == nil {
		return fmt.Errorf("the election has no translations into %.40q", x.Language)
	}
	return check("the corrected text", x.Text)
}

// Namesake returns another candidate of the contest who has ever had, in any language,
// the name that x gives, once both are folded. It returns 0 if there is none.
func (x *Correct) Namesake(e *Election, earlier []Entry, fold func(string) string) int {
	if x.Candidate == 0 || x.Long {
		return 0
	}
	name := fold(x.Text)
	for _, entry := range earlier {
		if c := entry.(*Correct); c.Contest == x.Contest && c.Candidate != 0 && c.Candidate != x.Candidate && !c.Long && fold(c.Text) == name {
			return c.Candidate
		}
	}
	for i, candidate := range e.Contests[x.Contest].Candidates {
		same := fold(candidate.Name) == name
		for _, texts := range e.Translations {
			translated, ok := texts[candidate.Name]
			same = same || ok && fold(translated) == name
		}
		if same && i+1 != x.Candidate {
			return i + 1
		}
	}
	return 0
}

// foldName drops ASCII spaces and punctuation, and lowers ASCII letters. It uses no table
// of Unicode, since checkers have different editions of those.
func foldName(name string) string {
	return strings.Map(func(r rune) rune {
		switch {
		case 'A' <= r && r <= 'Z':
			return r - 'A' + 'a'
		case 'a' <= r && r <= 'z', '0' <= r && r <= '9', r > 0x7f:
			return r
		}
		return -1
	}, name)
}

func (x *Correct) apply(s *State) {
	s.changes.corrections = append(s.changes.corrections, x)
	s.noteChange(x.Contest)
}

// Wording is what the ballot paper says in one language, after the officer's changes.
type Wording struct {
	// Older is the election's own. It changes what a paper says of its rules, and which marks are too few.
	Older    count.Older `json:"-"`
	Title    string
	Contests []Contest
	// Withdrawn maps a contest's index to its withdrawn candidates, in rising order.
	Withdrawn map[int][]int
	// Corrections lists those that show in this language, in the log's order.
	Corrections []Correction
}

// Correction is a Correct entry with the text that it replaced.
type Correction struct {
	Correct
	Was string `json:"was"`
}

// Wording applies the Withdraw and Correct entries among those given, in their order.
// An empty language is the manifest's own.
func (e *Election) Wording(entries []Entry, language string) *Wording {
	translate := func(text string) string { return cmp.Or(e.Translations[language][text], text) }
	w := &Wording{Older: e.Rules().OlderCount, Title: translate(e.Title), Contests: slices.Clone(e.Contests)}
	for i := range w.Contests {
		c := &w.Contests[i]
		c.Title, c.Text, c.Candidates = translate(c.Title), translate(c.Text), slices.Clone(c.Candidates)
		for j := range c.Candidates {
			candidate := &c.Candidates[j]
			candidate.Name, candidate.Statement = translate(candidate.Name), translate(candidate.Statement)
		}
	}
	var withdrawals []*Withdraw
	for _, entry := range entries {
		switch x := entry.(type) {
		case *Withdraw:
			withdrawals = append(withdrawals, x)
		case *Correct:
			if x.Language == "" || x.Language == language {
				text := textAt(&w.Title, w.Contests, x.Place)
				w.Corrections, *text = append(w.Corrections, Correction{*x, *text}), x.Text
			}
		}
	}
	w.Withdrawn = withdrawn(withdrawals)
	return w
}

// CheckEnough refuses a valid marking that has too few marks for the contest at an index.
func (w *Wording) CheckEnough(index int, marks []int) error {
	contest, withdrawn := w.Contests[index].Counting(), len(w.Withdrawn[index])
	if contest.IsShort(marks, withdrawn, w.Older) {
		return fmt.Errorf("that is too few: mark %s, or leave the contest blank", contest.MarksRule(withdrawn))
	}
	return nil
}
