package founding

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"hustings/internal/party/officer"
	"hustings/internal/protocol/charter"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/server/partykey"
	"hustings/internal/setup"
	"hustings/internal/standing/ledger"
	"hustings/internal/transport/addressbook"
	"hustings/internal/util/journal"
)

// A Joiner is a group that joins a charter in the working folder. One that has joined an earlier charter there keeps its key, journal and addresses.
type Joiner struct {
	Invitations setup.Invitations
	// Place is for a new journal, whose locator goes beside the file Backup.
	Place  journal.Place
	Backup string
	// Key makes the group's key and its backup if need be.
	Key func(name string) (*partykey.Key, error)
	setup.Comparison
}

// Run can be repeated.
func (j *Joiner) Run(ctx context.Context) error {
	first, err := j.client(j.Invitations[0], partykey.Generate(""))
	if err != nil {
		return err
	}
	var seat charter.Group
	data, err := first.Document(ctx, seatDocument, officer.MaxCardSize)
	if err == nil {
		err = json.Unmarshal(data, &seat)
	}
	if err != nil {
		return err
	}
	if err := errors.Join(election.CheckLine("the group's name", seat.Name), checkSeat(ctx, seat)); err != nil {
		return err
	}
	key, err := j.Key(seat.Name)
	if err != nil {
		return err
	}
	if err := ledger.Begin(ctx, ".", key, j.Place, j.Backup); err != nil {
		return err
	}
	seat.Roles, seat.Cards = nil, nil
	for _, v := range j.Invitations {
		roleKey, address := ledger.RoleKey(key, v.Role), addressbook.Address{}
		seat.Roles, seat.Cards = append(seat.Roles, v.Role), append(seat.Cards, roleKey.Card())
		if addressbook.ServesVoters(v.Role) {
			address.Public = seat.URL
		}
		if node.HasData(v.Role) {
			address.Peer = seat.Peer
		}
		client, err := j.client(v, roleKey)
		if err == nil {
			err = client.HandIn(ctx, officer.NewCard(roleKey, v.Role, address))
		}
		if err != nil {
			return err
		}
	}
	if data, err = first.Document(ctx, charterDocument, charter.MaxSize); err != nil {
		return err
	}
	c, err := charter.Load(data, false)
	if err != nil {
		return err
	}
	if !j.Invitations[0].IsFrom(c.Secretary.SigningKey) || !slices.ContainsFunc(c.Groups, func(g charter.Group) bool { return reflect.DeepEqual(g, seat) }) {
		return errors.New("the charter lacks this group's cards and addresses, or names another secretary: do not take part, and tell the other groups")
	}
	if err := officer.CheckCharter(c); err != nil {
		return err
	}
	if err := officer.WriteCharter(j.Out, c); err != nil {
		return err
	}
	m := c.Sample()
	var selves []election.Party
	for _, card := range seat.Cards {
		self, _ := m.Find(card.SigningKey)
		selves = append(selves, self)
	}
	if err := j.Compare(ctx, c, officer.Namesakes(&m, selves...)); err != nil {
		return err
	}
	return ledger.Adopt(ctx, ".", c)
}

func (j *Joiner) client(v setup.Invitation, key *partykey.Key) (*setup.Client, error) {
	client, err := setup.NewClient(v, key)
	client.Waiting = func(why error) { j.Say("Waiting, since %v.", why) }
	return client, err
}

// checkSeat refuses a later charter that a running server could not follow.
func checkSeat(ctx context.Context, seat charter.Group) error {
	l, err := ledger.Open(ctx, ".")
	if errors.Is(err, ledger.ErrNoGroup) {
		return nil
	} else if err != nil {
		return err
	}
	_, now := l.Group(l.State().Charter())
	if now.Name != seat.Name || now.URL != seat.URL || now.BallotURL != seat.BallotURL || now.Peer != seat.Peer || now.Has(election.Registrar) != seat.Has(election.Registrar) {
		return fmt.Errorf("this folder is that of %q at %s. For another name or address, or to begin or cease being a registrar, join in an empty folder", now.Name, now.URL)
	}
	return nil
}
