package link

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"golang.org/x/time/rate"

	"hustings/internal/protocol/election"
	"hustings/internal/server/front"
	"hustings/internal/server/identity"
	"hustings/internal/server/node"
	"hustings/internal/server/overload"
	"hustings/internal/transport/hedge"
	"hustings/internal/transport/remote"
	"hustings/internal/util/wait"
)

const (
	// conditionLife is how long a front repeats what its issuer has said of its condition, however many ask.
	conditionLife = 200 * time.Millisecond
	// maxPassedOn is above the size of any request of one issuer to another.
	maxPassedOn = 256 << 10
)

// RunFront serves devices on a claim front's node, whose Link is set, until ctx ends. readRate is front.Front's, or 0.
func RunFront(ctx context.Context, n *node.Node, readRate int) error {
	c := newClient(n.Link)
	f := front.New(n, c)
	f.ReadRate = cmp.Or(readRate, f.ReadRate)
	for _, pattern := range passedOn {
		n.Public.HandleFunc(pattern, n.Answer(c.passOn))
	}
	var latest wait.Value[identity.Condition]
	asking := rate.Sometimes{Interval: conditionLife}
	issuer := func() identity.Condition {
		asking.Do(func() { latest.Set(c.askCondition()) })
		return latest.Load()
	}
	n.Unreached = func() []int { return issuer().Unreached }
	n.Health = func() error {
		if fault := issuer().Fault; fault != "" {
			return errors.New(fault)
		}
		return f.Health()
	}
	return n.Serve(ctx, f.Run, func(ctx context.Context) error {
		c.takePulse(ctx, func(err error) {
			n.Unlinked.Store(err != nil)
			if err != nil {
				n.Log.Warn("cannot reach its issuer", "error", err)
			} else {
				n.Log.Info("reaches its issuer")
			}
		})
		return nil
	})
}

func (c *client) askCondition() (condition identity.Condition) {
	ctx, cancel := context.WithTimeout(context.Background(), hedge.AnswerTime)
	defer cancel()
	if err := c.callJSON(ctx, identity.ConditionPath, nil, &condition); err != nil {
		return identity.Condition{Fault: err.Error()}
	}
	return condition
}

// passOn hands another party's request to the issuer, so that it is answered whichever of the group's machines it reaches.
func (c *client) passOn(w http.ResponseWriter, r *http.Request) (err error) {
	var sealed []byte
	if r.Method == http.MethodPost {
		overload.Charge(r.Context(), maxPassedOn)
		sealed, err = io.ReadAll(http.MaxBytesReader(w, r.Body, maxPassedOn))
		if err != nil {
			return remote.Problemf(election.Malformed, "the request is cut short, or too long")
		}
	}
	answer, err := c.call(r.Context(), r.URL.RequestURI(), sealed)
	if err != nil {
		return err
	}
	if len(sealed) == 0 {
		return node.Reply(w, node.TextType, answer)
	}
	// The issuer has opened the request, so its first byte names the sender truly.
	overload.Favour(r.Context(), election.Party{Role: election.Issuer, Index: int(sealed[0])})
	return node.Reply(w, node.BinaryType, answer)
}
