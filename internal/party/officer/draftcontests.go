package officer

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"hustings/internal/party/officer/picture"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
)

type draftContest struct {
	ID      string     `toml:"id"`
	Rule    count.Rule `toml:"rule"`
	Title   string     `toml:"title"`
	Text    string     `toml:"text"`
	Classes *[]string  `toml:"classes"`
	// A majority or a quorum is text, or a number.
	Majority any `toml:"majority"`
	Quorum   any `toml:"quorum"`
	Seats    int `toml:"seats"`
	// Shuffle spreads the advantage of being listed first. It is off since some rules fix the order, though the template's contest has it on. Turn
	// it on unless they do.
	Shuffle    bool             `toml:"shuffle"`
	Candidates []draftCandidate `toml:"candidate"`
	// Options take the place of Candidates in a question.
	Options []draftCandidate `toml:"option"`
	// Reopen lets members leave seats unfilled, and DeclareTies keeps a lot from settling the last seat. Each changes who can win, so it is
	// off unless the organisation's rules ask for it. See journal/counting/a-contests-own-rules.md.
	Reopen           bool         `toml:"reopen"`
	DeclareTies      bool         `toml:"declare_ties"`
	LeastMarks       int          `toml:"least_marks"`
	MostMarks        int          `toml:"most_marks"`
	Limits           []draftLimit `toml:"limit"`
	WithoutWinnersOf []string     `toml:"without_winners_of"`
	// Recommended names the options of a quick vote, which saves a member's time on a long ballot. There is none by default, since it
	// favours whoever sets it. Give one only if the organisation's rules allow it. See journal/counting/a-contests-own-rules.md.
	Recommended []string `toml:"recommended"`
	// ChairDecides lets a member appoint the chair as their proxy in a motion. It is off since it gives one person many votes. Turn it on if
	// the organisation's rules allow such proxies. See journal/closing/the-seal.md.
	ChairDecides bool `toml:"chair_decides"`
}

type draftCandidate struct {
	Name      string   `toml:"name"`
	Statement string   `toml:"statement"`
	Photo     string   `toml:"photo"`
	Tags      []string `toml:"tags"`
}

type draftLimit struct {
	Tag   string `toml:"tag"`
	Least int    `toml:"least"`
	// Most is a pointer, since a most of 0 is not the same as none.
	Most *int `toml:"most"`
}

// idForm is what can stand in a file's name, and in `hustings vote --mark`.
var idForm = regexp.MustCompile(`^[a-z0-9][a-z0-9_-]{0,39}$`)

func (d *Draft) addContests(contests []draftContest) {
	if len(contests) == 0 {
		d.doc.failf("contest", "the ballot is empty: add a [[contest]]")
		return
	}
	ids := map[string]bool{}
	for i, c := range contests {
		at := fmt.Sprintf("contest/%d/", i)
		if !idForm.MatchString(c.ID) {
			d.doc.failf(at+"id", `a contest needs an id of up to 40 small letters, digits and dashes, such as id = "board"`)
		} else if ids[c.ID] {
			d.doc.failf(at+"id", "another contest has the id %q: give this one its own", c.ID)
		}
		ids[c.ID] = true
		d.Manifest.Contests = append(d.Manifest.Contests, d.contest(at, c))
	}
	d.checkClassesVote()
	if len(d.doc.problems) == 0 {
		_, err := election.SortIntoBoxes(&d.Manifest)
		d.doc.check("contest/0", err)
	}
	// These checks compare lists, whose lengths are known to be small only if all is well so far.
	for i := 0; i < len(contests) && len(d.doc.problems) == 0; i++ {
		d.addOwnRules(i, contests[i])
	}
}

