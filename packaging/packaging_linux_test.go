// Package packaging_test checks the files that operators install, with the programs that read them.
package packaging_test

import (
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/server/node/selfsigned"
	"hustings/internal/server/site"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/transport/addressbook"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// tool finds a program on the path, or where 'make tools' unpacks it.
func tool(t *testing.T, name string) string {
	for _, place := range []string{"", "/usr/sbin/", "../bin/tools/usr/bin/", "../bin/tools/usr/sbin/"} {
		if path, err := exec.LookPath(place + name); err == nil {
			return must(filepath.Abs(path))
		}
	}
	t.Skipf("there is no %s: run 'make tools' first", name)
	return ""
}

// Go exits with 2 when it panics or runs out of memory, as a wrong call does, and a node that is sent a stray SIGTERM exits with 0.
func TestTheUnitRestartsANodeWhateverItsExitStatus(t *testing.T) {
	unit := string(must(os.ReadFile("hustings@.service")))
	settings := regexp.MustCompile(`(?m)^(Restart|RestartPreventExitStatus|StartLimitIntervalSec)=.*`).FindAllString(unit, -1)
	if got := strings.Join(settings, " "); got != "StartLimitIntervalSec=0 Restart=always" {
		t.Errorf("the unit has %s", got)
	}
}

func TestAlertRules(t *testing.T) {
	for _, args := range [][]string{{"check", "rules", "prometheus/alerts.yml"}, {"test", "rules", "prometheus/alerts_test.yml"}} {
		if out, err := exec.Command(tool(t, "promtool"), args...).CombinedOutput(); err != nil {
			t.Errorf("promtool %s: %v\n%s", args[0], err, out)
		}
	}
}

// memberAddress is where the test's requests come from.
const memberAddress = "127.99.98.96"

// A proxy is one of the shipped configurations.
type proxy struct {
	program, file string
	args          []string
	// moves puts the example's files and addresses in the test's folder DIR, and at its HOST and NODE.
	moves []string
	// careless matches the lines without which the proxy logs addresses, although it has no access log.
	careless string
}

var proxies = []proxy{{
	program: "nginx", file: "nginx.conf", args: []string{"-e", "stderr", "-g", "daemon off;", "-c"},
	moves: []string{
		"/run/", "DIR/", "/var/log/nginx/", "DIR/", "/etc/ssl/hustings/", "DIR/", "listen 443", "listen HOST:18443", "127.0.0.1:8080", "NODE",
		"worker_processes auto", "worker_processes 1", "worker_rlimit_nofile 65536;", "", "32768", "64",
		"http {", "http { client_body_temp_path DIR/a; proxy_temp_path DIR/b; fastcgi_temp_path DIR/c; uwsgi_temp_path DIR/d; scgi_temp_path DIR/e;",
	},
	careless: `error_log /dev/null.*`,
}, {
	program: "caddy", file: "caddy.json", args: []string{"run", "--config"},
	moves: []string{
		"board.north.example", "HOST", "127.0.0.1:8080", "NODE", `[":443"],`, `["HOST:18443"], "automatic_https": {"disable_redirects": true},`,
		`"tls": {`, `"tls": {"certificates": {"load_files": [{"certificate": "DIR/cert.pem", "key": "DIR/key.pem"}]},`,
	},
	careless: `"errors": [^\n]*|"include": \[.*\]`,
}}

func TestProxiesKeepNoMembersAddress(t *testing.T) {
	for _, p := range proxies {
		t.Run(p.program, func(t *testing.T) {
			t.Parallel()
			config := string(must(os.ReadFile("proxy/" + p.file)))
			if kept := p.kept(t, config); strings.Contains(kept, memberAddress) || strings.Contains(kept, "/slot/7") || strings.Contains(kept, ownAnswer) {
				t.Errorf("the proxy kept or passed on:\n%s", kept)
			}
			if kept := p.kept(t, regexp.MustCompile(p.careless).ReplaceAllString(config, "")); !strings.Contains(kept, memberAddress) {
				t.Errorf("the test provokes no leak even from a careless configuration:\n%s", kept)
			}
		})
	}
}

// ownAnswer marks an error page, which would replace the voting page that a browser has stored.
const ownAnswer = "an answer of the proxy's own:"

// kept runs the proxy through every kind of failure, and returns all that it wrote, and the headers that it passed on.
func (p proxy) kept(t *testing.T, config string) string {
	dir, host := t.TempDir(), fmt.Sprintf("127.250.%d.%d", rand.IntN(256), 1+rand.IntN(250))
	output := must(os.Create(filepath.Join(dir, "output")))
	defer output.Close()
	page := []byte("<!doctype html><script>vote()</script>")
	want := site.Expected{Election: electiontest.New(t, electiontest.Config{Edit: func(m *election.Manifest) { m.Page = sha256.Sum256(page) }}).Election, Page: page}
	files := site.New(want.Election, func() *addressbook.Network { return new(addressbook.Network) }, site.Page{HTML: page}, nil).Handler(1 << 20)
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/codes/") {
			fmt.Fprint(w, r.Header.Get("X-Forwarded-For"))
			return
		}
		fmt.Fprintln(output, r.Header)
		if r.Method == http.MethodGet {
			_ = files(w, r) // Only the page is needed.
			return
		}
		switch r.URL.RawQuery {
		case "half":
			w.Header().Set("Content-Length", "1000")
			fmt.Fprint(w, "half")
			_ = http.NewResponseController(w).Flush() // The answer is meant to fail.
			panic(http.ErrAbortHandler)
		case "none":
			panic(http.ErrAbortHandler)
		}
		must(io.Copy(w, strings.NewReader(string(must(io.ReadAll(r.Body))))))
	}))
	defer node.Close()
	config = strings.NewReplacer("DIR", dir, "HOST", host, "NODE", node.Listener.Addr().String()).Replace(strings.NewReplacer(p.moves...).Replace(config))
	certificate := must(selfsigned.New(host))
	for name, content := range map[string][]byte{p.file: []byte(config), "cert.pem": certificate, "key.pem": certificate} {
		must(0, os.WriteFile(filepath.Join(dir, name), content, 0o600))
	}
	cmd := exec.CommandContext(t.Context(), tool(t, p.program), append(p.args, filepath.Join(dir, p.file))...)
	cmd.Env = []string{"HOME=" + dir}
	cmd.Stdout = output
	cmd.Stderr = output
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	must(0, cmd.Start())

	dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(memberAddress)}}
	client := &http.Client{Transport: &http.Transport{DialContext: dialer.DialContext, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
	post := func(url, body string) string {
		response, err := client.Post(url, "", strings.NewReader(body))
		if err != nil {
			return ""
		}
		defer response.Body.Close()
		answer, _ := io.ReadAll(response.Body) // Most of these requests are meant to fail.
		return string(answer)
	}
	address := host + ":18443"
	for began := time.Now(); post("https://"+address+"/claim", "claim") != "claim"; time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatalf("the proxy does not answer:\n%s", must(os.ReadFile(output.Name())))
		}
	}
	if asker := post("https://"+address+"/codes/", "member=7"); asker != memberAddress {
		t.Errorf("a code page is told that its form comes from %q, and cannot keep its limits", asker)
	}
	post("https://"+address+"/slot/7?half", "")
	if response, err := client.Post("https://"+address+"/slot/7?none", "", nil); err == nil {
		fmt.Fprintln(output, ownAnswer, response.Status, response.Body.Close())
	}
	post("https://"+address+"/ballot", strings.Repeat("large", 1<<20))
	post("http://"+address+"/slot/7", "no TLS")
	if conn, err := tls.DialWithDialer(dialer, "tcp", address, &tls.Config{ServerName: "another.example"}); err == nil {
		t.Errorf("a handshake that should fail did not: %v", conn.Close())
	}
	returning := &http.Client{Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true, ClientSessionCache: tls.NewLRUClientSessionCache(1)}}}
	for range 2 {
		response, err := returning.Get("https://" + address + "/")
		must(0, err)
		must(0, response.Body.Close())
		if response.TLS.DidResume {
			t.Error("a resumed session shows that two connections come from one member")
		}
		if offer := response.Header.Get("Alt-Svc"); offer != "" {
			t.Errorf("the proxy offers %s, and a token of HTTP/3 ties a connection to the one before", offer)
		}
	}
	// The node has no address book, so a host whose page and headers are right is incomplete.
	if found := site.Check(t.Context(), client, "https://"+address+"/", want); found.State != site.Incomplete {
		t.Errorf("the replicas would say %+v", found)
	}
	node.Close()
	if found := site.Check(t.Context(), client, "https://"+address+"/", want); found.State != site.Silent {
		t.Errorf("of the proxy's own error, the replicas would say %+v", found)
	}
	post("https://"+address+"/slot/7", "the node is down")
	client.CloseIdleConnections()
	must(0, cmd.Cancel())
	must(0, cmd.Wait())

	var kept strings.Builder
	must(0, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && filepath.Ext(path) != ".pem" && entry.Name() != p.file {
			kept.Write(must(os.ReadFile(path)))
		}
		return err
	}))
	return kept.String()
}
