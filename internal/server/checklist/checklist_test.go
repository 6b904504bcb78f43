package checklist

import (
	"crypto/tls"
	"encoding/json"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
	"unicode"

	"hustings/internal/protocol/election"
	"hustings/internal/server/identity"
	"hustings/internal/server/node"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/remote"
)

func first(role election.Role) election.Party { return election.Party{Role: role} }

func rowOf(l *List, p election.Party) Row {
	return l.Rows[slices.IndexFunc(l.Rows, func(row Row) bool { return row.Party == p })]
}

func TestEachPartysNextStep(t *testing.T) {
	e := electiontest.New(t, electiontest.Config{Suite: election.TestSmall}).Election
	running, sent := Probe{Running: true}, []election.Delivery{{Number: 1, Sent: 2}}
	for _, c := range []struct {
		role   election.Role
		status boardapi.Status
		probe  Probe
		owes   string
		state  State
		next   Step
	}{
		{role: election.Board, state: Down, next: StartNode},
		{role: election.Issuer, probe: Probe{Answer: BadCertificate}, state: Down, next: FixCertificate},
		{role: election.Intake, probe: running, state: Preparing, next: KeepRunning},
		{role: election.Officer, owes: "start", state: Preparing, next: StartElection},
		{election.Mixer, in(election.Setup), running, "post its key", Preparing, PostKeys},
		{election.Mixer, in(election.Setup), running, "show its backup", Preparing, ShowBackup},
		{election.Mixer, in(election.Setup), Probe{}, "show its backup", Down, StartNode},
		{election.Registrar, in(election.Setup), Probe{}, "publish", Preparing, PublishRoll},
		{election.Registrar, in(election.Voting), Probe{}, "", Preparing, SendCodes},
		{election.Registrar, in(election.Voting, sent...), Probe{}, "", Ready, ""},
		{election.Officer, in(election.Setup), Probe{}, "", Preparing, Approve},
		{election.Mixer, in(election.Voting), running, "", Ready, KeepRunning},
		{election.Mixer, in(election.Mixing), running, "", Counting, KeepRunning},
		{election.Issuer, in(election.Mixing), Probe{}, "", Finished, ""},
		{election.Mixer, in(election.Final), Probe{}, "", Finished, EraseKey},
	} {
		p := first(c.role)
		f := Facts{Election: e, Status: c.status, Probes: map[election.Party]Probe{p: c.probe}}
		if c.owes != "" {
			f.Missing = []election.Owed{{Party: p, What: c.owes}}
		}
		if row := rowOf(f.List(), p); row.State != c.state || row.Next != c.next || c.next != "" && stepTexts[c.next] == "" {
			t.Errorf("%s in phase %v is %s before %q, want %s before %q", p, c.status.Phase, row.State, row.Next, c.state, c.next)
		}
	}
}

func in(phase election.Phase, codes ...election.Delivery) (s boardapi.Status) {
	s.Phase = phase
	s.Codes = append(codes, election.Delivery{})
	s.Mixers = make([]boardapi.MixerStatus, 1)
	return s
}

func TestTheWrongClockAndTheEndingCertificateAreNamed(t *testing.T) {
	f := Facts{Election: electiontest.New(t, electiontest.Config{Suite: election.TestSmall}).Election, Probes: map[election.Party]Probe{
		// The replica's own clock is a minute fast, so the others seem behind.
		first(election.Board):  {HasClock: true},
		first(election.Issuer): {HasClock: true, Offset: -time.Minute, Answer: GoodCertificate, Expires: time.Unix(999, 0)},
		first(election.Intake): {HasClock: true, Offset: -time.Minute, Answer: GoodCertificate, Expires: time.Unix(1001, 0)},
	}}
	f.Status.Deadline = 1000
	list := f.List()
	board, issuer, intake := rowOf(list, first(election.Board)), rowOf(list, first(election.Issuer)), rowOf(list, first(election.Intake))
	if *board.ClockMS != 60_000 || *issuer.ClockMS != 0 || issuer.Address != Expiring || intake.Address != GoodCertificate || strings.Count(list.String(), "+60 s") != 1 {
		t.Errorf("the list is:\n%s", list)
	}
}

