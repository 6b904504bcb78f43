// Package hustings_test holds the code to the layout in docs/architecture.md.
package hustings_test

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/fstest"
)

const module = "hustings/"

// notSource holds the folders that the build writes, and the judge, which is a module with checks of its own.
var notSource = []string{"bin", "dist", "demo", "web/dist", "judge"}

// walkSource calls visit for each file of the product's source, apart from downloaded and hidden ones.
func walkSource(t *testing.T, visit func(name string, d fs.DirEntry) error) {
	err := filepath.WalkDir(".", func(name string, d fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case !d.IsDir():
			return visit(name, d)
		case name != "." && (d.Name() == "node_modules" || strings.HasPrefix(d.Name(), ".")), slices.Contains(notSource, filepath.ToSlash(name)):
			return filepath.SkipDir
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestWalksOfTheSourceLeaveOutWhatTheBuildWrites(t *testing.T) {
	t.Chdir(t.TempDir())
	files := fstest.MapFS{"bin/tools/a.go": {}, "dist/b.md": {}, "web/dist/c.js": {}, "web/node_modules/d.md": {}, "cmd/bin/e.go": {}}
	if err := os.CopyFS(".", files); err != nil {
		t.Fatal(err)
	}
	var seen []string
	walkSource(t, func(name string, _ fs.DirEntry) error {
		seen = append(seen, filepath.ToSlash(name))
		return nil
	})
	if !slices.Equal(seen, []string{"cmd/bin/e.go"}) {
		t.Errorf("the walk saw %q", seen)
	}
}

// importsOf returns, for each folder, what its Go files import under any build
// tags. It reads the files whose names pass keep.
func importsOf(t *testing.T, keep func(name string) bool) map[string][]string {
	imports := map[string][]string{}
	walkSource(t, func(name string, d fs.DirEntry) error {
		if filepath.Ext(name) != ".go" || !keep(d.Name()) {
			return nil
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, nil, parser.ImportsOnly)
		if err != nil {
			return err
		}
		dir := filepath.ToSlash(filepath.Dir(name))
		list := imports[dir]
		for _, spec := range file.Imports {
			imported, _ := strconv.Unquote(spec.Path.Value) // It has been parsed.
			list = append(list, imported)
		}
		slices.Sort(list)
		imports[dir] = slices.Compact(list)
		return nil
	})
	if len(imports) == 0 {
		t.Fatal("no Go files were read")
	}
	return imports
}

// product is importsOf for all that is not there for tests alone.
func product(t *testing.T) map[string][]string {
	imports := importsOf(t, func(name string) bool { return !strings.HasSuffix(name, "_test.go") })
	for dir := range imports {
		if strings.HasSuffix(dir, "test") {
			delete(imports, dir)
		}
	}
	return imports
}

// A layout gives the row of each folder that the table of packages names.
type layout map[string]int

func readLayout(t *testing.T) layout {
	text, err := os.ReadFile("docs/architecture.md")
	if err != nil {
		t.Fatal(err)
	}
	_, table, _ := strings.Cut(string(text), "| path | job |")
	table, _, _ = strings.Cut(table, "\n\n")
	rows, quoted := layout{}, regexp.MustCompile("`([^`]+)`")
	for row, line := range strings.Split(table, "\n") {
		cell, _, _ := strings.Cut(strings.TrimPrefix(line, "|"), "|")
		parent := ""
		for i, name := range quoted.FindAllStringSubmatch(cell, -1) {
			dir := path.Join(parent, name[1])
			if i == 0 {
				parent = path.Dir(dir) // The later names lie beside the first.
			}
			if _, err := os.Stat(dir); err != nil {
				t.Errorf("the table names a folder that is not there: %v", err)
			}
			rows[dir] = row
		}
	}
	return rows
}

// home returns the folder in the table that holds a package, or "." if none does.
func (l layout) home(dir string) string {
	for ; dir != "."; dir = path.Dir(dir) {
		if _, ok := l[dir]; ok {
			break
		}
	}
	return dir
}

func TestImportsPointDownTheTable(t *testing.T) {
	rows, imports := readLayout(t), product(t)
	for dir, list := range imports {
		from := rows.home(dir)
		if from == "." {
			t.Errorf("the table has no place for %s", dir)
		}
		for _, imported := range list {
			other, ours := strings.CutPrefix(imported, module)
			if _, isProduct := imports[other]; ours && !isProduct {
				t.Errorf("%s imports %s, which is for tests", dir, other)
			} else if to := rows.home(other); ours && to != from && rows[to] <= rows[from] {
				t.Errorf("%s imports %s, which is not below it", dir, other)
			}
		}
	}
}

// reach returns all that a package imports, itself or through the module's others.
func reach(imports map[string][]string, dir string) []string {
	all := slices.Clone(imports[dir])
	for i := 0; i < len(all); i++ {
		if other, ours := strings.CutPrefix(all[i], module); ours {
			for _, imported := range imports[other] {
				if !slices.Contains(all, imported) {
					all = append(all, imported)
				}
			}
		}
	}
	return all
}

func TestClientAndCheckerImportNoServer(t *testing.T) {
	server := regexp.MustCompile(`^hustings/(web|internal/(party|server))\b|raft|prometheus|aws-sdk`)
	imports := product(t)
	for _, dir := range []string{"voter", "audit"} {
		all := reach(imports, dir)
		if !slices.Contains(all, module+"internal/crypto/group") {
			t.Errorf("the imports of %s were not followed", dir)
		}
		if i := slices.IndexFunc(all, server.MatchString); i >= 0 {
			t.Errorf("%s depends on %s", dir, all[i])
		}
	}
}

// An auditor who checks a folder need not read, or trust, any code that can reach another machine.
func TestProtocolImportsNoNetwork(t *testing.T) {
	network := regexp.MustCompile(`^(net(/http\b.*)?|crypto/tls|hustings/internal/transport/.*)$`)
	imports := product(t)
	if !slices.Contains(reach(imports, "internal/protocol/checker"), module+"internal/protocol/record") {
		t.Error("the checker's imports were not followed")
	}
	for dir := range imports {
		all := reach(imports, dir)
		if i := slices.IndexFunc(all, network.MatchString); i >= 0 && strings.HasPrefix(dir, "internal/protocol/") {
			t.Errorf("%s depends on %s", dir, all[i])
		}
	}
}

func TestRulesAndCryptographyDoNoIO(t *testing.T) {
	pure := regexp.MustCompile(`^internal/(protocol/(election|count)|crypto)\b`)
	outside := regexp.MustCompile(`^(os|net|syscall|time|log|io/fs|io/ioutil|path/filepath)\b`)
	imports := product(t)
	for dir := range imports {
		if all := reach(imports, dir); pure.MatchString(dir) && slices.ContainsFunc(all, outside.MatchString) {
			t.Errorf("%s depends on %s", dir, all[slices.IndexFunc(all, outside.MatchString)])
		}
	}
}

// The examples compile, so they show that another module can do what they do.
func TestExamplesImportNothingInternal(t *testing.T) {
	imports := importsOf(t, func(name string) bool { return name == "example_test.go" })
	for _, dir := range []string{"voter", "audit"} {
		if !slices.Contains(imports[dir], module+dir) {
			t.Errorf("%s has no example", dir)
		}
		for _, imported := range imports[dir] {
			if strings.HasPrefix(imported, module+"internal/") {
				t.Errorf("the example of %s imports %s", dir, imported)
			}
		}
	}
}

func TestOperatorsProgramHoldsNoTestApparatus(t *testing.T) {
	apparatus := func(path string) bool { return strings.HasPrefix(path, module+"internal/rehearsal") }
	imports := product(t)
	if !slices.ContainsFunc(reach(imports, "cmd/hustings-lab"), apparatus) {
		t.Error("the imports of cmd/hustings-lab were not followed")
	}
	all := reach(imports, "cmd/hustings")
	if i := slices.IndexFunc(all, apparatus); i >= 0 {
		t.Errorf("cmd/hustings depends on %s", all[i])
	}
}
