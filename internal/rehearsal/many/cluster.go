package many

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/emersion/go-smtp"
	"golang.org/x/sync/errgroup"

	"hustings/internal/party/registrar/members"
	"hustings/internal/protocol/charter"
	"hustings/internal/protocol/election"
	"hustings/internal/rehearsal/fault"
	"hustings/internal/rehearsal/host"
	"hustings/internal/rehearsal/workload"
	"hustings/internal/server/node"
	"hustings/internal/server/partykey"
	"hustings/internal/setup"
	"hustings/internal/standing/daemon"
	"hustings/internal/standing/enrol"
	"hustings/internal/standing/founding"
	"hustings/internal/standing/groupapi"
	"hustings/internal/standing/ledger"
	"hustings/internal/transport/addressbook"
	"hustings/internal/util/durable"
	"hustings/internal/util/journal"
	"hustings/internal/util/wait"
	"hustings/web"
)

const loopback = "127.0.0.1"

// A cluster is the groups, each of which is named after its one party.
type cluster struct {
	charter   *charter.Charter
	secretary *partykey.Key
	keys      map[string]*partykey.Key
	servers   map[election.Party]*host.Node
	// held are the reserved ports and the mail server.
	held  []io.Closer
	mails atomic.Int64
}

func (c *cluster) stop() map[string]host.Usage {
	var stopping sync.WaitGroup
	var mu sync.Mutex
	usage := map[string]host.Usage{}
	for who, server := range c.servers {
		stopping.Go(func() {
			used := server.Stop()
			mu.Lock()
			defer mu.Unlock()
			usage[who.String()] = used
		})
	}
	stopping.Wait()
	for _, held := range c.held {
		_ = held.Close() // An earlier stop may have closed it.
	}
	return usage
}

func (c *cluster) freeAddress() (string, error) {
	port, reservation, err := host.Reserve()
	if err == nil {
		c.held = append(c.held, reservation)
	}
	return net.JoinHostPort(loopback, strconv.Itoa(port)), err
}

// setUp makes the charter and every group's folder, and returns once their servers answer.
func (r *run) setUp(ctx context.Context, injector *fault.Injector, fail func(error)) error {
	parties := workload.Counts{election.Registrar: r.Registrars}.Nodes()
	parties = append(parties, r.counts.Nodes()...)
	terms := charter.Terms{
		Version: charter.Version, Suite: r.Suite, Title: "Rehearsal", MaxElections: len(r.polls), BoardQuorum: r.BoardQuorum,
		ReceiptQuorum: cmp.Or(r.Quorum, election.Majority(r.counts[election.Board])), IssuerThreshold: election.Majority(r.counts[election.Issuer]),
	}
	r.secretary, r.keys = partykey.Generate("Secretary"), map[string]*partykey.Key{}
	for _, who := range parties {
		public, errPublic := r.freeAddress()
		peer, errPeer := r.freeAddress()
		if err := errors.Join(errPublic, errPeer); err != nil {
			return err
		}
		g := charter.Group{Name: who.String(), URL: "http://" + public, Roles: []election.Role{who.Role}}
		if who.Role == election.Intake {
			g.BallotURL = g.URL
		} else if node.HasData(who.Role) {
			g.Peer = peer
		}
		terms.Groups, r.keys[g.Name] = append(terms.Groups, g), partykey.Generate(g.Name)
	}
	var err error
	if terms.Offices, err = r.writeList(); err != nil {
		return err
	}
	r.charter, err = founding.Seal(terms, r.secretary.Card(), func(group string, role election.Role) election.Card {
		return ledger.RoleKey(r.keys[group], role).Card()
	})
	if err != nil {
		return err
	}
	mail, err := r.serveMail()
	if err != nil {
		return err
	}
	var joining errgroup.Group
	for _, who := range parties {
		joining.Go(func() error { return r.join(ctx, who) })
	}
	if err := joining.Wait(); err != nil {
		return err
	}
	for i, who := range parties {
		if err := r.startServer(ctx, who, r.charter.Groups[i], mail, injector, fail); err != nil {
			return err
		}
	}
	for _, g := range r.charter.Groups {
		for _, err := groupapi.List(ctx, g.URL); err != nil; _, err = groupapi.List(ctx, g.URL) {
			if !wait.Sleep(ctx, 20*time.Millisecond) {
				return context.Cause(ctx)
			}
		}
	}
	return nil
}

// writeList writes the member list, and returns an office for each election. The list is cut into branches wherever an electorate begins or ends.
func (r *run) writeList() (offices []charter.Office, err error) {
	total, starts := r.workload.Members, []int{0}
	for _, p := range r.polls {
		starts = append(starts, p.First, (p.First+p.Members)%total)
	}
	starts = slices.Compact(slices.Sorted(slices.Values(starts)))
	for _, p := range r.polls {
		office := charter.Office{ID: p.office, Title: p.office, Column: "branch", MaxMembers: p.Members, CallsAYear: 1}
		for branch, start := range starts {
			if (start-p.First+total)%total < p.Members {
				office.Values = append(office.Values, fmt.Sprint("b", branch))
			}
		}
		offices = append(offices, office)
	}
	return offices, durable.WriteStream(r.path(listFile), 0o600, func(w io.Writer) error {
		out := bufio.NewWriter(w)
		fmt.Fprintln(out, "id,name,email,branch")
		for member := range total {
			after, _ := slices.BinarySearch(starts, member+1)
			fmt.Fprintf(out, "%d,Member %[1]d,member%[1]d@members.example,b%d\n", member+1, after-1)
		}
		return out.Flush()
	})
}

