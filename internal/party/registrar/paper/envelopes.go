package paper

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"

	"hustings/internal/protocol/election"
	"hustings/internal/util/sheet"
)

// This file holds the envelope file, which passes from one registrar to the next and gathers their checks.

// An Envelope is one that has come back.
type Envelope struct {
	// Number is written on it.
	Number string
	// Codes holds its return codes as they were typed or scanned, one for each registrar.
	Codes []string
	// Checks holds what each registrar has found: nothing yet, accepted, or a reason to set it aside.
	Checks []string
}

const accepted = "ok"

// Action is what clerks must do with an envelope.
type Action string

// The actions.
const (
	Open     Action = "open"
	SetAside Action = "set aside"
	// Repeated is a good envelope of a member who has an earlier one.
	Repeated Action = "set aside: second envelope"
	// Wait lasts until every registrar has checked the envelope.
	Wait Action = "wait"
)

// Actions says what to do with each of some envelopes.
func Actions(e *election.Election, envelopes []Envelope) []Action {
	actions := make([]Action, len(envelopes))
	opened := map[int]bool{}
	refuses := func(check string) bool { return check != "" && check != accepted }
	for i, envelope := range envelopes {
		code, err := ParseCode(e, envelope.Codes[0])
		switch {
		case err != nil || slices.ContainsFunc(envelope.Checks, refuses):
			actions[i] = SetAside
		case slices.Contains(envelope.Checks, ""):
			actions[i] = Wait
		case opened[code.Slot]:
			actions[i] = Repeated
		default:
			actions[i] = Open
			opened[code.Slot] = true
		}
	}
	return actions
}

func numbered(name string, e *election.Election) (columns []string) {
	for i := range e.Registrars {
		columns = append(columns, fmt.Sprintf("%s_%d", name, i+1))
	}
	return columns
}

// WriteEnvelopes writes an envelope file.
func WriteEnvelopes(w io.Writer, e *election.Election, envelopes []Envelope) error {
	out := sheet.NewWriter(w, slices.Concat([]string{"envelope", "action"}, numbered("check", e), numbered("code", e))...)
	for i, action := range Actions(e, envelopes) {
		out.InertRow(slices.Concat([]string{envelopes[i].Number, string(action)}, envelopes[i].Checks, envelopes[i].Codes)...)
	}
	return out.Flush()
}

// ReadEnvelopes reads an envelope file, which needs only the columns for the numbers and the codes.
func ReadEnvelopes(e *election.Election, data []byte) (envelopes []Envelope, err error) {
	codeColumns, checkColumns := numbered("code", e), numbered("check", e)
	var names []string
	header := func(cells []string) error {
		for _, cell := range cells {
			names = append(names, strings.ReplaceAll(cell, " ", "_"))
		}
		for _, name := range append([]string{"envelope"}, codeColumns...) {
			if !slices.Contains(names, name) {
				return fmt.Errorf("the heading lacks the column %q", name)
			}
		}
		return nil
	}
	seen := map[string]bool{}
	err = readTable(data, header, func(cells []string) error {
		number := cells[slices.Index(names, "envelope")]
		if number == "" || seen[number] {
			return errors.New("each envelope needs a number of its own")
		}
		seen[number] = true
		codes := pickCells(cells, names, codeColumns)
		if !strings.ContainsFunc(number+strings.Join(codes, ""), unicode.IsDigit) && !holdsCode(e, codes) {
			return errors.New("it has neither a number nor a return code: remove it if it is a row of units or a second heading")
		}
		envelopes = append(envelopes, Envelope{number, codes, pickCells(cells, names, checkColumns)})
		return nil
	})
	return envelopes, err
}

func holdsCode(e *election.Election, cells []string) bool {
	return slices.ContainsFunc(cells, func(cell string) bool {
		_, err := ParseCode(e, cell)
		return err == nil
	})
}

// pickCells returns a row's cells in some columns. That of a column which the file lacks is empty.
func pickCells(cells, names, wanted []string) []string {
	picked := make([]string, len(wanted))
	for i, name := range wanted {
		if at := slices.Index(names, name); at >= 0 {
			picked[i] = cells[at]
		}
	}
	return picked
}

// WithRecorded adds to a file's envelopes those from a registrar's desk that it lacks, so that none is forgotten.
// Their numbers name that registrar, since the file may use the same ones.
//
// A member's first envelope is the one to open, and any at the desk may be open already. So they go before the file's new ones.
func WithRecorded(e *election.Election, filed, recorded []Envelope, registrar election.Party) []Envelope {
	if len(recorded) == 0 {
		return filed
	}
	atDesk := fmt.Sprintf(" at the desk of %s", registrar)
	// A letter that is printed again has the same codes, so only the number tells its envelope from the first.
	name := func(envelope Envelope) string {
		codes, err := ParseCodes(e, envelope.Codes)
		return fmt.Sprint(strings.TrimSuffix(envelope.Number, atDesk), codes, err)
	}
	known := map[string]bool{}
	for _, envelope := range filed {
		known[name(envelope)] = true
	}
	var lacking []Envelope
	for _, envelope := range recorded {
		if !known[name(envelope)] {
			envelope.Number += atDesk
			lacking = append(lacking, envelope)
		}
	}
	firstNew := slices.IndexFunc(filed, func(envelope Envelope) bool { return strings.Join(envelope.Checks, "") == "" })
	if firstNew < 0 {
		firstNew = len(filed)
	}
	return slices.Concat(filed[:firstNew], lacking, filed[firstNew:])
}
