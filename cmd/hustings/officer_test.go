package main

import (
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"

	"hustings/internal/protocol/election"
	"hustings/internal/testkit/votertest"
)

func TestTheOfficerCannotOpenAPollAfterItsClosingTime(t *testing.T) {
	t.Parallel()
	poll := votertest.Start(t, election.TestSmall, func(m *election.Manifest) {
		m.Opens = 1_000_000_000
		m.Closes = 1_000_003_600
	})
	term := terminal{t: t, dir: t.TempDir()}
	keys := filepath.Join(term.dir, "keys")
	if err := poll.Cluster().Officer.Key.Save(keys); err != nil {
		t.Fatal(err)
	}
	out := term.run(newOfficerCommand(), "", "open", "--yes", "--wait", "5m", "--allow-insecure", "--keys", keys,
		"--manifest", term.write("manifest.json", string(poll.Bytes)), "--network", term.write("network.json", string(poll.Network.Bytes())))
	if !strings.Contains(out.failure, "has passed") {
		t.Errorf("got %+v", out)
	}
}

func TestTheOfficerIsAskedBeforeOpeningAPollWithABadCertificate(t *testing.T) {
	t.Parallel()
	poll := votertest.Start(t, election.TestSmall, func(*election.Manifest) {})
	intake := httptest.NewTLSServer(http.NotFoundHandler())
	defer intake.Close()
	network := strings.ReplaceAll(string(poll.Network.Bytes()), poll.Network.Nodes[election.Party{Role: election.Intake}].Public, intake.URL)
	term := terminal{t: t, dir: t.TempDir()}
	keys := filepath.Join(term.dir, "keys")
	if err := poll.Cluster().Officer.Key.Save(keys); err != nil {
		t.Fatal(err)
	}
	out := term.run(newOfficerCommand(), "", "open", "--wait", "5m", "--allow-insecure", "--keys", keys,
		"--manifest", term.write("manifest.json", string(poll.Bytes)), "--network", term.write("network.json", network))
	if out.failure == "" || !strings.Contains(out.stderr, "until it has a good certificate") || strings.Contains(out.stderr, "Approved") {
		t.Errorf("got %+v", out)
	}
}
