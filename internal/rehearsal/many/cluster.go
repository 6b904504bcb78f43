package many

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	"github.com/emersion/go-smtp"
	"golang.org/x/sync/errgroup"

	"hustings/internal/party/registrar/members"
	"hustings/internal/protocol/charter"
	"hustings/internal/protocol/election"
	"hustings/internal/rehearsal"
	"hustings/internal/rehearsal/fault"
	"hustings/internal/rehearsal/host"
	"hustings/internal/rehearsal/workload"
	"hustings/internal/server/node"
	"hustings/internal/server/partykey"
	"hustings/internal/setup"
	"hustings/internal/standing/enrol"
	"hustings/internal/standing/ledger"
	"hustings/internal/util/journal"
)

const loopback = "127.0.0.1"

// startServers makes the folder of each group on this machine, and starts its server.
func (r *run) startServers(ctx context.Context, injector *fault.Injector) (err error) {
	var mail string
	if r.Checker {
		mail, err = ServeMail(&r.held, r.countMail)
		if err = errors.Join(err, newList(r.workload).write(r.path(listFile))); err != nil {
			return err
		}
	}
	here := slices.DeleteFunc(r.groups(), func(who election.Party) bool { return r.machineOf(who).Host != r.Host })
	var joining errgroup.Group
	for _, who := range here {
		joining.Go(func() error { return r.join(ctx, who) })
	}
	if err := joining.Wait(); err != nil {
		return err
	}
	for _, who := range here {
		if err := r.startServer(ctx, who, r.charter.Groups[slices.Index(r.groups(), who)], mail, injector); err != nil {
			return fmt.Errorf("%s: %w", who, err)
		}
	}
	return nil
}

func (r *run) stopServers() map[string]host.Usage {
	var stopping sync.WaitGroup
	var mu sync.Mutex
	usage := map[string]host.Usage{}
	for who, server := range r.servers {
		stopping.Go(func() {
			used := server.Stop()
			mu.Lock()
			defer mu.Unlock()
			usage[who.String()] = used
		})
	}
	stopping.Wait()
	return usage
}

func (r *run) freePort() (int, error) {
	port, reservation, err := host.Reserve()
	if err == nil {
		r.held = append(r.held, reservation)
	}
	return port, err
}

func (r *run) release() {
	for _, held := range r.held {
		_ = held.Close() // Nothing uses it any more.
	}
}

func (r *run) folderOf(who election.Party) string {
	return r.path(groupsFolder, rehearsal.FolderName(who))
}

func (r *run) join(ctx context.Context, who election.Party) error {
	dir := r.folderOf(who)
	if err := Join(ctx, dir, r.keys[who], r.charter, r.path(journalsFolder)); err != nil || who.Role != election.Registrar {
		return err
	}
	if len(r.workload.Classes) > 0 {
		return Import(ctx, dir, r.path(listFile))
	}
	return Import(ctx, dir, r.path(listFile), members.Answer{Heading: "branch"})
}

// Join does what 'hustings group join' does once the fingerprint is compared.
func Join(ctx context.Context, dir string, key *partykey.Key, c *charter.Charter, journals string) error {
	if err := key.Save(setup.FilesIn(dir).KeyDir); err != nil {
		return err
	}
	if err := ledger.Begin(ctx, dir, key, journal.Place{Folder: journals}, filepath.Join(dir, "backup")); err != nil {
		return err
	}
	return ledger.Adopt(ctx, dir, c)
}

// Import does what 'hustings group import' does.
func Import(ctx context.Context, dir, file string, answers ...members.Answer) error {
	l, err := ledger.Open(ctx, dir)
	if err != nil {
		return err
	}
	reading := members.Options{Scratch: dir, Answers: answers}
	list, err := members.ReadFile(file, reading)
	if err != nil {
		return err
	}
	defer list.Drop()
	return enrol.Store(ctx, l, file, list, reading)
}

