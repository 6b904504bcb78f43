// Package liar runs a real replica whose supervisor can make it lie, censor, forge or play tricks.
// The replica knows nothing of that: this package holds its key too, and changes
// what passes between it and everyone else.
//
// An order counts as done only on a peer's evidence: its signed vote for a false block, its signed timeout
// of a view that was spoilt, or its word that it has taken a false message.
package liar

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"sync"
	"time"

	"hustings/internal/party/board"
	"hustings/internal/rehearsal/tap"
	"hustings/internal/server/hotstuff"
	"hustings/internal/server/hotstuff/core"
	"hustings/internal/server/node"
	"hustings/internal/util/wait"
)

const promptGap = 10 * time.Millisecond

// An Order is one line of JSON from the supervisor. The zero Order means honesty.
type Order struct {
	// Number tells one order from the next.
	Number int
	Deed   Deed
	// Seed decides the forgeries. Stray is a well-signed entry whose blob nobody has, which a lie and a forgery try to slip in.
	Seed  uint64
	Stray []byte
	// Bundle names the file with the entries for Propose and ProposeToOne.
	Bundle string
}

// A Prompt is one line of JSON to the supervisor, which answers with the current Order.
type Prompt struct {
	// Done is the number of the last order that has taken effect, and Times counts the peers' evidence of that.
	Done, Times int
}

// A Replica takes orders for one process, across the restarts of its replica.
type Replica struct {
	// ReadMiB is the replica's read rate in MiB a second, or 0 for the default.
	ReadMiB int
	// OwnStray, if not nil, replaces the Stray of each order, since no one entry suits all the elections of a group's server.
	OwnStray []byte

	mu     sync.Mutex
	node   *node.Node
	keys   core.Crypto
	tap    *tap.Tap
	prompt Prompt
	plot   *plot // nil while it is honest

	// What it has overheard.
	high    *core.Cert
	peers   [core.MaxReplicas]overheard
	numbers uint64 // the highest of its own batches
}

// Obey asks the supervisor for orders until ctx ends or the supervisor is gone.
func (p *Replica) Obey(ctx context.Context, orders io.Reader, prompts io.Writer) {
	lines, out := bufio.NewScanner(orders), json.NewEncoder(prompts)
	for wait.Sleep(ctx, promptGap) {
		p.mu.Lock()
		prompt := p.prompt
		p.mu.Unlock()
		var order Order
		if out.Encode(prompt) != nil || !lines.Scan() || json.Unmarshal(lines.Bytes(), &order) != nil {
			p.take(Order{})
			return
		}
		p.take(order)
	}
}

func (p *Replica) take(order Order) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case order.Deed == "" || p.node == nil:
		p.plot = nil
	case p.plot == nil || p.plot.Number != order.Number:
		if p.OwnStray != nil {
			order.Stray = p.OwnStray
		}
		p.plot = p.newPlot(order)
	}
}

// current returns the plot that is under way, if it is of a deed.
func (p *Replica) current(deed Deed) *plot {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.plot == nil || p.plot.Deed != deed {
		return nil
	}
	return p.plot
}

// Run serves as a replica until ctx ends.
func (p *Replica) Run(ctx context.Context, n *node.Node) error {
	return p.RunWith(ctx, n, board.Options{ReadRate: p.ReadMiB << 20})
}

// RunWith is Run with options.
func (p *Replica) RunWith(ctx context.Context, n *node.Node, options board.Options) error {
	t := &tap.Tap{Meddler: p, Quorum: hotstuff.QuorumOf(n.Election), Self: n.Self.Index}
	p.mu.Lock()
	p.node = n
	p.keys = hotstuff.Keys(n.Election, n.Key.Signing(), t.Self)
	p.tap = t
	p.high = core.Genesis
	p.mu.Unlock()
	err := p.intercept(n)
	if err != nil {
		return err
	}
	options.WrapStream = t.Wrap
	return board.Run(ctx, n, options)
}
