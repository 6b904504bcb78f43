package election

import (
	"errors"
	"fmt"
	"iter"
	"slices"

	"hustings/internal/crypto/elgamal"
	"hustings/internal/crypto/group"
	"hustings/internal/protocol/count"
)

const (
	// MaxClasses is the most classes in an election of any version.
	MaxClasses = 5000
	// MaxPaperClasses is the most in one that takes paper or has a chair. A return code has one byte for its class.
	MaxPaperClasses = 256
	// MaxBallotContests is the most contests in which one class may vote.
	MaxBallotContests = 100
	// MaxBoxes is the most that two bytes can count.
	MaxBoxes = 1<<16 - 1
	// MinBoxMembers is the fewest members whose votes a box can keep secret.
	MinBoxMembers = 20
	// maxBallotElements bounds the ciphertexts of one ballot, so that it fits in an entry.
	maxBallotElements = 512
)

// ClassSpec is a class as the manifest lists it.
type ClassSpec struct {
	ID    string `json:"id"`
	Title string `json:"title"`
	// Weight is the number of votes that each member's ballot carries.
	Weight int `json:"weight"`
	// OpenVotes allows these members a box that is too small to keep their votes
	// secret. Their ballots must say so.
	OpenVotes bool `json:"open_votes,omitempty"`
	// ListedAs holds each row of cells, under the manifest's ConstituencyColumns, that puts a member in this class.
	ListedAs [][]string `json:"listed_as,omitempty"`
}

// Class is a set of members who have the same contests and the same weight. A manifest
// that lists no classes has one, with no ID or title, that holds everyone.
type Class struct {
	ClassSpec
	Index int
	// Contests holds indexes into the manifest's contests, in rising order.
	Contests []int
	// Boxes lists the boxes into which each ballot of this class puts a ciphertext, in
	// the ballot's order.
	Boxes []*Box

	e *Election
}

// A Box holds the votes in those contests that have the same electorate and the same
// weight. The part of one ballot that goes into one box is called a paper. Each box is
// tallied by itself, and mixed as part of a Stack, under the first Width ballot keys.
type Box struct {
	Index int
	// Contests and Classes hold indexes, in rising order.
	Contests, Classes []int
	Weight            int
	// Layout packs the marks of those contests into a paper.
	Layout *count.Layout
}

// Width is the number of group elements that a paper carries.
func (b *Box) Width() int { return b.Layout.Width() }

// CiphertextSize is the length of a paper's ciphertext, which is one row of the box's lists.
func (b *Box) CiphertextSize() int { return elgamal.CiphertextSize(b.Width()) }

// CiphertextSize is the length of all of a ballot's ciphertexts together.
func (c *Class) CiphertextSize() (size int) {
	for _, box := range c.Boxes {
		size += box.CiphertextSize()
	}
	return size
}

// Rows cuts a ballot's ciphertexts, which must have CiphertextSize bytes, into each box's own.
func (c *Class) Rows(ciphertext []byte) iter.Seq2[*Box, []byte] {
	return func(yield func(*Box, []byte) bool) {
		rest := ciphertext
		for _, box := range c.Boxes {
			size := box.CiphertextSize()
			if !yield(box, rest[:size:size]) {
				return
			}
			rest = rest[size:]
		}
	}
}

// Rows yields a parsed ballot's ciphertext for each box of its class.
func (e *Election) Rows(b *Ballot) iter.Seq2[*Box, []byte] {
	return e.Classes[b.Class].Rows(b.Ciphertext)
}

// Width is the number of payloads that a ballot's papers carry together.
func (c *Class) Width() (width int) {
	for _, box := range c.Boxes {
		width += box.Width()
	}
	return width
}