func (d *Draft) contest(at string, c draftContest) election.Contest {
	contest := election.Contest{
		ID: c.ID, Rule: c.Rule, Seats: c.Seats, Shuffle: c.Shuffle, Candidates: d.candidates(at+"candidate", c.Candidates),
		Title: d.text(at+"title", c.Title, election.CheckLine), Text: d.text(at+"text", c.Text, election.CheckText),
		Question: len(c.Options) > 0, Reopen: c.Reopen, DeclareTies: c.DeclareTies, LeastMarks: c.LeastMarks, MostMarks: c.MostMarks,
	}
	if contest.Question {
		contest.Candidates = d.candidates(at+"option", c.Options)
	}
	if contest.Question && c.Seats == 0 {
		contest.Seats = 1
	}
	contest.Classes = d.electorate(at+"classes", c.Classes)
	contest.ChairDecides = c.ChairDecides
	contest.Majority, contest.Quorum = d.motionRule(at, c)
	switch err := contest.Counting().Validate(); {
	case c.ChairDecides && c.Rule != count.Motion:
		d.doc.failf(at+"chair_decides", "only a motion can be left to the chair: remove this line")
	case c.Rule == count.Motion && contest.Question:
		d.doc.failf(at+"rule", `a motion's answers are For, Against and Abstain: for options of your own, use rule = "approval"`)
	case c.Rule == count.Motion && (c.Seats != 0 || c.Shuffle || len(c.Candidates) > 0):
		d.doc.failf(at+"rule", "a motion has no seats, shuffle or candidates: remove them, or choose another rule")
	case !c.Rule.Ranked() && c.Rule != count.Approval:
		d.doc.check(at+"rule", err)
	case len(c.Candidates) > 0 && contest.Question:
		d.doc.failf(at+"option/0/", "this contest has both candidates and options: use one kind")
	case len(contest.Candidates) == 0:
		d.doc.failf(at, "this contest has no candidates: add a [[contest.candidate]] with a name for each")
	case contest.Counting().CheckMarkLimits() != nil:
		d.doc.check(at, err)
	default:
		d.doc.check(at+"seats", err)
	}
	return contest
}

// foldName is a name without its capitals and spacing.
func foldName(name string) string { return strings.ToLower(strings.Join(strings.Fields(name), " ")) }

func (d *Draft) candidates(list string, listed []draftCandidate) (candidates []election.Candidate) {
	names := map[string]bool{}
	for i, c := range listed {
		at := fmt.Sprintf("%s/%d/", list, i)
		candidate := election.Candidate{
			Name: d.text(at+"name", c.Name, election.CheckLine), Statement: d.text(at+"statement", c.Statement, election.CheckText),
			Photo: d.image(at+"photo", c.Photo, picture.Photo),
		}
		if names[foldName(c.Name)] {
			d.doc.failf(at+"name", "two candidates are called %q: add something that tells them apart", candidate.Name)
		}
		names[foldName(c.Name)] = true
		candidates = append(candidates, candidate)
	}
	return candidates
}

// addOwnRules adds the limits and links of the contest at an index, and checks that its rules can be kept.
func (d *Draft) addOwnRules(index int, c draftContest) {
	at, contest, earlier := fmt.Sprintf("contest/%d/", index), &d.Manifest.Contests[index], d.Manifest.Contests[:index]
	d.addLimits(at, c, contest)
	d.addLinks(at+"without_winners_of", c.WithoutWinnersOf, contest, earlier)
	d.addRecommended(at+"recommended", c.Recommended, contest)
	isReopen := func(c election.Candidate) bool { return plainName(c.Name) == plainName(count.ReopenName) }
	if contest.Reopen && slices.ContainsFunc(contest.Candidates, isReopen) {
		d.doc.failf(at+"reopen", "reopen adds %q by itself: remove the candidate of that name", count.ReopenName)
	}
	if len(d.doc.problems) == 0 {
		d.doc.check(at, contest.CheckOwnRules(earlier, count.Older{}))
	}
	if len(d.doc.problems) == 0 {
		d.doc.check(at+"limit/0/", contest.ToCount(nil).CheckReachable())
	}
}

