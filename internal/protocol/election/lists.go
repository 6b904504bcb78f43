package election

import (
	"fmt"

	"hustings/internal/protocol/count"
)

// These are above the number of items in the manifest's own lists, such as its contests, and in the lists within those.
const (
	maxOuterItems = 2 * (count.MaxContests + MaxClasses)
	maxInnerItems = 2 * MaxClasses * MaxBallotContests
)

// checkListItems counts the commas between the items of a JSON text's lists. Decoding
// takes far more memory for an item than its text, so Load counts them first.
func checkListItems(data []byte) error {
	var outer, inner int
	var enclosing []byte
	for i, quoted := 0, false; i < len(data); i++ {
		switch c, depth := data[i], len(enclosing); {
		case c == '"':
			quoted = !quoted
		case quoted && c == '\\':
			i++
		case quoted:
		case c == '[' || c == '{':
			enclosing = append(enclosing, c)
		case (c == ']' || c == '}') && depth > 0:
			enclosing = enclosing[:depth-1]
		case c == ',' && depth == 2 && enclosing[1] == '[':
			outer++
		case c == ',' && depth > 0 && enclosing[depth-1] == '[':
			inner++
		}
	}
	if outer > maxOuterItems || inner > maxInnerItems {
		return fmt.Errorf("manifest: it lists more than %d contests, classes and parties, or more than %d items within them", maxOuterItems, maxInnerItems)
	}
	return nil
}
