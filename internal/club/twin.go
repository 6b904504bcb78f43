package club

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"

	"hustings/internal/server/identity"
	"hustings/internal/server/node"
	"hustings/internal/transport/remote"
	"hustings/internal/util/wait"
)

// The election has one public URL. If that leads to a twin, which is another running copy of the club, this copy
// does not start. So an old machine that reboots does not fence the one that members can reach.
const (
	runPath             = "/run"
	twinEvery, twinWait = time.Second, 2 * time.Second
)

// serveRun names the election, and this start of its club.
func (c *club) serveRun(w http.ResponseWriter, _ *http.Request) error {
	return node.Reply(w, node.TextType, []byte(c.e.ID.String()+c.run))
}

// findTwin returns an error only if a twin answers at the public URL.
func (c *club) findTwin(ctx context.Context) error {
	client := identity.OperatorClient(remote.Guard{})
	defer client.CloseIdleConnections() // The URL's name may come to lead elsewhere.
	answer, silence := remote.Call(ctx, client, c.Public+runPath, nil, 1<<10, twinWait)
	run, sameElection := strings.CutPrefix(string(answer), c.e.ID.String())
	if silence == nil && sameElection && run != c.run {
		return fmt.Errorf("this election is running from another copy of its folder, at %s: go on with only one of the two", c.Public)
	}
	return nil
}

func (c *club) watchForTwin(ctx context.Context) error {
	for wait.Sleep(ctx, twinEvery) {
		c.twin.Set(c.findTwin(ctx))
	}
	return nil
}
