// Package bugtest marks a test as expected to fail, because the bug that it shows is still open.
package bugtest

import (
	"bytes"
	"os"
	"os/exec"
	"testing"
)

// inner names, in the environment, the test that runs for real in this process.
const inner = "HUSTINGS_KNOWN_BUG"

// Expect must be the first call of a top-level test. It runs the test in a process of its own, and demands
// that it fails there with symptom in its output. It then skips the test, naming the journal's file on the bug.
// So the mark cannot outlive the bug, and no other failure can pass for it.
func Expect(t *testing.T, journal, symptom string) {
	t.Helper()
	if os.Getenv(inner) == t.Name() {
		return
	}
	t.Parallel()
	test := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$", "-test.timeout", "10m")
	test.Env = append(os.Environ(), inner+"="+t.Name())
	output, err := test.CombinedOutput()
	switch {
	case err == nil:
		t.Fatalf("the test passes: if the bug in %s is fixed, remove this mark and its known issue in README.md", journal)
	case !bytes.Contains(output, []byte(symptom)):
		t.Fatalf("the test fails (%v), but not with %q:\n%s", err, symptom, output)
	}
	t.Skipf("failed as expected, with %q: see %s", symptom, journal)
}
