// Package opendemo runs a small federation on this machine for a person to try: three groups' real servers under a
// charter, the officers' desk, and a mail server that prints some members' links.
package opendemo

import (
	"context"
	_ "embed" // for the first election
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"hustings/internal/party/officer"
	"hustings/internal/party/registrar/members"
	"hustings/internal/protocol/charter"
	"hustings/internal/protocol/election"
	"hustings/internal/rehearsal/host"
	"hustings/internal/rehearsal/many"
	"hustings/internal/server/partykey"
	"hustings/internal/setup"
	"hustings/internal/standing/caller"
	"hustings/internal/standing/desk"
	"hustings/internal/standing/founding"
	"hustings/internal/standing/ledger"
	"hustings/internal/util/durable"
	"hustings/web"
)

//go:embed election.toml
var firstElection string

const memberCount = 60

var offices = []charter.Office{
	{ID: "federation", Title: "The federation's returning officer", MaxMembers: 1000, CallsAYear: 100, Classes: true, Meetings: true},
	{ID: "north", Title: "The northern harbour's secretary", Column: "harbour", Values: []string{"North"}, MaxMembers: 1000, CallsAYear: 100},
	{
		ID: "south", Title: "The southern harbour's secretary", Column: "harbour", Values: []string{"South"}, MaxMembers: 1000, CallsAYear: 100,
		LeastNoticeSeconds: 24 * 60 * 60, ShortestPollSeconds: 24 * 60 * 60,
	},
}

type demo struct {
	program, dir string
	fail         func(error)
	// held are the reserved ports and the mail server.
	held    []io.Closer
	servers []*host.Node
}

// Run holds the demonstration in an empty folder until ctx ends. program is the path of hustings.
func Run(ctx context.Context, program, dir string, out io.Writer) (err error) {
	if files, _ := os.ReadDir(dir); len(files) > 0 { // One that cannot be read cannot be written either.
		return fmt.Errorf("%s is not empty: name a new folder", dir)
	}
	running, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	d := &demo{program: program, fail: fail}
	defer d.stop()
	d.dir, err = filepath.Abs(dir)
	if err == nil {
		err = d.start(running, out)
	}
	fail(err)
	if ctx.Err() != nil {
		return nil
	}
	return context.Cause(running)
}

func (d *demo) start(ctx context.Context, out io.Writer) error {
	box := &mailbox{out: out, mails: map[string]int{}}
	mail, err := many.ServeMail(&d.held, box.take)
	if err != nil {
		return err
	}
	c, err := d.found(ctx, mail)
	if err != nil {
		return err
	}
	secretary, address := d.path("secretary"), "http://"+d.address()
	link, err := desk.Link(secretary, address, "Elections Secretary")
	if err = errors.Join(err, d.serve(secretary, "desk", "--url", address)); err != nil {
		return err
	}
	fmt.Fprintln(out, "Three groups' servers are starting, and a first election is being called.")
	if err := callFirst(ctx, secretary); err != nil {
		return err
	}
	fmt.Fprintf(out, "\nThe desk, where you can stop that poll, see its result, and call more:\n  %s\nThe members' page of all elections:\n  %s/\n"+
		"The member list, and the registrar's folder:\n  %s\n  %s\nPress Enter to stop everything.\n", link, c.Groups[0].URL, d.path(listFile), d.path("group-1"))
	<-ctx.Done()
	return nil
}

func (d *demo) path(name string) string { return filepath.Join(d.dir, name) }

// address returns a free one on loopback. Without one, the demonstration fails.
func (d *demo) address() string {
	port, reservation, err := host.Reserve()
	if err != nil {
		d.fail(err)
	} else {
		d.held = append(d.held, reservation)
	}
	return net.JoinHostPort("127.0.0.1", fmt.Sprint(port))
}

