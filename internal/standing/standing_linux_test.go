package standing

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"hustings/internal/party/officer"
	"hustings/internal/protocol/charter"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/rehearsal/host"
	"hustings/internal/server/identity"
	"hustings/internal/server/node"
	"hustings/internal/server/partykey"
	"hustings/internal/server/sizing"
	"hustings/internal/setup"
	"hustings/internal/standing/caller"
	"hustings/internal/standing/daemon"
	"hustings/internal/standing/enrol"
	"hustings/internal/standing/founding"
	"hustings/internal/standing/groupapi"
	"hustings/internal/standing/ledger"
	"hustings/internal/transport/boardapi"
	"hustings/internal/util/journal"
	"hustings/internal/util/wait"
)

// A world is a charter of four groups. The first can run its real server, and a stand-in answers for its replica. No other answers.
type world struct {
	*testing.T
	officer *caller.Officer
	groups  []*ledger.Ledger
	status  atomic.Pointer[boardapi.Status]
	listing atomic.Pointer[groupapi.Listing]
	// sought says that the stand-in has been asked for its log.
	sought atomic.Bool
	// enrolments counts the starts of the registrar's process, and looks the statuses that the stand-in has given.
	enrolments, looks atomic.Int32
	// free is the room on the disk, as the server sees it.
	free atomic.Uint64
	// second is the second group's server, which answers only with a decision that has been stored here.
	second atomic.Pointer[charter.Decision]
}

func (w *world) check(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func newWorld(t *testing.T) *world {
	w, secretary := &world{T: t}, partykey.Generate("Secretary")
	w.listing.Store(new(groupapi.Listing))
	standIn := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		switch status := w.status.Load(); {
		case r.URL.Path == "/calls":
			_ = json.NewEncoder(out).Encode(w.listing.Load())
		case strings.HasSuffix(r.URL.Path, "/status") && status != nil:
			w.looks.Add(1)
			_ = json.NewEncoder(out).Encode(status)
		default:
			w.sought.CompareAndSwap(false, strings.HasSuffix(r.URL.Path, "/checkpoint"))
			out.WriteHeader(http.StatusBadGateway)
		}
	}))
	t.Cleanup(standIn.Close)
	second := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		if d := w.second.Load(); d != nil && strings.HasSuffix(r.URL.Path, "/decision") {
			_ = json.NewEncoder(out).Encode(d)
			return
		}
		out.WriteHeader(http.StatusBadGateway)
	}))
	t.Cleanup(second.Close)
	terms := charter.Terms{
		Version: charter.Version, Suite: election.TestSmall, Title: "Society", ReceiptQuorum: 2, IssuerThreshold: 1, MaxElections: 5,
		Offices: []charter.Office{{ID: "all", Title: "All", MaxMembers: 10, CallsAYear: 5}, {ID: "large", Title: "Large", MaxMembers: 1000, CallsAYear: 5}, {ID: "huge", Title: "Huge", MaxMembers: election.MaxMembers, CallsAYear: 5}},
		Groups: []charter.Group{
			{Name: "First", URL: standIn.URL, Peer: "127.0.0.1:1", Roles: []election.Role{election.Registrar, election.Board, election.Issuer, election.Mixer}},
			{Name: "Second", URL: second.URL, Peer: "127.0.0.1:5", Roles: []election.Role{election.Registrar, election.Board}},
			{Name: "Third", URL: "http://127.0.0.1:6", Peer: "127.0.0.1:7", Roles: []election.Role{election.Board}},
			{Name: "Last", URL: "http://127.0.0.1:3", BallotURL: "http://localhost:3", Peer: "127.0.0.1:4", Roles: []election.Role{election.Intake, election.Mixer}},
		},
	}
	keys := map[string]*partykey.Key{}
	for _, g := range terms.Groups {
		keys[g.Name] = partykey.Generate(g.Name)
	}
	c, err := founding.Seal(terms, secretary.Card(), func(group string, role election.Role) election.Card { return ledger.RoleKey(keys[group], role).Card() })
	w.check(err)
	for _, g := range c.Groups {
		dir, key := t.TempDir(), keys[g.Name]
		w.check(errors.Join(key.Save(setup.FilesIn(dir).KeyDir), ledger.Begin(t.Context(), dir, key, journal.Place{Folder: t.TempDir()}, filepath.Join(dir, "backup")), ledger.Adopt(t.Context(), dir, c)))
		l, err := ledger.Open(t.Context(), dir)
		w.check(err)
		_, list, err := l.NewJournal(t.Context(), "list")
		w.check(errors.Join(err, l.Change(t.Context(), func(*ledger.State) (*ledger.Fact, error) { return &ledger.Fact{List: &list}, nil })))
		w.groups = append(w.groups, l)
	}
	w.officer = &caller.Officer{Dir: t.TempDir(), Charter: c, Office: "all", Key: secretary, Appointment: c.Appoint("all", secretary.Card(), secretary.Signing())}
	return w
}

