package election

import (
	"errors"
	"fmt"
)

// This file holds what a manifest says of constituencies. No entry or count depends on it. It tells the registrars
// each member's class, and readers which contests belong together.

// MaxConstituencyColumns is the most columns of a member list that choose constituencies.
const MaxConstituencyColumns = 8

// A Constituency is the contests that bear one name.
type Constituency struct {
	Name string
	// Contests holds indexes into the manifest's contests, in rising order.
	Contests []int
}

// Constituencies lists them in the order of their first contests.
func (m *Manifest) Constituencies() (all []Constituency) {
	index := map[string]int{}
	for i, c := range m.Contests {
		if c.Constituency == "" {
			continue
		}
		at, known := index[c.Constituency]
		if !known {
			at, index[c.Constituency] = len(all), len(all)
			all = append(all, Constituency{Name: c.Constituency})
		}
		all[at].Contests = append(all[at].Contests, i)
	}
	return all
}

// validateConstituencies makes check M26.
func (m *Manifest) validateConstituencies() error {
	columns := len(m.ConstituencyColumns)
	switch {
	case columns > 0 && (!m.Rules().Constituencies || len(m.ClassList) == 0):
		return errors.New("constituency_columns is new in version 7, and needs classes")
	case columns > MaxConstituencyColumns:
		return fmt.Errorf("at most %d columns can choose constituencies", MaxConstituencyColumns)
	}
	for _, heading := range m.ConstituencyColumns {
		if err := CheckLine("a constituency column", heading); err != nil {
			return err
		}
	}
	for _, class := range m.ClassList {
		if err := class.checkListedAs(columns); err != nil {
			return fmt.Errorf("class %.40q: %w", class.ID, err)
		}
	}
	for _, c := range m.Contests {
		if c.Constituency == "" {
			continue
		}
		if !m.Rules().Constituencies || len(c.Classes) == 0 {
			return fmt.Errorf("contest %.40q: a constituency is new in version 7, and needs classes", c.ID)
		}
		if err := CheckLine("constituency", c.Constituency); err != nil {
			return fmt.Errorf("contest %.40q: %w", c.ID, err)
		}
	}
	return nil
}

func (c ClassSpec) checkListedAs(columns int) error {
	if (len(c.ListedAs) > 0) != (columns > 0) {
		return errors.New("it must have listed_as exactly if the manifest has constituency_columns")
	}
	for _, cells := range c.ListedAs {
		if len(cells) != columns {
			return errors.New("each item of listed_as needs a cell for each of the constituency_columns")
		}
		for _, cell := range cells {
			if err := CheckLine("listed_as", cell); err != nil && cell != "" {
				return err
			}
		}
	}
	return nil
}