func (r *run) folderOf(who election.Party) string {
	return r.path(groupsFolder, strings.Replace(who.String(), ":", "-", 1))
}

// join does what 'hustings group join' and 'hustings group import' do once the fingerprint is compared.
func (r *run) join(ctx context.Context, who election.Party) error {
	dir, key := r.folderOf(who), r.keys[who.String()]
	if err := key.Save(setup.FilesIn(dir).KeyDir); err != nil {
		return err
	}
	if err := ledger.Begin(ctx, dir, key, journal.Place{Folder: r.path(journalsFolder)}, filepath.Join(dir, "backup")); err != nil {
		return err
	}
	if err := ledger.Adopt(ctx, dir, r.charter); err != nil || who.Role != election.Registrar {
		return err
	}
	l, err := ledger.Open(ctx, dir)
	if err != nil {
		return err
	}
	reading := members.Options{Scratch: dir, Answers: []members.Answer{{Heading: "branch"}}}
	list, err := members.ReadFile(r.path(listFile), reading)
	if err != nil {
		return err
	}
	defer list.Drop()
	return enrol.Store(ctx, l, r.path(listFile), list, reading)
}

// ProxiedCommand is the subcommand of "hustings rehearse" that calls RunProxied.
const ProxiedCommand = "proxied-group"

func (r *run) startServer(ctx context.Context, who election.Party, g charter.Group, mail string, injector *fault.Injector, fail func(error)) (err error) {
	dir := r.folderOf(who)
	spec := host.Spec{
		Command: []string{r.Program, "group"}, Dir: dir, Data: filepath.Join(dir, ledger.ElectionsFolder), Log: filepath.Join(dir, "log"),
		Crashed: func(err error) { r.problem(fmt.Errorf("%s %w", who, err)) },
		Failed:  func(err error) { fail(fmt.Errorf("%s %w", who, err)) },
	}
	if who.Role == election.Registrar {
		spec.Command = append(spec.Command, "--smtp", "smtp://"+mail, "--from", "vote@society.example", "--rate", "200")
	}
	target := fault.Target{Scratch: filepath.Join(dir, "past")}
	if slices.ContainsFunc(r.workload.Faults, func(f workload.Fault) bool {
		return (f.Do == workload.Isolate || f.Do == workload.Narrow) && f.MayHit(who)
	}) {
		target.Proxy = new(host.Proxy)
		if spec.Command, err = r.proxied(ctx, g, target.Proxy); err != nil {
			return err
		}
	}
	if target.Node, err = host.StartNode(spec); err == nil {
		r.servers[who] = target.Node
		injector.Add(who, target)
	}
	return errors.Join(err, os.MkdirAll(spec.Data, 0o700))
}

// proxied returns the command of a server whose nodes' traffic with their peers goes through a proxy.
func (r *run) proxied(ctx context.Context, own charter.Group, proxy *host.Proxy) ([]string, error) {
	inner, err := r.freeAddress()
	command := []string{filepath.Join(filepath.Dir(r.Program), "hustings-lab"), "rehearse", ProxiedCommand, r.Program, inner}
	for _, g := range r.charter.Groups {
		through := inner
		switch {
		case err != nil:
			return nil, err
		case g.Peer == "":
			continue
		case g.Name == own.Name:
			_, err = proxy.Forward(ctx, host.Inward, g.Peer, inner)
		default:
			through, err = proxy.Forward(ctx, host.Outward, net.JoinHostPort(loopback, "0"), g.Peer)
		}
		command = append(command, g.Peer+"="+through)
	}
	return command, err
}

// RunProxied is 'hustings group', but gives each process an address book in which each PEER=PROXY of detours is replaced.
func RunProxied(ctx context.Context, program, peerListen string, detours []string) error {
	l, err := ledger.Open(ctx, ".")
	if err != nil {
		return err
	}
	config := daemon.Config{PeerListen: peerListen, Page: web.Hash(), Log: slog.New(slog.NewJSONHandler(os.Stderr, nil))}
	config.Command = func(name string, role election.Role) *exec.Cmd {
		cmd, path := exec.Command(program, "group", "process", name, string(role)), daemon.Files(name, role).Network //nolint:noctx // It ends with its standard input.
		book, err := addressbook.ReadNetwork(path)
		if err != nil {
			cmd.Err = err
			return cmd
		}
		for who, address := range book.Nodes {
			for _, detour := range detours {
				if through, found := strings.CutPrefix(detour, book.Nodes[who].Peer+"="); found {
					address.Peer = through
				}
			}
			book.Nodes[who] = address
		}
		cmd.Err = durable.WriteFile(path, book.Bytes(), 0o600)
		return cmd
	}
	return daemon.Run(ctx, l, config)
}

// serveMail starts a mail server that counts what it takes, and returns its address.
func (c *cluster) serveMail() (string, error) {
	listener, err := net.Listen("tcp", net.JoinHostPort(loopback, "0"))
	if err != nil {
		return "", err
	}
	server := smtp.NewServer(smtp.BackendFunc(func(*smtp.Conn) (smtp.Session, error) { return mailbox{&c.mails}, nil }))
	c.held = append(c.held, server)
	go func() { _ = server.Serve(listener) }() // It ends when it is closed.
	return listener.Addr().String(), nil
}

type mailbox struct{ taken *atomic.Int64 }

func (mailbox) Reset()                               {}
func (mailbox) Logout() error                        { return nil }
func (mailbox) Mail(string, *smtp.MailOptions) error { return nil }
func (mailbox) Rcpt(string, *smtp.RcptOptions) error { return nil }
func (m mailbox) Data(mail io.Reader) error {
	m.taken.Add(1)
	_, err := io.Copy(io.Discard, mail)
	return err
}