// accepted returns a call of a poll that is an hour long, whose acceptances the first group holds.
func (w *world) accepted(at time.Time) *charter.Called {
	m := w.officer.Charter.Sample()
	m.Closes = at.Add(time.Hour).Unix()
	called, err := w.officer.Sign(w.Context(), m, at)
	w.check(err)
	var decisions []charter.Decision
	for _, l := range w.groups {
		c, err := l.Take(w.Context(), called, election.Hash{}, at)
		w.check(err)
		decisions = append(decisions, l.Decision(c))
	}
	w.check(errors.Join(called.CheckAccepted(decisions), w.groups[0].Update(w.Context(), called.Name, func(c *ledger.Case) error { c.Acceptances = decisions; return nil })))
	return called
}

// identity returns that of a group's registrar.
func (w *world) identity(called *charter.Called, group int) *node.Identity {
	network, err := groupapi.Network(called, w.groups[0].State().Cases[called.Name].Acceptances)
	w.check(err)
	id, err := identity.New(called.Election, network, ledger.RoleKey(w.groups[group].Key, election.Registrar), election.Registrar)
	w.check(err)
	return id
}

// serve runs the first group's server, and returns its URL. Its nodes never start, and its registrar's process finds that it can make no roll.
func (w *world) serve() (url string) {
	port, reservation, err := host.Reserve()
	w.check(err)
	address := fmt.Sprint("127.0.0.1:", port)
	config := daemon.Config{Front: node.Front{Listen: address}, PeerListen: "127.0.0.1:0", Log: slog.New(slog.NewTextHandler(w.Output(), nil))}
	w.free.Store(1 << 40)
	config.Space = func(string) (float64, float64, error) { return float64(w.free.Load()), 1 << 40, nil }
	config.Command = func(name string, role election.Role) *exec.Cmd {
		if role == election.Issuer { // It leaves a file for as long as it runs.
			return exec.Command("sh", "-c", "touch $0; cat; rm $0", name+".runs")
		} else if role != election.Registrar {
			return &exec.Cmd{}
		}
		w.enrolments.Add(1)
		return exec.Command("sh", "-c", fmt.Sprint("echo the lists differ; exit ", daemon.BlockedStatus))
	}
	done := make(chan error, 1)
	go func() { done <- daemon.Run(w.Context(), w.groups[0], config) }()
	w.Cleanup(func() { w.check(errors.Join(<-done, reservation.Close())) })
	return "http://" + address
}

func (w *world) await(what string, done func() bool) {
	w.Helper()
	ctx, cancel := context.WithTimeout(w.Context(), 5*time.Minute)
	defer cancel()
	for !done() {
		if !wait.Sleep(ctx, 10*time.Millisecond) {
			w.Fatalf("%s never came", what)
		}
	}
}

func TestAnElectionIsCalledOnceByCommandsThatOverlap(t *testing.T) {
	w := newWorld(t)
	draft, err := officer.ParseDraft("election.toml", fmt.Appendf(nil, "version = 6\ntitle = 'Motion'\nopens = 2020-01-01T09:00:00Z\ncloses = %s\n"+
		"[[contest]]\nid = 'motion'\nrule = 'motion'\ntitle = 'That we meet in May'\n", time.Now().Add(time.Hour).UTC().Format(time.RFC3339)))
	w.check(err)
	var quick *charter.Called
	slow, err := w.officer.Prepare(t.Context(), draft, election.Hash{1}, func(*charter.Called) (err error) {
		quick, err = w.officer.Prepare(t.Context(), draft, election.Hash{1}, func(*charter.Called) error { return nil })
		w.listing.Store(&groupapi.Listing{Calls: []groupapi.Summary{{Charter: w.officer.Charter.ID, Office: "all", Serial: 1}}})
		return err
	})
	w.check(err)
	if slow.ID != quick.ID {
		t.Errorf("one election file has become the calls %s and %s", quick.Name, slow.Name)
	}
}

func TestAnOldCopyOfAFolderLosesWhatHasBeenErased(t *testing.T) {
	w := newWorld(t)
	l, name := w.groups[0], w.accepted(time.Now()).Name
	w.check(l.Update(t.Context(), name, func(c *ledger.Case) error {
		c.CallOff("Over", time.Now())
		c.Cleared, c.Erased = true, true
		return nil
	}))
	for _, role := range []election.Role{election.Registrar, election.Mixer} {
		w.check(partykey.Generate("Old").Save(setup.FilesIn(daemon.Folder(l.Dir, name, role)).KeyDir))
	}
	w.serve()
	w.await("the erasure", func() bool {
		_, err := os.Stat(filepath.Join(l.Dir, ledger.ElectionsFolder, name))
		return errors.Is(err, fs.ErrNotExist)
	})
}

