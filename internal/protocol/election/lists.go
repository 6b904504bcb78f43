package election

import "hustings/internal/protocol/count"

// maxListItems is above the number of contests, candidates and parties in any valid manifest.
const maxListItems = 2 * count.MaxContests * count.MaxCandidates

// listItems counts the commas between the items of a JSON text's lists. Decoding
// takes far more memory for an item than its text, so Load counts them first.
func listItems(data []byte) (commas int) {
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
		case c == ',' && depth > 0 && enclosing[depth-1] == '[':
			commas++
		}
	}
	return commas
}
