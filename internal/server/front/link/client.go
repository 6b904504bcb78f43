package link

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/front"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/hedge"
	"hustings/internal/transport/remote"
	"hustings/internal/util/batch"
	"hustings/internal/util/wait"
)

// A front takes its issuer's pulse every pulseEvery, and takes it for silent if one is not answered within silentAfter.
const pulseEvery, silentAfter = 100 * time.Millisecond, 400 * time.Millisecond

var errSilent = remote.Problemf(remote.Busy, "this front does not hear its issuer")

// A client is a front's end of the link. It implements front.Backend.
type client struct {
	*Batcher
	issuer remote.Peer
	slots  *batch.Queue[int, slotAnswer]
	stamps *batch.Queue[election.Arrival, stampAnswer]
	// heard is done while the issuer is silent, and is then replaced.
	heard wait.Value[context.Context]
	// last is the latest snapshot.
	last wait.Value[*front.Snapshot]
}

type slotAnswer struct {
	status boardapi.SlotStatus
	err    error
}

func newClient(issuer remote.Peer) *client {
	c := &client{issuer: issuer}
	c.Batcher = NewBatcher(c.claims)
	c.slots = batch.New(batchOptions, func(slots []int) []slotAnswer { return c.askSlots(context.Background(), "/slots", slots) })
	c.stamps = batch.New(batchOptions, c.askStamps)
	c.hear()() // It is silent until the first pulse.
	return c
}

// hear marks the issuer as heard, and returns the function that marks it as silent.
func (c *client) hear() context.CancelFunc {
	heard, silence := context.WithCancel(context.Background())
	c.heard.Set(heard)
	return silence
}

// takePulse tells changed of the first failure after an answer, and with nil of the first answer after a failure.
// The connection outlasts a silence, so an issuer that was merely slow costs no handshake.
func (c *client) takePulse(ctx context.Context, changed func(error)) {
	silence, failing := func() {}, false
	for again := true; again; again = wait.Sleep(ctx, pulseEvery) {
		late := time.AfterFunc(silentAfter, silence)
		_, err := remote.Call(ctx, c.issuer.Client, c.issuer.URL+"/pulse", nil, 0, hedge.AnswerTime)
		late.Stop()
		if err != nil {
			silence()
		} else if c.heard.Load().Err() != nil {
			silence = c.hear()
		}
		if failing != (err != nil) && ctx.Err() == nil {
			failing = !failing
			changed(err)
		}
	}
}

// whileHeard runs a request, and ends it if the issuer falls silent.
func (c *client) whileHeard(ctx context.Context, request func(context.Context) error) error {
	heard := c.heard.Load()
	if heard.Err() != nil {
		return errSilent
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(heard, cancel)()
	err := request(ctx)
	if err != nil && heard.Err() != nil {
		return errSilent
	}
	return err
}

func (c *client) call(ctx context.Context, path string, body []byte) (answer []byte, err error) {
	err = c.whileHeard(ctx, func(ctx context.Context) error {
		answer, err = remote.Call(ctx, c.issuer.Client, c.issuer.URL+path, body, 2*boardapi.MaxListSize, remote.ReadTimeout)
		return err
	})
	return answer, err
}

func (c *client) callJSON(ctx context.Context, path string, body []byte, answer any) error {
	data, err := c.call(ctx, path, body)
	if err != nil {
		return err
	}
	return json.Unmarshal(data, answer)
}

// claims sends a batch. If the answer breaks off, the claims that have no outcome yet get that failure.
func (c *client) claims(ctx context.Context, raws [][]byte, deliver func(...Outcome)) {
	delivered := make([]bool, len(raws))
	err := c.whileHeard(ctx, func(ctx context.Context) error {
		return c.post(ctx, "/claims", record.AppendBundle(nil, raws...), func(answer io.Reader) error {
			for range raws {
				o, err := readOutcome(answer)
				if err != nil || o.Place >= len(raws) || delivered[o.Place] {
					return cmp.Or(err, errOutcome)
				}
				delivered[o.Place] = true
				deliver(o)
			}
			return nil
		})
	})
	for place, done := range delivered {
		if !done {
			deliver(Outcome{Place: place, Err: err})
		}
	}
}

// post gives an answer to read while it is still coming.
func (c *client) post(ctx context.Context, path string, body []byte, read func(io.Reader) error) error {
	request, err := remote.NewRequest(ctx, c.issuer.URL+path, body)
	if err != nil {
		return err
	}
	response, err := c.issuer.Client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return remote.Problemf(remote.Busy, "this front's issuer takes no claims now: try another, or again in a moment")
	}
	unread := read(bufio.NewReader(response.Body))
	_, err = io.Copy(io.Discard, response.Body) // Closing before the end would reset the stream.
	return errors.Join(unread, err)
}

// Slot implements front.Backend.
func (c *client) Slot(ctx context.Context, slot int, sure bool) (boardapi.SlotStatus, error) {
	if sure {
		answer := c.askSlots(ctx, "/slots?sure", []int{slot})[0]
		return answer.status, answer.err
	}
	answer, err := c.slots.Do(ctx, slot)
	return answer.status, cmp.Or(err, answer.err)
}

func (c *client) askSlots(ctx context.Context, path string, slots []int) []slotAnswer {
	var statuses []boardapi.SlotStatus
	body, err := json.Marshal(slots)
	if err == nil {
		err = c.callJSON(ctx, path, body, &statuses)
	}
	answers := make([]slotAnswer, len(slots))
	for i := range answers {
		if err == nil && len(statuses) == len(slots) {
			answers[i].status = statuses[i]
		} else {
			answers[i].err = cmp.Or(err, errOutcome)
		}
	}
	return answers
}

// Snapshot implements front.Backend.
func (c *client) Snapshot(ctx context.Context, serial uint64) (*front.Snapshot, error) {
	last := c.last.Load()
	if last == nil || last.Serial != serial {
		serial = 0
	}
	next := new(front.Snapshot)
	if err := c.callJSON(ctx, fmt.Sprint("/snapshot/", serial), nil, next); err != nil {
		return nil, err
	}
	if next.Serial == serial {
		return last, nil
	}
	c.last.Set(next)
	return next, nil
}

// CatchUp implements front.Backend.
func (c *client) CatchUp(ctx context.Context) (pollCount int, err error) {
	err = c.callJSON(ctx, "/catch-up", nil, &pollCount)
	return pollCount, err
}

// Latest implements front.Backend.
func (c *client) Latest(ctx context.Context, challenge []byte) (latest boardapi.Latest, err error) {
	err = c.callJSON(ctx, boardapi.LatestPath, challenge, &latest)
	return latest, err
}

// File implements front.Backend.
func (c *client) File(ctx context.Context, path string) ([]byte, error) {
	return c.call(ctx, "/site/"+path, nil)
}
