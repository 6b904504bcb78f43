package registrar_test

import (
	"errors"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/importing"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/identity"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/transport/addressbook"
)

func agree() error { return nil }

func TestNothingIsErasedWhileTheBoardShowsNoResult(t *testing.T) {
	o := newPoll(t, numbered(0, 3)).first
	check(o.Close())
	wantError(t, registrar.Erase(t.Context(), o.dir, o.keys, o.id, nil, agree), "no result yet")
	if o.another().Len() != 3 {
		t.Error("members were lost")
	}
}

func TestEraseLeavesNoMemberOnceThePollIsOver(t *testing.T) {
	// The board is out of reach. Each poll also gives its record.
	closing := func(seconds int64, steps func(*electiontest.Poll)) (*office, *record.Log) {
		poll, dir := electiontest.New(t, electiontest.Config{Edit: func(m *election.Manifest) {
			m.Opens = 1
			m.Closes = seconds
		}}), t.TempDir()
		poll.Open()
		steps(poll)
		check(poll.Files().Save(dir))
		gone := httptest.NewServer(nil)
		gone.Close()
		network := &addressbook.Network{Nodes: map[election.Party]addressbook.Address{}}
		for _, role := range election.Roles {
			for i := range poll.Cards(role) {
				network.Nodes[election.Party{Role: role, Index: i}] = addressbook.Address{Peer: gone.Listener.Addr().String(), Public: gone.URL}
			}
		}
		o := newOffice(t, must(identity.New(poll.Election, network, poll.Key(election.Registrar, 0), election.Registrar)))
		must(o.Import(list(numbered(0, 3)), importing.ImportOptions{}))
		must(o.Import(list(numbered(0, 1)+"m1,Member One,\n"+numbered(2, 5)), importing.ImportOptions{}))
		wantError(t, registrar.Erase(t.Context(), o.dir, o.keys, o.id, nil, agree), "in use")
		check(o.Close())
		return o, record.OpenFolder(poll.Election, dir)
	}
	running, unfinished := closing(1<<36, func(*electiontest.Poll) {})
	over, final := closing(2, func(p *electiontest.Poll) {
		p.Close()
		p.Finish()
	})
	// A poll may have been extended, and an outage holds it open, so a closing time that has passed shows nothing.
	for _, o := range []*office{running, over} {
		wantError(t, registrar.Erase(t.Context(), o.dir, o.keys, o.id, nil, agree), "no result can be seen")
	}
	wantError(t, registrar.Erase(t.Context(), running.dir, running.keys, running.id, unfinished, agree), "no result yet")
	wantError(t, registrar.Erase(t.Context(), running.dir, running.keys, over.id, final, agree), "another election")
	wantError(t, registrar.Erase(t.Context(), over.dir, over.keys, over.id, final, func() error { return errors.New("not yet") }), "not yet")

	twin := &office{t: t}
	twin.use(must(registrar.Open(t.TempDir(), over.keys, over.id)))
	defer twin.Close()
	locator, _ := twin.Locator()
	// A second name for the file shows what becomes of its bytes.
	link := filepath.Join(t.TempDir(), "members")
	check(os.Link(filepath.Join(over.dir, "members.db"), link))
	for range 2 {
		check(registrar.Erase(t.Context(), over.dir, over.keys, over.id, final, agree))
	}
	for _, path := range append(must(filepath.Glob(filepath.Join(over.dir, "*"))), link) {
		if filepath.Base(path) != "erased" && strings.Trim(read(path), "\x00") != "" {
			t.Errorf("%s holds %q", path, read(path))
		}
	}
	// A copy that still runs writes nothing more.
	_, err := twin.Import(list(numbered(0, 6)), importing.ImportOptions{})
	wantError(t, err, "erased")
	for _, path := range append(must(filepath.Glob(filepath.Join(locator.Place.Folder, "*", "*"))), must(filepath.Glob(filepath.Join(over.keys, "*")))...) {
		if text := read(path); len(text) > 100 {
			t.Errorf("%s is left, with %d bytes", path, len(text))
		}
	}
	if _, err := registrar.Open(over.dir, over.keys, over.id); !errors.Is(err, registrar.ErrErased) {
		t.Errorf("opening it again: %v", err)
	}
}
