// Package sheet writes CSV files that a spreadsheet opens as they were meant.
package sheet

import (
	"encoding/csv"
	"errors"
	"io"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Writer writes rows, and keeps its first error for Flush.
type Writer struct {
	csv *csv.Writer
	err error
}

// NewWriter starts a file with the byte-order mark by which Excel knows UTF-8,
// and a header.
func NewWriter(w io.Writer, header ...string) *Writer {
	out := &Writer{csv: csv.NewWriter(w)}
	out.csv.UseCRLF = true
	_, out.err = io.WriteString(w, "\ufeff")
	out.Row(header...)
	return out
}

// Row writes cells as they are. Pass anything that a user wrote through Text.
func (w *Writer) Row(cells ...string) {
	if w.err == nil {
		w.err = w.csv.Write(cells)
	}
}

// Flush ends the file.
func (w *Writer) Flush() error {
	w.csv.Flush()
	return errors.Join(w.err, w.csv.Error())
}

// Text keeps a spreadsheet from reading a cell as a formula, a number or a date,
// by an apostrophe before text that does not begin with a letter.
func Text(cell string) string {
	if first, _ := utf8.DecodeRuneInString(cell); cell != "" && !unicode.IsLetter(first) {
		return "'" + cell
	}
	return cell
}

// InertRow writes cells that a mail merge will print, such as ids. Unlike Text,
// it puts an apostrophe only before what a spreadsheet would run as a formula.
func (w *Writer) InertRow(cells ...string) {
	cells = slices.Clone(cells)
	for i, cell := range cells {
		if isFormula(cell) {
			cells[i] = "'" + cell
		}
	}
	w.Row(cells...)
}

// FromInert returns a cell as it was given to InertRow.
func FromInert(cell string) string {
	if rest, ok := strings.CutPrefix(cell, "'"); ok && isFormula(rest) {
		return rest
	}
	return cell
}

// isFormula looks past apostrophes, so that a cell which came with one gets another, and is read back with its own.
func isFormula(cell string) bool {
	return strings.IndexAny(strings.TrimSpace(strings.TrimLeft(cell, "'")), "=+-@") == 0
}
