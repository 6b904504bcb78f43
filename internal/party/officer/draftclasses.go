package officer

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
)

type draftClass struct {
	ID    string `toml:"id"`
	Title string `toml:"title"`
	// Weight is nil if the file leaves it out, which is not the same as 0.
	Weight *int `toml:"weight"`
	// OpenVotes allows a box of fewer than 20 members. It is off since such a box keeps little secret. Turn it on if those members accept that.
	// See journal/counting/classes.md.
	OpenVotes bool `toml:"open_votes"`
}

func (d *Draft) addClasses(classes []draftClass) {
	for i, c := range classes {
		at := fmt.Sprintf("class/%d/", i)
		_, repeated := d.classes[c.ID]
		switch {
		case i == election.MaxClasses:
			d.doc.failf(at, "an election has at most %d classes", election.MaxClasses)
			return
		case !idForm.MatchString(c.ID):
			d.doc.failf(at+"id", `a class needs an id of up to 40 small letters, digits and dashes, such as id = "north"`)
			continue
		case repeated:
			d.doc.failf(at+"id", "another class has the id %q: give this one its own", c.ID)
		}
		class := election.ClassSpec{ID: c.ID, Weight: *cmp.Or(c.Weight, new(1)), OpenVotes: c.OpenVotes || d.openVotes}
		class.Title = d.text(at+"title", cmp.Or(c.Title, c.ID), election.CheckLine)
		d.doc.check(at+"weight", election.CheckWeight(class.Weight))
		d.classes[c.ID] = len(d.Manifest.ClassList)
		d.Manifest.ClassList = append(d.Manifest.ClassList, class)
	}
}

// electorate returns a contest's classes in the manifest's order. ids is nil if the file lists none.
func (d *Draft) electorate(path string, ids *[]string) []string {
	if ids == nil {
		return nil
	}
	if len(*ids) == 0 {
		d.doc.failf(path, "nobody could vote in this contest: list some classes, or remove the line to let everyone")
	}
	for _, id := range *ids {
		if _, known := d.classes[id]; !known {
			d.doc.failf(path, "there is no class %.40q: check its spelling, or add a [[class]] with that id", id)
		}
	}
	return slices.Compact(slices.SortedFunc(slices.Values(*ids), func(a, b string) int { return d.classes[a] - d.classes[b] }))
}

// checkClassesVote refuses a class that no contest admits.
func (d *Draft) checkClassesVote() {
	if d.Manifest.IsRound() {
		return
	}
	admitted := map[string]bool{}
	for _, c := range d.Manifest.Contests {
		if c.Classes == nil {
			return
		}
		for _, id := range c.Classes {
			admitted[id] = true
		}
	}
	for i, class := range d.Manifest.ClassList {
		if !admitted[class.ID] {
			d.doc.failf(fmt.Sprintf("class/%d/id", i), "the class %q has a vote in no contest: add it to a contest's classes, or remove it", class.ID)
		}
	}
}

// CheckRoll refuses a roll that is too long, or leaves a contest with no electorate or a box with too few
// members. e is the sealed draft, and members holds the number in each class, by its id.
func (d *Draft) CheckRoll(e *election.Election, members map[string]int) error {
	total := 0
	for _, n := range members {
		total += n
	}
	if total > e.MaxSlots() {
		return d.errorAt("max_members", fmt.Errorf("the member list has %d members, and max_members allows %d: raise it, with room for those who join later", total, e.MaxSlots()))
	}
	sizes := make([]int, len(e.Classes))
	for i, class := range e.ClassList {
		sizes[i] = members[class.ID]
	}
	for i, c := range e.Contests {
		if c.Classes != nil && !slices.ContainsFunc(c.Classes, func(id string) bool { return members[id] > 0 }) {
			return d.errorAt(fmt.Sprintf("contest/%d/classes", i), fmt.Errorf("nobody could vote in the contest %q: the member list has no one in its classes", c.ID))
		}
	}
	if refusal := e.CheckBoxSizes(sizes); refusal != nil {
		return fmt.Errorf("%s: %w: add members, merge classes, or give them open_votes = true", d.doc.name, refusal)
	}
	return nil
}

// motionRule reads a contest's majority and quorum, either of which may be missing.
func (d *Draft) motionRule(at string, c draftContest) (majority count.Share, quorum count.Quorum) {
	if c.Majority != nil {
		majority = count.Share(compact(c.Majority))
		d.doc.check(at+"majority", majority.CheckMajority())
	}
	if c.Quorum != nil {
		quorum = d.quorum(at+"quorum", c.Quorum)
	}
	for setting, value := range map[string]any{"majority": c.Majority, "quorum": c.Quorum} {
		if value != nil && c.Rule != count.Motion {
			d.doc.failf(at+setting, "only a motion has a %s: remove the line", setting)
		}
	}
	return majority, quorum
}

// compact drops the spaces around a share's signs. One between digits stays, so that 1 1/20 is not taken for 11/20.
func compact(value any) string {
	spaced := strings.Join(strings.Fields(fmt.Sprint(value)), " ")
	return strings.NewReplacer(" / ", "/", " /", "/", "/ ", "/", " %", "%").Replace(spaced)
}

// inThousands matches a whole number such as 12,500 or 12 500.
var inThousands = regexp.MustCompile(`^\d{1,3}([, ]\d{3})+$`)

func (d *Draft) quorum(at string, value any) count.Quorum {
	text := compact(value)
	if inThousands.MatchString(text) {
		text = strings.NewReplacer(",", "", " ", "").Replace(text)
	}
	quorum := count.Quorum(text)
	switch _, hasPoint := value.(float64); {
	case hasPoint: // 1.000 may mean one or a thousand.
		d.doc.failf(at, `write the quorum without a point, such as 1000, or as a share of the members, such as "10%%"`)
	case quorum.Check() != nil:
		d.doc.check(at, quorum.Check())
	case quorum.Members(d.Manifest.MaxSlots()) > d.Manifest.MaxSlots():
		d.doc.failf(at, "a quorum of %s could never be met, since max_members allows only %d", quorum, d.Manifest.MaxSlots())
	}
	return quorum
}