// Pack encodes marks as the payloads of one paper after another. The marks have a list
// for every contest of the election, which is empty where the class has no vote.
func (c *Class) Pack(marks count.Marks) ([]count.Payload, error) {
	if len(marks) != len(c.e.Contests) {
		return nil, fmt.Errorf("marks for %d contests, but the election has %d", len(marks), len(c.e.Contests))
	}
	for i, options := range marks {
		if len(options) > 0 && !slices.Contains(c.Contests, i) {
			return nil, fmt.Errorf("contest %q: members of the class %q have no vote in it", c.e.Contests[i].ID, c.Title)
		}
	}
	var payloads []count.Payload
	for _, box := range c.Boxes {
		own := make(count.Marks, len(box.Contests))
		for i, contest := range box.Contests {
			own[i] = marks[contest]
		}
		paper, err := box.Layout.Pack(own)
		if err != nil {
			return nil, err
		}
		payloads = append(payloads, paper...)
	}
	return payloads, nil
}

// Unpack is the inverse of Pack. The only error is count.ErrSpoiled.
func (c *Class) Unpack(payloads []count.Payload) (count.Marks, error) {
	if len(payloads) != c.Width() {
		return nil, count.ErrSpoiled
	}
	marks := make(count.Marks, len(c.e.Contests))
	for _, box := range c.Boxes {
		own, err := box.Layout.Unpack(payloads[:box.Width()])
		if err != nil {
			return nil, err
		}
		for i, contest := range box.Contests {
			marks[contest] = own[i]
		}
		payloads = payloads[box.Width():]
	}
	return marks, nil
}

// Width is the number of ballot keys, which is the width of the widest box.
func (e *Election) Width() int { return e.width }

// MaxCiphertextSize is the longest that any ballot's ciphertexts are together.
func (e *Election) MaxCiphertextSize() (size int) {
	for _, class := range e.Classes {
		size = max(size, class.CiphertextSize())
	}
	return size
}

// MaxVoterEntrySize is at least the length of any claim or ballot.
func (e *Election) MaxVoterEntrySize() int { return 207 + e.Rules().IndexSize + e.MaxCiphertextSize() }

// CheckWeight checks the weight of a class.
func CheckWeight(weight int) error {
	if weight < 1 || weight > count.MaxWeight {
		return fmt.Errorf("weight must be from 1 to %d, not %d", count.MaxWeight, weight)
	}
	return nil
}

func (m *Manifest) validateClasses() error {
	switch n := len(m.ClassList); {
	case n > m.Rules().MaxClasses:
		return fmt.Errorf("there are %d classes, and the limit is %d", n, m.Rules().MaxClasses)
	case n > MaxPaperClasses && (m.TakesPaper() || m.NeedsChair()):
		return fmt.Errorf("there are %d classes, and the limit is %d with paper ballots or chair_decides", n, MaxPaperClasses)
	}
	var errs []error
	place := map[string]int{} // It counts from 1.
	for i, c := range m.ClassList {
		where := fmt.Sprintf("class %.40q", c.ID)
		errs = append(errs, CheckLine(where+": id", c.ID), CheckLine(where+": title", c.Title))
		if err := CheckWeight(c.Weight); err != nil {
			errs = append(errs, fmt.Errorf("%s: %w", where, err))
		}
		if place[c.ID] != 0 {
			errs = append(errs, fmt.Errorf("two classes have the id %.40q", c.ID))
		}
		place[c.ID] = i + 1
	}
	for _, c := range m.Contests {
		previous := 0
		for _, id := range c.Classes {
			if place[id] <= previous {
				errs = append(errs, fmt.Errorf("contest %.40q: the class %.40q is unknown, repeated or out of order", c.ID, id))
				break
			}
			previous = place[id]
		}
	}
	return errors.Join(errs...)
}

// SortIntoBoxes checks a manifest's contests and classes, before it has its parties. The result has only those, and the boxes.
func SortIntoBoxes(m *Manifest) (*Election, error) {
	if err := errors.Join(m.validateContests(), m.validateClasses(), m.validateConstituencies()); err != nil {
		return nil, err
	}
	e := &Election{Manifest: *m}
	return e, e.sortIntoBoxes()
}

// LongestCiphertext is MaxCiphertextSize for a manifest that has passed SortIntoBoxes, and may lack its parties.
func (m *Manifest) LongestCiphertext() (int, error) {
	e := &Election{Manifest: *m}
	err := e.sortIntoBoxes()
	if err != nil {
		return 0, err
	}
	return e.MaxCiphertextSize(), nil
}

