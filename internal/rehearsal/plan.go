package rehearsal

import (
	"cmp"
	"crypto/rand"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"hustings/internal/crypto/group"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/rehearsal/workload"
	"hustings/internal/server/node"
	"hustings/internal/server/partykey"
	"hustings/internal/transport/addressbook"
	"hustings/internal/util/durable"
	"hustings/web"
)

const planVersion = 1

// The files of a plan's folder. It also holds the manifest.
const (
	planFile        = "plan.json"
	workloadFile    = "workload.json"
	networkFile     = "network.json"
	certificateFile = "tls.pem"
	keysFolder      = "keys"
)

// Settings is what a rehearsal needs to know beside its workload. A zero
// duration or quorum gets a default that suits the workload and the cluster.
type Settings struct {
	Suite      string `json:"suite"`
	Registrars int    `json:"registrars"`
	// Quorum is the number of replicas that must sign a receipt.
	Quorum int `json:"quorum"`
	// BoardQuorum is the manifest's.
	BoardQuorum string `json:"board_quorum,omitempty"`
	// MixerDeadline is how long a silent mixer keeps its turn.
	MixerDeadline time.Duration `json:"mixer_deadline_ns"`
	// Patience is how long the log may stand still, with no fault to blame, before the run fails.
	Patience time.Duration `json:"patience_ns"`
	// FreshTLS has every server that voters use serve HTTPS, and gives each voter connections of their own.
	FreshTLS bool `json:"fresh_tls"`
	// Downloads is the number of readers who download the log over and over.
	Downloads int `json:"downloads"`
	// NewDevices is the share of voters who start at the link in their letter.
	NewDevices float64 `json:"new_devices"`
	// PageElsewhere leaves out the request for the page itself, as if a content network answered it.
	PageElsewhere bool `json:"page_elsewhere,omitempty"`
	// ReadRate, if set, is given to the issuers and their fronts as --read-rate.
	ReadRate uint16 `json:"read_rate,omitempty"`
	// Balancer is the text of HAProxy's settings, if the cluster has balancers.
	Balancer string `json:"balancer,omitempty"`
	// Edit, if set, may change the manifest before it is fixed.
	Edit func(*election.Manifest) `json:"-"`
}

// DefaultSettings are those of a rehearsal that is told nothing else.
var DefaultSettings = Settings{Suite: election.Production, Registrars: 2, NewDevices: 0.01}

// Plan is everything that the machines of one rehearsal share. Its folder holds
// every party's key, so it must never serve a real election.
type Plan struct {
	Version int `json:"version"`
	Settings
	Machines Machines `json:"machines"`
	// Listeners has the addresses of the fronts, their balancers and their parties, by name.
	Listeners map[string]Listeners `json:"listeners,omitempty"`
	// Coordinator is the address of the server of events, and Token is its password.
	Coordinator string `json:"conductor"`
	Token       string `json:"token"`

	dir      string
	workload *workload.Workload
	election *election.Election
	network  *addressbook.Network
	// tls trusts the rehearsal's certificate. It is nil without FreshTLS.
	tls *tls.Config
}

// Prepare makes a new election's keys, manifest and address book in the folder
// dir. nextPort gives each listener its port.
func Prepare(dir string, w *workload.Workload, machines Machines, s Settings, nextPort func() (int, error)) (*Plan, error) {
	if err := w.Fits(machines.Counts()); err != nil {
		return nil, err
	} else if w.UnderCharter() {
		return nil, errors.New("a workload with elections or rounds needs a charter")
	}
	if (s.Balancer != "") != (machines.Counts()[workload.Balancer] > 0) {
		return nil, errors.New("balancers need --balancer, and that needs fronts; across machines, it also needs hosts with the part balancer")
	}
	if s.Patience < 0 || s.Downloads < 0 {
		return nil, errors.New("the patience and the number of downloads cannot be negative")
	}
	if !(s.NewDevices >= 0 && s.NewDevices <= 1) {
		return nil, errors.New("the share of new devices must be from 0 to 1")
	}
	// A mixer on two busy cores needs well under a millisecond for each element.
	var ballot election.Manifest
	ballot.ClassList, ballot.Contests = ballotOf(w)
	longest, err := ballot.LongestCiphertext()
	if err != nil {
		return nil, err
	}
	work := time.Duration(w.Voters()*(longest/group.ElementSize-1)) * time.Millisecond
	s.MixerDeadline = cmp.Or(s.MixerDeadline, time.Minute+work)
	// The log also stands still while the roll is made and passed round.
	roll := time.Duration(w.Members) * 10 * time.Microsecond
	s.Patience = cmp.Or(s.Patience, 5*time.Minute+work/10+roll)
	s.Quorum = cmp.Or(s.Quorum, election.Majority(machines.Counts()[election.Board]))

	p := &Plan{Version: planVersion, Settings: s, Machines: machines, Token: rand.Text(), dir: dir, workload: w}
	keys := map[election.Party]*partykey.Key{}
	if err := p.place(nextPort); err != nil {
		return nil, err
	}
	m := p.manifest(keys)
	if err := p.addPageHosts(&m, nextPort); err != nil {
		return nil, err
	}
	for who, key := range keys {
		p.network.Sign(who, key.Signing())
	}
	if err := p.seal(m); err != nil { // A refusal leaves no folder behind.
		return nil, err
	}
	if err := MakeEmptyFolder(dir); err != nil {
		return nil, err
	}
	if err := p.addPictures(&m); err != nil {
		return nil, err
	}
	if err := p.seal(m); err != nil {
		return nil, err
	}
	for who, key := range keys {
		if err := key.Save(p.keyDir(who)); err != nil {
			return nil, err
		}
	}
	if s.FreshTLS {
		if err := WriteCertificate(p.path(certificateFile), machines); err != nil {
			return nil, err
		}
	}
	return p, errors.Join(p.loadCertificate(), p.save(), p.addFronts())
}

