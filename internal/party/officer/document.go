package officer

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"
)

// document is a TOML file that people edit. It knows the line of each setting,
// and gathers every problem, so that one run reports them all.
type document struct {
	name string
	text []byte
	// lines maps a path such as contest/0/seats to its line.
	lines    map[string]int
	problems []problem
}

type problem struct {
	line int
	err  error
}

// A Mistake is one problem of a file. Its Line is 0 if it has none.
type Mistake struct {
	File string
	Line int
	Err  error
}

func (m Mistake) Unwrap() error { return m.Err }

func (m Mistake) Error() string {
	if m.Line == 0 {
		return fmt.Sprintf("%s: %v", m.File, m.Err)
	}
	return fmt.Sprintf("%s, line %d: %v", m.File, m.Line, m.Err)
}

// decodeDocument fills the struct v from a file in UTF-8, or in UTF-16 with a
// byte-order mark. It refuses a setting that v lacks, and a later version.
func decodeDocument(name string, data []byte, version int, v any) (*document, error) {
	text, _, err := transform.Bytes(transform.Chain(unicode.BOMOverride(unicode.UTF8.NewDecoder()), norm.NFC), data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	d := &document{name: name, text: []byte(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(text)))}
	if at := bytes.IndexAny(d.text, "\x00\ufffd"); at >= 0 {
		d.failLine(1+bytes.Count(d.text[:at], []byte("\n")), errors.New("this is not UTF-8 text: save the file again as plain text in UTF-8"))
		return nil, d.err()
	}
	if err := checkSize(d.text); err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	if err = toml.Unmarshal(d.text, v); err == nil {
		d.noteUnknown(reflect.TypeOf(v))
	}
	// Check the version first, so that the settings of a later format are not reported
	// as mistakes.
	var head struct {
		Version int `toml:"version"`
	}
	if (err != nil || d.problems != nil) && toml.Unmarshal(d.text, &head) == nil && head.Version > version {
		d.problems = nil
		d.index()
		d.checkVersion(head.Version, version)
		return nil, d.err()
	}
	if d.problems != nil {
		return nil, d.err()
	}
	if bad, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, column := bad.Position()
		d.failLine(line, d.explain(line, column, strings.TrimPrefix(bad.Error(), "toml: ")))
		return nil, d.err()
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	d.index()
	return d, nil
}

// Limits on a document. The decoder's time grows with the square of the names in
// one table, and its memory is hundreds of bytes for each value or part of a name.
// A table's name is part of the path of each setting in it.
const (
	separators    = ",.=[{"
	maxSeparators = 1_000_000
	maxKeyNames   = 10_000
	maxKeyParts   = 8
	maxTableName  = 200
)

// checkSize refuses a document past those limits. The decoder reports bad syntax.
func checkSize(text []byte) error {
	found := 0
	for _, c := range []byte(separators) {
		found += bytes.Count(text, []byte{c})
	}
	if found > maxSeparators {
		return fmt.Errorf("a file has at most %d of the characters %s in all", maxSeparators, separators)
	}
	parts, longest, names := 0, 0, map[string]bool{}
	var visit func(*unstable.Node)
	visit = func(n *unstable.Node) {
		own, isText := 0, n.Kind == unstable.KeyValue && n.Value().Kind == unstable.String
		for children := n.Children(); children.Next(); {
			if child := children.Node(); child.Kind == unstable.Key {
				own++
				names[string(child.Data)] = true
				if !isText {
					longest = max(longest, len(child.Data))
				}
			} else {
				visit(child)
			}
		}
		parts = max(parts, own)
	}
	var parser unstable.Parser
	for parser.Reset(text); parser.NextExpression(); {
		visit(parser.Expression())
		switch {
		case len(names) > maxKeyNames:
			return fmt.Errorf("a file's settings and translated texts have at most %d different names", maxKeyNames)
		case parts > maxKeyParts:
			return fmt.Errorf("a setting's name has at most %d parts: put a text that has full stops in quotes", maxKeyParts)
		case longest > maxTableName:
			return fmt.Errorf("a [heading], or the name of a setting whose value is not text in quotes, has at most %d bytes", maxTableName)
		}
	}
	return nil
}

