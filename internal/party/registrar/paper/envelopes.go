package paper

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"hustings/internal/protocol/election"
)

// This file holds a registrar's register: every envelope that it has heard of, with the checks that it knows.

// An Envelope is one that has come back.
type Envelope struct {
	// Number is written on it.
	Number string `json:"number"`
	// Desk names the registrar whose clerks gave it that number. It is empty if a bureau did.
	Desk string `json:"desk,omitempty"`
	// Codes holds its return codes as they were typed or scanned, one for each registrar.
	Codes []string `json:"codes"`
	// Checks holds what each registrar has found of those codes: nothing yet, accepted, or a reason to set it aside.
	Checks []string `json:"checks"`
	// Announced says that this registrar listed the slot for these codes, so the log tells the others that they must see them.
	Announced bool `json:"announced,omitempty"`
	// Chosen says that this registrar began to list the slot for these codes.
	Chosen bool `json:"chosen,omitempty"`

	// saidOpen says that a file's column "action" calls it open, whatever its checks are.
	saidOpen bool
}

const (
	accepted = "ok"
	repeated = "another envelope of its member is opened"
	// thoughListed follows a refusal by a registrar who has listed the slot. Like accepted, it shows that a file is no older than that listing.
	thoughListed = " (after an earlier check accepted its member)"

	// unknownDesk is that of an envelope in a file which the fifth release wrote.
	unknownDesk = "unknown"
)

// Action is what clerks must do with an envelope.
type Action string

// The actions.
const (
	Open     Action = "open"
	SetAside Action = "set aside"
	// Repeated is a good envelope of a member who has another that is opened.
	Repeated Action = "set aside: second envelope"
	// Wait lasts until every registrar has checked the envelope.
	Wait Action = "wait"
)

// Action follows from the envelope's checks alone.
func (v Envelope) Action() Action {
	refuses := func(check string) bool { return check != "" && check != accepted && check != repeated }
	switch {
	case slices.ContainsFunc(v.Checks, refuses):
		return SetAside
	case slices.Contains(v.Checks, repeated):
		return Repeated
	case slices.Contains(v.Checks, ""):
		return Wait
	}
	return Open
}

const atDesk = " at the desk of "

func (v Envelope) isFromDesk() bool { return v.Desk != "" && v.Desk != unknownDesk }

// name tells people which envelope is meant.
func (v Envelope) name() string {
	if v.isFromDesk() {
		return v.Number + atDesk + v.Desk
	}
	return v.Number
}

// wholeNumber stops at two decimals, since three zeros may be thousands.
var wholeNumber = regexp.MustCompile(`^(\d+)[.,]00?$`)

// plainNumber leaves out the zeros that a spreadsheet drops from a copy of a file, and the decimals that it adds.
func plainNumber(number string) string {
	return strings.TrimLeft(wholeNumber.ReplaceAllString(number, "$1"), "0")
}

// spelling is the same however the codes were typed. slot is negative if they cannot be read.
func (v Envelope) spelling(e *election.Election) (codes string, slot int) {
	parsed, err := ParseCodes(e, v.Codes)
	if err != nil {
		return strings.Join(v.Codes, "\n"), -1
	}
	return Spell(e, parsed), parsed[0].Slot
}

func (v Envelope) isMistyped(e *election.Election) bool {
	_, slot := v.spelling(e)
	return slot < 0
}

// Spell writes an envelope's codes with spaces between them.
func Spell(e *election.Election, codes []Code) string {
	var spelt []string
	for _, code := range codes {
		spelt = append(spelt, code.Format(e))
	}
	return strings.Join(spelt, " ")
}

// key is the same for every row that stands for one envelope. A bureau may mend a code, but keeps its numbers.
// A desk takes no mistyped code, and none twice, but gives numbers out again if it goes back to a snapshot.
func (v Envelope) key(e *election.Election) [2]string {
	if !v.isFromDesk() {
		return [2]string{"", plainNumber(v.Number)}
	}
	codes, _ := v.spelling(e)
	return [2]string{v.Desk, codes}
}

// Gather adds a file's envelopes and a desk's to a register. No envelope ever leaves a register, or changes its place there.
func Gather(e *election.Election, register, filed, recorded []Envelope) ([]Envelope, error) {
	// Those that came first go first. The desk's come once more at the end, since it has the last word on their numbers.
	firstNew := slices.IndexFunc(filed, func(v Envelope) bool { return v.Desk+strings.Join(v.Checks, "") == "" })
	if firstNew < 0 {
		firstNew = len(filed)
	}
	rows := slices.Concat(register, filed[:firstNew], recorded, filed[firstNew:], recorded)
	findDesks(e, rows)
	var all, replaced []Envelope
	places := map[[2]string]int{}
	for _, row := range rows {
		row.Checks = slices.Clone(row.Checks)
		key := row.key(e)
		at, known := places[key]
		switch {
		case !known:
			places[key] = len(all)
			all = append(all, row)
		case sameCodes(e, all[at], row):
			all[at].learn(row)
		case row.Action() == SetAside && row.isMistyped(e) && !all[at].isMistyped(e):
			// The registrar who wrote the row has yet to hear that it was mended.
		default:
			replaced = append(replaced, all[at])
			all[at] = row
		}
	}
	return all, checkMended(e, replaced, all, places)
}

func sameCodes(e *election.Election, a, b Envelope) bool {
	if slices.Equal(a.Codes, b.Codes) {
		return true
	}
	first, _ := a.spelling(e)
	second, _ := b.spelling(e)
	return first == second
}

// findDesks gives an envelope from an unknown place the desk of any that has its number and codes.
func findDesks(e *election.Election, rows []Envelope) {
	label := func(v Envelope) [2]string {
		codes, _ := v.spelling(e)
		return [2]string{v.Number, codes}
	}
	desks := map[[2]string]string{}
	for _, row := range rows {
		if row.isFromDesk() {
			desks[label(row)] = row.Desk
		}
	}
	for i, row := range rows {
		if row.Desk == unknownDesk && desks[label(row)] != "" {
			rows[i].Desk = desks[label(row)]
		}
	}
}

// learn takes what another row knows of the same envelope.
func (v *Envelope) learn(row Envelope) {
	v.Number = row.Number
	v.saidOpen = v.saidOpen || row.saidOpen
	for i, check := range row.Checks {
		if check != "" && v.Action() != Open {
			v.Checks[i] = check
		}
	}
}

// checkMended refuses a file that gives a number other codes, if that would lose an envelope or change one that is open.
func checkMended(e *election.Election, replaced, all []Envelope, places map[[2]string]int) error {
	held := map[string]bool{}
	for _, v := range all {
		codes, _ := v.spelling(e)
		held[codes] = true
	}
	for _, earlier := range replaced {
		codes, slot := earlier.spelling(e)
		_, slotNow := all[places[earlier.key(e)]].spelling(e)
		if isKept := slot < 0 || slot == slotNow || held[codes]; !isKept || earlier.Action() == Open {
			return fmt.Errorf("envelope %.40q was checked with the codes %s, and this file gives it others: "+
				"put those back, and give any other envelope a number of its own", earlier.name(), codes)
		}
	}
	return nil
}
