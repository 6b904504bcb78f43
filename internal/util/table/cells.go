package table

import (
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"strconv"
	"strings"
	"time"

	"github.com/xuri/excelize/v2"
)

// A workbook shows a number rounded and dressed by its format, and shows nothing for a formula
// whose value was never saved. This file reads what such cells really hold.

// Unsaved stands for a formula that has no saved value.
const Unsaved = "=(no saved value)"

// A Cell is what a workbook's cell holds, beside the text that it shows.
type Cell struct {
	Column int
	// Value is a number, or Unsaved. Date is that number as a date, if it has such a format.
	Value, Date string
	// Looks is set, and the rest is not, if the cell's looks leave its meaning in doubt.
	Looks Looks
}

// storedCells returns the numbers, unsaved formulas and doubtful cells of a sheet, by row.
func storedCells(archive fs.FS, book *excelize.File, sheet string) (map[int][]Cell, error) {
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
	cells, tokens := map[int][]Cell{}, newXMLDecoder(part)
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
				cells[number] = append(cells[number], Cell{Column: column - 1, Looks: StruckThrough})
			}
			switch {
			// Only text can be saved as an empty value.
			case c.Formula != nil && (c.Value == nil || value == "" && c.Type != "str" || value == "0" && isNumber && uncalculated):
				cells[number] = append(cells[number], Cell{Column: column - 1, Value: Unsaved})
			case isNumber && value != "":
				stored := Cell{Column: column - 1, Value: value}
				if isDate[c.Style] {
					if stored.Date, err = storedDate(value, from1904); err != nil {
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

// storedDate spells the number in a workbook's date cell so that it is unambiguous, whatever its format shows.
func storedDate(value string, from1904 bool) (string, error) {
	days, err := strconv.ParseFloat(value, 64)
	if err != nil {
		return "", err
	}
	t, err := excelize.ExcelDateToTime(max(days, 0), from1904)
	return t.Format(time.DateOnly), err
}
