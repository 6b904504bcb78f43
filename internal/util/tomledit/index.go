package tomledit

import (
	"fmt"
	"strings"

	"github.com/pelletier/go-toml/v2/unstable"
)

// A span is a range of the text's bytes.
type span struct{ from, to int }

// A setting is one name and its value.
type setting struct {
	path string
	// whole runs from the name to the end of the value.
	whole span
	value span
	// comments are those inside a value of several lines.
	comments []string
}

// A table is a heading with its settings. The first has no heading, and the empty path.
type table struct {
	path string
	// lines runs from the heading's line to that of the last setting.
	lines    span
	settings []setting
}

// index lists the tables of a text that ends with a line break.
func index(text string) ([]table, error) {
	tables := []table{{}}
	items := map[string]int{}
	parser := unstable.Parser{KeepComments: true}
	for parser.Reset([]byte(text)); parser.NextExpression(); {
		node := parser.Expression()
		switch node.Kind {
		case unstable.KeyValue:
			last := &tables[len(tables)-1]
			s := readSetting(text, last.path, node)
			last.settings = append(last.settings, s)
			last.lines.to = lineEnd(text, s.whole.to)
		case unstable.Table, unstable.ArrayTable:
			at := int(node.Child().Raw.Offset)
			tables = append(tables, table{path: headingPath(node, items), lines: span{lineStart(text, at), lineEnd(text, at)}})
		}
	}
	return tables, parser.Error()
}

// headingPath counts, in items, the tables that each list has so far.
func headingPath(node *unstable.Node, items map[string]int) (path string) {
	for keys := node.Key(); keys.Next(); {
		path = below(path, string(keys.Node().Data))
		if node.Kind == unstable.ArrayTable && keys.IsLast() {
			items[path]++
		}
		if items[path] > 0 {
			path = fmt.Sprint(path, "/", items[path]-1)
		}
	}
	return path
}

func readSetting(text, path string, node *unstable.Node) setting {
	nameEnd := 0
	for keys := node.Key(); keys.Next(); {
		path = below(path, string(keys.Node().Data))
		nameEnd = int(keys.Node().Raw.Offset + keys.Node().Raw.Length)
	}
	end := int(node.Raw.Offset + node.Raw.Length)
	value := strings.TrimLeft(text[nameEnd:end], " \t=")
	return setting{path, span{int(node.Raw.Offset), end}, span{end - len(value), end}, commentsIn(node.Value())}
}

func commentsIn(node *unstable.Node) (comments []string) {
	if node.Kind == unstable.Comment {
		comments = append(comments, string(node.Data))
	}
	for children := node.Children(); children.Next(); {
		comments = append(comments, commentsIn(children.Node())...)
	}
	return comments
}

func below(path, name string) string { return strings.TrimPrefix(path+"/"+name, "/") }

func isWithin(path, outer string) bool { return strings.HasPrefix(path+"/", outer+"/") }

func lineStart(text string, at int) int { return strings.LastIndexByte(text[:at], '\n') + 1 }
func lineEnd(text string, at int) int   { return at + strings.IndexByte(text[at:], '\n') + 1 }

// Paths returns the path of each heading and setting by its line, from 1.
func Paths(text string) (map[int]string, error) {
	text = closed(text)
	tables, err := index(text)
	paths := map[int]string{}
	line, counted := 1, 0
	note := func(at int, path string) {
		line += strings.Count(text[counted:at], "\n")
		counted = at
		paths[line] = path
	}
	for _, t := range tables {
		note(t.lines.from, t.path)
		for _, s := range t.settings {
			note(s.whole.from, s.path)
		}
	}
	return paths, err
}

func closed(text string) string { return strings.TrimSuffix(text, "\n") + "\n" }
