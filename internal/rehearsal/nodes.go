package rehearsal

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/rehearsal/fault"
	"hustings/internal/rehearsal/faultymixer"
	"hustings/internal/rehearsal/host"
	"hustings/internal/rehearsal/workload"
	"hustings/internal/server/node"
	"hustings/internal/transport/addressbook"
	"hustings/internal/util/durable"
)

// FaultyMixerCommand is the subcommand of "hustings rehearse" that runs a mixer
// whose progress an injector watches, and which it can make cheat.
const FaultyMixerCommand = "faulty-mixer"

// LiarCommand is the same for a replica that an injector can make lie, censor or forge.
const LiarCommand = "liar"

// startNode starts a node in a folder of its own, and gives it to the injector.
func (p *runner) startNode(ctx context.Context, who election.Party, nextPort func() (int, error)) error {
	dir := p.nodeDir(who)
	spec := host.Spec{
		Command: []string{p.Program, string(who.Role)},
		Data:    filepath.Join(dir, dataFolder),
		Log:     filepath.Join(dir, "log"),
		Crashed: func(err error) { p.problem(fmt.Errorf("%s %w", who, err)) },
		Failed:  func(err error) { p.fail(ctx, fmt.Errorf("%s %w", who, err)) },
	}
	if who.Role == workload.Balancer {
		return p.startBalancer(spec, who)
	}
	if err := p.prepareFolder(dir, who); err != nil {
		return err
	}
	hitBy := func(kind func(workload.Fault) bool) bool {
		return slices.ContainsFunc(p.workload.Faults, func(f workload.Fault) bool {
			return kind(f) && slices.Contains(p.Machines.Counts().Victims(f), who)
		})
	}
	target := fault.Target{Scratch: filepath.Join(dir, "past"), Withhold: faultymixer.WithholdFolder(filepath.Join(dir, dataFolder))}
	book, peerListen := p.network, node.ListenAddress(p.network.Nodes[who].Peer)
	if hitBy(func(f workload.Fault) bool { return f.Do == workload.Isolate || f.Do == workload.Narrow }) {
		target.Proxy = new(host.Proxy)
		var err error
		if book, peerListen, err = p.routeThroughProxy(ctx, who, target.Proxy, nextPort); err != nil {
			return err
		}
	}
	if err := durable.WriteFile(filepath.Join(dir, networkFile), book.Bytes(), 0o600); err != nil {
		return err
	}

	if hitBy(func(f workload.Fault) bool { return f.Anchor().IsStage() || f.Do.ForMixers() }) {
		spec.Command, spec.Converse = []string{p.Lab(), "rehearse", FaultyMixerCommand}, p.injector.AnswerMixer(ctx, who)
	}
	if hitBy(func(f workload.Fault) bool { return f.Do.Dishonest() }) {
		spec.Command, spec.Converse = []string{p.Lab(), "rehearse", LiarCommand}, p.injector.AnswerReplica(who)
	}
	if slices.Contains(p.fronts(), who) {
		flags, err := p.frontFlags(ctx, who, target.Proxy)
		if err != nil {
			return err
		}
		spec.Command = append([]string{p.Program, "front"}, flags...)
	}
	spec.Command = append(spec.Command,
		"--manifest", p.path(record.ManifestFile), "--network", filepath.Join(dir, networkFile),
		"--keys", filepath.Join(dir, keysFolder), "--listen", node.ListenAddress(p.address(who)))
	if node.HasData(who.Role) {
		spec.Command = append(spec.Command, "--data", spec.Data, "--peer-listen", peerListen)
	}
	if who.Role == election.Issuer {
		spec.Command = append(spec.Command, "--data", spec.Data)
	}
	if p.servesTLS(who) {
		spec.Command = append(spec.Command, "--tls-cert", p.path(certificateFile), "--tls-key", p.path(certificateFile))
	} else {
		spec.Command = append(spec.Command, "--plain-http")
	}
	// Until the close, a replica limits what the public may read, and so how fast the judge can
	// read a poll that is left open. The limit stays wherever the run puts it to the test.
	tested := p.Plan.Downloads > 0 || hitBy(func(f workload.Fault) bool { return f.Do == workload.Flood })
	if who.Role == election.Board && (p.Save || p.From != "") && !tested {
		spec.Command = append(spec.Command, "--read-rate", "1024")
	}
	if listeners, ok := p.Listeners[who.String()]; ok {
		spec.Command = append(spec.Command, "--metrics-listen", node.ListenAddress(listeners.Metrics))
	}
	if p.ReadRate > 0 && (who.Role == election.Issuer || who.Role == workload.Front) {
		spec.Command = append(spec.Command, "--read-rate", fmt.Sprint(p.ReadRate))
	}
	spec.Command = append(spec.Command, p.suiteFlags()...)
	return p.launch(who, spec, target)
}