func TestOnlyItsRegistrarGetsASlotFile(t *testing.T) {
	w := newWorld(t)
	called := w.accepted(time.Now())
	url := w.serve()
	w.await("the registrar's process", func() bool { return w.enrolments.Load() > 0 })
	w.check(os.WriteFile(enrol.SlotsFile(daemon.Folder(w.groups[0].Dir, called.Name, election.Registrar), 1), []byte("sealed slots"), 0o600))
	channel, err := w.identity(called, 1).Channel(election.Party{Role: election.Registrar})
	w.check(err)
	gets := func(method string, body []byte) bool {
		request, err := http.NewRequestWithContext(t.Context(), method, url+"/calls/"+called.Name+"/slots/1", strings.NewReader(string(body)))
		w.check(err)
		answer, err := http.DefaultClient.Do(request)
		w.check(err)
		w.check(answer.Body.Close())
		return answer.StatusCode == http.StatusOK
	}
	own := channel.Seal(nil, nil, nil)
	if gets(http.MethodGet, nil) || gets(http.MethodPost, make([]byte, len(own))) {
		t.Error("a stranger gets a copy that no erasure can reach")
	}
	if !gets(http.MethodPost, own) {
		t.Error("the second registrar does not get it")
	}
}

func TestAPollThatIsOpenOrCountedCannotBeAbandoned(t *testing.T) {
	w, now := newWorld(t), time.Now()
	name := w.accepted(now.Add(-2 * time.Hour)).Name
	for _, s := range []election.Summary{{Phase: election.Voting, Deadline: now.Unix() + 1}, {Phase: election.Final}, {Phase: election.Voting, Deadline: now.Unix() - 1}} {
		w.status.Store(&boardapi.Status{Replica: election.Party{Role: election.Board}, Summary: s, Joined: true})
		err := daemon.Abandon(t.Context(), w.groups[0], name, "It is stuck", now)
		if stuck := s.Deadline == now.Unix()-1; stuck != (err == nil) || stuck != (w.groups[0].State().Cases[name].Ended != 0) {
			t.Errorf("in the phase %s, with the closing time %+d s: %v", s.Phase, s.Deadline-now.Unix(), err)
		}
	}
}

// Replicas stop soon after the result, so one that has missed it never catches up.
func TestAReplicaThatLagsDoesNotHideTheResult(t *testing.T) {
	w := newWorld(t)
	w.check(w.groups[0].Update(t.Context(), w.accepted(time.Now()).Name, func(c *ledger.Case) error { c.Phase = election.Voting; return nil }))
	w.status.Store(&boardapi.Status{Replica: election.Party{Role: election.Board}, Summary: election.Summary{Phase: election.Mixing}, Joined: true})
	w.serve()
	w.await("a search for the result", w.sought.Load)
}

// A registrar whose book comes back empty makes its roll again, from a list that may have changed since the poll opened.
func TestABlockedRegistrarDoesNotEndAPollThatMayBeOpen(t *testing.T) {
	w := newWorld(t)
	name := w.accepted(time.Now()).Name
	w.status.Store(&boardapi.Status{Replica: election.Party{Role: election.Board}, Summary: election.Summary{Phase: election.Setup}, Joined: true})
	w.serve()
	ended := func() bool { return w.groups[0].State().Cases[name].Verdict == charter.Refused }
	w.await("a second try", func() bool { return w.enrolments.Load() > 1 || ended() })
	if ended() {
		t.Error("the group stops its replica for good on the word of one replica in three")
	}
}

func TestKeptRecordsAreNoRoomForACall(t *testing.T) {
	w := newWorld(t)
	l, o, m := w.groups[0], *w.officer, w.officer.Charter.Sample()
	o.Office, o.Appointment = "huge", o.Charter.Appoint("huge", o.Key.Card(), o.Key.Signing())
	m.Closes = time.Now().Add(time.Hour).Unix()
	for i := range 50 {
		contest := election.Contest{ID: fmt.Sprint("c", i), Title: fmt.Sprint("Contest ", i), Rule: count.ScottishSTV, Seats: 1}
		for j := range 100 {
			contest.Candidates = append(contest.Candidates, election.Candidate{Name: fmt.Sprint("Person ", j)})
		}
		m.Contests = append(m.Contests, contest)
	}
	called, err := o.Sign(t.Context(), m, time.Now())
	w.check(err)
	_, group := l.Group(o.Charter)
	if sizing.CheckDisk(&called.Election.Manifest, l.Dir, group.Roles...) == nil {
		t.Skip("this disk holds the largest election")
	}
	for i := range 100 {
		sparse := filepath.Join(l.Dir, "records", fmt.Sprint(i))
		w.check(errors.Join(os.MkdirAll(filepath.Dir(sparse), 0o700), os.WriteFile(sparse, nil, 0o600), os.Truncate(sparse, 1<<40)))
	}
	c, err := l.Take(t.Context(), called, election.Hash{}, time.Now())
	w.check(err)
	if !strings.Contains(c.Reason, "disk") {
		t.Errorf("a call that does not fit is %s. %s", c.Verdict, c.Reason)
	}
}

