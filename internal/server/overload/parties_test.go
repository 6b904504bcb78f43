package overload

import (
	"strings"
	"testing"
)

func TestANodeRefusesTooFewFiles(t *testing.T) {
	if err := checkFileLimit(1024); err == nil || !strings.Contains(err.Error(), "LimitNOFILE") || checkFileLimit(leastFiles) != nil {
		t.Error("a limit of 1,024 files gives:", err)
	}
}
