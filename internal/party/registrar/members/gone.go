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
)

// This file finds the cells, beside the status, which say that a member is dead or has left.

// The headings of a column in which any date or yes means that the member is gone: parts of one, and whole ones.
var (
	departureStems    = strings.Fields("deceased death inactive lapsed resign expelled suspended terminated verstorben décédé fallecido falecido overleden")
	departureHeadings = strings.Fields("isdead datedied dod hasleft dateleft leftdate lefton leavingdate dateofleaving " +
		"isexpired isarchived isdeleted cancellationdate terminationdate dateofcancellation dateoftermination former formermember")
	wordStart = regexp.MustCompile(`(\p{Ll})(\p{Lu})`)
	denials   = slices.Concat(noes, strings.Fields("nein non nee não falsch faux falso onwaar"))
	blanks    = slices.Concat(denials, strings.Fields("na none null nan 00000000 alive living"))
	// epitaph needs its case and brackets, since Rip is a name, and The Late Shop a firm.
	epitaph = regexp.MustCompile(`^[Tt]he late |\((?i:r\.?i\.?p\.?|the late)\)`)
)

const (
	daggers    = "†✝✞✟"
	ticks      = "✓✔☑☒✅√\ufe0f"
	dashes     = "-‐–—−./ "
	emptyBoxes = "☐□"
)

// assignVetoes finds the columns whose headings say that they are about the right to vote.
func (h *header) assignVetoes() {
	for i, c := range h.columns {
		heading := simplify(c.Heading)
		switch {
		case c.Field != "" || c.told:
		case slices.Contains(strings.Fields(strings.Join(headings[Status], " ")), heading):
			h.columns[i].Field = otherStatus
		case namesDeparture(c.Heading):
			h.columns[i].Field = departure
		}
	}
}

// namesDeparture also holds for any heading that would mark a member as gone if it stood in their row.
// "Former club" only says where they came from.
func namesDeparture(heading string) bool {
	word := simplify(heading)
	found, hasOthers := weigh(wordStart.ReplaceAllString(heading, "$1 $2"))
	return found > 0 && !hasOthers && !strings.HasPrefix(word, "former") || slices.Contains(departureHeadings, word) ||
		slices.ContainsFunc(departureStems, func(stem string) bool { return strings.Contains(word, stem) })
}

// A standing is what one cell says of its member.
type standing int

const (
	stays standing = iota
	mayBeGone
	gone
)

// checkVetoes refuses a row in which any column says, or may say, that the member is dead or has left.
func (h *header) checkVetoes(cells []string) error {
	var veto, doubt error
	for i, c := range h.columns {
		written := trim(cell(cells, i))
		if (c.Field == departure || c.Field == otherStatus) && slices.Contains(formulaErrors, written) {
			return unclear{fmt.Errorf("%.40q is %s, which is a spreadsheet's error: mend the formula", c.Heading, written)}
		}
		switch says := c.standing(written); {
		case says == mayBeGone:
			doubt = cmp.Or[error](doubt, unclear{fmt.Errorf("%.40q is %.80q, so it is not clear whether this member may vote: delete the row if not, and otherwise %s", c.Heading, written, c.howToKeep())})
		case says == gone && names(h.options.LeaveOut, c):
			return errVetoed
		case says == gone:
			veto = cmp.Or[error](veto, noVote{fmt.Errorf("%.40q is %.40q, so this member may have no vote: --leave-out %.40[1]q leaves such members out; to give them a vote, %[3]s", c.Heading, written, c.howToKeep())})
		}
	}
	return cmp.Or(veto, doubt)
}

func (c Column) howToKeep() string {
	switch c.Field {
	case "", departure, otherStatus:
		return fmt.Sprintf("change the cell or give --ignore %.40q", c.Heading)
	case Class:
		return fmt.Sprintf("give --column %.50q", "class="+c.Heading)
	default:
		return "change the cell"
	}
}

func (c Column) standing(written string) standing {
	isOnly := func(symbols string) bool { return strings.Trim(written, symbols) == "" }
	switch {
	case written == "" || c.Field == ID || c.Field == Status || c.told && (c.Field == "" || c.Field == Class):
		return stays
	case c.Field == "" || c.Field == Class:
		return standingByWords(written, everyday, 0)
	case (c.Field == Name || c.Field == FirstName || c.Field == LastName) && epitaph.MatchString(written):
		return gone
	case c.Field != departure && c.Field != otherStatus:
		return standingByWords(written, leaving, 1)
	}
	switch word := simplify(written); {
	case c.Field == departure && isOnly(dashes+emptyBoxes):
		return stays
	case isOnly(emptyBoxes):
		return gone
	case word == "" && !isOnly(ticks+daggers):
		return mayBeGone
	case c.Field == departure && (slices.Contains(blanks, word) || isZero(written)):
		return stays
	case c.Field == departure || slices.Contains(denials, word) || isZero(written):
		return gone
	}
	return standingByWords(written, everyday, 0)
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
