package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/testkit/votertest"
	"hustings/internal/transport/addressbook"
)

// startBalancer runs the shipped configuration, with only its addresses, user and size changed.
func (w *world) startBalancer() {
	program, err := exec.LookPath("haproxy")
	if err != nil {
		program, err = exec.LookPath("../../bin/tools/usr/sbin/haproxy")
	}
	if err != nil {
		w.Skip("there is no haproxy: run 'make tools' first")
	}
	program, err = filepath.Abs(program)
	w.check(err)
	shipped, err := os.ReadFile("../../packaging/proxy/haproxy.cfg")
	w.check(err)
	config := strings.NewReplacer("bind :443", "bind "+w.hosts["balancer"]+publicPort, ":8443 port 9100", publicPort+" port "+metricsPort[1:],
		"10.0.0.10", w.hosts["node"], "10.0.0.11", w.hosts["a"], "10.0.0.12", w.hosts["b"], "maxconn 200000", "maxconn 100").Replace(string(shipped))
	w.write("haproxy.cfg", regexp.MustCompile(`(user|group) haproxy`).ReplaceAllString(config, ""))
	w.start("", program+" -db -f haproxy.cfg >haproxy.log 2>&1 &")
}

// servedBy returns the name of the front that answers a client at the balancer, or nothing.
func (w *world) servedBy(client *http.Client) string {
	ctx, cancel := context.WithTimeout(w.Context(), time.Minute)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, "https://"+w.hosts["balancer"]+publicPort+"/healthz", nil)
	w.check(err)
	response, err := client.Do(request)
	w.check(ctx.Err()) // The balancer must end a connection that it cannot serve.
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	return response.Header.Get(node.FrontHeader)
}

// heldBy returns a client whose lasting connection leads to a front.
func (w *world) heldBy(front string, protocols ...string) (client *http.Client) {
	w.await(front, func() bool {
		transport := w.client.Transport.(*http.Transport).Clone()
		transport.TLSClientConfig.NextProtos = append([]string{"h2"}, protocols...)
		w.Cleanup(transport.CloseIdleConnections)
		client = &http.Client{Transport: transport}
		if w.servedBy(client) == front {
			return true
		}
		transport.CloseIdleConnections()
		return false
	})
	return client
}

// holdsPortTowards reports whether a connection to a front's public port is in the state TIME-WAIT.
func (w *world) holdsPortTowards(front string) bool {
	sockets, err := os.ReadFile("/proc/net/tcp")
	w.check(err)
	to := netip.MustParseAddrPort(w.hosts[front] + publicPort)
	return strings.Contains(string(sockets), fmt.Sprintf(" %08X:%04X 06 ", binary.NativeEndian.Uint32(to.Addr().AsSlice()), to.Port()))
}

// Fronts are added during a poll, behind the real HAProxy. One is paused, so that its kernel still takes connections.
// A third front stands in for the node, so that it too gives its name.
func TestBalancer(t *testing.T) {
	t.Parallel()
	w := newWorld(t, "balancer", "node", "a", "b")
	w.startBalancer()
	p := votertest.Start(t, election.TestSmall).Open()
	w.write("manifest.json", string(p.Bytes))
	w.write("network.json", string(p.Network.Bytes()))
	w.check(p.Cluster().Key(election.Issuer, 0).Save(w.path("keys")))
	fronts := map[string]*process{}
	for _, name := range []string{"node", "a", "b"} {
		w.run("", fmt.Sprintf("hustings front add --allow-insecure %s %[1]s", name))
		fronts[name] = w.start(name, fmt.Sprintf("hustings front --allow-insecure --tls-cert ../cert.pem --tls-key ../key.pem --listen %s --metrics-listen %s --node %s 2>log &",
			w.hosts[name]+publicPort, w.hosts[name]+metricsPort, p.URL(election.Issuer, 0)))
	}
	w.refused("", "hustings front add --allow-insecure a other", "already has a front named a")
	w.heldBy("b").CloseIdleConnections()
	held := w.heldBy("a")
	w.heldBy("node", "hustings-issuer")

	w.check(syscall.Kill(-fronts["a"].cmd.Process.Pid, syscall.SIGSTOP))
	paused := time.Now()
	for w.servedBy(held) == "a" {
		time.Sleep(time.Millisecond) // The signal takes a moment.
	}
	t.Logf("a connection to the paused front ended after %v", time.Since(paused))
	w.heldBy("b")
	w.check(syscall.Kill(-fronts["a"].cmd.Process.Pid, syscall.SIGCONT))
	w.heldBy("a")
	w.await("its link", func() bool { return w.get("https://"+w.hosts["a"]+publicPort+"/healthz") == "ok\n" })

	w.contains(w.run("", "hustings front remove --allow-insecure a"), "has removed the front a")
	if fronts["a"].wait() == nil {
		t.Error("a front that was removed did not fail")
	}
	w.contains(w.read("a/log"), "has removed this front")
	w.contains(w.run("", "hustings front list --allow-insecure"), "node\nb\n")
	if w.holdsPortTowards("b") {
		t.Error("a closed connection keeps one of the balancer's ports for a minute")
	}
	if log := w.read("haproxy.log"); strings.Contains(log, voterAddress) {
		t.Errorf("the balancer logged a member's address:\n%s", log)
	}
}

// newFrontsWorld has the folder of the first party with a role, whose nodes run in the test's process.
func newFrontsWorld(t *testing.T, role election.Role) (*world, *votertest.Poll) {
	t.Parallel()
	w, p := newWorld(t, "node"), votertest.Start(t, election.TestSmall).Open()
	w.write("manifest.json", string(p.Bytes))
	w.write("network.json", string(p.Network.Bytes()))
	w.check(p.Cluster().Key(role, 0).Save(w.path("keys")))
	return w, p
}

func TestFrontCommandsAtOnceAllHold(t *testing.T) {
	w, _ := newFrontsWorld(t, election.Issuer)
	w.run("", "for name in a b c d e f; do hustings front add --allow-insecure $name $name & done; wait")
	if listed := w.run("", "hustings front list --allow-insecure 2>/dev/null | sort | xargs"); listed != "a b c d e f\n" {
		t.Errorf("the fronts are %s", listed)
	}
}

func TestARestoredNodeLearnsOfItsFronts(t *testing.T) {
	w, p := newFrontsWorld(t, election.Intake)
	self := election.Party{Role: election.Intake}
	restored, err := p.Network.TakeOver(p.Election, self, p.Cluster().Key(election.Intake, 0).Signing(), addressbook.Address{}, time.Now())
	w.check(err)
	w.run("", "hustings front add --allow-insecure a a; rm keys/*.fronts")
	w.write("network.json", string(restored.Bytes()))
	node := w.start("", "hustings intake --allow-insecure --plain-http --listen "+w.hosts["node"]+publicPort+" 2>log &")
	w.await("its list of fronts", func() bool { return strings.Contains(w.run("", "ls keys"), ".fronts") })
	w.check(node.stop())

	w.run("", "rm keys/*.fronts")
	for i := range p.Replicas {
		p.Cluster().StopNode(election.Party{Role: election.Board, Index: i})
	}
	w.refused("", "hustings front add --allow-insecure b b", "fronts are not known")
}
