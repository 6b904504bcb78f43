package loadgen

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/rehearsal/workload"
	"hustings/internal/util/hedge"
)

const (
	maxAnswerSize = 16 << 20
	// A device asks a further replica after leastHedge, and gives up on one after loadTimeout.
	leastHedge, mostHedge = 250 * time.Millisecond, 3 * time.Second
	loadTimeout           = 12 * time.Second
)

// isNewDevice spreads the new devices evenly over the voters, and over the shards.
func (c *Generator) isNewDevice(voter int) bool {
	_, fraction := math.Modf(float64(voter+1) * math.Phi)
	return fraction < c.NewDevices
}

// device is a browser that has never seen the election. It has its own connections,
// and does not know which replicas are well.
type device struct {
	*Generator
	ctx   context.Context
	http  *http.Client
	pool  *hedge.Pool
	first int
}

// loadPage fetches what the voting page needs before it can claim, in the page's order.
// It tries until ctx ends.
func (c *Generator) loadPage(ctx context.Context, a workload.Arrival) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel() // Requests that lost a race end here.
	d := &device{c, ctx, &http.Client{Transport: new(http.Transport)}, hedge.NewPool(len(c.Replicas), leastHedge, mostHedge), a.Number % len(c.Replicas)}
	defer d.http.CloseIdleConnections()
	e := c.Election
	if e.Page != (election.Hash{}) {
		if err := d.load(map[string]reader{"/": func([]byte) error { return nil }}); err != nil {
			return err
		}
	}
	err := d.load(map[string]reader{
		"/manifest": func(body []byte) error {
			if !bytes.Equal(body, e.Bytes) {
				return errors.New("it is not the election's manifest")
			}
			return nil
		},
		"/network": func(body []byte) error {
			network, err := record.ParseNetwork(body)
			if err != nil {
				return err
			}
			return network.Verify(e)
		},
	})
	if err != nil {
		return err
	}
	return d.load(map[string]reader{
		fmt.Sprint("/entries?kind=confirm,mixer-key&class=", a.Class): d.readReceipts,
		"/entries?kind=open,extend,last-call,close":                   d.readReceipts,
		fmt.Sprint("/slot/", a.Slot):                                  func(body []byte) error { return json.Unmarshal(body, new(record.SlotStatus)) },
	})
}

// A reader checks the body of an answer.
type reader func(body []byte) error

// load fetches some paths at once, each from the first replica whose answer passes.
func (d *device) load(paths map[string]reader) error {
	var loading errgroup.Group
	for path, read := range paths {
		loading.Go(func() error {
			_, err := hedge.Retry(d.ctx, func() (struct{}, error) {
				none, _, err := hedge.Do(d.ctx, d.pool, d.first, func(replica int) (struct{}, error) {
					body, err := record.Call(d.ctx, d.http, d.Replicas[replica]+path, nil, maxAnswerSize, loadTimeout)
					if err == nil {
						err = read(body)
					}
					return struct{}{}, err
				})
				return none, err
			})
			return err
		})
	}
	return loading.Wait()
}

func (d *device) readReceipts(body []byte) error {
	var texts []string
	if err := json.Unmarshal(body, &texts); err != nil {
		return err
	}
	for _, text := range texts {
		if _, err := d.Verifier.Receipt([]byte(text)); err != nil {
			return err
		}
	}
	if len(texts) == 0 {
		return errors.New("the replica lists no entry")
	}
	return nil
}
