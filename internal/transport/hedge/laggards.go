package hedge

import (
	"slices"
	"time"
)

const (
	// lagMargin is how much more than twice the needed nodes' time another may take, and still get its share of the calls.
	lagMargin = 5 * time.Millisecond
	// retryLaggard is how often one call tries a slower one in its usual place.
	retryLaggard = 500 * time.Millisecond
)

// A pace is the moving average of the time that one node's good answers take, or 0 before the first.
type pace struct {
	usual time.Duration
	tried time.Time
}

func (p *Pool) notePace(node int, took time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	own := &p.paces[node]
	if own.usual == 0 {
		own.usual = took
	}
	own.usual += (took - own.usual) / 4
	own.tried = time.Now()
}

// laggardsLast moves the nodes to the end that are much slower than the quickest few which are needed. The caller holds the lock.
func (p *Pool) laggardsLast(nodes []int, need int) []int {
	if len(nodes) <= need || need == 0 {
		return nodes
	}
	var times []time.Duration
	for _, node := range nodes {
		times = append(times, p.paces[node].usual)
	}
	slices.Sort(times)
	var prompt, laggards []int
	for _, node := range nodes {
		switch own := &p.paces[node]; {
		case own.usual <= 2*times[need-1]+lagMargin:
			prompt = append(prompt, node)
		case len(prompt) < need && time.Since(own.tried) >= retryLaggard:
			own.tried = time.Now()
			prompt = append(prompt, node)
		default:
			laggards = append(laggards, node)
		}
	}
	return append(prompt, laggards...)
}
