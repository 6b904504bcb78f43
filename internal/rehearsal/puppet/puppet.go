// Package puppet runs a real mixer that tells its supervisor how far it has come,
// and waits for the answer. The supervisor can so hit it at an exact point of its
// work, however short the list, or have it cheat. The puppet decides nothing.
package puppet

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"sync"

	"hustings/internal/crypto/shuffle"
	"hustings/internal/party/mixer"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/rehearsal/cheat"
	"hustings/internal/server/keyholder"
	"hustings/internal/server/node"
)

// Prompt is one line of JSON from a puppet.
type Prompt struct {
	Stage mixer.Stage
	Box   int
	// Number is that of the attempt or decryption, and Percent how far it is.
	Number  int
	Percent float64
}

// Lie is the answer that makes the work in hand wrong. Any other line means "go on".
const Lie = "lie"

type puppet struct {
	honest  mixer.Prover
	answers *bufio.Scanner
	prompts *json.Encoder

	mu     sync.Mutex
	inHand map[workKey]*work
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

// Run serves as a mixer until ctx ends.
func Run(ctx context.Context, n *node.Node, answers io.Reader, prompts io.Writer) error {
	p := &puppet{answers: bufio.NewScanner(answers), prompts: json.NewEncoder(prompts), inHand: map[workKey]*work{}}
	return mixer.RunWith(ctx, n, mixer.Options{Progress: p.progress, Wrap: func(honest mixer.Prover) mixer.Prover {
		p.honest = honest
		return p
	}})
}

func (p *puppet) progress(box int, stage mixer.Stage, fraction float64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	w := p.inHand[workKey{box, stage == mixer.Decrypt}]
	if p.prompts.Encode(Prompt{stage, box, w.number, 100 * fraction}) != nil || !p.answers.Scan() {
		return // With no supervisor, it is an honest mixer.
	}
	if p.answers.Text() == Lie && !w.armed {
		w.armed = true
		w.prover.Arm(stage)
	}
}

func (p *puppet) begin(key workKey, number int) mixer.Prover {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.inHand[key] = &work{number: number, prover: new(cheat.Cheat)}
	return p.inHand[key].prover.Wrap(p.honest)
}

func (p *puppet) Shuffle(ctx context.Context, t keyholder.ShuffleTask, work shuffle.Work) (*chunk.Memory, error) {
	return p.begin(workKey{t.Box, false}, t.Number).Shuffle(ctx, t, work)
}

func (p *puppet) Prove(ctx context.Context, t keyholder.ShuffleTask, output *chunk.Memory, work shuffle.Work) (*chunk.Memory, error) {
	p.mu.Lock()
	prover := p.inHand[workKey{t.Box, false}].prover
	p.mu.Unlock()
	return prover.Prove(ctx, t, output, work)
}

func (p *puppet) Decrypt(ctx context.Context, t keyholder.DecryptionTask, sink chunk.Sink, work shuffle.Work) (election.Entry, error) {
	return p.begin(workKey{t.Box, true}, t.Number).Decrypt(ctx, t, sink, work)
}
