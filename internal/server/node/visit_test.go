package node

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"hustings/internal/protocol/election"
	"hustings/internal/rehearsal/browser"
	"hustings/internal/server/node/selfsigned"
	"hustings/internal/transport/remote"
	"hustings/internal/util/cputime"
)

// visitTarget, in the environment, makes BenchmarkVisit the client of the listener at that URL.
const visitTarget = "HUSTINGS_VISIT_TARGET"

// visitSizes has, for each of a visit's two connections, the bytes of each request and of its answer.
var visitSizes = [][][2]int{{{0, 86_000}, {0, 5000}, {68, 135}, {0, 30}, {250, 150}}, {{400, 2000}}}

// BenchmarkVisit gives the processor time that a public listener spends on the connections and requests of
// one visit, with answers that cost nothing. The devices are in a child process.
func BenchmarkVisit(b *testing.B) {
	if url := os.Getenv(visitTarget); url != "" {
		var devices errgroup.Group
		devices.SetLimit(128)
		for b.Loop() {
			devices.Go(func() error { return visitOnce(b.Context(), url) })
		}
		must(0, devices.Wait())
		return
	}
	url := serveSizes(b, http.NotFound)
	before := must(cputime.Used())
	devices := runDevices(b, url)
	perVisit := func(spent time.Duration) float64 { return float64(spent.Microseconds()) / float64(b.N) }
	b.ReportMetric(perVisit(must(cputime.Used())-before), "server-µs/op")
	b.ReportMetric(perVisit(devices.UserTime()+devices.SystemTime()), "device-µs/op")
}

func runDevices(b *testing.B, url string) *os.ProcessState {
	devices := exec.Command(os.Args[0], "-test.run=^$", "-test.bench=^"+b.Name()+"$", "-test.cpu=2", fmt.Sprintf("-test.benchtime=%dx", b.N))
	devices.Env = append(os.Environ(), "GOGC=400", "GOMEMLIMIT=off", visitTarget+"="+url)
	b.ResetTimer()
	if output, err := devices.CombinedOutput(); err != nil {
		b.Fatalf("%v: %s", err, output)
	}
	return devices.ProcessState
}

// serveSizes starts an intake node that answers /N with N bytes and /wait with a handler, and returns its URL.
func serveSizes(b *testing.B, wait http.HandlerFunc) string {
	p := newPlaceFor(b)
	n := p.node(election.Intake, "https://127.0.0.1:0")
	answer := make([]byte, 1<<20)
	n.Public.HandleFunc("/{size}", n.Answer(func(w http.ResponseWriter, r *http.Request) error {
		must(io.Copy(io.Discard, r.Body))
		return Reply(w, BinaryType, answer[:must(strconv.Atoi(r.PathValue("size")))])
	}))
	n.Public.Handle("/wait", wait)
	pem := filepath.Join(b.TempDir(), "pem")
	must(0, os.WriteFile(pem, must(selfsigned.New("127.0.0.1")), 0o600))
	p.serve(n, Front{TLSCert: pem, TLSKey: pem})
	go TuneCollector(b.Context())
	return "https://" + n.PublicListener.Addr().String()
}

func visitOnce(ctx context.Context, url string) error {
	ctx, leave := context.WithCancel(ctx)
	defer leave()
	for _, requests := range visitSizes {
		client := newDevice(ctx)
		for _, sizes := range requests {
			if err := ask(ctx, client, fmt.Sprint(url, "/", sizes[1]), sizes[0], sizes[1]); err != nil {
				return err
			}
		}
	}
	return nil
}

func newDevice(ctx context.Context) *http.Client {
	return &http.Client{Transport: browser.New(ctx, nil, func(address string) (net.Conn, error) {
		conn, err := (&net.Dialer{KeepAlive: -1}).DialContext(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		return conn, conn.(*net.TCPConn).SetLinger(0)
	})}
}

func ask(ctx context.Context, client *http.Client, url string, sent, received int) error {
	_, err := remote.Call(ctx, client, url, append([]byte(nil), make([]byte, sent)...), int64(received), time.Minute)
	return err
}

// BenchmarkWaiting gives the most memory that an intake node's process takes for each connection whose ballot waits. Give it a -benchtime such as 14000x.
func BenchmarkWaiting(b *testing.B) {
	if url := os.Getenv(visitTarget); url != "" {
		var devices errgroup.Group
		for b.Loop() {
			time.Sleep(time.Millisecond)
			devices.Go(func() error { return ask(b.Context(), newDevice(b.Context()), url+"/wait", 400, 0) })
		}
		must(0, devices.Wait())
		return
	}
	var waiting atomic.Int64
	all := make(chan struct{})
	url := serveSizes(b, func(_ http.ResponseWriter, r *http.Request) {
		must(io.Copy(io.Discard, r.Body))
		if waiting.Add(1) == int64(b.N) {
			close(all)
		}
		select {
		case <-all:
		case <-r.Context().Done():
		}
	})
	runDevices(b, url)
	status := must(must(procfs.Self()).NewStatus())
	b.ReportMetric(float64(status.VmHWM>>10)/float64(b.N), "KiB/op")
}
