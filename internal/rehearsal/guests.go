package rehearsal

import (
	"context"
	"fmt"

	"hustings/internal/party/registrar"
	"hustings/internal/protocol/election"
	"hustings/internal/rehearsal/loadgen"
	"hustings/internal/server/partykey"
	"hustings/internal/transport/addressbook"
)

// Moment is a point at which a rehearsal waits for its guests.
type Moment string

// The moments, in order.
const (
	// BeforeOpen follows the keys and the roll.
	BeforeOpen Moment = "before-open"
	// BeforeClose follows the generated voters.
	BeforeClose Moment = "before-close"
	// AfterResult follows the checker's verdict.
	AfterResult Moment = "after-result"
)

// Guests are people who vote beside the generated voters, on one machine. Their
// votes are in no history, so the checker alone judges such a rehearsal.
type Guests struct {
	// Members is the number of slots that are added to the roll for them.
	Members int
	// Pause is called at each moment, and the rehearsal goes on when it returns.
	Pause func(context.Context, Moment, Cluster) error
}

// Cluster is a running rehearsal, as guests may use it.
type Cluster struct {
	Election *election.Election
	Network  *addressbook.Network
	// Codes holds each guest's voting codes, one from each registrar.
	Codes [][]string

	runner *runner
}

// Trace has a generated device vote in a guest's place, and returns its requests.
func (v Cluster) Trace(ctx context.Context, guest int) ([]loadgen.Request, error) {
	c, err := v.runner.generator(ctx, v.runner.sharedClient())
	if err != nil {
		return nil, err
	}
	return c.Trace(ctx, v.runner.workload.Members+guest)
}

// Kill kills a node, and keeps it down until restart is called.
func (v Cluster) Kill(who election.Party) (restart func(), err error) {
	n, ok := v.runner.nodes[who.String()]
	if !ok {
		return nil, fmt.Errorf("the rehearsal has no node %s", who)
	}
	return n.Kill(), nil
}

// pause hands the rehearsal to its guests, if it has any.
func (c *coordinator) pause(ctx context.Context, moment Moment) error {
	if c.Guests.Pause == nil {
		return nil
	}
	registrars, err := c.registrarCodes()
	if err != nil {
		return err
	}
	v := Cluster{Election: c.election, Network: c.network, Codes: make([][]string, c.Guests.Members), runner: c.runner}
	for guest := range v.Codes {
		for _, codes := range registrars {
			code := codes.Code(c.workload.Members+guest, 0)
			code.Class = len(c.election.Classes) - 1 // The last class has every slot beyond the workload's.
			v.Codes[guest] = append(v.Codes[guest], c.election.FormatCode(code))
		}
	}
	return c.Guests.Pause(ctx, moment, v)
}

func (p *Plan) registrarCodes() ([]registrar.Codes, error) {
	all := make([]registrar.Codes, len(p.election.Registrars))
	for i := range all {
		key, err := partykey.Load(p.keyDir(election.Party{Role: election.Registrar, Index: i}))
		if err != nil {
			return nil, err
		}
		if all[i], err = registrar.NewCodes(p.election, key); err != nil {
			return nil, err
		}
	}
	return all, nil
}