// found makes the charter and every folder, and starts the groups' servers.
func (d *demo) found(ctx context.Context, mail string) (*charter.Charter, error) {
	terms := charter.Terms{
		Version: charter.Version, Suite: election.Production, Title: "Harbourline Cooperative Federation",
		MaxElections: 10, ReceiptQuorum: 2, IssuerThreshold: 2, Offices: offices,
	}
	terms.Groups = []charter.Group{
		{Name: "The Federation", Roles: []election.Role{election.Registrar, election.Board, election.Issuer, election.Mixer}},
		{Name: "Harbour Pilots", Roles: []election.Role{election.Board, election.Issuer, election.Mixer}},
		{Name: "Net Menders", Roles: []election.Role{election.Board, election.Issuer, election.Intake, election.Mixer}, BallotURL: "http://" + d.address()},
	}
	terms.BallotsOnly = []string{terms.Groups[2].Name}
	secretary, keys := partykey.Generate("Elections Secretary"), map[string]*partykey.Key{}
	for i, g := range terms.Groups {
		terms.Groups[i].URL, terms.Groups[i].Peer, keys[g.Name] = "http://"+d.address(), d.address(), partykey.Generate(g.Name)
	}
	c, err := founding.Seal(terms, secretary.Card(), func(group string, role election.Role) election.Card { return ledger.RoleKey(keys[group], role).Card() })
	if err = errors.Join(err, secretary.Save(setup.FilesIn(d.path("secretary")).KeyDir), durable.MkdirAll(d.path("journals"), 0o700)); err != nil {
		return nil, err
	}
	for i, g := range c.Groups {
		dir, args := d.path(fmt.Sprint("group-", i+1)), []string{"group"}
		if g.Has(election.Registrar) {
			args = append(args, "--smtp", "smtp://"+mail, "--from", "vote@harbourline.example", "--rate", "200")
		}
		if err := d.join(ctx, dir, keys[g.Name], c, g); err != nil {
			return nil, err
		}
		if err := d.serve(dir, args...); err != nil {
			return nil, err
		}
	}
	return c, durable.WriteFile(filepath.Join(d.path("secretary"), charter.File), c.Bytes, 0o644)
}

const listFile = "members.csv"

// join does what 'hustings group join' and 'hustings group import' do.
func (d *demo) join(ctx context.Context, dir string, key *partykey.Key, c *charter.Charter, g charter.Group) error {
	if err := many.Join(ctx, dir, key, c, d.path("journals")); err != nil || !g.Has(election.Registrar) {
		return err
	}
	text := []byte("id,name,email,harbour\n")
	for i := 1; i <= memberCount; i++ {
		text = fmt.Appendf(text, "%d,Member %[1]d,member%[1]d@harbourline.example,%s\n", i, []string{"North", "South"}[i%2])
	}
	if err := durable.WriteFile(d.path(listFile), text, 0o600); err != nil {
		return err
	}
	return many.Import(ctx, dir, d.path(listFile), members.Answer{Heading: "harbour"})
}

func (d *demo) serve(dir string, args ...string) error {
	log := filepath.Join(dir, "log")
	failed := func(err error) { d.fail(fmt.Errorf("'hustings %s' %w", args[0], err)) }
	server, err := host.StartNode(host.Spec{Command: append([]string{d.program}, args...), Dir: dir, Log: log, Crashed: failed, Failed: failed})
	if err == nil {
		d.servers = append(d.servers, server)
	}
	return err
}

func (d *demo) stop() {
	var stopping sync.WaitGroup
	for _, server := range d.servers {
		stopping.Go(func() { server.Stop() })
	}
	stopping.Wait()
	for _, held := range d.held {
		_ = held.Close() // Nothing uses it any more.
	}
}

// callFirst does what 'hustings call' does, once the groups answer.
func callFirst(ctx context.Context, dir string) error {
	o, err := caller.Load(dir, offices[0].ID)
	if err != nil {
		return err
	}
	day := func(ahead int) string { return time.Now().UTC().AddDate(0, 0, ahead).Format("2006-01-02 15:00 UTC") }
	draft, err := officer.ParseDraft("election.toml", []byte(strings.NewReplacer("{{opens}}", day(0), "{{closes}}", day(3)).Replace(firstElection)))
	if err != nil {
		return err
	}
	draft.Manifest.Page = web.Hash()
	called, err := o.Try(draft.Manifest, time.Now()) // It has the first number, and Hold waits for the servers.
	if err == nil {
		_, err = o.Hold(ctx, called)
	}
	return err
}
