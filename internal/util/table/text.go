package table

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

var fold = cases.Fold()

// AppendFolded appends what two texts share if they differ only in case, spaces, or the way that Unicode spells a character.
func AppendFolded(folded []byte, text string) []byte {
	for i := range len(text) {
		if text[i] > unicode.MaxASCII {
			text = norm.NFKC.String(fold.String(norm.NFKC.String(text)))
			break
		}
	}
	for _, r := range text {
		switch {
		case 'A' <= r && r <= 'Z':
			folded = append(folded, byte(r)+'a'-'A')
		case ' ' < r && r <= unicode.MaxASCII:
			folded = append(folded, byte(r))
		case !IsBlank(r):
			folded = utf8.AppendRune(folded, unicode.ToLower(r))
		}
	}
	return folded
}

// IsBlank reports whether a character leaves no mark, like a zero-width space.
func IsBlank(r rune) bool {
	if r <= unicode.MaxASCII {
		return r == ' ' || '\t' <= r && r <= '\r'
	}
	return unicode.IsSpace(r) || unicode.Is(unicode.Cf, r)
}

// Trim drops the blanks around a cell's text.
func Trim(cell string) string { return strings.TrimFunc(cell, IsBlank) }

// IsFilled reports whether a cell shows anything.
func IsFilled(cell string) bool { return Trim(cell) != "" }

// IsGarbled also finds the replacement character, which a wrong conversion leaves.
func IsGarbled(cell string) bool { return strings.ContainsRune(cell, utf8.RuneError) }

var formulaErrors = []string{"#N/A", "#REF!", "#VALUE!", "#NAME?", "#DIV/0!", "#NUM!", "#NULL!", "#SPILL!", "#CALC!"}

// IsFormulaError reports whether a cell is what a spreadsheet saves for a formula that failed.
func IsFormulaError(cell string) bool {
	return strings.HasPrefix(cell, "#") && slices.Contains(formulaErrors, cell)
}
