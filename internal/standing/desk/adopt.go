package desk

import (
	"context"
	"errors"
	"math/rand/v2"

	"hustings/internal/protocol/charter"
	"hustings/internal/protocol/election"
	"hustings/internal/standing/groupapi"
)

// adopt adds the elections of the desk's offices that it does not follow: those that were called elsewhere or before its
// folder was lost, and those whose name it has for a refused call.
func (d *Desk) adopt(ctx context.Context) error {
	url := d.charter.Groups[rand.IntN(len(d.charter.Groups))].URL
	listing, err := groupapi.List(ctx, url)
	for _, s := range listing.Calls {
		if s.Charter != d.charter.ID || d.officers[s.Office] == nil || s.Phase < election.Approved {
			continue
		}
		name := d.charter.Name(s.Office, s.Serial)
		known := d.find(name)
		if known != nil && !known.isOvertaken(s) {
			continue
		}
		called, accepted, failure := groupapi.Fetch(ctx, url, d.charter, name)
		if o := d.officers[s.Office]; failure == nil && s.Verdict == charter.Accepted && called.Election.Officer == o.Key.Card() {
			failure = o.Recover(called, accepted.Acceptances)
		}
		if failure == nil {
			failure = d.adoptOne(ctx, called, known)
		}
		err = errors.Join(err, failure)
	}
	return err
}

// isOvertaken reports whether a group lists an election that goes ahead under the name of a refused call.
func (c *call) isOvertaken(s groupapi.Summary) bool {
	isOther := s.Fingerprint != c.Election.Fingerprint()
	return c.read().Refusal != "" && (isOther || s.Verdict == charter.Accepted && s.Phase >= election.Voting)
}

// hasOpened asks the replicas. A poll opens in spite of a refusal if too few of their groups hear of that in time.
func (c *call) hasOpened(ctx context.Context) bool {
	if status, err := c.ask(ctx); err == nil {
		return status.Phase >= election.Voting
	}
	_, noResult := groupapi.Result(ctx, c.Called)
	return noResult == nil
}

// adoptOne follows a call that every group has accepted. refused, if not nil, is the call that has its name so far.
func (d *Desk) adoptOne(ctx context.Context, called *charter.Called, refused *call) error {
	n := notes{Call: called.Call}
	if refused != nil && refused.ID == called.ID {
		if !refused.hasOpened(ctx) {
			return nil
		}
		n = refused.read()
	}
	n.Approved, n.Refusal = true, ""
	d.drafting.Lock()
	defer d.drafting.Unlock()
	if d.find(called.Name) != refused {
		return nil
	}
	if refused != nil && refused.ID != called.ID {
		displaced := refused.read()
		displaced.Displaced = true
		if err := d.keep(d.newCall(refused.Called, displaced)); err != nil {
			return err
		}
	}
	return d.keep(d.newCall(called, n))
}

// keep stores a call, and hands it to Run.
func (d *Desk) keep(c *call) error {
	err := c.note(func(*notes) {})
	if err == nil {
		d.add(c)
	}
	return err
}