func (r *run) startServer(ctx context.Context, who election.Party, g charter.Group, mail string, injector *fault.Injector) (err error) {
	dir := r.folderOf(who)
	spec := host.Spec{
		Command: []string{r.Program, "group"}, Dir: dir, Data: filepath.Join(dir, ledger.ElectionsFolder), Log: filepath.Join(dir, "log"),
		Crashed: func(err error) { r.problem(fmt.Errorf("%s %w", who, err)) },
		Failed:  func(err error) { r.fail(ctx, fmt.Errorf("%s %w", who, err)) },
	}
	if who.Role == election.Registrar {
		spec.Command = append(spec.Command, "--smtp", "smtp://"+mail, "--from", "vote@society.example", "--rate", "200")
	}
	target := fault.Target{Scratch: filepath.Join(dir, "past"), Withhold: filepath.Join(dir, withholdFolder)}
	hitBy := func(kind func(workload.Fault) bool) bool {
		return slices.ContainsFunc(r.workload.Faults, func(f workload.Fault) bool { return kind(f) && f.MayHit(who) })
	}
	var flags []string
	if hitBy(func(f workload.Fault) bool { return f.Do == workload.Isolate || f.Do == workload.Narrow }) {
		target.Proxy = new(host.Proxy)
		if flags, err = r.proxied(ctx, g, target.Proxy); err != nil {
			return err
		}
	}
	var answer func(line string) string
	if hitBy(func(f workload.Fault) bool { return f.Anchor().IsStage() || f.Do.ForMixers() }) {
		answer = injector.AnswerMixer(ctx, who)
	} else if hitBy(func(f workload.Fault) bool { return f.Do.Dishonest() }) {
		answer = injector.AnswerReplica(who)
	}
	if answer != nil {
		port, err := r.supervise(answer)
		if err != nil {
			return err
		}
		flags = append(flags, "--supervisor", strconv.Itoa(port))
	}
	if flags != nil {
		spec.Command = append([]string{r.Lab(), "rehearse", GroupCommand, r.Program}, flags...)
	}
	if r.servesTLS() {
		spec.Command = append(spec.Command, "--tls-cert", r.file(certificateFile), "--tls-key", r.file(certificateFile))
	}
	if target.Node, err = host.StartNode(spec); err == nil {
		r.servers[who] = target.Node
		injector.Add(who, target)
	}
	return errors.Join(err, os.MkdirAll(spec.Data, 0o700))
}

// proxied returns the arguments of a server whose nodes' traffic with their peers goes through a proxy.
func (r *run) proxied(ctx context.Context, own charter.Group, proxy *host.Proxy) ([]string, error) {
	port, err := r.freePort()
	inner := net.JoinHostPort(loopback, strconv.Itoa(port))
	args := []string{"--peer-listen", inner}
	for _, g := range r.charter.Groups {
		through := inner
		switch {
		case err != nil:
			return nil, err
		case g.Peer == "":
			continue
		case g.Name == own.Name:
			_, err = proxy.Forward(ctx, host.Inward, node.ListenAddress(g.Peer), inner)
		default:
			through, err = proxy.Forward(ctx, host.Outward, net.JoinHostPort(loopback, "0"), g.Peer)
		}
		args = append(args, g.Peer+"="+through)
	}
	return args, err
}

func (r *run) countMail(mail io.Reader) error {
	r.mails.Add(1)
	_, err := io.Copy(io.Discard, mail)
	return err
}

// ServeMail starts a mail server that gives each mail to take, and returns its address. It adds the server to held.
func ServeMail(held *[]io.Closer, take func(mail io.Reader) error) (string, error) {
	listener, err := net.Listen("tcp", net.JoinHostPort(loopback, "0"))
	if err != nil {
		return "", err
	}
	server := smtp.NewServer(smtp.BackendFunc(func(*smtp.Conn) (smtp.Session, error) { return mailbox(take), nil }))
	*held = append(*held, server)
	go func() { _ = server.Serve(listener) }() // It ends when it is closed.
	return listener.Addr().String(), nil
}

type mailbox func(io.Reader) error

func (mailbox) Reset()                               {}
func (mailbox) Logout() error                        { return nil }
func (mailbox) Mail(string, *smtp.MailOptions) error { return nil }
func (mailbox) Rcpt(string, *smtp.RcptOptions) error { return nil }
func (take mailbox) Data(mail io.Reader) error       { return take(mail) }
