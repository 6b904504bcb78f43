package node

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/rehearsal/host"
	"hustings/internal/server/node/selfsigned"
	"hustings/internal/transport/remote"
)

const acmeHost = "vote.club.example"

// pebbleCertificate is that of Pebble's own listeners. The ACME client uses the default transport.
var pebbleCertificate = must(selfsigned.New("127.0.0.1"))

func init() {
	http.DefaultTransport.(*http.Transport).TLSClientConfig = trusting(pebbleCertificate, "")
}

// freeAddress returns an address whose port no other test or connection can take.
func (p *place) freeAddress() string {
	port, reservation, err := host.Reserve()
	must(0, err)
	p.t.Cleanup(func() { reservation.Close() })
	return fmt.Sprint("127.0.0.1:", port)
}

// startPebble runs Let's Encrypt's test authority on loopback, with a name server that
// gives 127.0.0.1 for every name. It looks for challenges at the port of target.
func (p *place) startPebble(target string) (directory string, root []byte) {
	bin, dir := must(filepath.Abs("../../../bin")), p.t.TempDir()
	if _, err := os.Stat(filepath.Join(bin, "pebble")); err != nil {
		p.t.Skip("run 'make bin/pebble' first")
	}
	acme, management, dns := p.freeAddress(), p.freeAddress(), p.freeAddress()
	_, port, _ := net.SplitHostPort(target)
	must(0, os.WriteFile(filepath.Join(dir, "tls.pem"), pebbleCertificate, 0o600))
	must(0, os.WriteFile(filepath.Join(dir, "config"), fmt.Appendf(nil, `{"pebble": {"listenAddress": %q, "managementListenAddress": %q,
		"certificate": "tls.pem", "privateKey": "tls.pem", "tlsPort": %s, "retryAfter": {"authz": 1, "order": 1},
		"profiles": {"default": {"validityPeriod": 7776000}}}}`, acme, management, port), 0o600))
	for _, command := range []string{
		"pebble-challtestsrv -defaultIPv6= -doh= -http01= -https01= -tlsalpn01= -management=127.0.0.1:0 -dnsserver=" + dns,
		"pebble -config=config -dnsserver=" + dns,
	} {
		words := strings.Fields(command)
		cmd := exec.CommandContext(p.t.Context(), filepath.Join(bin, words[0]), words[1:]...)
		cmd.Dir, cmd.Env, cmd.Stdout = dir, []string{"PEBBLE_VA_NOSLEEP=1"}, p.t.Output()
		cmd.Stderr = cmd.Stdout
		must(0, cmd.Start())
		p.t.Cleanup(func() { _ = cmd.Wait() }) // The end of the test kills it.
	}
	directory = "https://" + acme + "/dir"
	p.await("Pebble", func() bool {
		names, err := net.Dial("tcp", dns)
		if err != nil || names.Close() != nil {
			return false
		}
		if _, err = remote.Call(p.t.Context(), http.DefaultClient, directory, nil, MaxPEMSize, time.Minute); err == nil {
			root, err = remote.Call(p.t.Context(), http.DefaultClient, "https://"+management+"/roots/0", nil, MaxPEMSize, time.Minute)
		}
		return err == nil
	})
	return directory, root
}

func TestACMEGetsOneCertificateAndKeepsIt(t *testing.T) {
	p := newPlace(t)
	keys, listen := t.TempDir(), p.freeAddress()
	directory, root := p.startPebble(listen)
	var served []*x509.Certificate
	for range 2 {
		n := p.node(election.Issuer, "https://"+acmeHost)
		n.KeyDir = keys
		stop := p.serve(n, Front{Listen: listen, ACME: true, ACMEDirectory: directory, ACMEEmail: "officer@club.example"})
		if err := n.CheckCertificate(t.Context()); err != nil {
			t.Fatal(err)
		}
		served = append(served, must(handshake(n.PublicListener, trusting(root, acmeHost))))
		if _, err := handshake(n.PublicListener, &tls.Config{ServerName: "other.example", InsecureSkipVerify: true}); err == nil {
			t.Error("the node has a certificate for another host")
		}
		stop()
	}
	if !served[0].Equal(served[1]) {
		t.Error("the node ordered a second certificate at its restart")
	}
}

func TestATrialAuthoritysCertificateIsNotKeptForTheRealOne(t *testing.T) {
	p := newPlace(t)
	keys, listen := t.TempDir(), p.freeAddress()
	for _, authority := range []string{"trial", "real"} {
		directory, root := p.startPebble(listen)
		n := p.node(election.Issuer, "https://"+acmeHost)
		n.KeyDir = keys
		stop := p.serve(n, Front{Listen: listen, ACME: true, ACMEDirectory: directory})
		must(0, n.CheckCertificate(t.Context()))
		if _, err := handshake(n.PublicListener, trusting(root, acmeHost)); err != nil {
			t.Errorf("the certificate is not the %s authority's: %v", authority, err)
		}
		stop()
	}
}

func TestANodeThatTheAuthorityCannotReachSaysSo(t *testing.T) {
	p := newPlace(t)
	silent := must(net.Listen("tcp", "127.0.0.1:0"))
	defer silent.Close()
	go func() {
		for conn, err := silent.Accept(); err == nil; conn, err = silent.Accept() {
			conn.Close()
		}
	}()
	directory, _ := p.startPebble(silent.Addr().String())
	n := p.node(election.Issuer, "https://"+acmeHost)
	p.serve(n, Front{Listen: "127.0.0.1:0", ACME: true, ACMEDirectory: directory})
	if err := n.CheckCertificate(t.Context()); err == nil || !strings.Contains(err.Error(), "port 443") {
		t.Errorf("got %v", err)
	}
}

func TestACertificateForAnotherHostIsOfNoUse(t *testing.T) {
	p, file := newPlace(t), filepath.Join(t.TempDir(), "tls.pem")
	must(0, os.WriteFile(file, must(selfsigned.New("other.example")), 0o600))
	n := p.node(election.Issuer, "https://"+acmeHost)
	p.serve(n, Front{Listen: "127.0.0.1:0", TLSCert: file, TLSKey: file})
	if err := n.CheckCertificate(t.Context()); err == nil || !strings.Contains(err.Error(), "other.example") {
		t.Errorf("got %v", err)
	}
}

// The authority reaches only the first node, which answers for the second, though that has another name.
func TestNodesShareACMEPort(t *testing.T) {
	p := newPlace(t)
	cache, reached := t.TempDir(), p.freeAddress()
	directory, root := p.startPebble(reached)
	for _, at := range [][2]string{{"cast.club.example", reached}, {acmeHost, "127.0.0.1:0"}} {
		n := p.node(election.Issuer, "https://"+at[0])
		n.KeyDir = t.TempDir()
		p.serve(n, Front{Listen: at[1], ACME: true, ACMEDirectory: directory, ACMECache: cache})
		if err := n.CheckCertificate(t.Context()); err != nil {
			t.Fatal(err)
		}
		must(handshake(n.PublicListener, trusting(root, at[0])))
	}
}
