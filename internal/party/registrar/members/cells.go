package members

import (
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"regexp"
	"strconv"
	"strings"

	"github.com/xuri/excelize/v2"
)

// A workbook shows a number rounded and dressed by its format, and shows nothing for a formula
// whose value was never saved. This file reads what such cells really hold.

// unsaved stands for a formula that has no saved value.
const unsaved = "=(no saved value)"

// exactDigits is the number of digits that a spreadsheet keeps.
const exactDigits = 15

// storedCell is what a cell holds: a number, or unsaved. Or else it says why the cell's looks leave its meaning in doubt.
type storedCell struct {
	column       int
	value, doubt string
	// date is the number as a date, if it has that format.
	date string
}

// storedCells returns the numbers, unsaved formulas and doubtful cells of a sheet, by row.
func storedCells(archive fs.FS, book *excelize.File, sheet string) (map[int][]storedCell, error) {
	part, err := openSheet(archive, book, sheet)
	if err != nil {
		return nil, err
	}
	defer part.Close()
	// Programs that cannot calculate save 0 for each formula, and ask for a calculation on loading.
	calculation := book.WorkBook.CalcPr
	uncalculated := calculation != nil && calculation.FullCalcOnLoad != nil && *calculation.FullCalcOnLoad
	isStruck := struckStyles(book)
	isDate := dateStyles(book)
	from1904 := book.WorkBook.WorkbookPr != nil && book.WorkBook.WorkbookPr.Date1904
	var merges []string
	cells, tokens := map[int][]storedCell{}, newXMLDecoder(part)
	for number := 0; ; {
		token, err := tokens.Token()
		if errors.Is(err, io.EOF) {
			return cells, noteMerges(cells, merges, number)
		} else if err != nil {
			return nil, err
		}
		start, ok := token.(xml.StartElement)
		if ok && start.Name.Local == "mergeCell" {
			var merge struct {
				Range string `xml:"ref,attr"`
			}
			if err := tokens.DecodeElement(&merge, &start); err != nil {
				return nil, err
			}
			merges = append(merges, merge.Range)
		}
		if !ok || start.Name.Local != "row" {
			continue
		}
		var row struct {
			Number int      `xml:"r,attr"`
			Height *float64 `xml:"ht,attr"`
			Cells  []struct {
				Style   int       `xml:"s,attr"`
				Name    string    `xml:"r,attr"`
				Type    string    `xml:"t,attr"`
				Formula *struct{} `xml:"f"`
				Value   *string   `xml:"v"`
			} `xml:"c"`
		}
		row.Number = number + 1
		if err := tokens.DecodeElement(&row, &start); err != nil {
			return nil, err
		}
		number = row.Number
		column := 0
		for _, c := range row.Cells {
			column++
			if c.Name != "" {
				if column, _, err = excelize.CellNameToCoordinates(c.Name); err != nil {
					return nil, err
				}
			}
			isNumber, value := c.Type == "" || c.Type == "n", *cmp.Or(c.Value, new(""))
			isFilled := value != "" || c.Type == "inlineStr"
			if isFilled && row.Height != nil && *row.Height == 0 {
				return nil, hiddenRow(number)
			}
			if isFilled && isStruck[c.Style] {
				cells[number] = append(cells[number], storedCell{column: column - 1, doubt: struckThrough})
			}
			switch {
			// Only text can be saved as an empty value.
			case c.Formula != nil && (c.Value == nil || value == "" && c.Type != "str" || value == "0" && isNumber && uncalculated):
				cells[number] = append(cells[number], storedCell{column: column - 1, value: unsaved})
			case isNumber && value != "":
				stored := storedCell{column: column - 1, value: value}
				if isDate[c.Style] {
					if stored.date, err = storedDate(value, from1904); err != nil {
						return nil, err
					}
				}
				cells[number] = append(cells[number], stored)
			}
		}
	}
}

// openSheet opens the part of a workbook that holds a sheet.
func openSheet(archive fs.FS, book *excelize.File, sheet string) (fs.File, error) {
	data, err := fs.ReadFile(archive, "xl/_rels/workbook.xml.rels")
	if err != nil {
		return nil, err
	}
	var parts struct {
		Relationship []struct {
			ID     string `xml:"Id,attr"`
			Target string `xml:"Target,attr"`
		}
	}
	if err := xml.Unmarshal(data, &parts); err != nil {
		return nil, err
	}
	for _, listed := range book.WorkBook.Sheets.Sheet {
		for _, part := range parts.Relationship {
			if strings.EqualFold(listed.Name, sheet) && part.ID == listed.ID {
				if !path.IsAbs(part.Target) {
					part.Target = path.Join("/xl", part.Target)
				}
				return archive.Open(part.Target[1:])
			}
		}
	}
	return nil, fmt.Errorf("it has no sheet %.40q", sheet)
}

var (
	// dressedNumber is a number with separators, decimals or an exponent.
	dressedNumber = regexp.MustCompile(`^-?[\d,.]+([eE]\+\d+)?$`)
	notDigit      = regexp.MustCompile(`\D`)
)

// undress gives the id, the votes and the unread dates of a workbook's row their stored values, where the shown ones differ.
func (h *header) undress(cells []string, stored []storedCell) error {
	for _, c := range stored {
		// Any column that is not expressly ignored can mark a member as gone.
		if c.doubt != "" && c.column < len(h.columns) && (!h.columns[c.column].IsIgnored() || c.doubt == mergedUpwards && !h.columns[c.column].told) {
			return fmt.Errorf("%.40q is %s", h.columns[c.column].Heading, c.doubt)
		}
		if c.column >= min(len(h.columns), len(cells)) {
			continue
		}
		column, shown := h.columns[c.column], trim(cells[c.column])
		if column.Field == "" && c.date != "" {
			cells[c.column] = c.date
		}
		if column.Field == "" && column.told {
			continue
		}
		if c.value == unsaved && (!column.IsIgnored() || column.sense != noSense) {
			return fmt.Errorf("%.40q is a formula with no saved value: open the workbook in a spreadsheet program, let it calculate, and save it", column.Heading)
		}
		if column.Field != ID && column.Field != Votes {
			continue
		}
		number, err := strconv.ParseFloat(c.value, 64)
		if err != nil {
			return fmt.Errorf("%.40q is damaged: %w", column.Heading, err)
		}
		exact, digits := strconv.FormatFloat(number, 'f', -1, 64), notDigit.ReplaceAllString(shown, "")
		switch {
		case column.Field == Votes:
			cells[c.column] = exact
		case len(notDigit.ReplaceAllString(exact, "")) > exactDigits:
			return fmt.Errorf("the id %.40s is a number of more than %d digits, which a spreadsheet has rounded: format the column as text and export it again", exact, exactDigits)
		case strings.HasSuffix(digits, exact) && !strings.ContainsAny(shown, ",.%"):
			// The format adds zeros or letters, which are part of the id as members know it.
		case dressedNumber.MatchString(shown):
			cells[c.column] = exact
		default:
			return fmt.Errorf("the id is shown as %.40q and stored as %.40s: format the column as text and export it again", shown, exact)
		}
	}
	return nil
}
