package rehearsal

import (
	"context"

	"hustings/internal/rehearsal/host"
)

// meterAfterClose notes what the machine's nodes and checker cost from the close to the verdict.
func (p *runner) meterAfterClose(ctx context.Context, c *checker) {
	if _, err := p.events.Await(ctx, eventClose); err != nil {
		return // The run ended without a close.
	}
	subjects := map[string]host.Metered{}
	for name, n := range p.nodes {
		subjects[name] = n
	}
	if c != nil {
		subjects["checker"] = c.Process
	}
	span, end := context.WithCancel(ctx)
	go func() {
		defer end()
		_, _ = p.events.Await(ctx, eventVerified) // Without a verdict, the span ends with the run.
	}()
	spans, err := host.Meter(span, subjects)
	if err != nil {
		p.Logf("the report has no after_close: %v", err)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for name, span := range spans {
		usage := p.part.Nodes[name]
		usage.AfterClose = span
		p.part.Nodes[name] = usage
	}
}
