package board

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"hustings/internal/party/board/consensus/core"
	"hustings/internal/party/board/notary"
	"hustings/internal/server/node"
	"hustings/internal/testkit/electiontest"
)

// renameIfClosed refuses what Windows does: to move or replace a file that is open, or a folder that holds one.
func renameIfClosed(from, to string) error {
	for _, link := range must(filepath.Glob("/proc/self/fd/*")) {
		if open, _ := os.Readlink(link); open == to || strings.HasPrefix(open+"/", from+"/") {
			return fmt.Errorf("%s is open", open)
		}
	}
	return os.Rename(from, to)
}

func TestALogIsClosedBeforeItIsSetAside(t *testing.T) {
	t.Parallel()
	c := openPoll(t, electiontest.Config{}, Options{})
	for i, cause := range []error{&core.LosingBranchError{}, &notary.Rewind{}} {
		c.audit()
		c.at(i).rename = renameIfClosed
		_ = c.at(i).fail(cause)
		if err := c.awaitFailure(i); !errors.Is(err, node.ErrRestart) {
			t.Fatal(err)
		}
		c.start(i)
	}
	c.audit()
}
