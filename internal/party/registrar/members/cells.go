package members

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"hustings/internal/util/table"
)

// A workbook shows a number rounded and dressed by its format, and shows nothing for a formula
// whose value was never saved. This file gives a member what such cells really hold.

// exactDigits is the number of digits that a spreadsheet keeps.
const exactDigits = 15

// mendLooks says what to do about a cell whose looks leave its meaning in doubt.
var mendLooks = map[table.Looks]string{
	table.StruckThrough: ", so it is not clear whether this member may vote: delete the row if not, and otherwise mend the cell",
	table.MergedUpwards: ": unmerge them, and give each member their own",
}

var (
	// dressedNumber is a number with separators, decimals or an exponent.
	dressedNumber = regexp.MustCompile(`^-?[\d,.]+([eE]\+\d+)?$`)
	notDigit      = regexp.MustCompile(`\D`)
)

// undress gives the id, the votes and the unread dates of a workbook's row their stored values, where the shown ones differ.
func (h *header) undress(cells []string, stored []table.Cell) error {
	for _, c := range stored {
		// Any column that is not expressly ignored can mark a member as gone.
		if c.Looks != "" && c.Column < len(h.columns) && (!h.columns[c.Column].IsIgnored() || c.Looks == table.MergedUpwards && !h.columns[c.Column].told) {
			return fmt.Errorf("%.40q is %s%s", h.columns[c.Column].Heading, c.Looks, mendLooks[c.Looks])
		}
		if c.Column >= min(len(h.columns), len(cells)) {
			continue
		}
		column, shown := h.columns[c.Column], trim(cells[c.Column])
		if column.Field == "" && c.Date != "" {
			cells[c.Column] = c.Date
		}
		if column.Field == "" && column.told {
			continue
		}
		if c.Value == table.Unsaved && (!column.IsIgnored() || column.sense != noSense) {
			return fmt.Errorf("%.40q is a formula with no saved value: open the workbook in a spreadsheet program, let it calculate, and save it", column.Heading)
		}
		if column.Field != ID && column.Field != Votes {
			continue
		}
		number, err := strconv.ParseFloat(c.Value, 64)
		if err != nil {
			return fmt.Errorf("%.40q is damaged: %w", column.Heading, err)
		}
		exact, digits := strconv.FormatFloat(number, 'f', -1, 64), notDigit.ReplaceAllString(shown, "")
		switch {
		case column.Field == Votes:
			cells[c.Column] = exact
		case len(notDigit.ReplaceAllString(exact, "")) > exactDigits:
			return fmt.Errorf("the id %.40s is a number of more than %d digits, which a spreadsheet has rounded: format the column as text and export it again", exact, exactDigits)
		case strings.HasSuffix(digits, exact) && !strings.ContainsAny(shown, ",.%"):
			// The format adds zeros or letters, which are part of the id as members know it.
		case dressedNumber.MatchString(shown):
			cells[c.Column] = exact
		default:
			return fmt.Errorf("the id is shown as %.40q and stored as %.40s: format the column as text and export it again", shown, exact)
		}
	}
	return nil
}
