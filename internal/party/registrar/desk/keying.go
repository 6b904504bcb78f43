package desk

import (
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

// This file holds the page on which clerks key papers. A clerk sees another's reading only after giving their own.

const (
	maxPaperNumber = 999_999_999
	maxUnsettled   = 200
	// maxKeyingForm has room for a number beside every candidate of the largest ballot.
	maxKeyingForm = 1 << 20
)

// keyingPage is the form for one paper.
type keyingPage struct {
	Classes  []*election.Class
	Class    int
	Number   string
	Contests []keyingContest
	// Differences holds the contests in which the readings of the last paper differ.
	Differences []difference
}

type keyingContest struct {
	Title   string
	Ranked  bool
	Options []field
	Spoiled field
}

type field struct{ Name, Label, Value string }

type difference struct {
	Title string
	// Readings has a Label for each clerk.
	Readings []field
}

// newKeyingPage lays out the paper of the class that a form names, and fills it in from that form.
func newKeyingPage(e *election.Election, form url.Values) *keyingPage {
	k := &keyingPage{Classes: e.Classes, Number: form.Get("number")}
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
	return p, err
}

func (k keyingContest) read(c count.Contest) ([]int, error) {
	if k.Spoiled.Value != "" {
		return []int{count.SpoiledMark}, nil
	}
	var crossed []int
	ranks := make([]int, len(k.Options))
	for i, option := range k.Options {
		if option.Value == "" {
			continue
		}
		rank, err := strconv.Atoi(option.Value)
		if err != nil || rank < 1 {
			return nil, fmt.Errorf("the mark beside %q is not a number from 1", option.Label)
		}
		ranks[i] = rank
		crossed = append(crossed, i+1)
	}
	if k.Ranked {
		return paper.ReadRanks(c, ranks), nil
	}
	return paper.ReadCrosses(c, crossed), nil
}

func (d *desk) keyingForm(w http.ResponseWriter, r *http.Request, p page) {
	p.Keying = d.emptyPaper(r.FormValue("class"), r.FormValue("number"))
	d.show(w, http.StatusOK, p)
}

func (d *desk) emptyPaper(class, number string) *keyingPage {
	return newKeyingPage(d.election(), url.Values{"class": {class}, "number": {number}})
}

func (d *desk) keyed(number int) (found paper.Keyed, err error) {
	err = d.Book.EachKeyed(number, number, func(k paper.Keyed) { found = k })
	return found, err
}

func (d *desk) key(w http.ResponseWriter, r *http.Request, p page) {
	if err := r.ParseForm(); err != nil {
		d.fail(w, p, err)
		return
	}
	p.Keying = newKeyingPage(d.election(), r.PostForm)
	keyed, err := d.saveKeying(p)
	if err != nil {
		d.fail(w, p, err)
		return
	}
	number, class := keyed.Paper().Number, r.PostForm.Get("class")
	p.Keying = d.emptyPaper(class, strconv.Itoa(number+1))
	switch {
	case keyed.Agreed:
		p.Done = fmt.Sprintf("Paper %d is done: two clerks agree.", number)
	case len(keyed.Readings) == 1:
		p.Done = fmt.Sprintf("Paper %d is saved. Another clerk must key it too.", number)
	default:
		p.Problem = fmt.Sprintf("Paper %d was keyed differently by another clerk. Look at the paper, and key it again if you slipped. If not, pass it to another clerk.", number)
		p.Keying.Number = strconv.Itoa(number)
		p.Keying.Differences = differences(d.election(), keyed.Readings)
	}
	d.show(w, http.StatusOK, p)
}

func (d *desk) saveKeying(p page) (paper.Keyed, error) {
	read, err := p.Keying.read(d.election())
	if err != nil {
		return paper.Keyed{}, err
	}
	d.keying.Lock()
	defer d.keying.Unlock()
	keyed, err := d.keyed(read.Number)
	if err != nil {
		return keyed, err
	}
	if keyed.Agreed {
		return keyed, fmt.Errorf("two clerks have already agreed on paper %d, so check this paper's number", read.Number)
	}
	keyed.Add(paper.Keying{Paper: read, Clerk: p.Clerk})
	return keyed, d.bookOf(p).Key(read)
}

func differences(e *election.Election, readings []paper.Keying) (found []difference) {
	compare := func(title string, describe func(paper.Keying) string) {
		row := difference{Title: title}
		for _, reading := range readings {
			row.Readings = append(row.Readings, field{Label: reading.Clerk, Value: describe(reading)})
		}
		if slices.ContainsFunc(row.Readings, func(f field) bool { return f.Value != row.Readings[0].Value }) {
			found = append(found, row)
		}
	}
	compare("Class", func(k paper.Keying) string { return e.Classes[k.Class].ID })
	for i, c := range e.Contests {
		compare(c.Title, func(k paper.Keying) string { return describeMarks(c, k.Marks[i]) })
	}
	return found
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

// unsettledPage lists the first of the papers on which two clerks have yet to agree.
type unsettledPage struct {
	Agreed, Once, Differing int
	Papers                  []paper.Keyed
	Classes                 []*election.Class
}

func (d *desk) unsettled(w http.ResponseWriter, _ *http.Request, p page) {
	u := &unsettledPage{Classes: d.election().Classes}
	err := d.Book.EachKeyed(1, maxPaperNumber, func(k paper.Keyed) {
		switch {
		case k.Agreed:
			u.Agreed++
		case len(k.Readings) == 1:
			u.Once++
		default:
			u.Differing++
		}
		if !k.Agreed && len(u.Papers) < maxUnsettled {
			u.Papers = append(u.Papers, k)
		}
	})
	if err != nil {
		d.fail(w, p, err)
		return
	}
	p.Unsettled = u
	d.show(w, http.StatusOK, p)
}

func (d *desk) takeBack(w http.ResponseWriter, r *http.Request, p page) {
	number, err := paperNumber(r.PostFormValue("number"))
	if err == nil {
		d.keying.Lock()
		err = d.bookOf(p).Key(paper.Paper{Number: number})
		d.keying.Unlock()
	}
	if err != nil {
		d.fail(w, p, err)
		return
	}
	http.Redirect(w, r, "/unsettled", http.StatusSeeOther)
}
