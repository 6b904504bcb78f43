package paper

import (
	"crypto/sha256"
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

func numbered(name string, e *election.Election) (columns []string) {
	for i := range e.Registrars {
		columns = append(columns, fmt.Sprintf("%s_%d", name, i+1))
	}
	return columns
}

// stamp ties a row's checks to the envelope that they judged, so that an edit voids them. It stops slips, and not forgers.
// Its first letter keeps a spreadsheet from taking it for a number.
func (v Envelope) stamp(e *election.Election) string {
	codes, _ := v.spelling(e)
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %q %q", plainNumber(v.Number), codes, v.Checks))
	return fmt.Sprintf("s%x", sum[:5])
}

// WriteEnvelopes writes an envelope file.
func WriteEnvelopes(w io.Writer, e *election.Election, envelopes []Envelope) error {
	out := sheet.NewWriter(w, slices.Concat([]string{"envelope", "action"}, numbered("check", e), numbered("code", e), []string{"desk", "stamp"})...)
	hasBureau := slices.ContainsFunc(envelopes, func(v Envelope) bool { return !v.isFromDesk() })
	for _, v := range envelopes {
		label := v.name()
		if !hasBureau && v.Desk == envelopes[0].Desk {
			label = v.Number
		}
		out.InertRow(slices.Concat([]string{label, string(v.Action())}, v.Checks, v.Codes, []string{v.Desk, v.stamp(e)})...)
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
	seen := map[[2]string]bool{}
	err = readTable(data, "envelope", header, func(cells []string) error {
		own := pickCells(cells, names, []string{"envelope", "desk", "action", "stamp"})
		v := Envelope{Number: own[0], Desk: own[1], Codes: pickCells(cells, names, codeColumns), Checks: pickCells(cells, names, checkColumns)}
		if own[2] != "" && !slices.Contains(names, "desk") {
			v.Desk = unknownDesk
		}
		if number, desk, found := strings.Cut(v.Number, atDesk); found {
			v.Number = strings.TrimSpace(number)
			v.Desk = desk
		}
		v.saidOpen = strings.EqualFold(own[2], string(Open))
		// A file of the fifth release has no stamps, and is the only record of which envelopes were opened.
		wasOpened := !slices.Contains(names, "stamp") && own[2] == string(Open)
		if own[3] != v.stamp(e) && !wasOpened {
			clear(v.Checks)
		}
		key := v.key(e)
		if v.Number == "" || seen[key] {
			return errors.New("each envelope needs a row and a number of its own")
		}
		seen[key] = true
		envelopes = append(envelopes, v)
		return v.checkRow(e)
	})
	return envelopes, err
}

func (v Envelope) checkRow(e *election.Election) error {
	if !strings.ContainsFunc(v.Number+strings.Join(v.Codes, ""), unicode.IsDigit) && !holdsCode(e, v.Codes) {
		return errors.New("it has neither a number nor a return code: remove it if it is a row of units or a second heading")
	}
	if !v.isFromDesk() {
		return nil
	}
	_, slot := v.spelling(e)
	for i := range e.Registrars {
		if slot >= 0 && v.Desk == registrarAt(i).String() {
			return nil
		}
	}
	return errors.New(`no desk has recorded this envelope: put the row back as it was written, or leave its cell "desk" empty if it is a bureau's`)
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
