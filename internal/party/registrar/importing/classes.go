package importing

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"hustings/internal/party/registrar/members"
	"hustings/internal/protocol/election"
)

// FitClasses checks a list against an election's classes, and spells each member's class as its id. A list may
// give a class by its id or its title, in any case, or by its constituencies. A row with an unknown class, or a title that several classes have,
// joins the list's problems. The error names a missing column, and each number of votes that is not the class's weight.
//
// A list that adds nobody needs no class column, so the caller says whether one is needed.
//
// Every list passes through here before it is stored, so this also refuses one without ids if the election takes paper.
func FitClasses(list *members.List, m *election.Manifest, needed bool) error {
	if m.TakesPaper() && list.Len() > 0 && !list.Has(members.ID) {
		return errors.New("an election with paper ballots needs a column of members' ids, or a change of address would cancel a posted paper")
	}
	classes := map[members.Key]election.ClassSpec{}
	shared := map[members.Key]bool{}
	var ids []string
	for _, class := range m.ClassList {
		names := []string{class.Title}
		for _, cells := range class.ListedAs {
			names = append(names, members.ClassOf(cells))
		}
		for _, name := range names {
			key := members.KeyOf(name)
			_, shared[key] = classes[key]
			classes[key] = class
		}
		ids = append(ids, class.ID)
	}
	for _, class := range m.ClassList {
		id := members.KeyOf(class.ID)
		classes[id] = class
		shared[id] = false
	}
	explain := newPlacing(m).explain
	var problems members.Problems
	known := fmt.Sprintf("%.300s", strings.Join(ids, ", "))
	switch {
	case ids == nil:
	case list.Has(members.Class):
		fitted := map[string]string{}
		hasColumns := m.ConstituencyColumns != nil
		err := list.Each(func(m members.Listed) error {
			written := m.Class()
			if fitted[written] != "" {
				return nil
			}
			key := members.KeyOf(written)
			class, ok := classes[key]
			switch {
			case hasColumns && (!ok || shared[key]):
				return list.Refuse(m, "%s", explain(members.ConstituenciesOf(written)))
			case !ok || written == "":
				return list.Refuse(m, "the class %.40q is not one of the election's: %s", written, known)
			case shared[key]:
				return list.Refuse(m, "several classes have the title %.40q, so give the id of one: %s", written, known)
			}
			fitted[written] = class.ID
			return nil
		})
		if err != nil {
			return err
		}
		for written, id := range fitted {
			if written != id {
				list.SpellClass(written, id)
			}
		}
	case needed && list.Len() > 0 && m.ConstituencyColumns != nil:
		problems.Add(list.FirstLine(), `the list needs the columns that choose constituencies, %q; if they have other headings, give --column "class=HEADING" for each in that order`, m.ConstituencyColumns)
	case needed && list.Len() > 0:
		problems.Add(list.FirstLine(), `the election has classes, so the list needs a column headed "class", or --column "class=HEADING", with one of: %s`, known)
	}
	for given, line := range list.Weights {
		class, ok := classes[members.KeyOf(given.Class)]
		if weight := cmp.Or(class.Weight, 1); given.Votes != float64(weight) && (ok || ids == nil) {
			problems.Add(line, "the list gives this member %v votes, and the election gives them %d: correct the class, or the election file's weights", given.Votes, weight)
		}
	}
	return problems.Err()
}

// A placing knows the names that each of a manifest's ConstituencyColumns may hold.
type placing struct {
	columns []string
	names   []map[members.Key]bool
}

func newPlacing(m *election.Manifest) placing {
	p := placing{columns: m.ConstituencyColumns}
	for range p.columns {
		p.names = append(p.names, map[members.Key]bool{})
	}
	for _, class := range m.ClassList {
		for _, cells := range class.ListedAs {
			for i, cell := range cells {
				p.names[i][members.KeyOf(cell)] = true
			}
		}
	}
	return p
}

// explain says why a member's cells choose no class.
func (p placing) explain(cells []string) string {
	for i, cell := range cells {
		switch {
		case p.names[i][members.KeyOf(cell)]:
		case cell == "":
			return fmt.Sprintf("%.40q is empty, so this member has no such constituency", p.columns[i])
		default:
			return fmt.Sprintf("%.40q is %.60q, which is not one of the election's constituencies", p.columns[i], cell)
		}
	}
	return fmt.Sprintf("no member was in all of %.60q when the election was made, so it has no ballot for those together", cells)
}

// slotClass is the class that registrars must agree on. In an election without
// classes it is empty, whatever a list's column of that name holds.
func (b *Importer) slotClass(row members.Row) string {
	if len(b.Election().ClassList) == 0 {
		return ""
	}
	return row.Class()
}
