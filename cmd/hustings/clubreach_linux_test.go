package main

import (
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/server/node/selfsigned"
)

func (c *plainClub) awaitUnreached() {
	c.await("the warning", func() bool { return strings.Contains(c.read("said"), "the poll will not close until") })
}

// The proxy keeps its connections, and takes no new one. An expired certificate has that effect too.
func TestAClubNoticesThatNoMemberCanConnect(t *testing.T) {
	c := newPlainClub(t, 3, true)
	own := net.JoinHostPort(c.hosts["club"], "18080")
	listener, err := net.Listen("tcp", net.JoinHostPort(c.hosts["club"], "0"))
	c.check(err)
	proxy := &http.Server{Handler: httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: own})}
	go proxy.Serve(listener) //nolint:errcheck // It ends when the test closes the listener.
	defer proxy.Close()
	c.public = "http://" + listener.Addr().String()
	c.flags = " --listen " + own
	c.restart("Leave this running")
	c.awaitOpening()
	c.check(listener.Close())
	c.awaitUnreached()
}

// A visitor has shown that the URL works, so the club does not ask there.
func TestAVisitedClubWatchesItsCertificate(t *testing.T) {
	c := newPlainClub(t, 3, true)
	certify := func(host string) {
		pem, err := selfsigned.New(host)
		c.check(err)
		c.write("own.pem", string(pem))
	}
	certify(c.hosts["club"])
	c.public = "https://" + net.JoinHostPort(c.hosts["club"], "18080")
	c.flags = " --tls-cert own.pem --tls-key own.pem"
	c.restart("Leave this running")
	c.write("club/visited", c.public)
	certify("another.example")
	c.awaitUnreached()
}

// visit answers a club that asks for a visit from outside.
func (c *plainClub) visit() {
	c.write("club/visited", "")
	c.contains(c.get(c.url()+"/reach"), "Members can reach")
}

// The public URL does not lead to the new machine.
func TestAVisitDoesNotMoveWithItsClub(t *testing.T) {
	c := startPlainClub(t, 3, true, "Leave this running")
	c.visit()
	c.stop()
	c.flags = " --dir moved" + c.elsewhere()
	c.restart("Vote at")
	c.await("the check of the URL", func() bool {
		return strings.Contains(c.read("said"), "does not answer") || strings.Contains(c.read("said"), "Leave this running")
	})
	c.contains(c.read("said"), "does not answer from this machine")
	c.contains(c.get("http://"+net.JoinHostPort(c.hosts["club"], "18081")+"/reach"), "Members can reach")
}

// The desk is such a command, and runs for days.
func TestACommandFindsARestartedClubAtOnce(t *testing.T) {
	c := startPlainClub(t, 3, true, "Leave this running")
	files := node.Files{Manifest: c.path("club/manifest.json"), Network: c.path("club/network.json"), KeyDir: c.path("club/keys/registrar")}
	id, err := files.Load(election.Registrar)
	c.check(err)
	c.restart("Leave this running")
	conn, err := id.Dial(t.Context(), election.Party{Role: election.Board})
	c.check(err)
	c.check(conn.Close())
}

// The folder is the latest, so only the machine shows that the club has moved.
func TestAVisitIsNotCopiedWithItsFolder(t *testing.T) {
	c := startSharedClub(t)
	c.visit()
	c.flags += c.elsewhere()
	c.restart("Leave this running")
	c.onMachine("new")
	c.restart("Vote at")
	c.contains(c.read("said"), "again on a phone")
	c.contains(c.get("http://"+net.JoinHostPort(c.hosts["club"], "18081")+"/reach"), "Members can reach")
	c.restart("Leave this running")
	if strings.Contains(c.read("said"), "on a phone") {
		t.Errorf("a restart asks for another visit:\n%s", c.read("said"))
	}
}
