package mixer_test

import (
	"bytes"
	"context"
	"log/slog"
	"sync"
	"testing"

	"hustings/internal/party/mixer"
	"hustings/internal/server/node"
	"hustings/internal/testkit/mixtest"
	"hustings/internal/util/wait"
)

// logWatch tells of each line that holds a message.
type logWatch struct {
	message string
	seen    func()
}

func (w logWatch) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte(w.message)) {
		w.seen()
	}
	return len(line), nil
}

// The last mixer's proof begins only once it has prepared its shares. So it must not wait
// for its own completion, which on a narrow link is logged a minute after the list is made.
func TestTheLastMixerDecryptsAhead(t *testing.T) {
	c := mixtest.New(t, mixtest.Config{Ballots: 5})
	last := len(c.Mixers) - 1
	prepared := make(chan struct{})
	watch := logWatch{"decrypted ahead", sync.OnceFunc(func() { close(prepared) })}
	c.Stop(last)
	c.StartNode(mixtest.Mixer(last), func(ctx context.Context, n *node.Node) error {
		n.Log = slog.New(slog.NewTextHandler(watch, nil))
		return mixer.RunWith(ctx, n, mixer.Options{Progress: func(_ int, stage mixer.Stage, _ float64) {
			if stage == mixer.Proof {
				wait.For(ctx, prepared)
			}
		}})
	})
	c.StopPoll()
	c.Verify()
}
