package chairpage

import (
	"slices"
	"strings"

	"hustings/audit"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/standing/chair"
)

// A view is all that the pages and the minutes show. web/chair/meeting.ts has the same types.
type view struct {
	Title       string               `json:"title"`
	Fingerprint string               `json:"fingerprint"`
	Insecure    bool                 `json:"insecure"`
	Classes     []election.ClassSpec `json:"classes,omitempty"`
	Groups      []group              `json:"groups"`
	Rounds      []round              `json:"rounds,omitempty"`
	Adjourned   bool                 `json:"adjourned"`
}

type group struct {
	Name    string `json:"name"`
	Lost    bool   `json:"lost"`
	Omitted bool   `json:"omitted"`
	MayOmit bool   `json:"may_omit"`
}

type round struct {
	chair.Round
	Contests []contest `json:"contests"`
	// These are in milliseconds since 1970.
	PutAt    int64 `json:"put_at"`
	ClosesAt int64 `json:"closes_at,omitempty"`
}

type contest struct {
	question
	// Voters holds the titles of the classes that may vote, unless all may.
	Voters  []string `json:"voters,omitempty"`
	Present int      `json:"present"`
	Needed  int      `json:"needed,omitempty"`
	Outcome *outcome `json:"outcome,omitempty"`
}

type outcome struct {
	Summary string   `json:"summary"`
	Caption string   `json:"caption,omitempty"`
	Totals  []total  `json:"totals"`
	Notes   []string `json:"notes"`
	RunOff  []string `json:"run_off,omitempty"`
	// Margin compares the margin with the unused claims. Close says that those could have changed the outcome.
	Margin []string `json:"-"`
	Close  bool     `json:"-"`
}

type total struct {
	Name  string `json:"name"`
	Votes string `json:"votes"`
	Won   bool   `json:"won"`

	exact count.Decimal
}

func viewOf(e *election.Election, s chair.State) view {
	v := view{Title: e.Title, Fingerprint: e.Fingerprint(), Insecure: e.Insecure(), Classes: e.ClassList, Adjourned: s.Adjourned}
	for _, card := range slices.Concat(e.Replicas, e.Issuers, e.Intakes, e.Mixers) {
		named := func(other election.Card) bool { return other.Name == card.Name }
		mayOmit := e.Meeting.Omission && (slices.ContainsFunc(e.Issuers, named) || slices.ContainsFunc(e.Mixers, named))
		if g := (group{card.Name, slices.Contains(s.Lost, card.Name), slices.Contains(s.Omitted, card.Name), mayOmit}); !slices.Contains(v.Groups, g) {
			v.Groups = append(v.Groups, g)
		}
	}
	for _, r := range s.Rounds {
		shown := round{Round: r, PutAt: max(r.PutAt.UnixMilli(), 0), ClosesAt: max(r.ClosesAt.UnixMilli(), 0)}
		for i, listed := range r.Contests {
			electorate := r.Electorate(listed)
			c := contest{question: questionOf(listed), Present: electorate.Claims, Needed: listed.Quorum.Members(electorate.Members)}
			for _, class := range e.ClassList {
				if slices.Contains(listed.Classes, class.ID) {
					c.Voters = append(c.Voters, class.Title)
				}
			}
			if r.Stage == chair.Verified {
				c.Outcome = outcomeOf(r.Report, i)
			}
			shown.Contests = append(shown.Contests, c)
		}
		v.Rounds = append(v.Rounds, shown)
	}
	return v
}

func outcomeOf(r *audit.Report, index int) *outcome {
	c, result := r.Contests[index], &r.Result.Contests[index]
	names := result.Labels(c.OptionNames())
	o := &outcome{Summary: strings.TrimSuffix(result.Outcome(names), ".") + ".", Notes: result.Notes(names), Margin: r.DescribeMargin(c)}
	if margin := r.Margins[c.ID]; margin != nil {
		o.Close = margin.ByUnused
	}
	if len(result.Stages) > 1 {
		o.Caption = "The highest total that each reached in the " + count.Plural(len(result.Stages), "stage") + " of the count."
	}
	if result.ValidVotes != result.Valid {
		o.Caption = strings.TrimSpace(o.Caption + " Votes are weighted by class.")
	}
	for _, option := range result.Entered() {
		best := slices.MaxFunc(result.Stages, func(a, b count.Stage) int { return a.Total(option).Compare(b.Total(option)) }).Total(option)
		o.Totals = append(o.Totals, total{names[option-1], result.ShortFigure(best), slices.Contains(result.Winners, option), best})
	}
	if c.Rule == count.Motion {
		return o
	}
	slices.SortStableFunc(o.Totals, func(a, b total) int { return b.exact.Compare(a.exact) })
	winners := slices.DeleteFunc(slices.Clone(o.Totals), func(t total) bool { return !t.Won })
	o.Totals = append(winners, slices.DeleteFunc(o.Totals, func(t total) bool { return t.Won })...)
	for _, option := range result.Tied {
		o.RunOff = append(o.RunOff, names[option-1])
	}
	if o.RunOff == nil && result.Seats == 1 && len(o.Totals) > 2 {
		for _, t := range o.Totals {
			if t.exact.Compare(o.Totals[1].exact) >= 0 {
				o.RunOff = append(o.RunOff, t.Name)
			}
		}
	}
	return o
}
