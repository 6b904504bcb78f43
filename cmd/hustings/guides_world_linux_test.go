package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/server/node"
	"hustings/internal/server/node/selfsigned"
	"hustings/internal/transport/addressbook"
	"hustings/internal/transport/hedge"
)

// Each machine in the guides gets a loopback address of its own, so ports can be fixed.
const (
	publicPort, peerPort, metricsPort = ":18443", ":17443", ":19100"
	// voterAddress is where the test's own requests come from.
	voterAddress = "127.99.98.97"
	patience     = 5 * time.Minute
)

// world runs the commands in the guides, each party's in a folder of its own.
type world struct {
	*testing.T
	root   string
	hosts  map[string]string
	env    []string
	client *http.Client
	// followed holds the guides' sections whose commands have been run.
	followed map[string]bool
}

var (
	exampleHost = regexp.MustCompile(`(https://)?(\w+)\.(north|club)\.example(:744[03])?`)
	shellBlock  = regexp.MustCompile("(?s)\n```sh\n(.*?)```")
	publicFlags = regexp.MustCompile(` --(public|tls-cert|tls-key) \S+| --acme`)
	peerFlag    = regexp.MustCompile(` --peer \S+`)
	passphrased = regexp.MustCompile(`keys backup|keys restore|show-backup|officer setup|hustings join|hustings restore`)
	asking      = regexp.MustCompile(`officer (setup|open|extend|end|amend|withdraw|correct)|roll (send|remind|strike|reissue|erase)|hustings (join|restore|club)`)
)

func newWorld(t *testing.T, hosts ...string) *world {
	w := &world{T: t, root: t.TempDir(), hosts: map[string]string{}, followed: map[string]bool{}}
	subnet := w.reserveSubnet()
	var addresses []string
	for i, host := range hosts {
		w.hosts[host] = fmt.Sprint(subnet, i+1)
		addresses = append(addresses, w.hosts[host])
	}
	cert, err := selfsigned.New(addresses...)
	w.check(err)
	w.write("cert.pem", string(cert))
	w.write("key.pem", string(cert))
	w.write("passphrase", "correct horse battery staple\n")
	w.env = append(os.Environ(), "SSL_CERT_FILE="+w.path("cert.pem"), "GOMAXPROCS=2", "XDG_STATE_HOME="+w.path("state"))
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(cert)
	dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(voterAddress)}}
	w.client = &http.Client{Transport: &http.Transport{DialContext: dialer.DialContext, TLSClientConfig: &tls.Config{RootCAs: roots}, ForceAttemptHTTP2: true}}
	t.Cleanup(w.client.CloseIdleConnections)
	return w
}

// reserveSubnet returns the start of some loopback addresses that no other world has. It holds the
// subnet by listening at its last address, since the guides' ports are fixed.
func (w *world) reserveSubnet() string {
	for {
		subnet := fmt.Sprintf("127.%d.%d.", 100+rand.IntN(100), rand.IntN(256))
		if held, err := net.Listen("tcp", subnet+"254:7449"); !errors.Is(err, syscall.EADDRINUSE) {
			w.check(err)
			w.Cleanup(func() { w.check(held.Close()) })
			return subnet
		}
	}
}

func (w *world) check(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w *world) path(name string) string { return filepath.Join(w.root, name) }

func (w *world) write(name, content string) {
	w.check(os.MkdirAll(filepath.Dir(w.path(name)), 0o700))
	w.check(os.WriteFile(w.path(name), []byte(content), 0o600))
}

func (w *world) read(name string) string {
	w.Helper()
	data, err := os.ReadFile(w.path(name))
	w.check(err)
	return string(data)
}

// send copies files to another party's folder.
func (w *world) send(to string, files ...string) {
	for _, file := range files {
		w.write(filepath.Join(to, filepath.Base(file)), w.read(file))
	}
}

func (w *world) contains(text string, parts ...string) {
	w.Helper()
	for _, part := range parts {
		if !strings.Contains(text, part) {
			w.Fatalf("there is no %q in:\n%s", part, text)
		}
	}
}

// sections returns the commands under each heading of a guide that has any.
func (w *world) sections(guide string) map[string]string {
	text, err := os.ReadFile(filepath.Join("..", "..", "docs", guide+".md"))
	w.check(err)
	found := map[string]string{}
	for _, section := range strings.Split(string(text), "\n## ") {
		heading, _, _ := strings.Cut(section, "\n")
		for _, block := range shellBlock.FindAllStringSubmatch(section, -1) {
			found[heading] += block[1]
		}
	}
	return found
}

// guide returns a section's commands as a group would type them: with its own
// name and hosts, with a file in place of the passphrase's prompt, and with --yes in place of their answers.
func (w *world) guide(guide, heading, group string) string {
	w.Helper()
	return w.guideAs("", guide, heading, group)
}

