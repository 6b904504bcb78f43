package postal

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"

	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/paper"
	"hustings/internal/party/registrar/store"
	"hustings/internal/protocol/count"
)

// storedKeying is the JSON of a keying in the book.
type storedKeying struct {
	Class int     `json:"class"`
	Marks [][]int `json:"marks"`
	Sure  bool    `json:"sure,omitempty"`
}

func (b *Office) addKeying(k paper.Keying) error {
	text, err := json.Marshal(storedKeying{k.Class, k.Marks, k.Sure})
	if err != nil {
		return err
	}
	return b.DB.AddKeying(store.Keying{Paper: k.Number, Marks: string(text), Clerk: k.Clerk})
}

// eachKeying visits those of the papers numbered first to last, each with its place among all the book's keyings.
func (b *Office) eachKeying(first, last int, visit func(place int, k paper.Keying)) error {
	if b.DB == nil {
		return registrar.ErrEmpty
	}
	return b.DB.Keyings(first, last, func(k store.Keying) error {
		var stored storedKeying
		if err := json.Unmarshal([]byte(k.Marks), &stored); err != nil {
			return err
		}
		visit(k.N, paper.Keying{Paper: paper.Paper{Number: k.Paper, Class: stored.Class, Marks: stored.Marks}, Clerk: k.Clerk, Sure: stored.Sure})
		return nil
	})
}

// CountKeyings returns the number of keyings so far. A form carries it back to Key.
func (b *Office) CountKeyings() (int, error) { return b.DB.CountKeyings() }

// Key notes the clerk's reading of a paper, from a form that was made after seen keyings. A repeated reading changes nothing.
func (b *Office) Key(ctx context.Context, next paper.Keying, seen int) (keyed paper.Keyed, err error) {
	ctx, cancel := context.WithTimeout(ctx, registrar.ClerksWait)
	defer cancel()
	turn, err := b.AwaitPaperTurn(ctx)
	if err != nil {
		return keyed, err
	}
	defer turn.Close()
	next.Clerk = b.Clerk
	isStale := false
	err = b.eachKeying(next.Number, next.Number, func(place int, k paper.Keying) {
		keyed.Add(k)
		// Another clerk's plain reading is to be expected at any time.
		isStale = isStale || place > seen && (next.Sure || k.Sure || k.SameClerk(next))
	})
	switch {
	case err != nil || keyed.Has(next):
		return keyed, err
	case isStale:
		return keyed, fmt.Errorf("paper %d has already been keyed since this page was opened, so check the paper's number", next.Number)
	}
	if err := b.admitKeying(ctx, keyed, next); err != nil {
		return keyed, err
	}
	// The book has not counted an attestation of the fifth release, or one that a lost journal had.
	if err := b.withdraw(ctx, keyed.Agreed || !b.hasKeyed.Load()); err != nil {
		return keyed, err
	}
	b.hasKeyed.Store(true)
	keyed.Add(next)
	return keyed, b.addKeying(next)
}

func (b *Office) admitKeying(ctx context.Context, keyed paper.Keyed, next paper.Keying) error {
	const check = "so check this paper's number. If it is right, and the earlier reading is wrong, tick the box above the button and save again"
	switch {
	case b.View().Result:
		return paper.ErrPublished
	case len(keyed.Readings) == 0:
		return b.checkPaperNumber(ctx, next.Number)
	case next.Sure || keyed.IsDisputed():
	case keyed.Agreed:
		return fmt.Errorf("two clerks have already agreed on paper %d, %s", next.Number, check)
	case slices.ContainsFunc(keyed.Readings, next.SameClerk):
		return fmt.Errorf("you have already keyed paper %d differently, %s", next.Number, check)
	}
	return nil
}

// checkPaperNumber refuses a paper that no marked envelope can have held. Marks are never taken back, so it seldom needs the board.
func (b *Office) checkPaperNumber(ctx context.Context, number int) error {
	if int64(number) <= b.marked.Load() {
		return nil
	}
	marked, err := paper.CountMarks(ctx, b.Identity())
	if errors.Is(err, paper.ErrPollOpen) || err == nil && marked == 0 {
		return errors.New("no paper can be keyed before the poll has closed, and every registrar has marked the envelopes")
	}
	if err != nil {
		return err
	}
	b.marked.Store(int64(marked))
	if number > marked {
		return fmt.Errorf("there is no paper %d: the registrars have marked %s, and the papers are numbered from 1", number, count.Plural(marked, "envelope"))
	}
	return nil
}

// EachKeyed visits, in order, the papers numbered first to last that have a reading.
func (b *Office) EachKeyed(first, last int, visit func(paper.Keyed)) error {
	var current paper.Keyed
	number := 0
	finish := func() {
		if len(current.Readings) > 0 {
			visit(current)
		}
		current = paper.Keyed{}
	}
	err := b.eachKeying(first, last, func(_ int, k paper.Keying) {
		if k.Number != number {
			finish()
			number = k.Number
		}
		current.Add(k)
	})
	finish()
	return err
}

// KeyedPapers returns all the papers, once two clerks agree on each.
func (b *Office) KeyedPapers() (papers []paper.Paper, err error) {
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
