// Package founding makes a charter from the groups' cards, and takes a group from its invitation to a folder in which its server can run.
// It uses the invitations and the server of package setup, and trusts the secretary no more than that does the officer.
package founding

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"hustings/internal/party/officer"
	"hustings/internal/protocol/charter"
	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/server/partykey"
	"hustings/internal/setup"
	"hustings/internal/standing/groupapi"
	"hustings/internal/util/durable"
	"hustings/internal/util/parallel"
	"hustings/internal/util/wait"
)

const seatDocument, charterDocument = "seat", "charter"

// A Secretary founds a charter in the working folder.
type Secretary struct {
	Terms charter.Terms
	// The groups reach Address, and Listen may give another to listen on.
	Address, Listen string
	// Key makes the secretary's key and its backup if need be.
	Key     func() (*partykey.Key, error)
	Confirm func(question string) error
	Warn    func(error)
	// Show is told what the set-up waits for, and Out takes the charter for the secretary to read.
	Show func(string)
	Out  io.Writer
}

// Seal makes a charter from terms, with the card that each group has for each role.
func Seal(t charter.Terms, secretary election.Card, cardOf func(group string, role election.Role) election.Card) (*charter.Charter, error) {
	t.Secretary, t.Groups = secretary, slices.Clone(t.Groups)
	for i, g := range t.Groups {
		t.Groups[i].Cards = nil
		for _, role := range g.Roles {
			t.Groups[i].Cards = append(t.Groups[i].Cards, cardOf(g.Name, role))
		}
	}
	if t.Salt == (election.Hash{}) {
		rand.Read(t.Salt[:])
	}
	c, err := charter.New(t)
	if err != nil {
		return nil, err
	}
	return c, officer.CheckCharter(c)
}

// Run invites the groups, makes the charter, and returns it once every group's server runs under it. It can be repeated.
func (s *Secretary) Run(ctx context.Context) (*charter.Charter, error) {
	var made atomic.Pointer[charter.Charter]
	if err := s.checkTerms(&made); err != nil {
		return nil, err
	}
	key, err := s.Key()
	if err != nil {
		return nil, err
	}
	server, err := setup.OpenServer(setup.Folder, key, nil)
	if err != nil {
		return nil, err
	}
	defer server.Close()
	server.Warn = s.Warn
	server.Documents = func(group, name string) []byte {
		if c := made.Load(); name == charterDocument && c != nil {
			return c.Bytes
		} else if name != seatDocument {
			return nil
		}
		seat, _ := json.Marshal(s.Terms.Groups[slices.IndexFunc(s.Terms.Groups, func(g charter.Group) bool { return g.Name == group })]) // Every field can be marshalled.
		return seat
	}
	listener, err := net.Listen("tcp", cmp.Or(s.Listen, node.ListenAddress(s.Address)))
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	if err := s.invite(server); err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(ctx)
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return server.Serve(ctx, listener) })
	tasks.Go(func() error {
		defer stop()
		for made.Load() == nil {
			c, err := s.fix(server, key)
			made.Store(c)
			if err != nil || c == nil && !wait.Sleep(ctx, time.Second/4) {
				return cmp.Or(err, context.Cause(ctx))
			}
		}
		return s.awaitServers(ctx, made.Load())
	})
	err = tasks.Wait()
	return made.Load(), err
}

// checkTerms finds the mistakes that no card could mend, and any charter that an earlier run made from the same terms.
func (s *Secretary) checkTerms(made *atomic.Pointer[charter.Charter]) error {
	c, err := groupapi.ReadCharter(charter.File, false)
	if errors.Is(err, fs.ErrNotExist) {
		_, err = Seal(s.Terms, partykey.Generate("Secretary").Card(), func(group string, _ election.Role) election.Card { return partykey.Generate(group).Card() })
		return err
	} else if err != nil {
		return err
	}
	terms := s.Terms
	terms.Salt = c.Salt
	again, err := Seal(terms, c.Secretary, func(group string, role election.Role) election.Card {
		for _, g := range c.Groups {
			if g.Name == group && g.Has(role) {
				return g.Cards[slices.Index(g.Roles, role)]
			}
		}
		return election.Card{}
	})
	if err != nil || again.ID != c.ID {
		return fmt.Errorf("this folder's %s has other terms, and a charter cannot be changed: make a new one in an empty folder", charter.File)
	}
	made.Store(c)
	return nil
}

func (s *Secretary) invite(server *setup.Server) error {
	var groups []officer.Group
	for _, g := range s.Terms.Groups {
		groups = append(groups, officer.Group{Name: g.Name, Roles: g.Roles})
	}
	invitations, err := server.Invite(groups, s.Address)
	if err != nil {
		return err
	}
	text := "Send each group its own line, privately, for 'hustings group join'.\n"
	for _, g := range groups {
		text += fmt.Sprintf("\n%s\n  %s\n", g.Name, invitations[g.Name])
	}
	return durable.WriteFile(setup.GroupsFile, []byte(text), 0o600)
}

// fix makes the charter, if every card is in.
func (s *Secretary) fix(server *setup.Server, key *partykey.Key) (*charter.Charter, error) {
	cards, err := server.Cards()
	if errors.Is(err, setup.ErrWaiting) {
		s.Show("Send each group its line from " + setup.GroupsFile + ". Waiting for their cards.\n")
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	c, err := Seal(s.Terms, key.Card(), func(group string, role election.Role) election.Card {
		return cards[slices.IndexFunc(cards, func(c officer.Card) bool { return c.Name == group && c.Role == role })].Card
	})
	if err != nil {
		return nil, err
	}
	if err := officer.WriteCharter(s.Out, c); err != nil {
		return nil, err
	}
	if err := s.Confirm("Every card is in. Nothing can change after this. Make the charter?"); err != nil {
		return nil, err
	}
	if err := durable.CreateFile(charter.File, c.Bytes, 0o644); err != nil {
		return nil, err
	}
	return c, nil
}

func (s *Secretary) awaitServers(ctx context.Context, c *charter.Charter) error {
	for {
		_, errs := parallel.Map(c.Groups, func(g charter.Group) (*charter.Charter, error) { return groupapi.Charter(ctx, g.URL, c.ID, false) })
		var awaited []string
		for i, err := range errs {
			if err != nil {
				awaited = append(awaited, fmt.Sprintf("  %s: %.200v", c.Groups[i].Name, err))
			}
		}
		if awaited == nil {
			return nil
		}
		s.Show(fmt.Sprintf("Fingerprint %s\nRead it out to every group, in person or by phone. Waiting for the servers of:\n%s\n", c.Fingerprint(), strings.Join(awaited, "\n")))
		if !wait.Sleep(ctx, time.Second) {
			return context.Cause(ctx)
		}
	}
}