// guideAs also puts a role, if one is given, in place of the example's replica, with only the flags that it needs.
func (w *world) guideAs(role, guide, heading, group string) string {
	w.Helper()
	script, ok := w.sections(guide)[heading]
	if !ok {
		w.Fatalf("docs/%s.md has no commands under %q", guide, heading)
	}
	w.followed[guide+": "+heading] = true
	if role := election.Role(role); role != "" {
		script = strings.ReplaceAll(script, "board", string(role))
		if !addressbook.ServesVoters(role) {
			script = publicFlags.ReplaceAllString(script, "")
		}
		if !node.HasData(role) {
			script = peerFlag.ReplaceAllString(script, "")
		}
	}
	script = exampleHost.ReplaceAllStringFunc(script, func(match string) string {
		m := exampleHost.FindStringSubmatch(match)
		switch address, ok := w.hosts[m[2]+"."+group]; {
		case !ok:
			return match
		case m[1] != "":
			return m[1] + address + publicPort
		default:
			return address + peerPort
		}
	})
	script = passphrased.ReplaceAllString(script, "$0 --passphrase-file "+w.path("passphrase"))
	script = asking.ReplaceAllString(script, "$0 --yes")
	if role == string(election.Intake) {
		group += " post" // No group takes both claims and ballots.
	}
	return strings.ReplaceAll(script, "North Branch", group)
}

// elsewhere finds a host in a script that is not this machine's.
var elsewhere = regexp.MustCompile(`://[^ ]*\.example|--acme`)

func (w *world) command(ctx context.Context, folder, script string) *exec.Cmd {
	w.Helper()
	if found := elsewhere.FindString(script); found != "" {
		w.Fatalf("the test has no stand-in for %q in:\n%s", found, script)
	}
	w.check(os.MkdirAll(w.path(folder), 0o700))
	cmd := exec.CommandContext(ctx, "bash", "-ec", script)
	cmd.Dir = w.path(folder)
	cmd.Env = w.env
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	return cmd
}

func (w *world) try(folder, script string) (string, error) {
	ctx, cancel := context.WithTimeout(w.Context(), patience)
	defer cancel()
	out, err := w.command(ctx, folder, script).CombinedOutput()
	return string(out), err
}

func (w *world) run(folder, script string) string {
	w.Helper()
	out, err := w.try(folder, script)
	if err != nil {
		w.Fatalf("in %s:\n%s\n%v:\n%s", folder, script, err, out)
	}
	return out
}

// process is a command in the background. It is killed when the test ends.
type process struct {
	cmd  *exec.Cmd
	wait func() error
}

// start runs a line that ends in &.
func (w *world) start(folder, line string) *process {
	w.Helper()
	cmd := w.command(w.Context(), folder, "trap 'kill $!' TERM\n"+line+"\nwait $! || wait $!")
	w.check(cmd.Start())
	p := &process{cmd, sync.OnceValue(cmd.Wait)}
	w.Cleanup(func() { _ = p.wait() })
	return p
}

// stop sends SIGTERM, and fails unless the command then exits with 0.
func (p *process) stop() error {
	if err := p.cmd.Process.Signal(syscall.SIGTERM); err != nil {
		return err
	}
	return p.wait()
}

func (w *world) await(what string, done func() bool) {
	w.Helper()
	ctx, cancel := context.WithTimeout(w.Context(), patience)
	defer cancel()
	for !done() {
		if hedge.Pause(ctx, 2) != nil {
			w.Fatalf("gave up waiting for %s", what)
		}
	}
}

// get returns the body of a URL that answers 200, or else nothing.
func (w *world) get(url string) string {
	response, err := w.client.Get(url)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		return ""
	}
	return string(body)
}

// editElection replaces the template's examples, and makes its poll open now and close by hand.
func (w *world) editElection(name string) {
	opens := regexp.MustCompile(`(?m)^opens = .*$`).ReplaceAllString(w.read(name), `opens = "2020-01-01 09:00 Europe/Paris"`)
	w.write(name, strings.NewReplacer("closes_by_hand = false", "closes_by_hand = true", `grace = "5m"`, `grace = "1s"`,
		" Candidate", " Nominee", "statement = ", "# ", "The wording of the motion.", "That the club meet in May.").Replace(opens))
}

// declineCustodians deletes the template's custodians from an election file, and says that there are none.
func (w *world) declineCustodians(name string) {
	text := regexp.MustCompile(`(?m)^\[\[group]]\n.* Custodian"\n.*\n`).ReplaceAllString(w.read(name), "")
	w.write(name, strings.Replace(text, "# no_custodians", "no_custodians", 1))
}

// memberList is as a spreadsheet in much of Europe saves it.
func memberList(n int) string {
	list := "\ufeffName;ID;Email\r\n"
	for i := range n {
		list += fmt.Sprintf("Member %d;%05d;member%[1]d@members.example\r\n", i, i)
	}
	return list
}

func (w *world) refused(folder, command, why string) {
	w.Helper()
	out, err := w.try(folder, command)
	w.contains(out, why)
	if err == nil {
		w.Fatalf("%s succeeded:\n%s", command, out)
	}
}
