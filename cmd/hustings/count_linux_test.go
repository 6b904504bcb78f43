package main

import (
	"os"
	"testing"
)

func TestCountGarblesNoName(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.check(os.WriteFile(w.path("latin.blt"), []byte("2 1\n3 1 0\n0\nZo\xeb\nBo\nWard\n"), 0o600))
	refusal, _ := w.try("", "hustings count latin.blt")
	w.contains(refusal, "not in UTF-8")
	w.contains(w.run("", "hustings count latin.blt --encoding latin1"), "Elected: Zoë")
}