// loneByte is how the parser names the first byte of a character that is not ASCII.
var loneByte = regexp.MustCompile(`U\+00[C-F][0-9A-F] '.'`)

// explain adds the likely fix to the parser's message about a line.
func (d *document) explain(line, column int, message string) error {
	var text []byte
	if lines := bytes.Split(d.text, []byte("\n")); line >= 1 && line <= len(lines) {
		text = lines[line-1]
	}
	if column >= 1 && column <= len(text) {
		character, _ := utf8.DecodeRune(text[column-1:])
		message = loneByte.ReplaceAllLiteralString(message, fmt.Sprintf("%#U", character))
	}
	fix := `write name = value, with text in "straight quotes" and times as in "2030-05-01 09:00 Europe/London"`
	switch {
	case strings.Contains(message, "cannot decode") || strings.Contains(message, "cannot store"):
		message = "the value is of the wrong kind"
		fix = `text goes in "quotes", a list in [brackets], and whole numbers, true and false in neither`
	case strings.Contains(message, "already"):
		fix = "remove one of the two"
	case bytes.ContainsAny(text, "“”‘’"):
		fix = `use "straight quotes" around text; a word processor makes curly ones`
	case bytes.Contains(text, []byte("\u00a0")):
		fix = "replace the line's non-breaking spaces with plain ones"
	case bytes.Contains(text, []byte(`\`)):
		fix = "write / in a file's path, and double any other backslash"
	}
	return fmt.Errorf("%s: %s", message, fix)
}

// index notes the line of every heading and setting of a document that parses.
func (d *document) index() {
	d.lines = map[string]int{}
	var (
		parser       unstable.Parser
		table        string
		items        = map[string]int{}
		line, offset = 1, uint32(0)
	)
	for parser.Reset(d.text); parser.NextExpression(); {
		expression, path := parser.Expression(), ""
		if expression.Kind == unstable.KeyValue {
			path = table
		}
		for keys := expression.Key(); keys.Next(); {
			at := max(keys.Node().Raw.Offset, offset)
			line = line + bytes.Count(d.text[offset:at], []byte("\n"))
			offset = at
			path += "/" + string(keys.Node().Data)
			if expression.Kind == unstable.ArrayTable && keys.IsLast() {
				items[path]++
			}
			if n := items[path]; n > 0 {
				path += fmt.Sprint("/", n-1)
			}
		}
		d.lines[path[1:]] = line
		if expression.Kind != unstable.KeyValue {
			table = path
		}
	}
}

// check notes err, if there is one, at the line of path or of what encloses it.
func (d *document) check(path string, err error) {
	if err == nil {
		return
	}
	for d.lines[path] == 0 && strings.Contains(path, "/") {
		path = path[:strings.LastIndex(path, "/")]
	}
	d.failLine(d.lines[path], err)
}

func (d *document) failf(path, format string, args ...any) {
	d.check(path, fmt.Errorf(format, args...))
}

func (d *document) failLine(line int, err error) { d.problems = append(d.problems, problem{line, err}) }

// checkVersion notes a version of the format that this release cannot read.
func (d *document) checkVersion(version, want int) {
	if version > want {
		d.failf("version", "it has version %d, and this release reads version %d: use a later release", version, want)
	} else if version < 1 {
		d.failf("version", "this release reads version %d: the file must begin with version = %d", want, want)
	}
}

// err returns the problems in the order of their lines, or nil.
func (d *document) err() error {
	const most = 20
	slices.SortStableFunc(d.problems, func(a, b problem) int { return a.line - b.line })
	var errs []error
	for _, p := range d.problems[:min(len(d.problems), most)] {
		errs = append(errs, Mistake{d.name, p.line, p.err})
	}
	if len(d.problems) > most {
		errs = append(errs, fmt.Errorf("and %d more", len(d.problems)-most))
	}
	return errors.Join(errs...)
}
