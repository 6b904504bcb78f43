package desk

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"hustings/internal/party/registrar/paper"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
)

// This file holds the page on which clerks key papers. A clerk sees another's reading only after giving their own, or once two agree.

const (
	maxPaperNumber = 999_999_999
	// maxKeyingForm has room for a number beside every candidate of the largest ballot.
	maxKeyingForm = 1 << 20
)

// keyingPage is the form for one paper.
type keyingPage struct {
	Classes  []*election.Class
	Class    int
	Number   string
	Contests []keyingContest
	Blank    bool
	// Seen is the number of keyings that the book had when the form was made.
	Seen int
	// Last tells of the paper before this one. The form carries it, so that a second Enter does not take it away.
	Last string

	// Agreed and the fields below tell of any earlier readings of the paper with that number.
	Agreed   bool
	Readings []comparison
	// Replaces is the paper's number, if the clerk must tick a box to key it.
	Replaces int
	Removal  *removal
}

type keyingContest struct {
	Title   string
	Ranked  bool
	Options []field
	Spoiled field
}

type field struct{ Name, Label, Value string }

type comparison struct {
	Title string
	// Readings has a Label for each clerk.
	Readings []field
}

// newKeyingPage lays out the paper of the class that a form names, and fills it in from that form.
func newKeyingPage(e *election.Election, form url.Values) *keyingPage {
	k := &keyingPage{Classes: e.Classes, Number: form.Get("number"), Blank: form.Get("blank") != ""}
	k.Class = max(0, slices.IndexFunc(e.Classes, func(c *election.Class) bool { return c.ID == form.Get("class") }))
	filled := func(name, label string) field { return field{name, label, strings.TrimSpace(form.Get(name))} }
	for _, i := range e.Classes[k.Class].Contests {
		c := e.Contests[i]
		contest := keyingContest{Title: c.Title, Ranked: c.Rule.Ranked(), Spoiled: filled(fmt.Sprint("s", i), "Unclear or void")}
		for j, name := range c.OptionNames() {
			contest.Options = append(contest.Options, filled(fmt.Sprintf("m%d.%d", i, j+1), fmt.Sprintf("%d. %s", j+1, name)))
		}
		k.Contests = append(k.Contests, contest)
	}
	return k
}

func paperNumber(typed string) (int, error) {
	number, err := strconv.Atoi(strings.TrimSpace(typed))
	if err != nil || number < 1 || number > maxPaperNumber {
		return 0, errors.New("a paper's number is a whole number from 1")
	}
	return number, nil
}

// unmarked is the number of a paper whose form was sent empty, as it is by a second Enter after the paper before.
type unmarked int

func (u unmarked) Error() string {
	return fmt.Sprintf("nothing is marked for paper %d yet. Key it, or if it is blank, tick the box that says so", int(u))
}

// read returns the paper that the page's fields describe.
func (k *keyingPage) read(e *election.Election) (p paper.Paper, err error) {
	p = paper.Paper{Class: k.Class, Marks: make(count.Marks, len(e.Contests))}
	for at, i := range e.Classes[k.Class].Contests {
		p.Marks[i], err = k.Contests[at].read(e.Contests[i].Counting())
		if err != nil {
			return p, err
		}
	}
	p.Number, err = paperNumber(k.Number)
	switch hasMarks := len(slices.Concat(p.Marks...)) > 0; {
	case err != nil:
		return p, err
	case !hasMarks && !k.Blank:
		return p, unmarked(p.Number)
	case hasMarks && k.Blank:
		return p, fmt.Errorf("paper %d has marks, and is also ticked as blank", p.Number)
	}
	return p, nil
}

func (k keyingContest) read(c count.Contest) ([]int, error) {
	if k.Spoiled.Value != "" {
		return []int{count.SpoiledMark}, nil
	}
	ranks := make([]int, len(k.Options))
	for i, option := range k.Options {
		if option.Value == "" {
			continue
		}
		rank, err := strconv.Atoi(option.Value)
		if err != nil || rank < 1 {
			return nil, fmt.Errorf("the mark beside %q is not a number from 1. If the paper has one cross there and no other mark, key 1. "+
				"If you cannot tell the member's order, tick %q", option.Label, k.Spoiled.Label)
		}
		ranks[i] = rank
	}
	return paper.ReadMarks(c, ranks), nil
}

func (d *desk) keyingForm(w http.ResponseWriter, r *http.Request, p page) {
	typed, found := d.takeUnsavedForm(r)
	if found {
		p.Problem = "This paper is not saved yet. Check it, and save it again."
	} else {
		typed = emptyPaper(r.FormValue("class"), r.FormValue("number"))
	}
	d.showPaper(w, p, typed)
}

func emptyPaper(class, number string) url.Values {
	return url.Values{"class": {class}, "number": {number}}
}

