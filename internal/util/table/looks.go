package table

import (
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/xuri/excelize/v2"
)

// People say things in a workbook by its looks alone, which a cell's text does not show.

// Looks names a way in which a cell says more than its text.
type Looks string

// The looks.
const (
	StruckThrough Looks = "struck through"
	MergedUpwards Looks = "merged with the cell above"
)

// maxMergedCells is a full sheet's worth of couples who share four cells.
const maxMergedCells = 2 * excelize.TotalRows

func hiddenRow(number int) error {
	return fmt.Errorf("row %d is hidden or filtered out, so it is not clear whether it counts: show it or delete it", number)
}

// struckStyles returns the styles whose text is struck through.
func struckStyles(book *excelize.File) map[int]bool {
	struck := map[int]bool{}
	if book.Styles.Fonts == nil || book.Styles.CellXfs == nil {
		return struck
	}
	fonts := map[int]bool{}
	for i, font := range book.Styles.Fonts.Font {
		fonts[i] = font.Strike != nil && (font.Strike.Val == nil || *font.Strike.Val)
	}
	for i, style := range book.Styles.CellXfs.Xf {
		struck[i] = style.FontID != nil && fonts[*style.FontID]
	}
	return struck
}

// literals are the parts of a number format that stand for no part of the value.
var literals = regexp.MustCompile(`"[^"]*"|\[[^\]]*\]|\\.`)

// dateStyles returns the styles that show a number as a date.
func dateStyles(book *excelize.File) map[int]bool {
	dates := map[int]bool{}
	if book.Styles.CellXfs == nil {
		return dates
	}
	formats := map[int]bool{}
	// These are the built-in formats that have a day or a year, in ECMA-376, part 1, 18.8.30.
	for _, id := range []int{14, 15, 16, 17, 22, 27, 28, 29, 30, 31, 36, 50, 51, 54, 57, 58} {
		formats[id] = true
	}
	if book.Styles.NumFmts != nil {
		for _, format := range book.Styles.NumFmts.NumFmt {
			formats[format.NumFmtID] = strings.ContainsAny(literals.ReplaceAllString(format.FormatCode, ""), "dyDY")
		}
	}
	for i, style := range book.Styles.CellXfs.Xf {
		dates[i] = style.NumFmtID != nil && formats[*style.NumFmtID]
	}
	return dates
}

// noteMerges marks the rows of each range below its first, where the library reads an empty cell.
func noteMerges(cells map[int][]Cell, ranges []string, lastRow int) error {
	left := maxMergedCells
	for _, merged := range ranges {
		first, last, isRange := strings.Cut(merged, ":")
		if !isRange {
			continue
		}
		column, top, errFirst := excelize.CellNameToCoordinates(first)
		_, bottom, errLast := excelize.CellNameToCoordinates(last)
		if err := errors.Join(errFirst, errLast); err != nil {
			return err
		}
		for row := top + 1; row <= min(bottom, lastRow); row++ {
			cells[row] = append(cells[row], Cell{Column: column - 1, Looks: MergedUpwards})
			left--
		}
		if left < 0 {
			return errors.New("it has too many merged cells")
		}
	}
	return nil
}
