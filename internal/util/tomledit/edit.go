// Package tomledit changes one setting or table of a TOML text, and leaves the rest as it was written, with its comments.
//
// A path such as contest/0/seats names a setting. Lists of tables count from 0, and lines end in a line feed alone.
// A table that is in no list, as in paper/return_address, comes with its first setting and goes with its last.
// Below two such names, as in translations/es/Yes, the rest of a path is one setting's name, whatever it holds.
package tomledit

import (
	"encoding/json"
	"errors"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

// An Edit is one change.
type Edit struct {
	// Do is "set" for a setting, "add" for a list of tables, and "remove" or "raise" for one table of a list.
	Do   string `json:"do"`
	Path string `json:"path"`
	// Value is a text, a number, a truth value or a list of those. Nil removes the setting.
	Value any `json:"value"`
}

var (
	plainPath  = regexp.MustCompile(`^[a-z_]+((/[0-9]+/[a-z_]+)*(/[0-9]+)?|/[a-z_]+)$`)
	freePath   = regexp.MustCompile(`(?s)^([a-z_]+/[A-Za-z][A-Za-z0-9-]*)/(.+)$`)
	bareName   = regexp.MustCompile(`^[a-z_]+$`)
	itemNumber = regexp.MustCompile(`/[0-9]+/`)

	errForm = errors.New("that part is not written under [[headings]] that follow one another, so change it in the file's text")
)

// Apply returns the changed text.
func (e Edit) Apply(text string) (string, error) {
	do := map[string]func(string, []table) (string, error){"set": e.set, "add": e.add, "remove": e.remove, "raise": e.raise}[e.Do]
	if do == nil || !plainPath.MatchString(e.Path) && (e.Do != "set" || !freePath.MatchString(e.Path)) {
		return "", fmt.Errorf("cannot %.20q %.80q", e.Do, e.Path)
	}
	text = closed(text)
	tables, err := index(text)
	if err != nil {
		return "", err
	}
	text, err = do(text, tables)
	if err != nil {
		return "", err
	}
	if err := toml.Unmarshal([]byte(text), new(map[string]any)); err != nil {
		return "", fmt.Errorf("%w (%w)", errForm, err)
	}
	return text, nil
}

func (e Edit) split() (outer, name string) {
	if parts := freePath.FindStringSubmatch(e.Path); parts != nil {
		return parts[1], parts[2]
	}
	outer, name = path.Split(e.Path)
	return strings.TrimSuffix(outer, "/"), name
}

func (e Edit) set(text string, tables []table) (string, error) {
	outer, name := e.split()
	value, err := spell(e.Value)
	if err != nil {
		return "", err
	}
	at := slices.IndexFunc(tables, func(t table) bool { return t.path == outer })
	if at < 0 {
		return setInNewTable(text, outer, name, value)
	}
	t := tables[at]
	for _, s := range t.settings {
		if s.path != e.Path {
			continue
		}
		text = s.replace(text, value)
		if isSingle(outer) && value == "" && len(t.settings) == 1 {
			text = text[:t.lines.from] + text[lineEnd(text, t.lines.from):]
		}
		return text, nil
	}
	if value == "" {
		return text, nil
	}
	return text[:t.lines.to] + spellName(name) + " = " + value + "\n" + text[t.lines.to:], nil
}

// isSingle reports whether a path names a table that is in no list.
func isSingle(table string) bool { return table != "" && !itemNumber.MatchString(table+"/") }

// setInNewTable sets a value in a table that has no heading.
func setInNewTable(text, outer, name, value string) (string, error) {
	var values map[string]any
	if err := toml.Unmarshal([]byte(text), &values); err != nil {
		return "", err
	}
	first, second, nested := strings.Cut(outer, "/")
	held := values[first]
	if inner, isTable := held.(map[string]any); nested && isTable {
		held = inner[second]
	}
	switch {
	case !isSingle(outer) || held != nil:
		return "", errForm
	case value == "":
		return text, nil
	}
	return text + "\n[" + strings.ReplaceAll(outer, "/", ".") + "]\n" + spellName(name) + " = " + value + "\n", nil
}

func spellName(name string) string {
	if bareName.MatchString(name) {
		return name
	}
	quoted, _ := json.Marshal(name) // Every text can be marshalled.
	return string(quoted)
}

// replace gives the setting another value, or removes it if that is empty. The comments inside the old value move above it.
func (s setting) replace(text, value string) string {
	lines := span{lineStart(text, s.whole.from), lineEnd(text, s.whole.to)}
	var kept strings.Builder
	for _, comment := range s.comments {
		kept.WriteString(comment + "\n")
	}
	rest := text[s.whole.to:lines.to]
	if value == "" {
		kept.WriteString(strings.TrimLeft(rest, " \t\n"))
	} else {
		kept.WriteString(text[lines.from:s.value.from] + value + rest)
	}
	return text[:lines.from] + kept.String() + text[lines.to:]
}

// spell writes a value as people do, in double quotes. TOML reads JSON's spelling of these values.
func spell(value any) (string, error) {
	if value == nil {
		return "", nil
	}
	var spelt strings.Builder
	encoder := json.NewEncoder(&spelt)
	encoder.SetEscapeHTML(false)
	err := encoder.Encode(value)
	line := strings.TrimSpace(spelt.String())
	if text, ok := value.(string); ok && strings.Contains(text, "\n") {
		return "\"\"\"\n" + strings.NewReplacer(`\\`, `\\`, `\n`, "\n").Replace(line[1:]) + `""`, err
	}
	return line, err
}

// add puts an empty table after the list's last. A new list goes at the end of the table that holds it.
func (e Edit) add(text string, tables []table) (string, error) {
	outer, _ := e.split()
	end := len(text)
	before := within(tables, e.Path)
	if before == nil && outer != "" {
		before = within(tables, outer)
	}
	if before != nil {
		end = withComments(text, tables, before[len(before)-1]).to
	} else if outer != "" {
		return "", errForm
	}
	return text[:end] + "\n[[" + itemNumber.ReplaceAllString(e.Path, ".") + "]]\n" + text[end:], nil
}

// remove takes out a table and those inside it. Each takes its comments along, which would otherwise pass for the next one's.
func (e Edit) remove(text string, tables []table) (string, error) {
	parts := within(tables, e.Path)
	if parts == nil {
		return "", errForm
	}
	var kept strings.Builder
	from := 0
	for _, i := range parts {
		lines := withComments(text, tables, i)
		kept.WriteString(text[from:lines.from])
		from = lines.to
		if strings.HasPrefix(text[from:], "\n") {
			from++
		}
	}
	return kept.String() + text[from:], nil
}

// raise swaps a table with the one before it in its list. Each takes along its comments, and the tables inside it.
func (e Edit) raise(text string, tables []table) (string, error) {
	list, item := e.split()
	number, err := strconv.Atoi(item)
	if err != nil {
		return "", err
	}
	var blocks [2]span
	for i := range blocks {
		parts := within(tables, fmt.Sprint(list, "/", number-1+i))
		if parts == nil || parts[len(parts)-1]-parts[0] >= len(parts) {
			return "", errForm
		}
		blocks[i] = span{withComments(text, tables, parts[0]).from, withComments(text, tables, parts[len(parts)-1]).to}
	}
	a, b := blocks[0], blocks[1]
	return text[:a.from] + text[b.from:b.to] + text[a.to:b.from] + text[a.from:a.to] + text[b.to:], nil
}

// within returns the indexes of the tables at or below a path.
func within(tables []table, outer string) (found []int) {
	for i, t := range tables {
		if isWithin(t.path, outer) {
			found = append(found, i)
		}
	}
	return found
}

// withComments returns a table's lines with the comments that adjoin them. Those that adjoin two tables belong to the second.
func withComments(text string, tables []table, i int) span {
	lines := tables[i].lines
	for lines.from > tables[i-1].lines.to && !isBlank(text, lines.from-1) {
		lines.from = lineStart(text, lines.from-1)
	}
	next := len(text)
	if i+1 < len(tables) {
		next = tables[i+1].lines.from
	}
	end := lines.to
	for end < next && !isBlank(text, end) {
		end = lineEnd(text, end)
	}
	if end < next || next == len(text) {
		lines.to = end
	}
	return lines
}

func isBlank(text string, at int) bool {
	return strings.TrimSpace(text[lineStart(text, at):lineEnd(text, at)]) == ""
}
