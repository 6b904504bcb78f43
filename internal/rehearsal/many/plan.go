package many

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"hustings/internal/protocol/charter"
	"hustings/internal/protocol/election"
	"hustings/internal/rehearsal"
	"hustings/internal/rehearsal/workload"
	"hustings/internal/server/node"
	"hustings/internal/server/partykey"
	"hustings/internal/standing/founding"
	"hustings/internal/standing/groupapi"
	"hustings/internal/standing/ledger"
	"hustings/internal/util/durable"
)

const planVersion, maxPlanSize = 1, 1 << 20

// The files of a plan's folder, beside the charter.
const planFile, workloadFile, certificateFile, keysFolder = "plan.json", "workload.json", "tls.pem", "keys"

var secretary = election.Party{Role: election.Officer}

// A Plan is everything that the machines of one rehearsal share. Its folder holds every key.
type Plan struct {
	Version int `json:"version"`
	rehearsal.Settings
	Machines rehearsal.Machines `json:"machines"`
	// Coordinator is the address of the server of events, and Token is its password.
	Coordinator string `json:"coordinator"`
	Token       string `json:"token"`

	dir      string
	workload *workload.Workload
	// Each group of the charter is named after its one party.
	charter *charter.Charter
	keys    map[election.Party]*partykey.Key
}

// Prepare makes a charter and every group's key in the folder dir. nextPort gives each listener its port.
func Prepare(dir string, w *workload.Workload, machines rehearsal.Machines, s rehearsal.Settings, nextPort func() (int, error)) (*Plan, error) {
	counts := machines.Counts()
	hasExtras := slices.ContainsFunc(machines, func(m rehearsal.Machine) bool { return m.Nginx || m.Downloads || m.Fronts != nil })
	if hasExtras || s.Downloads != 0 || s.ReadRate > 0 {
		return nil, errors.New("a rehearsal under a charter has no fronts, balancers, nginx, downloads or --read-rate")
	}
	if !(s.NewDevices >= 0 && s.NewDevices <= 1) || s.Patience < 0 {
		return nil, errors.New("the share of new devices must be from 0 to 1, and the patience cannot be negative")
	}
	if err := w.Fits(counts); err != nil {
		return nil, err
	}
	p := &Plan{Version: planVersion, Settings: s, Machines: machines, Token: rand.Text(), dir: dir, workload: w, keys: map[election.Party]*partykey.Key{}}
	terms := charter.Terms{
		Version: charter.Version, Suite: s.Suite, Title: "Rehearsal", BoardQuorum: s.BoardQuorum, Offices: newList(w).offices(),
		ReceiptQuorum: cmp.Or(s.Quorum, election.Majority(counts[election.Board])), IssuerThreshold: election.Majority(counts[election.Issuer]),
	}
	terms.MaxElections = len(terms.Offices)
	var err error
	address := func(m rehearsal.Machine) string {
		port, failure := nextPort()
		err = cmp.Or(err, failure)
		return net.JoinHostPort(m.Host, strconv.Itoa(port))
	}
	p.Coordinator = address(p.coordinator())
	scheme, named := map[bool]string{false: "http://", true: "https://"}[p.servesTLS()], map[string]*partykey.Key{}
	for _, who := range p.groups() {
		m := p.machineOf(who)
		g := charter.Group{Name: who.String(), URL: scheme + address(m), Roles: []election.Role{who.Role}}
		if who.Role == election.Intake {
			g.BallotURL = g.URL
		} else if node.HasData(who.Role) {
			g.Peer = address(m)
		}
		p.keys[who] = partykey.Generate(g.Name)
		terms.Groups, named[g.Name] = append(terms.Groups, g), p.keys[who]
	}
	if err != nil {
		return nil, err
	}
	p.keys[secretary] = partykey.Generate("Secretary")
	p.charter, err = founding.Seal(terms, p.keys[secretary].Card(), func(group string, role election.Role) election.Card {
		return ledger.RoleKey(named[group], role).Card()
	})
	if err != nil {
		return nil, err
	}
	return p, p.save()
}

func (p *Plan) save() error {
	if err := rehearsal.MakeEmptyFolder(p.dir); err != nil {
		return err
	}
	errs := []error{
		rehearsal.WriteJSON(p.file(planFile), p), rehearsal.WriteJSON(p.file(workloadFile), p.workload),
		durable.WriteFile(p.file(charter.File), p.charter.Bytes, 0o600), rehearsal.WriteCertificate(p.file(certificateFile), p.Machines),
	}
	for who, key := range p.keys {
		errs = append(errs, key.Save(p.file(keysFolder, rehearsal.FolderName(who))))
	}
	return errors.Join(errs...)
}

// IsPlan reports whether a plan's folder is that of a rehearsal under a charter.
func IsPlan(dir string) bool { return groupapi.IsArchive(dir) }

// LoadPlan reads the folder that Prepare made.
func LoadPlan(dir string) (p *Plan, err error) {
	p = &Plan{keys: map[election.Party]*partykey.Key{}}
	if p.dir, err = filepath.Abs(dir); err != nil {
		return nil, err
	}
	data, err := durable.ReadFile(p.file(planFile), maxPlanSize)
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(data, p); err != nil || p.Version != planVersion || p.Machines.Validate() != nil {
		return nil, fmt.Errorf("%s is not a plan of version %d", p.file(planFile), planVersion)
	}
	if p.workload, err = workload.Load(p.file(workloadFile)); err != nil {
		return nil, err
	}
	if p.charter, err = groupapi.ReadCharter(p.file(charter.File), true); err != nil {
		return nil, err
	}
	for _, who := range append(p.groups(), secretary) {
		if p.keys[who], err = partykey.Load(p.file(keysFolder, rehearsal.FolderName(who))); err != nil {
			return nil, err
		}
	}
	return p, p.workload.Fits(p.Machines.Counts())
}

func (p *Plan) file(names ...string) string {
	return filepath.Join(append([]string{p.dir}, names...)...)
}

// groups lists them in the charter's order.
func (p *Plan) groups() []election.Party {
	return append(workload.Counts{election.Registrar: p.Registrars}.Nodes(), p.Machines.Counts().Nodes()...)
}

// coordinator returns the machine with the checker. It is also the officer's, and runs the registrars.
func (p *Plan) coordinator() rehearsal.Machine {
	return p.Machines[slices.IndexFunc(p.Machines, func(m rehearsal.Machine) bool { return m.Checker })]
}

func (p *Plan) machineOf(who election.Party) rehearsal.Machine {
	for _, m := range p.Machines {
		if slices.Contains(m.Nodes, who) {
			return m
		}
	}
	return p.coordinator()
}

// servesTLS is true off loopback, where a charter allows nothing else.
func (p *Plan) servesTLS() bool {
	return p.FreshTLS || slices.ContainsFunc(p.Machines, func(m rehearsal.Machine) bool { return !node.IsLoopback(m.Host) })
}

// trustCertificate makes this process, and those that it starts, trust the plan's certificate. It must come before any use of TLS.
func (p *Plan) trustCertificate() error {
	if !p.servesTLS() {
		return nil
	}
	return os.Setenv("SSL_CERT_FILE", p.file(certificateFile))
}
