package members

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"hustings/internal/util/table"
)

// This file finds the cells whose words say that a member is dead or has left, such as "Lee (deceased)" for a surname.
// The shape of a column cannot show those, since names and notes all differ. It knows few words that are not English.

// epitaph needs its case and brackets, since Rip is a name, and The Late Shop a firm.
var epitaph = regexp.MustCompile(`^[Tt]he late |\((?i:r\.?i\.?p\.?|the late)\)`)

const (
	daggers    = "†✝✞✟"
	ticks      = "✓✔☑☒✅√\ufe0f"
	dashes     = "-‐–—−./ "
	emptyBoxes = "☐□"
)

// A standing is what one cell says of its member.
type standing int

const (
	stays standing = iota
	mayBeGone
	gone
)

// checkVetoes refuses a row in which any column says, or may say, that the member is dead or has left. shapes holds those of the watched columns.
func (h *header) checkVetoes(cells []string, shapes []shape) error {
	var veto, doubt error
	for i, c := range h.columns {
		written := trim(cell(cells, i))
		if (c.leavesOut || c.eligible != nil) && table.IsFormulaError(written) {
			return unclear{fmt.Errorf("%.40q is %s, which is a spreadsheet's error: mend the formula", c.label, written)}
		}
		value, says := written, c.standing(written)
		if len(shapes) > 0 && h.watched[len(h.watched)-len(shapes)] == i {
			value, says = shapes[0].text, shapes[0].says
			if c.leavesOut {
				says = c.marking(shapes[0])
			}
			shapes = shapes[1:]
		}
		switch {
		case c.excludes(written, value):
			return errVetoed
		case c.eligible != nil && !c.leavesOut:
		case says == mayBeGone:
			doubt = cmp.Or[error](doubt, unclear{fmt.Errorf("%.40q is %.80q, so it is not clear whether this member may vote: delete the row if not, and otherwise %s", c.label, written, c.howToKeep())})
		case says == gone && c.leavesOut:
			return errVetoed
		case says == gone:
			veto = cmp.Or[error](veto, noVote{fmt.Errorf("%.40q is %.40q, so this member may have no vote: --leave-out %.40[1]q leaves such members out; to give them a vote, %[3]s", c.label, written, c.howToKeep())})
		}
	}
	return cmp.Or(veto, doubt)
}

// excludes reports whether --eligible names the column, and not a cell of it, as that is written or as its shape gives it.
func (c Column) excludes(written, value string) bool {
	return c.eligible != nil && c.Field != Status && !isAmong(c.eligible, written) && !isAmong(c.eligible, value)
}

// A choice is what a row has in a column that --eligible names.
type choice struct {
	column  int
	written string
}

// isOutside reports whether any column excludes a row. Such a column has few values, so seen keeps the answer for each.
func (h *header) isOutside(cells []string, seen map[choice]bool) bool {
	for i := range h.columns {
		if h.columns[i].eligible == nil {
			continue
		}
		c := choice{i, trim(cell(cells, i))}
		excluded, known := seen[c]
		if !known {
			excluded = !table.IsFormulaError(c.written) && h.columns[i].excludes(c.written, shapeOf(c.written, h.today).text)
			seen[c] = excluded
		}
		if excluded {
			return true
		}
	}
	return false
}

func (c Column) howToKeep() string {
	switch {
	case c.Field == "" && c.leavesOut:
		return "change the cell, and write any date in full, as in 2027-05-31"
	case c.Field == "":
		return fmt.Sprintf("change the cell or give --ignore %.40q", c.label)
	case c.Field == Class:
		return fmt.Sprintf("give --column %.50q", "class="+c.Heading)
	}
	return "change the cell"
}

// standing is for a column that is read.
func (c Column) standing(written string) standing {
	switch {
	case written == "" || c.Field == "" || c.Field == ID || c.Field == Status || c.told && c.Field == Class || c.choosesConstituency:
		return stays
	case c.Field == Class:
		return standingByWords(written, everyday, 0)
	case (c.Field == Name || c.Field == FirstName || c.Field == LastName) && epitaph.MatchString(written):
		return gone
	}
	return standingByWords(written, leaving, 1)
}

// isZero also knows the 0.0 and 0,00 that some programs write for no.
func isZero(text string) bool {
	number, err := strconv.ParseFloat(strings.Replace(text, ",", ".", 1), 64)
	return err == nil && number == 0
}

// A force says how seldom a word means anything but that a member is gone.
type force int

const (
	everyday force = iota + 1 // as in "left a message"
	leaving                   // as in "Suspended Ceilings Ltd"
	death
)

// departureWords holds words, and pairs of them with a space between.
var departureWords = func() map[string]force {
	words := map[string]force{}
	for f, list := range map[force]string{
		everyday: "left,former,dead,rip,archived,deleted,removed,no longer",
		leaving: "lapsed,expired,cancelled,canceled,withdrawn,ceased,inactive,not active,resigned,exmember,ex member,expelled,suspended,terminated," +
			"struck off,ineligible,noteligible,not eligible,nonmember,non member,nonvoting,non voting,ausgetreten",
		death: "deceased,decd,died,passed away,verstorben,décédé,décédée,fallecido,fallecida,falecido,falecida,overleden",
	} {
		for word := range strings.SplitSeq(list, ",") {
			words[word] = f
		}
	}
	return words
}()

var (
	// fillers, and numbers, can stand beside such a word without changing whom it is about.
	fillers = strings.Fields("a the member membership club society full life is has now in on since as of at to vote date year january february march april may june july " +
		"august september october november december jan feb mar apr jun jul aug sep sept oct nov dec")
	phraseEnd   = regexp.MustCompile(`[()\[\],;:*|–—\n]| - `)
	withinWords = strings.NewReplacer(".", "", "'", "", "’", "")
)

// standingByWords reads free text, in which words of less than the least force mean nothing. The member is gone if it says nothing else,
// or only as many other phrases as belong in the column. They may be gone if one of its phrases says so, or a word of greater force stands among others.
func standingByWords(text string, least force, ownPhrases int) standing {
	if strongest, _ := weigh(text); strongest < least && !strings.ContainsAny(text, daggers) || IsEmail(text) {
		return stays
	}
	says, others := stays, 0
	if strings.ContainsAny(text, daggers) {
		says = gone
	}
	for _, phrase := range phraseEnd.Split(text, -1) {
		found, hasOthers := weigh(phrase)
		if hasOthers {
			others++
		}
		if found >= least && !hasOthers {
			says = gone
		} else if found > least {
			says = max(says, mayBeGone)
		}
	}
	if others > ownPhrases {
		return min(says, mayBeGone)
	}
	return says
}

// weigh returns the greatest force among a text's words, and whether it has others than those and fillers.
func weigh(text string) (strongest force, hasOthers bool) {
	words := strings.FieldsFunc(withinWords.Replace(strings.ToLower(norm.NFC.String(text))), func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) })
	for len(words) > 0 {
		found, length := departureWords[words[0]], 1
		if len(words) > 1 && departureWords[words[0]+" "+words[1]] != 0 {
			found, length = departureWords[words[0]+" "+words[1]], 2
		}
		hasOthers = hasOthers || found == 0 && !slices.Contains(fillers, words[0]) && !strings.ContainsFunc(words[0], unicode.IsDigit)
		strongest = max(strongest, found)
		words = words[length:]
	}
	return strongest, hasOthers
}