// showPaper shows the form as it was typed, with whatever the clerk may see of that paper's earlier readings.
func (d *desk) showPaper(w http.ResponseWriter, p page, typed url.Values) {
	var keyed paper.Keyed
	seen, err := d.Desk.CountKeyings()
	if number, mistake := paperNumber(typed.Get("number")); err == nil && mistake == nil {
		err = d.Desk.EachKeyed(number, number, func(k paper.Keyed) { keyed = k })
	}
	if err != nil {
		d.fail(w, p, err)
		return
	}
	e := d.election()
	if keyed.Agreed && typed.Get("class") == "" {
		typed.Set("class", e.Classes[keyed.Paper().Class].ID)
	}
	p.Keying = newKeyingPage(e, typed)
	p.Keying.Seen, p.Keying.Last = seen, p.Done
	if len(keyed.Readings) > 0 {
		p.Keying.tellOf(e, keyed, p.Clerk)
	}
	d.answer(w, p)
}

func (k *keyingPage) tellOf(e *election.Election, keyed paper.Keyed, clerk string) {
	newest := paper.Keying{Paper: keyed.Paper(), Clerk: clerk}
	k.Agreed = keyed.Agreed
	k.Removal = &removal{newest.Number, k.Seen}
	switch hasKeyed := slices.ContainsFunc(keyed.Readings, newest.SameClerk); {
	case keyed.Agreed:
		k.Readings = compare(e, slices.DeleteFunc(keyed.Readings, func(r paper.Keying) bool { return !r.Agrees(newest) }))
		k.Replaces = newest.Number
	case hasKeyed && keyed.IsDisputed():
		k.Readings = slices.DeleteFunc(compare(e, keyed.Readings), comparison.isAlike)
	case hasKeyed:
		k.Replaces = newest.Number
	}
}

func (d *desk) key(w http.ResponseWriter, r *http.Request, p page) {
	if err := r.ParseForm(); err != nil {
		d.fail(w, p, err)
		return
	}
	typed := r.PostForm
	if typed.Has("to-class") {
		typed.Set("class", typed.Get("to-class"))
		d.showPaper(w, p, typed)
		return
	}
	var keyed paper.Keyed
	read, err := newKeyingPage(d.election(), typed).read(d.election())
	if err == nil {
		keyed, err = d.save(r, p, read)
	}
	next := emptyPaper(typed.Get("class"), strconv.Itoa(read.Number+1))
	switch {
	case errors.As(err, new(unmarked)) && typed.Get("last") != "":
		p.Done, p.Hint = typed.Get("last"), "So far, "+err.Error()+"."
		next = typed
	case err != nil:
		p.Problem = explain(err)
		next = typed
	case keyed.Agreed:
		p.Done = fmt.Sprintf("Paper %d is done: two clerks agree.", read.Number)
	case keyed.IsDisputed():
		p.Problem = fmt.Sprintf("Paper %d was keyed differently by another clerk. Look at the paper, and key it again if you slipped. If not, pass it to another clerk.", read.Number)
		next.Set("number", strconv.Itoa(read.Number))
	default:
		p.Done = fmt.Sprintf("Paper %d is saved. Another clerk must key it too.", read.Number)
	}
	d.showPaper(w, p, next)
}

// isSure reports whether a form's tick was given for the paper with a number.
func isSure(form url.Values, number int) bool { return form.Get("sure") == strconv.Itoa(number) }

func (d *desk) save(r *http.Request, p page, read paper.Paper) (paper.Keyed, error) {
	seen, err := strconv.Atoi(cmp.Or(r.PostFormValue("seen"), "0"))
	if err != nil {
		return paper.Keyed{}, err
	}
	return d.bookOf(p).Key(r.Context(), paper.Keying{Paper: read, Sure: isSure(r.PostForm, read.Number)}, seen)
}

// compare returns a row for the class, if there are several, and for each contest in which any of some readings has a vote.
func compare(e *election.Election, readings []paper.Keying) (rows []comparison) {
	add := func(title string, describe func(paper.Keying) string) {
		row := comparison{Title: title}
		for _, reading := range readings {
			value := "(no such paper)"
			if reading.Marks != nil {
				value = describe(reading)
			}
			row.Readings = append(row.Readings, field{Label: reading.Clerk, Value: value})
		}
		rows = append(rows, row)
	}
	if len(e.Classes) > 1 {
		add("Class", func(k paper.Keying) string { return e.Classes[k.Class].ID })
	}
	for i, c := range e.Contests {
		if slices.ContainsFunc(readings, func(k paper.Keying) bool { return slices.Contains(e.Classes[k.Class].Contests, i) }) {
			add(c.Title, func(k paper.Keying) string { return describeMarks(c, k.Marks[i]) })
		}
	}
	return rows
}

func (c comparison) isAlike() bool {
	return !slices.ContainsFunc(c.Readings, func(f field) bool { return f.Value != c.Readings[0].Value })
}

func describeMarks(c election.Contest, options []int) string {
	switch {
	case len(options) == 0:
		return "(blank)"
	case count.IsSpoiled(options):
		return "(spoiled)"
	}
	return count.ListNames(options, c.OptionNames())
}
