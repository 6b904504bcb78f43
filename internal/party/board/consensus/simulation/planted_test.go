package simulation

import (
	"bytes"
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
)

var planted = flag.Bool("planted", false, "plant bugs in package core, and check that the simulation finds each")

// Each bug replaces one piece of core's source, in a build overlay.
var bugs = []struct{ name, file, right, wrong string }{
	{"trust the disk at a start", "core.go",
		"	c.wait()\n", "	c.wait()\n	if c.term > 0 && c.goal == nil { c.pursue(&goal{Position: c.log.last()}, c.term) }\n"},
	{"acknowledge before the sync", "disk.go", "if len(c.pending) == 0 {", "if true {"},
	{"accept an earlier start's marker", "rejoin.go", " && a.nonce == c.own.seen[c.cfg.Self-1]", ""},
	{"admit before the marker commits", "rejoin.go", " && p.marker.Index <= c.commit", ""},
	{"join without fetching", "catchup.go", "		c.advance(c.commit)\n", "		g.Position = c.log.last()\n		g.committed = false\n		c.advance(g.Index)\n"},
	{"accept reports with other nonces", "rejoin.go", "p.report == nil || !slices.Equal(p.report.seen, c.own.seen)", "p.report == nil"},
	{"exchange without a silent replica", "rejoin.go", "p.report == nil && p.gone {", "p.report == nil && len(c.missing()) == 1 && c.now > 50 {"},
	{"continue from the longest log", "rejoin.go", "p.report.last.after(best.Position)", "p.report.last.Index > best.Index"},
	{"report only committed entries", "rejoin.go", "= c.log.last(), c.term, c.floor", "= c.log.at(c.commit), c.term, c.floor"},
	{"continue in the replica's own term", "rejoin.go", "c.pursue(best, term+gap)", "c.pursue(best, best.Term+gap-1)"},
	{"never leave Raft for an exchange", "rejoin.go", "return able < c.cfg.majority()", "return able < 0"},
	{"count an exchange's goal as committed", "catchup.go", "if c.goal.committed {", "if true {"},
	{"serve a fetch from any log", "catchup.go", "case !c.log.contains(f.goal) && c.log.base.Index < f.goal.Index:", "case c.log.lastIndex() < f.goal.Index:"},
	{"say Joined before applying", "application.go", "c.handed >= c.goal.Index ||", "true ||"},
}

func TestPlantedBugsAreCaught(t *testing.T) {
	if !*planted {
		t.Skip("builds the package once for each bug; run with -planted")
	}
	for _, bug := range bugs {
		t.Run(bug.name, func(t *testing.T) {
			path, _ := filepath.Abs(filepath.Join("..", "core", bug.file))
			source, err := os.ReadFile(path)
			if err != nil || bytes.Count(source, []byte(bug.right)) != 1 {
				t.Fatalf("%s does not hold %q exactly once: %v", bug.file, bug.right, err)
			}
			dir := t.TempDir()
			buggy, overlay := filepath.Join(dir, bug.file), filepath.Join(dir, "overlay.json")
			replace, _ := json.Marshal(map[string]any{"Replace": map[string]string{path: buggy}})
			for name, data := range map[string][]byte{
				buggy: bytes.Replace(source, []byte(bug.right), []byte(bug.wrong), 1), overlay: replace,
			} {
				if err := os.WriteFile(name, data, 0o600); err != nil {
					t.Fatal(err)
				}
			}
			output, _ := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlay, "-vet", "off",
				"-run", "RandomFaults", ".", "-seeds", "3000").CombinedOutput()
			found := regexp.MustCompile(`seed \d+: .*`).Find(output)
			if found == nil {
				t.Fatalf("not caught:\n%s", output)
			}
			t.Logf("%s", found)
		})
	}
}