func TestProbes(t *testing.T) {
	const ahead = time.Hour
	id := &node.Identity{Election: electiontest.New(t, electiontest.Config{}).Election}
	mux := http.NewServeMux()
	mux.HandleFunc("/node/healthz", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(node.ClockHeader, strconv.FormatInt(time.Now().Add(ahead).UnixMilli(), 10))
		w.Header().Set(identity.ElectionHeader, id.Election.Fingerprint())
		w.WriteHeader(http.StatusServiceUnavailable)
	})
	mux.HandleFunc("/parked/healthz", func(http.ResponseWriter, *http.Request) {})
	mux.Handle("/moved/healthz", http.RedirectHandler("/node/healthz", http.StatusFound))
	secure, plain := httptest.NewTLSServer(mux), httptest.NewServer(mux)
	defer secure.Close()
	defer plain.Close()
	trusting := freshClient(new(net.Dialer), (&tls.Dialer{Config: secure.Client().Transport.(*http.Transport).TLSClientConfig}).DialContext)

	good := ask(t.Context(), id, trusting, secure.URL+"/node")
	if !good.Running || good.Answer != GoodCertificate || !good.Expires.Equal(secure.Certificate().NotAfter) || (good.Offset-ahead).Abs() > probeEvery {
		t.Errorf("a good node gives %+v", good)
	}
	for url, want := range map[string]Answer{secure.URL + "/node": BadCertificate, plain.URL + "/node": PlainText, plain.URL + "/moved": Silent, plain.URL + "/parked": Silent, plain.URL: Silent} {
		if got := ask(t.Context(), id, freshClient(new(net.Dialer), nil), url); got.Answer != want || got.Running != (want == PlainText) || got.Running != (got.Problem == "") {
			t.Errorf("%s gives %+v, want %s", url, got, want)
		}
	}
}

func TestAReplicaBehindAFirewallIsDownWithTheReason(t *testing.T) {
	public := func() Probe { return Probe{Running: true, Answer: GoodCertificate} }
	peer := func() Probe { return Probe{Answer: Silent, Problem: "dial tcp private.example:7443"} }
	f := Facts{Election: electiontest.New(t, electiontest.Config{}).Election, Probes: map[election.Party]Probe{first(election.Board): askBoth(public, peer)}}
	if row := rowOf(f.List(), first(election.Board)); row.State != Down || !strings.Contains(row.Problem, "port is closed") || strings.Contains(row.Problem, "private") {
		t.Errorf("the row is %+v", row)
	}
}

// FuzzList shows that a replica's list cannot steer a terminal, or forge a line.
func FuzzList(f *testing.F) {
	f.Add([]byte(`{"phase":"setup","parties":[{"party":"board:1","name":"A\nmixer:1\t\u001b[2J","state":"x\ny","problem":"\r\n","clock_ms":-5000,"codes":{"sent":1}}]}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		var list List
		if json.Unmarshal(data, &list) != nil {
			return
		}
		lines := 1 + len(list.Rows)
		for _, row := range list.Rows {
			if row.Problem != "" {
				lines++
			}
		}
		if text := list.String(); strings.Count(text, "\n") != lines || strings.ContainsFunc(text, func(r rune) bool { return r != '\n' && unicode.IsControl(r) }) {
			t.Fatalf("the list is %q", text)
		}
	})
}

func TestANodeThatSaysThatItIsNotHealthyIsNotReady(t *testing.T) {
	t.Parallel()
	id := &node.Identity{Election: electiontest.New(t, electiontest.Config{}).Election}
	const lack = "this replica lacks the election's voting page"
	replica := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(identity.ElectionHeader, id.Election.Fingerprint())
		if r.URL.Path == "/lacking/healthz" {
			boardapi.WriteProblem(w, remote.Problemf(remote.Busy, lack))
		}
	}))
	defer replica.Close()
	for path, want := range map[string]Row{"/whole": {State: Ready}, "/lacking": {State: Preparing, Problem: lack}} {
		probe := func() Probe { return ask(t.Context(), id, replica.Client(), replica.URL+path) }
		f := Facts{Election: id.Election, Status: in(election.Voting), Probes: map[election.Party]Probe{first(election.Board): askBoth(probe, probe)}}
		if row := rowOf(f.List(), first(election.Board)); row.State != want.State || row.Problem != want.Problem || row.IsDown() {
			t.Errorf("%s: the row is %+v", path, row)
		}
	}
}
