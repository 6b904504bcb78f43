package mailer

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"maps"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"hustings/internal/rehearsal/host"
)

// postfixSettings keep every mail in the hold queue. No delivery agent is
// configured, so nothing can be relayed. Postfix insists on TLS and on a real
// name in each greeting, and takes two connections at once.
const postfixSettings = `compatibility_level = 3.6
queue_directory = DIR/queue
data_directory = DIR/data
maillog_file_prefixes = DIR
maillog_file = DIR/log
myhostname = mail.example.org
mydestination =
inet_interfaces = 127.0.0.1
inet_protocols = ipv4
mynetworks = 127.0.0.1
alias_maps =
smtpd_peername_lookup = no
smtpd_tls_security_level = encrypt
smtpd_tls_chain_files = DIR/tls.pem
smtpd_delay_reject = no
smtpd_helo_required = yes
smtpd_helo_restrictions = reject_non_fqdn_helo_hostname
smtpd_client_event_limit_exceptions =
smtpd_client_connection_count_limit = 2
smtpd_error_sleep_time = 0
in_flow_delay = 0
smtpd_recipient_restrictions = check_recipient_access inline:{ {m1@example.org = 550 5.1.1 no such user}, {m2@example.org = 452 4.2.2 mailbox full} }
smtpd_data_restrictions = check_client_access static:HOLD
`

const postfixServices = `ADDRESS inet n - n - - smtpd
cleanup unix n - n - 0 cleanup
rewrite unix - - n - - trivial-rewrite
tlsmgr unix - - n 1000? 1 tlsmgr
anvil unix - - n - 1 anvil
proxymap unix - - n - - proxymap
postlog unix-dgram n - n - 1 postlogd
`

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// startPostfix runs Postfix on loopback, with its settings and queue in a folder of its own.
func startPostfix(t *testing.T) (c Config, dir string) {
	const postfix = "/usr/sbin/postfix"
	if _, err := os.Stat(postfix); err != nil || os.Geteuid() != 0 {
		t.Skip("this test needs Postfix, which 'make test' installs, and root, which Postfix needs to start")
	}
	// The postfix user must be able to enter the folder, so it cannot be t.TempDir.
	dir = must(os.MkdirTemp("", "hustings-postfix-"))
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	port, reservation, err := host.Reserve()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = reservation.Close() })
	address := fmt.Sprint("127.0.0.1:", port)
	donor := httptest.NewTLSServer(nil) // It has a certificate for 127.0.0.1.
	donor.Close()
	c = Config{URL: "smtp://" + address, Roots: x509.NewCertPool()}
	c.Roots.AddCert(donor.Certificate())
	chain := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(donor.TLS.Certificates[0].PrivateKey))})
	chain = append(chain, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: donor.Certificate().Raw})...)

	fill := strings.NewReplacer("DIR", dir, "ADDRESS", address)
	for _, err := range []error{
		os.Chmod(dir, 0o755),
		os.Mkdir(filepath.Join(dir, "queue"), 0o755),
		os.WriteFile(filepath.Join(dir, "tls.pem"), chain, 0o600),
		os.WriteFile(filepath.Join(dir, "main.cf"), []byte(fill.Replace(postfixSettings)), 0o644),
		os.WriteFile(filepath.Join(dir, "master.cf"), []byte(fill.Replace(postfixServices)), 0o644),
	} {
		if err != nil {
			t.Fatal(err)
		}
	}
	run := func(command string) {
		if out, err := exec.Command(postfix, "-c", dir, command).CombinedOutput(); err != nil { //nolint:noctx // The stop comes after the test's context has ended.
			log, _ := os.ReadFile(filepath.Join(dir, "log"))
			t.Fatalf("postfix %s: %v\n%s%s", command, err, out, log)
		}
	}
	run("start")
	t.Cleanup(func() { run("stop") })
	return c, dir
}

func TestPostfixTakesEachMailOnce(t *testing.T) {
	t.Parallel()
	c, dir := startPostfix(t)
	c.Connections = 5
	mails := some(40)
	mails[3].To = "zoë@example.org"
	failed, err := send(t, c, mails...)
	if err != nil || len(failed) != 2 || !strings.HasPrefix(failed[1], "550 5.1.1") || !strings.HasPrefix(failed[2], putOff+"452 4.2.2") {
		t.Errorf("failed: %v: %v", failed, err)
	}
	got, want := map[string]int{}, map[string]int{}
	for i, m := range mails {
		if failed[i] == "" {
			want[m.To] = 1
		}
	}
	for _, file := range must(filepath.Glob(filepath.Join(dir, "queue", "hold", "*"))) {
		held := string(must(os.ReadFile(file)))
		for _, m := range mails {
			if strings.Contains(held, fmt.Sprintf("To: <%s>", m.To)) {
				got[m.To]++
			}
		}
	}
	if log := string(must(os.ReadFile(filepath.Join(dir, "log")))); !maps.Equal(got, want) || strings.Contains(log, "Helo command rejected") {
		t.Errorf("Postfix holds %v, and logged:\n%s", got, log)
	}
}