func (d *Draft) addLimits(at string, c draftContest, contest *election.Contest) {
	var tags []string
	for i, listed := range c.Limits {
		place := fmt.Sprintf("%slimit/%d/", at, i)
		limit := count.Limit{Tag: d.text(place+"tag", listed.Tag, election.CheckLine), Least: listed.Least}
		if listed.Most != nil {
			limit.Most = *listed.Most
		}
		if listed.Most != nil && limit.Most == 0 {
			d.doc.failf(place+"most", "with a most of 0, these candidates could never win: leave them off the ballot")
			return
		}
		contest.Limits = append(contest.Limits, limit)
		tags = append(tags, limit.Tag)
		d.doc.check(place, count.CheckLimits(contest.Limits, contest.Seats))
		if len(d.doc.problems) > 0 {
			return
		}
	}
	list := "candidate"
	if contest.Question {
		list = "option"
	}
	var held []string
	for i, listed := range slices.Concat(c.Candidates, c.Options) {
		own := make([]string, len(listed.Tags))
		for j, tag := range listed.Tags {
			own[j] = strings.TrimSpace(tag)
			if !slices.Contains(tags, own[j]) {
				d.doc.failf(fmt.Sprintf("%s%s/%d/tags", at, list, i), "no [[contest.limit]] of this contest has the tag %.40q: check its spelling and its capitals", tag)
			}
		}
		contest.Candidates[i].Tags = election.InOrderOf(tags, own)
		held = append(held, contest.Candidates[i].Tags...)
	}
	for i, tag := range tags {
		if !slices.Contains(held, tag) {
			d.doc.failf(fmt.Sprintf("%slimit/%d/tag", at, i), "no candidate has the tag %.40q: add tags = [%.40[1]q] to each who does", tag)
		}
	}
}

func (d *Draft) addLinks(at string, ids []string, contest *election.Contest, earlier []election.Contest) {
	if ids == nil {
		return
	}
	var known []string
	for _, other := range earlier {
		known = append(known, other.ID)
		if slices.Contains(ids, other.ID) {
			d.checkSamePeople(at, *contest, other)
		}
	}
	for _, id := range ids {
		if !slices.Contains(known, id) {
			d.doc.failf(at, "no earlier contest has the id %.40q: a contest must stand below those whose winners leave it", id)
		}
	}
	contest.WithoutWinnersOf = election.InOrderOf(known, ids)
}

func (d *Draft) addRecommended(at string, names []string, contest *election.Contest) {
	options := map[string]int{}
	for i, name := range contest.OptionNames() {
		options[foldName(name)] = i + 1
	}
	for _, name := range names {
		option, found := options[foldName(name)]
		if !found {
			d.doc.failf(at, "this contest has no option called %.60q: write each name in full, as it stands on the ballot", name)
			return
		}
		contest.Recommended = append(contest.Recommended, option)
	}
	if !contest.Rule.Ranked() {
		slices.Sort(contest.Recommended)
	}
	d.doc.check(at, contest.CheckRecommended(count.Older{}))
}

// checkSamePeople refuses names that would escape a link by a capital, an accent or a space.
func (d *Draft) checkSamePeople(at string, contest, other election.Contest) {
	names := map[string]string{}
	for _, c := range other.Candidates {
		names[plainName(c.Name)] = c.Name
	}
	for _, c := range contest.Candidates {
		name, found := names[plainName(c.Name)]
		if found && name != c.Name {
			d.doc.failf(at, "%.60q is written %.60q in contest %s: write one person's name exactly alike in both", c.Name, name, other.ID)
		}
	}
}

// checkTranslatedNames refuses a translation under which two of a contest's candidates have one name.
func (d *Draft) checkTranslatedNames(at string, texts map[string]string) {
	for _, contest := range d.Manifest.Contests {
		originals := map[string]string{}
		for _, c := range contest.Candidates {
			shown := foldName(cmp.Or(texts[c.Name], c.Name))
			if other, found := originals[shown]; found && foldName(other) != foldName(c.Name) {
				d.doc.failf(at, "in this translation, %.60q and %.60q have the same name: add something that tells them apart", other, c.Name)
			}
			originals[shown] = c.Name
		}
	}
}
