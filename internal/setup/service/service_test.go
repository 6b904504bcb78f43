package service

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/server/partykey"
	"hustings/internal/setup"
	"hustings/internal/setup/join"
	"hustings/internal/testkit/clustertest"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/util/durable"
)

// machine is a folder in which a replica has joined, and a system whose programs only note their calls.
type machine struct {
	*testing.T
	Systemd
	key   *partykey.Key
	calls []string
	// failAt is the number of the call that fails, from 1.
	failAt int
}

func newMachine(t *testing.T, change func(*join.Steps)) *machine {
	t.Chdir(t.TempDir())
	m := &machine{T: t, key: partykey.Generate("North")}
	m.Systemd = Systemd{state: t.TempDir(), config: t.TempDir(), run: func(_ context.Context, name string, args ...string) error {
		m.calls = append(m.calls, name+" "+strings.Join(args, " "))
		if _, err := partykey.Load("keys"); err == nil && (args[0] == "enable" || args[0] == "restart") {
			t.Error("the service starts while the old key exists")
		}
		if len(m.calls) == m.failAt {
			return errors.New("failed")
		}
		return nil
	}}
	e := electiontest.New(t, electiontest.Config{Suite: election.Production}).Election
	m.check(errors.Join(m.key.Save("keys"), os.MkdirAll("data/raft", 0o700), os.WriteFile(setup.Files.Manifest, e.Bytes, 0o600)))
	for _, name := range []string{setup.Files.Network, "data/raft/1.wal", "cert.pem", "backup"} {
		m.check(os.WriteFile(name, []byte(name), 0o600))
	}
	progress, err := join.OpenProgress(".")
	m.check(err)
	progress.Steps = join.Steps{Role: election.Board, Election: e.ID, Done: true, Options: map[string]string{"tls-cert": "cert.pem", "listen": ":8443"}}
	change(&progress.Steps)
	m.check(errors.Join(progress.Save(), progress.Close()))
	return m
}

func (m *machine) check(err error) {
	m.Helper()
	if err != nil {
		m.Fatal(err)
	}
}

func (m *machine) install() error {
	_, err := m.Install(m.Context())
	return err
}

func (m *machine) read(path ...string) string {
	data, _ := os.ReadFile(filepath.Join(path...)) // A missing file is empty.
	return string(data)
}

func TestTheNodeMovesWholeWhicheverStepFailedFirst(t *testing.T) {
	for failAt := range 8 {
		m := newMachine(t, func(*join.Steps) {})
		m.failAt = failAt
		if (m.install() != nil) != (failAt > 0) {
			t.Fatalf("the failure of call %d in %q is not reported", failAt, m.calls)
		}
		m.check(m.install())
		home := filepath.Join(m.state, "board")
		moved, err := partykey.Load(filepath.Join(home, "keys"))
		m.check(err)
		if moved.Card() != m.key.Card() || m.read(home, "data/raft/1.wal") == "" || m.read(home, "cert.pem") == "" || m.read(home, "network.json") == "" {
			t.Error("the new folder lacks something")
		}
		if m.read("keys", partykey.KeyFile)+m.read("data/raft/1.wal")+m.read(home, "backup") != "" {
			t.Error("a copy of the key or the data is where it should not be")
		}
		if flags := m.read(m.config, "board.env"); flags != "OPTIONS=--listen=:8443 --tls-cert=cert.pem\n" || !slices.Contains(m.calls, "systemctl enable hustings@board") {
			t.Errorf("the flags are %q, after the calls %q", flags, m.calls)
		}
		if err := (&join.Config{Seats: []join.Seat{{Dir: "."}}}).Run(t.Context()); err == nil || !strings.Contains(err.Error(), "now a service") {
			t.Errorf("joining again gives %v", err)
		}
	}
}

