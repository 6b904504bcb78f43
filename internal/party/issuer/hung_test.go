package issuer_test

import (
	"context"
	"os"
	"strings"
	"testing"

	"hustings/internal/party/issuer"
	"hustings/internal/server/node"
	"hustings/internal/testkit/disktest"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/transport/hedge"
)

// Nobody claims here, so the log does not grow.
func TestAnIssuersHungDiskShowsInAQuietPoll(t *testing.T) {
	b, disk := newLyingBoard(t, electiontest.Config{}), disktest.New(t)
	b.StopNode(party(0))
	keys, _ := b.Folders(party(0))
	b.Check(os.CopyFS(disk.Dir, os.DirFS(keys)))
	b.StartNode(party(0), func(ctx context.Context, n *node.Node) error {
		n.KeyDir = disk.Dir
		return issuer.Run(ctx, n)
	})
	defer b.StopNode(party(0))
	b.awaitIssuers(0)

	resume := disk.Stall("")
	defer resume()
	for try := 0; ; try++ {
		if err := b.Officer.AskHealth(b.Ctx, party(0)); err != nil && strings.Contains(err.Error(), "waiting for its disk") {
			break
		}
		if hedge.Pause(b.Ctx, try) != nil {
			t.Fatal("the issuer never says that its disk hangs")
		}
	}
	resume()
	b.awaitIssuers(0)
}