// seal makes the election, and checks the address book against it.
func (p *Plan) seal(m election.Manifest) (err error) {
	if p.election, err = election.New(m); err != nil {
		return err
	}
	return p.network.Verify(p.election)
}

// PortsFrom gives Prepare one port after another.
func PortsFrom(port int) func() (int, error) {
	return func() (int, error) {
		if port < 1 || port > math.MaxUint16 {
			return 0, fmt.Errorf("there is no port %d", port)
		}
		port++
		return port - 1, nil
	}
}

// manifest describes the workload's election, and puts each party's new key in keys.
func (p *Plan) manifest(keys map[election.Party]*partykey.Key) election.Manifest {
	cards := func(role election.Role, n int) (cards []election.Card) {
		for i := range min(n, election.MaxParties+1) {
			who := election.Party{Role: role, Index: i}
			keys[who] = partykey.Generate(who.String())
			cards = append(cards, keys[who].Card())
		}
		return cards
	}
	counts, now := p.Machines.Counts(), time.Now()
	m := election.Manifest{
		Suite: p.Suite, Title: "Rehearsal", Language: "en", Page: web.Hash(),
		Opens: now.Add(-time.Hour).Unix(), Closes: now.AddDate(1, 0, 0).Unix(), ClosesByHand: true,
		GraceSeconds: int64(p.workload.Grace() / time.Second), MixerDeadlineSeconds: int64(p.MixerDeadline / time.Second),
		BoardQuorum: p.BoardQuorum, ReceiptQuorum: p.Quorum, IssuerThreshold: election.Majority(counts[election.Issuer]),
		Officer:    cards(election.Officer, 1)[0],
		Registrars: cards(election.Registrar, p.Registrars),
		Replicas:   cards(election.Board, counts[election.Board]),
		Issuers:    cards(election.Issuer, counts[election.Issuer]),
		Intakes:    cards(election.Intake, counts[election.Intake]),
		Mixers:     cards(election.Mixer, counts[election.Mixer]),
	}
	m.Version = election.Version
	m.TimeZone = "UTC"
	if p.workload.TakesPaper() {
		m.ReturnAddress = "The rehearsal"
	}
	if p.workload.Members > m.MaxSlots() {
		m.MemberLimit = p.workload.Members
	}
	if p.workload.ByClock() {
		m.Closes = now.Unix()
		m.ClosesByHand = false // The coordinator extends it.
	}
	_, _ = rand.Read(m.Salt[:]) // It never fails.
	m.ClassList, m.Contests = ballotOf(p.workload)
	if p.Edit != nil {
		p.Edit(&m)
	}
	if m.Rules().IntakeAddresses {
		m.IntakeAddresses = p.network.URLs(&election.Election{Manifest: m}, election.Intake)
	}
	return m
}