func TestARefusalLeavesTheNodeWhereItWas(t *testing.T) {
	hold := func(dir string) func(*machine) {
		return func(m *machine) {
			lock, err := durable.Lock(dir)
			m.check(err)
			m.Cleanup(func() { m.check(lock.Close()) })
		}
	}
	for want, c := range map[string]struct {
		steps   func(*join.Steps)
		machine func(*machine)
	}{
		"has steps left":        {steps: func(s *join.Steps) { s.Done = false }},
		"runs no server":        {steps: func(s *join.Steps) { s.Role = election.Custodian }},
		"systemd would misread": {steps: func(s *join.Steps) { s.Options["listen"] = ":1 --accept-risk" }},
		"Stop 'hustings join'":  {machine: hold(join.Folder)},
		"data is in use":        {machine: hold(join.DataFolder)},
		"holds another node":    {machine: func(m *machine) { m.check(partykey.Generate("North").Save(filepath.Join(m.state, "board", "keys"))) }},
	} {
		m := newMachine(t, func(s *join.Steps) {
			if c.steps != nil {
				c.steps(s)
			}
		})
		if c.machine != nil {
			c.machine(m)
		}
		if err := m.install(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
		if m.read("keys", partykey.KeyFile) == "" || m.read("data/raft/1.wal") == "" || strings.Contains(m.read(join.Folder, "progress.json"), "service") {
			t.Errorf("%s: the node has been touched", want)
		}
	}
}

func TestAFrontIsInstalled(t *testing.T) {
	m := newMachine(t, func(*join.Steps) {})
	if _, err := m.InstallFront(t.Context(), nil); err == nil {
		t.Error("a party's own folder was taken for a front's")
	}
	t.Chdir(t.TempDir())
	issuer := clustertest.New(t, electiontest.Config{Suite: election.Production}).Identity(election.Party{Role: election.Issuer})
	m.check(errors.Join(issuer.AddFront("a", setup.Files), os.WriteFile("cert.pem", []byte("chain"), 0o600)))
	unit, err := m.InstallFront(t.Context(), map[string]string{"tls-cert": "cert.pem"})
	m.check(err)
	t.Chdir(unit.Home)
	_, err = setup.Files.LoadFront()
	if err != nil || unit.Name != "hustings@front" || m.read("cert.pem") != "chain" || m.read(m.config, "front.env") != "OPTIONS=--tls-cert=cert.pem\n" {
		t.Errorf("%s: %v, after %q", unit, err, m.calls)
	}
}

func TestAServiceUndoesNoMove(t *testing.T) {
	m := newMachine(t, func(s *join.Steps) {
		s.Options = map[string]string{"public": "https://old.example", "peer": "old.example:1"}
	})
	m.check(m.install())
	if flags := m.read(m.config, "board.env"); strings.Contains(flags, "old.example") {
		t.Errorf("the flags are %q", flags)
	}
}

func TestAFolderWhoseOnlyNodeHasMovedSaysSo(t *testing.T) {
	m := newMachine(t, func(*join.Steps) {})
	c := clustertest.New(t, electiontest.Config{Suite: election.Production})
	m.check(errors.Join(os.RemoveAll("keys"), c.Key(election.Board, 0).Save("keys")))
	m.check(errors.Join(os.WriteFile(setup.Files.Manifest, c.Bytes, 0o600), os.WriteFile(setup.Files.Network, c.Network.Bytes(), 0o600)))
	m.check(os.WriteFile("keys/"+c.ID.String()+".superseded", []byte(`{"version":1,"moved":1}`), 0o600))
	if err := m.install(); !errors.Is(err, ErrNoNode) || !strings.Contains(err.Error(), "has moved") {
		t.Errorf("got %v", err)
	}
}

// A renewal replaces the link in live, as certbot does.
func TestAServiceFollowsALinkToItsCertificate(t *testing.T) {
	live := t.TempDir()
	for name, target := range map[string]string{"link": filepath.Join(live, "cert.pem"), "link/cert.pem": live} {
		m := newMachine(t, func(s *join.Steps) { s.Options = map[string]string{"tls-cert": name} })
		m.check(errors.Join(os.RemoveAll(live), os.Mkdir(live, 0o700), os.WriteFile(filepath.Join(live, "1.pem"), nil, 0o600)))
		m.check(errors.Join(os.Symlink("1.pem", filepath.Join(live, "cert.pem")), os.Symlink(target, "link"), m.install()))
		if flags := m.read(m.config, "board.env"); flags != "OPTIONS=--tls-cert="+filepath.Join(live, "cert.pem")+"\n" {
			t.Errorf("the flags are %q", flags)
		}
	}
}

func TestAServiceGetsTheNewerCopyOfItsCertificate(t *testing.T) {
	m := newMachine(t, func(*join.Steps) {})
	m.check(m.install())
	served := filepath.Join(m.state, "board", "cert.pem")
	for i, renewed := range []string{"cert.pem", served} {
		later := time.Now().Add(time.Duration(i+1) * time.Hour)
		m.check(errors.Join(os.WriteFile(renewed, []byte("new "+renewed), 0o600), os.Chtimes(renewed, later, later), m.install()))
		if got := m.read(served); got != "new "+renewed {
			t.Errorf("after %s is renewed, the service has %q", renewed, got)
		}
	}
}
