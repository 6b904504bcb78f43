package officer

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2/unstable"
)

var errMisspelt = errors.New("check its spelling, and that it is under the right [heading]")

// errCapitals is for a name that the decoder would take, and let replace what the right spelling has given.
var errCapitals = errors.New("write it in small letters")

// noteUnknown notes each setting of a document that has no place in the type root. The decoder's own
// strict mode would quote the text around each one, which takes time and memory as the square of a file's size.
func (d *document) noteUnknown(root reflect.Type) {
	line, offset := 1, uint32(0)
	// enter follows a heading's or a setting's name from a type. It returns nil if that leads nowhere.
	enter := func(t reflect.Type, path []string, named *unstable.Node) (reflect.Type, []string) {
		advice := errMisspelt
		for keys := named.Key(); keys.Next(); {
			at := max(keys.Node().Raw.Offset, offset)
			line = line + bytes.Count(d.text[offset:at], []byte("\n"))
			offset = at
			name := string(keys.Node().Data)
			path = append(slices.Clip(path), name)
			if t == nil {
				continue
			}
			table := t
			t = settingType(table, name)
			if t == nil && settingType(table, strings.ToLower(name)) != nil {
				advice = errCapitals
			}
		}
		if t == nil {
			d.failLine(line, fmt.Errorf("there is no setting %.60q: %w", strings.Join(path, "."), advice))
		}
		return t, path
	}
	var visit func(reflect.Type, []string, *unstable.Node)
	visit = func(t reflect.Type, path []string, n *unstable.Node) {
		if n.Kind == unstable.KeyValue {
			t, path = enter(t, path, n)
			n = n.Value()
		}
		for children := n.Children(); t != nil && t.Kind() != reflect.Interface && children.Next(); {
			visit(t, path, children.Node())
		}
	}
	var parser unstable.Parser
	table, heading := root, []string(nil)
	for parser.Reset(d.text); parser.NextExpression(); {
		if expression := parser.Expression(); expression.Kind != unstable.KeyValue {
			table, heading = enter(root, nil, expression)
		} else if table != nil {
			visit(table, heading, expression)
		}
	}
}

// settingType returns the type of a table's setting, or nil if it has none of that name.
func settingType(table reflect.Type, name string) reflect.Type {
	switch table.Kind() {
	case reflect.Pointer, reflect.Slice:
		return settingType(table.Elem(), name)
	case reflect.Map:
		return table.Elem()
	case reflect.Struct:
		for _, f := range reflect.VisibleFields(table) {
			tag, _, _ := strings.Cut(f.Tag.Get("toml"), ",")
			if f.IsExported() && !f.Anonymous && tag != "-" && cmp.Or(tag, strings.ToLower(f.Name)) == name {
				return f.Type
			}
		}
		return nil
	}
	return table // Any value fits here, or the decoder has refused it.
}
