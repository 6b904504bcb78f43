package registrar

import (
	"encoding/json"
	"fmt"
	"math"

	"hustings/internal/party/registrar/paper"
	"hustings/internal/party/registrar/store"
)

// storedMarks is the JSON of a keying in the book.
type storedMarks struct {
	Class int     `json:"class"`
	Marks [][]int `json:"marks"`
}

// Key notes the clerk's reading of a paper.
func (b *Book) Key(p paper.Paper) error {
	marks, err := json.Marshal(storedMarks{p.Class, p.Marks})
	if err != nil {
		return err
	}
	return b.db.AddKeying(store.Keying{Paper: p.Number, Marks: string(marks), Clerk: b.clerk})
}

// EachKeyed visits, in order, the papers numbered first to last that have a reading.
func (b *Book) EachKeyed(first, last int, visit func(paper.Keyed)) error {
	if b.db == nil {
		return errEmpty
	}
	var current paper.Keyed
	number := 0
	finish := func() {
		if len(current.Readings) > 0 {
			visit(current)
		}
		current = paper.Keyed{}
	}
	err := b.db.Keyings(first, last, func(k store.Keying) error {
		if k.Paper != number {
			finish()
			number = k.Paper
		}
		var stored storedMarks
		if err := json.Unmarshal([]byte(k.Marks), &stored); err != nil {
			return err
		}
		current.Add(paper.Keying{Paper: paper.Paper{Number: number, Class: stored.Class, Marks: stored.Marks}, Clerk: k.Clerk})
		return nil
	})
	finish()
	return err
}

// KeyedPapers returns all the papers, once two clerks agree on each.
func (b *Book) KeyedPapers() (papers []paper.Paper, err error) {
	var unsettled []int
	err = b.EachKeyed(0, math.MaxInt, func(k paper.Keyed) {
		papers = append(papers, k.Paper())
		if !k.Agreed {
			unsettled = append(unsettled, k.Paper().Number)
		}
	})
	if err == nil && len(unsettled) > 0 {
		return nil, fmt.Errorf("two clerks have yet to agree on %d of the papers, such as number %d: the desk lists them", len(unsettled), unsettled[0])
	}
	return papers, err
}