func (p *runner) launch(who election.Party, spec host.Spec, target fault.Target) (err error) {
	spec.Command = p.Cores.pin(who.String(), spec.Command...)
	if target.Node, err = host.StartNode(spec); err != nil {
		return err
	}
	p.nodes[who.String()] = target.Node
	p.injector.Add(who, target)
	return nil
}

func (p *runner) nodeDir(who election.Party) string {
	return filepath.Join(p.Dir, nodesFolder, FolderName(who))
}

func (p *Plan) suiteFlags() []string {
	if p.election.Insecure() {
		return []string{"--allow-insecure"}
	}
	return nil
}

// isChunk reports whether a file is one that its node never rewrites.
func isChunk(path string) bool { return filepath.Base(filepath.Dir(path)) == "chunk" }

// prepareFolder fills a node's folder, unless it is there from before a power cut.
func (p *runner) prepareFolder(dir string, who election.Party) error {
	if _, err := os.Stat(dir); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if p.From != "" {
		return host.ShareFolder(dir, filepath.Join(p.From, nodesFolder, FolderName(who)), isChunk)
	}
	if slices.Contains(p.fronts(), who) {
		return host.CopyFolder(dir, p.keyDir(who))
	}
	id, err := p.identity(who)
	if err != nil {
		return err
	}
	return id.Key.Save(filepath.Join(dir, keysFolder))
}

// routeThroughProxy sends all of a node's traffic with other servers through a proxy. It
// returns the address book that the node must use, and where it must listen.
func (p *runner) routeThroughProxy(ctx context.Context, who election.Party, proxy *host.Proxy, nextPort func() (int, error)) (*addressbook.Network, string, error) {
	port, err := nextPort()
	if err != nil {
		return nil, "", err
	}
	inner := net.JoinHostPort(loopback, strconv.Itoa(port))
	book := &addressbook.Network{Version: addressbook.NetworkVersion, Nodes: maps.Clone(p.network.Nodes)}
	for other, address := range p.network.Nodes {
		switch {
		case address.Peer == "":
		case other == who:
			_, err = proxy.Forward(ctx, host.Inward, node.ListenAddress(address.Peer), inner)
			address.Peer = inner
		default:
			address.Peer, err = proxy.Forward(ctx, host.Outward, net.JoinHostPort(loopback, "0"), address.Peer)
		}
		if err != nil {
			return nil, "", err
		}
		book.Nodes[other] = address
	}
	return book, inner, nil
}

func (p *runner) stopNodes() {
	var stopping sync.WaitGroup
	for name, n := range p.nodes {
		stopping.Go(func() { p.noteUsage(name, n.Stop()) })
	}
	stopping.Wait()
}

// Lab is the program that runs the wrappers. They are not started through Program, which would
// replace itself with this one: a SIGSTOP that meets that moment is lost.
func (o Options) Lab() string { return filepath.Join(filepath.Dir(o.Program), "hustings-lab") }