// ballotOf lists a workload's classes and contests as a manifest does.
func ballotOf(w *workload.Workload) (specs []election.ClassSpec, listed []election.Contest) {
	classes, contests := w.Ballot()
	roll, place := w.Roll(), map[string]int{}
	for i, c := range classes {
		// A box that is too small holds only classes that are.
		specs = append(specs, election.ClassSpec{ID: c.ID, Title: c.ID, Weight: c.Votes(), OpenVotes: roll.Members(i) < election.MinBoxMembers})
		place[c.ID] = i
	}
	for _, c := range contests {
		contest := election.Contest{ID: c.ID, Rule: c.Rule, Title: c.ID}
		contest.Classes = slices.Compact(slices.SortedFunc(slices.Values(c.Classes), func(a, b string) int { return place[a] - place[b] }))
		if w.Constituencies != nil && c.Classes != nil {
			contest.Constituency = c.Classes[0]
		}
		if c.Rule != count.Motion {
			contest.Seats = c.Seats
			for i := range c.Candidates {
				contest.Candidates = append(contest.Candidates, election.Candidate{Name: fmt.Sprint("Candidate ", i+1)})
			}
		}
		listed = append(listed, contest)
	}
	return specs, listed
}

// place gives every listener an address.
func (p *Plan) place(nextPort func() (int, error)) (err error) {
	address := func(host string) string {
		port, failure := nextPort()
		err = cmp.Or(err, failure)
		return net.JoinHostPort(host, strconv.Itoa(port))
	}
	p.Coordinator = address(p.Machines.Generators()[0])
	p.network = &addressbook.Network{Version: addressbook.NetworkVersion, Nodes: map[election.Party]addressbook.Address{}}
	p.Listeners = map[string]Listeners{}
	for _, m := range p.Machines {
		for _, name := range m.Fronts {
			p.Listeners[name] = Listeners{Public: address(m.Host), Metrics: address(m.Host)}
		}
		for _, who := range m.Nodes {
			a := addressbook.Address{Public: p.scheme(who) + address(m.Host)}
			if node.HasData(who.Role) {
				a.Peer = address(m.Host)
			}
			p.network.Nodes[who] = a
			if slices.Contains(p.Machines.Counts().Fronted(), who) {
				p.Listeners[who.String()] = Listeners{Public: p.address(who), Metrics: address(m.Host)}
			}
		}
	}
	return err
}

func (p *Plan) save() error {
	return errors.Join(
		WriteJSON(p.path(planFile), p),
		WriteJSON(p.path(workloadFile), p.workload),
		durable.WriteFile(p.path(networkFile), p.network.Bytes(), 0o600),
		durable.WriteFile(p.path(record.ManifestFile), p.election.Bytes, 0o600))
}

// LoadPlan reads the folder that Prepare made.
func LoadPlan(dir string) (*Plan, error) {
	p := &Plan{dir: dir}
	data, err := durable.ReadFile(p.path(planFile), addressbook.MaxNetworkSize)
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(data, p); err != nil || p.Version != planVersion || p.Machines.Validate() != nil {
		return nil, fmt.Errorf("%s is not a plan of version %d", p.path(planFile), planVersion)
	}
	if p.workload, err = workload.Load(p.path(workloadFile)); err != nil {
		return nil, err
	}
	officer, err := p.identity(election.Party{Role: election.Officer})
	if err != nil {
		return nil, err
	}
	p.election = officer.Election
	p.network = officer.Network
	return p, errors.Join(p.loadCertificate(), p.workload.Fits(p.Machines.Counts()))
}

func (p *Plan) path(name string) string { return filepath.Join(p.dir, name) }

func (p *Plan) keyDir(who election.Party) string {
	return filepath.Join(p.dir, keysFolder, FolderName(who))
}

// FolderName has no colon, which Windows forbids.
func FolderName(who election.Party) string { return strings.Replace(who.String(), ":", "-", 1) }

// identity lets the coordinator act as a party.
func (p *Plan) identity(who election.Party) (*node.Identity, error) {
	return node.Files{
		Manifest: p.path(record.ManifestFile), Network: p.path(networkFile), KeyDir: p.keyDir(who), AllowInsecure: true,
	}.Load(who.Role)
}

func (p *Plan) servesTLS(who election.Party) bool {
	return p.FreshTLS && who.Role != election.Mixer
}

func (p *Plan) scheme(who election.Party) string {
	if p.servesTLS(who) {
		return "https://"
	}
	return "http://"
}

// WriteJSON stores one of a plan's files.
func WriteJSON(path string, v any) error {
	data, err := json.MarshalIndent(v, "", " ")
	if err != nil {
		return err
	}
	return durable.WriteFile(path, append(data, '\n'), 0o600)
}

// MakeEmptyFolder makes the folder of a plan.
func MakeEmptyFolder(dir string) error {
	if files, _ := os.ReadDir(dir); len(files) > 0 {
		return fmt.Errorf("%s is not empty: name a new folder, or delete this one", dir)
	}
	return os.MkdirAll(dir, 0o700)
}
