// Package faultymixer runs a real mixer that reports each step of its progress to the
// rehearsal, and waits for an answer before it goes on. The rehearsal can therefore kill
// it at an exact point of its work, however short the list is, or tell it to cheat.
package faultymixer

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"sync"

	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/party/mixer"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/rehearsal/cheat"
	"hustings/internal/server/keyholder"
	"hustings/internal/server/keyholder/shuffling"
	"hustings/internal/server/node"
	"hustings/internal/transport/relay"
)

// Prompt is one line of JSON that the mixer writes.
type Prompt struct {
	// Poll is the identity of the election or round.
	Poll  election.Hash
	Stage mixer.Stage
	Box   int
	// Number is that of the attempt or decryption, and Percent how far it is.
	Number  int
	Percent float64
	// Repeat says that a restarted mixer has this work already. It asks only whether the work was a lie.
	Repeat bool
}

// Lie is the answer that makes the current work wrong. Any other line means "go on".
const Lie = "lie"

type prover struct {
	poll    election.Hash
	honest  mixer.Prover
	answers *bufio.Scanner
	prompts *json.Encoder

	mu      sync.Mutex
	current map[workKey]*work
}

// A workKey keeps a box's shuffle apart from its decryption. After a restart, a mixer
// can begin to decrypt while an attempt that it no longer needs is still ending.
type workKey struct {
	box        int
	decryption bool
}

// work is one attempt or decryption. Each has a prover of its own, so that a lie ends with it.
type work struct {
	number int
	prover *cheat.Cheat
	armed  bool
}

// Run serves as a mixer until ctx ends. While the folder withheld holds any file, it serves no chunk.
func Run(ctx context.Context, n *node.Node, withheld string, answers io.Reader, prompts io.Writer) error {
	p := &prover{poll: n.Election.ID, answers: bufio.NewScanner(answers), prompts: json.NewEncoder(prompts), current: map[workKey]*work{}}
	withhold := func(routes relay.Routes) relay.Routes { return withholding{routes, withheld} }
	return mixer.RunWith(ctx, n, mixer.Options{Progress: p.progress, Routes: withhold, WrapStream: newPerjurer(n).Wrap, Wrap: func(honest mixer.Prover) mixer.Prover {
		p.honest = honest
		return p
	}})
}

func (p *prover) progress(box int, stage mixer.Stage, fraction float64) {
	p.ask(Prompt{Stage: stage, Box: box, Percent: 100 * fraction})
}

func (p *prover) ask(prompt Prompt) {
	p.mu.Lock()
	defer p.mu.Unlock()
	w := p.current[workKey{prompt.Box, prompt.Stage == mixer.Decrypt}]
	prompt.Poll, prompt.Number = p.poll, w.number
	if p.prompts.Encode(prompt) != nil || !p.answers.Scan() {
		return // With no supervisor, it is an honest mixer.
	}
	if p.answers.Text() == Lie && !w.armed {
		w.armed = true
		w.prover.Arm(prompt.Stage)
	}
}

func (p *prover) begin(key workKey, number int) mixer.Prover {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.current[key] = &work{number: number, prover: new(cheat.Cheat)}
	return p.current[key].prover.Wrap(p.honest)
}

func (p *prover) Shuffle(ctx context.Context, t shuffling.Task, work lists.Work) (*shuffling.Output, error) {
	prover := p.begin(workKey{t.Box, false}, t.Number)
	if t.Made != (election.Hash{}) {
		p.ask(Prompt{Stage: mixer.Shuffle, Box: t.Box, Repeat: true})
	}
	return prover.Shuffle(ctx, t, work)
}

func (p *prover) Prove(ctx context.Context, t shuffling.Task, output *shuffling.Output, work lists.Work) (*chunk.Memory, error) {
	p.mu.Lock()
	prover := p.current[workKey{t.Box, false}].prover
	p.mu.Unlock()
	return prover.Prove(ctx, t, output, work)
}

func (p *prover) Decrypt(ctx context.Context, t keyholder.DecryptionTask, sink chunk.Sink, work lists.Work) (election.Entry, error) {
	return p.begin(workKey{t.Box, true}, t.Number).Decrypt(ctx, t, sink, work)
}
