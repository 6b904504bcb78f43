package members

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"hustings/internal/util/table"
)

// goodStatuses plainly mean a vote. They are spelled as simplify spells them.
var goodStatuses = slices.Concat(yeses, strings.Fields("active activemember current currentmember member full fullmember life lifemember lifetime "+
	"paid paidup renewed financial goodstanding ingoodstanding eligible voting votingmember"))

// meansNoVote reports whether a status plainly means none.
func meansNoVote(status string) bool {
	word := simplify(status)
	return slices.Contains(noes, word) || departureWords[word] != 0
}

const nameStatuses = `name every status that may vote, as in --eligible Active --eligible Life`

// errLeftOut marks a row whose status is not among Options.Eligible. That is no problem.
var errLeftOut = errors.New("left out")

// errVetoed marks a row that another column leaves out. That is no problem either.
var errVetoed = errors.New("vetoed")

// noVote is a problem with a member's right to vote, and not with how their row is written.
type noVote struct{ error }

// unclear is a problem after which nobody can tell who may vote, so it cannot be skipped.
type unclear struct{ error }

// eligible returns the statuses that the options name.
func (h *header) eligible() []string {
	if !h.has(Status) {
		return nil
	}
	return h.columns[h.column(Status)].eligible
}

// checkStatus refuses a row unless its status is known to mean a vote. judgeStatuses deals with empty ones.
func (h *header) checkStatus(cells []string) error {
	written := h.cell(cells, Status)
	switch status := simplify(written); {
	case table.IsFormulaError(written):
		return unclear{h.refuseCell(cells, Status, "mend the formula")}
	case IsEmail(written):
		return unclear{h.refuseCell(cells, Status, fmt.Sprintf("the cells may have shifted, so put quotes around a cell that holds %q", h.separator))}
	case h.eligible() != nil:
		if !isAmong(h.eligible(), written) {
			return errLeftOut
		}
	case meansNoVote(written):
		return noVote{h.refuseCell(cells, Status, "to leave such members out, "+nameStatuses)}
	case written != "" && !slices.Contains(goodStatuses, status):
		return unclear{h.refuseCell(cells, Status, "it is not clear whether this member may vote, so "+nameStatuses)}
	}
	return nil
}

// checkVotes refuses a row which gives its member other than one vote, unless their class may explain that.
func (h *header) checkVotes(cells []string) error {
	written := h.cell(cells, Votes)
	switch n, ok := parseVotes(written); {
	case written == "" || ok && (n == 1 || n > 1 && h.has(Class)):
		return nil
	case !ok:
		return unclear{h.refuseCell(cells, Votes, "write a plain number, such as 2500")}
	}
	return h.refuseCell(cells, Votes, "a member has one vote, unless the election gives their class a weight")
}

func parseVotes(text string) (float64, bool) {
	if text == "" {
		return 0, false
	}
	votes, err := strconv.ParseFloat(text, 64)
	return votes, err == nil
}

// noteRights keeps what a loaded row says of its member's right to vote.
func (l *List) noteRights(line int, m Member, cells []string) {
	if l.Has(Status) {
		status := l.header.cell(cells, Status)
		l.voting.add(status)
		if status == "" && l.noStatus == 0 {
			l.noStatus = line
		}
	}
	if votes, ok := parseVotes(l.header.cell(cells, Votes)); ok && l.Weights[Weight{m.Class, votes}] == 0 {
		l.Weights[Weight{m.Class, votes}] = line
	}
}

// judgeStatuses looks at the status column as a whole.
func (l *List) judgeStatuses() {
	h := l.header
	if h.eligible() == nil {
		// A column that is empty throughout says nothing. Otherwise an empty cell may well mean no.
		if l.noStatus != 0 && (len(l.voting) > 1 || len(l.notVoting) > 0) {
			l.spoil(l.noStatus, `%.40q is empty here, so it is not clear whether this member may vote: %s, and --eligible "" for an empty one`,
				h.columns[h.column(Status)].Heading, nameStatuses)
		}
		return
	}
	for _, named := range h.eligible() {
		if !isAmong(slices.Collect(maps.Keys(l.voting)), named) {
			l.Warnings.Add(h.above+1, "no member has the status %.40q, which --eligible names", named)
		}
	}
}

// statuses counts members by their status.
type statuses map[string]int

const otherStatuses = "…"

// add counts a member. Beyond the first few kinds, all count as one.
func (s statuses) add(status string) {
	const most = 30
	if s[status] == 0 && len(s) >= most {
		status = otherStatuses
	}
	s[status]++
}

// remove takes back an add.
func (s statuses) remove(status string) {
	if s[status] == 0 {
		status = otherStatuses
	}
	s[status]--
	if s[status] <= 0 {
		delete(s, status)
	}
}

func (s statuses) String() string {
	var counts []string
	for _, status := range slices.Sorted(maps.Keys(s)) {
		counts = append(counts, fmt.Sprintf("%.40q (%d)", status, s[status]))
	}
	return strings.Join(counts, ", ")
}