// sortIntoBoxes works out the classes and boxes of a valid manifest. Each contest's
// classes are grouped by weight, and contests with the same group share its box.
//
// Take north and south at weight 1, and societies at 250. A board that all elect and a
// council for the north then give three boxes: the board's for north and south, the
// board's for societies, and the council's.
func (e *Election) sortIntoBoxes() error {
	specs := e.ClassList
	if len(specs) == 0 {
		specs = []ClassSpec{{Weight: 1}}
	}
	named := make(map[string]*Class, len(specs))
	for i, spec := range specs {
		named[spec.ID] = &Class{ClassSpec: spec, Index: i, e: e}
		e.Classes = append(e.Classes, named[spec.ID])
	}
	if e.IsMeeting() {
		e.width = 1 // Its mixers make a key that encrypts nothing, and so show once that their backups restore.
	}
	boxOf := map[string]*Box{}
	for i, contest := range e.Contests {
		byWeight := map[int][]int{}
		var weights []int
		for _, class := range e.electorate(contest, named) {
			if len(class.Contests) == MaxBallotContests {
				return fmt.Errorf("%s would vote in more than %d contests, which is the limit for one ballot", class.describe(), MaxBallotContests)
			}
			if byWeight[class.Weight] == nil {
				weights = append(weights, class.Weight)
			}
			class.Contests = append(class.Contests, i)
			byWeight[class.Weight] = append(byWeight[class.Weight], class.Index)
		}
		for _, weight := range weights {
			name := fmt.Sprint(byWeight[weight])
			if boxOf[name] == nil {
				boxOf[name] = &Box{Index: len(e.Boxes), Classes: byWeight[weight], Weight: weight}
				e.Boxes = append(e.Boxes, boxOf[name])
			}
			boxOf[name].Contests = append(boxOf[name].Contests, i)
		}
	}
	if len(e.Boxes) > MaxBoxes {
		return fmt.Errorf("the contests need %d ballot boxes, and the limit is %d: use fewer different weights", len(e.Boxes), MaxBoxes)
	}
	if err := e.layOutBoxes(); err != nil {
		return err
	}
	return e.checkClassSizes()
}

// electorate returns the classes that vote in a contest, in rising order.
func (e *Election) electorate(contest Contest, named map[string]*Class) []*Class {
	if len(contest.Classes) == 0 {
		return e.Classes
	}
	classes := make([]*Class, len(contest.Classes))
	for i, id := range contest.Classes {
		classes[i] = named[id]
	}
	return classes
}

func (c *Class) describe() string {
	if c.ID == "" {
		return "each member"
	}
	return fmt.Sprintf("class %.40q", c.ID)
}

func (e *Election) layOutBoxes() error {
	layouts := map[string]*count.Layout{} // Boxes of the same contests share a layout's tables.
	for _, box := range e.Boxes {
		name := fmt.Sprint(box.Contests)
		if layouts[name] == nil {
			layout, err := e.newLayout(box.Contests)
			if err != nil {
				return err
			}
			layouts[name] = layout
		}
		box.Layout = layouts[name]
		e.width = max(e.width, box.Width())
		for _, i := range box.Classes {
			e.Classes[i].Boxes = append(e.Classes[i].Boxes, box)
		}
	}
	return nil
}

func (e *Election) newLayout(indexes []int) (*count.Layout, error) {
	var contests []count.Contest
	for _, i := range indexes {
		contests = append(contests, e.Contests[i].Counting())
	}
	return count.NewLayout(contests)
}

func (e *Election) checkClassSizes() error {
	for _, class := range e.Classes {
		if len(class.Contests) == 0 && !e.IsMeeting() && !e.IsRound() {
			return fmt.Errorf("class %.40q may vote in no contest", class.ID)
		}
		if n := class.CiphertextSize() / group.ElementSize; n > maxBallotElements {
			return fmt.Errorf("class %.40q needs a ballot of %d group elements, and the limit is %d: use fewer contests or candidates", class.ID, n, maxBallotElements)
		}
	}
	return nil
}
