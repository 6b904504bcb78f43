package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"hustings/internal/protocol/charter"
	"hustings/internal/protocol/election"
	"hustings/internal/server/partykey"
	"hustings/internal/server/sizing"
	"hustings/internal/standing/groupapi"
	"hustings/internal/transport/addressbook"
	"hustings/internal/util/durable"
)

// RoleKey returns a group's standing key for a role.
func RoleKey(group *partykey.Key, role election.Role) *partykey.Key {
	return group.Delegate(election.Hash{}, group.Card().Name, int64(slices.Index(charter.Roles, role)))
}

// Group returns this group's index in one of its charters, and its entry there.
func (l *Ledger) Group(c *charter.Charter) (int, charter.Group) {
	i := slices.IndexFunc(c.Groups, func(g charter.Group) bool { return g.Name == l.Key.Card().Name })
	return i, c.Groups[i]
}

// Decision signs the group's verdict on a case.
func (l *Ledger) Decision(c Case) charter.Decision {
	if d, found := l.decisions.Load(c.ID); found && d.(charter.Decision).Verdict == c.Verdict {
		return d.(charter.Decision)
	}
	i, group := l.Group(c.Charter)
	d := charter.Decision{Call: c.ID, Group: i, Verdict: c.Verdict, Reason: c.Reason, Addresses: map[election.Role]string{}}
	for _, role := range group.Roles {
		if public := group.Public(role, c.Name); public != "" && c.Verdict == charter.Accepted {
			d.Addresses[role] = addressbook.Address{Public: public}.Signed(role, RoleKey(l.Key, role).Signing()).Signature
		}
	}
	d = d.Signed(RoleKey(l.Key, group.Roles[0]).Signing())
	if c.Verdict != charter.Refused { // Those need not be stored, and so have no bound.
		l.decisions.Store(c.ID, d)
	}
	return d
}

// Take decides on a call, once and for all if the charter allows it. One that the charter forbids is refused and not stored,
// so that no officer can fill the journal. page is the hash of this release's voting page.
func (l *Ledger) Take(ctx context.Context, called *charter.Called, page election.Hash, now time.Time) (taken Case, err error) {
	err = l.Change(ctx, func(s *State) (*Fact, error) {
		if earlier, found := s.Cases[called.Name]; found && earlier.ID == called.ID {
			taken = earlier
			return nil, nil
		}
		taken = Case{called, Progress{Verdict: charter.Accepted}}
		if called.Office.Confirm {
			taken.Verdict = charter.Waiting
		}
		if refusal := l.allow(s, called, page, now); refusal != nil {
			taken.Verdict, taken.Reason = charter.Refused, refusal.Error()
			return nil, nil
		}
		return &Fact{Name: called.Name, Call: &called.Call, Progress: &taken.Progress}, nil
	})
	return taken, err
}

func (l *Ledger) allow(s *State, called *charter.Called, page election.Hash, now time.Time) error {
	newest := election.Manifest{Version: election.Version}
	at := charter.Circumstances{Now: now.Unix(), Rules: *newest.Rules(), Page: page}
	for _, r := range s.Revoked {
		at.Revoked = append(at.Revoked, r.Key)
	}
	all := called.Election.Manifest // It stands for all the elections that would share the disk.
	for _, c := range s.Cases {
		at.Earlier = append(at.Earlier, c.Called)
		if c.Ended == 0 {
			at.UnderWay++
			all.MemberLimit = min(all.MemberLimit+c.Office.MaxMembers, election.MaxMembers)
		}
	}
	_, group := l.Group(called.Charter)
	// What this folder holds counts as room, since it is a part of their need. The records that the group keeps are not.
	data := filepath.Join(l.Dir, ElectionsFolder)
	switch {
	case called.Charter.ID != s.Charter().ID:
		return &charter.Refusal{Rule: "H1", Reason: "this group has joined a later charter, " + s.Charter().Fingerprint()}
	case group.Has(election.Registrar) && len(s.Lists) == 0:
		return errors.New("this registrar has imported no member list")
	case durable.MkdirAll(data, 0o700) != nil || sizing.CheckDisk(&all, data, group.Roles...) != nil:
		return errors.New("this group's disk might not hold this election beside those under way, if each had its office's max_members")
	}
	return called.Allow(at)
}