func TestARefusalThatNobodyHearsIsReported(t *testing.T) {
	w := newWorld(t)
	name := w.accepted(time.Now()).Name
	l, early := w.groups[0], time.Unix(0, 0).Add(-time.Hour)
	ctx, giveUp := context.WithCancel(t.Context())
	done := make(chan error, 1)
	go func() { done <- daemon.Refuse(ctx, l, name, "Not this year", early) }()
	w.await("the refusal", func() bool { return l.State().Cases[name].Verdict == charter.Refused })
	giveUp()
	if err := <-done; err == nil {
		t.Error("the operator is not told that the poll could still open")
	}
}

// The other two replicas could open the poll without having heard, and it would then need this group's mixer.
func TestAMixerKeepsItsSecretUntilMostReplicasHaveRefused(t *testing.T) {
	w := newWorld(t)
	name := w.accepted(time.Now()).Name
	l, early := w.groups[0], time.Unix(0, 0).Add(-time.Hour)
	w.status.Store(&boardapi.Status{Replica: election.Party{Role: election.Board}, Summary: election.Summary{Phase: election.Approved}, Joined: true})
	w.serve()
	keys := setup.FilesIn(daemon.Folder(l.Dir, name, election.Mixer)).KeyDir
	hasSecret := func() bool { _, err := partykey.Load(keys); return err == nil }
	w.await("the mixer's secret", hasSecret)
	w.check(l.Refuse(t.Context(), name, "Not this year", early))
	ended, looks := func() bool { return l.State().Cases[name].Ended != 0 }, w.looks.Load()
	w.await("two more looks at the replicas", func() bool { return w.looks.Load() > looks+2 || ended() })
	if ended() || !hasSecret() {
		t.Fatal("the group gives up a poll that two of three replicas can still open")
	}
	w.check(w.groups[1].Refuse(t.Context(), name, "Nor do we agree", early))
	w.second.Store(new(w.groups[1].Decision(w.groups[1].State().Cases[name])))
	w.await("the secret's destruction", func() bool { return l.State().Cases[name].Cleared && !hasSecret() })
}

func TestAnElectionThatOutgrowsItsAllowanceIsStoppedWhileAnotherNeedsTheRoom(t *testing.T) {
	w := newWorld(t)
	l, greedy := w.groups[0], w.accepted(time.Now()).Name
	w.officer.Office, w.officer.Appointment = "large", w.officer.Charter.Appoint("large", w.officer.Key.Card(), w.officer.Key.Signing())
	large := w.accepted(time.Now()).Name
	runs := func(name string) bool { _, err := os.Stat(filepath.Join(l.Dir, name+".runs")); return err == nil }
	w.serve()
	w.await("both elections' processes", func() bool { return runs(greedy) && runs(large) })
	sparse := filepath.Join(l.Dir, ledger.ElectionsFolder, greedy, "hoard")
	w.check(errors.Join(os.WriteFile(sparse, nil, 0o600), os.Truncate(sparse, 1<<30)))
	w.free.Store(300 << 20)
	w.await("the stop", func() bool { return !runs(greedy) })
	if !runs(large) {
		t.Error("an election is stopped for another's greed")
	}
	w.free.Store(1 << 40)
	w.await("its next start", func() bool { return runs(greedy) })
}

func TestAnOldCopyOfAClubBringsNoRevokedLinkBack(t *testing.T) {
	w := newWorld(t)
	l, path := w.groups[0], filepath.Join(t.TempDir(), "people")
	for _, version := range []string{"Ann and Bo", "Ann"} {
		w.check(errors.Join(os.WriteFile(path, []byte(version), 0o600), l.StorePeople(t.Context(), path)))
	}
	for found, want := range map[string]string{"Ann and Bo": "Ann", "Ann and Cy": "Ann and Cy"} {
		w.check(errors.Join(os.WriteFile(path, []byte(found), 0o600), l.RecallPeople(path)))
		if got, err := os.ReadFile(path); err != nil || string(got) != want {
			t.Errorf("a folder with %q starts with %q: %v", found, got, err)
		}
	}
}
