package hustings_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// inspectSource calls visit for each node of each Go file.
func inspectSource(t *testing.T, visit func(at token.Position, node ast.Node)) {
	files := token.NewFileSet()
	walkSource(t, func(name string, _ fs.DirEntry) error {
		if filepath.Ext(name) != ".go" {
			return nil
		}
		file, err := parser.ParseFile(files, name, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		for node := range ast.Preorder(file) {
			visit(files.Position(node.Pos()), node)
		}
		return nil
	})
}

// changesState reports whether the statement in a header does more than declare
// variables, or make the call whose err or ok the header tests.
func changesState(header ast.Stmt) bool {
	assignment, ok := header.(*ast.AssignStmt)
	if !ok {
		return header != nil
	}
	if assignment.Tok == token.DEFINE {
		return false
	}
	last, ok := assignment.Lhs[len(assignment.Lhs)-1].(*ast.Ident)
	return !ok || len(assignment.Rhs) > 1 || last.Name != "err" && last.Name != "ok"
}

// A reader takes the header of an if or a switch for a question, and misses a change of state in it.
func TestHeadersChangeNoState(t *testing.T) {
	inspectSource(t, func(at token.Position, node ast.Node) {
		var header ast.Stmt
		switch statement := node.(type) {
		case *ast.IfStmt:
			header = statement.Init
		case *ast.SwitchStmt:
			header = statement.Init
		}
		if changesState(header) {
			t.Errorf("%s: give the change of state a line of its own", at)
		}
	})
}

// manifestNames are what the code calls a manifest, or a value that embeds one.
var manifestNames = []string{"e", "m", "Election", "Manifest", "manifest"}

func isManifestVersion(expression ast.Expr) bool {
	field, ok := expression.(*ast.SelectorExpr)
	if !ok || field.Sel.Name != "Version" {
		return false
	}
	switch owner := field.X.(type) {
	case *ast.Ident:
		return slices.Contains(manifestNames, owner.Name)
	case *ast.SelectorExpr:
		return slices.Contains(manifestNames, owner.Sel.Name)
	}
	return false
}

// Each difference between versions has a name in election.Rules, so that an auditor finds them all in one file.
func TestOnlyRulesCompareVersions(t *testing.T) {
	inspectSource(t, func(at token.Position, node ast.Node) {
		name := filepath.ToSlash(at.Filename)
		if name == "internal/protocol/election/rules.go" || strings.HasSuffix(name, "_test.go") {
			return
		}
		comparison, ok := node.(*ast.BinaryExpr)
		if ok && (isManifestVersion(comparison.X) || isManifestVersion(comparison.Y)) {
			t.Errorf("%s: name the difference in election.Rules", at)
		}
	})
}

// Table.MulVarTime shows its scalars to a program on the same machine, through the cache. Only a shuffle, which
// shows its permutation that way too, may give it secrets. The check of a Schnorr proof has none.
func TestMulVarTimeMeetsNoKey(t *testing.T) {
	allowed := []string{"internal/crypto/shuffle/shuffler/columns.go", "internal/crypto/shuffle/shuffler/shuffler.go", "internal/crypto/schnorr/verify.go"}
	inspectSource(t, func(at token.Position, node ast.Node) {
		name := filepath.ToSlash(at.Filename)
		if strings.HasPrefix(name, "internal/crypto/group/") || strings.HasSuffix(name, "_test.go") || slices.Contains(allowed, name) {
			return
		}
		if method, ok := node.(*ast.SelectorExpr); ok && (method.Sel.Name == "MulVarTime" || method.Sel.Name == "TranslateVarTime") {
			t.Errorf("%s: use Mul, which takes constant time", at)
		}
	})
}