// Confirm accepts a call that waits for the operator, who has heard its election's fingerprint from the officer.
func (l *Ledger) Confirm(ctx context.Context, name, fingerprint string) error {
	return l.Update(ctx, name, func(c *Case) error {
		if c.Verdict == charter.Refused {
			return fmt.Errorf("this group has refused the call: %s", c.Reason)
		}
		c.Verdict = charter.Accepted
		return c.Election.CheckIdentity(fingerprint)
	})
}

// lastRefusal is how long before an approved poll opens an operator can still refuse it, in seconds. The other groups hear of it in that time.
const lastRefusal = 60

// Refuse is an operator's refusal of a call whose poll has not opened.
func (l *Ledger) Refuse(ctx context.Context, name, reason string, now time.Time) error {
	if err := election.CheckLine("the reason", reason); err != nil {
		return err
	}
	return l.Update(ctx, name, func(c *Case) error {
		if c.Acceptances != nil && c.Verdict != charter.Refused && (c.Phase >= election.Voting || now.Unix() > c.Election.Opens-lastRefusal) {
			return errors.New("every group has accepted the call, and its poll is open or opens within a minute, so it can no longer be refused")
		}
		c.Refuse(reason, now)
		return nil
	})
}

// Abandon is an operator's end of an election that is past the manifest's closing time, and has no result.
func (l *Ledger) Abandon(ctx context.Context, name, reason string, now time.Time) error {
	if err := election.CheckLine("the reason", reason); err != nil {
		return err
	}
	return l.Update(ctx, name, func(c *Case) error {
		if c.Phase == election.Final || now.Unix() < c.Election.Closes {
			return errors.New("only an election that is past its closing time, and has no result, can be abandoned")
		}
		c.CallOff(reason, now)
		return nil
	})
}

// Refuse turns the group's verdict into a refusal, after which its replica never runs again. That ends the case only if
// the group's nodes have never run. Otherwise the others may yet open the poll, and it must then be counted.
func (p *Progress) Refuse(reason string, now time.Time) {
	if p.Ended != 0 || p.Verdict == charter.Refused {
		return
	}
	p.Verdict, p.Reason = charter.Refused, fmt.Sprintf("%.1000s", reason)
	if p.Acceptances == nil {
		p.Ended = now.Unix()
	}
}

// CallOff refuses a call and ends its case, so that the mixer's secret is destroyed.
func (p *Progress) CallOff(reason string, now time.Time) {
	p.Refuse(reason, now)
	p.Ended = cmp.Or(p.Ended, now.Unix())
}

// Revoke refuses every later call of the officer with a key. Elections that the group has accepted go on.
func (l *Ledger) Revoke(ctx context.Context, key election.PublicKey, reason string, now time.Time) error {
	if err := election.CheckLine("the reason", reason); err != nil {
		return err
	}
	revoked := groupapi.Revocation{Key: key, Reason: reason, Time: now.Unix()}
	return l.Change(ctx, func(*State) (*Fact, error) { return &Fact{Revoked: &revoked}, nil })
}

// Listing is what the group says of its calls in public.
func (s *State) Listing() groupapi.Listing {
	l := groupapi.Listing{Calls: []groupapi.Summary{}, Revoked: append([]groupapi.Revocation{}, s.Revoked...)}
	for _, c := range s.Cases {
		e := c.Election
		l.Calls = append(l.Calls, groupapi.Summary{
			Name: c.Name, Charter: c.Charter.ID, Office: c.Office.ID, Serial: c.Call.Serial, Officer: e.Officer.SigningKey, Time: c.Call.Time,
			Title: e.Title, Fingerprint: e.Fingerprint(), Opens: e.Opens, Closes: e.Closes, Verdict: c.Verdict, Reason: c.Reason, Phase: c.Phase,
		})
	}
	slices.SortFunc(l.Calls, func(a, b groupapi.Summary) int {
		return cmp.Or(cmp.Compare(b.Time, a.Time), cmp.Compare(b.Name, a.Name))
	})
	return l
}
