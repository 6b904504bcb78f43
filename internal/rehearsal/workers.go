package rehearsal

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"

	"hustings/internal/rehearsal/host"
	"hustings/internal/rehearsal/loadgen"
	"hustings/internal/rehearsal/report"
	"hustings/internal/server/site"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/hedge"
	"hustings/internal/transport/remote"
)

// DevicesCommand is the subcommand of "hustings rehearse" that calls Plan.RunDevices.
const DevicesCommand = "devices"

// RunDevices makes this process one of a loadgen.Crew's workers. It takes the election's keys from the site in a folder.
func (p *Plan) RunDevices(ctx context.Context, siteDir string) error {
	runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), loadgen.WorkerCores))
	shared := p.sharedClient()
	shared.Transport = savedKeys{http.NewFileTransport(http.Dir(siteDir)), shared.Transport}
	c, err := p.generator(ctx, shared)
	if err != nil {
		return err
	}
	return c.Work(ctx, os.Stdin, os.Stdout)
}

// saveKeys stores the site's files of keys for the workers. Most of those start in an outage or under a crowd, when no node would answer them.
func (p *runner) saveKeys(ctx context.Context) error {
	for class := range p.election.Classes {
		name := site.KeysPath(p.election, class)
		keys, err := hedge.Retry(ctx, func() ([]byte, error) {
			return remote.Download(ctx, p.board.replicas[0], name, boardapi.MaxListSize)
		})
		if err != nil {
			return err
		}
		path := filepath.Join(p.Dir, siteFolder, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, keys, 0o600)); err != nil {
			return err
		}
	}
	return nil
}

// savedKeys answers requests for the election's keys from files.
type savedKeys struct{ files, network http.RoundTripper }

func (s savedKeys) RoundTrip(r *http.Request) (*http.Response, error) {
	if strings.HasPrefix(r.URL.Path, "/keys/") {
		return s.files.RoundTrip(r)
	}
	return s.network.RoundTrip(r)
}

// workers are the processes that have run a machine's devices.
type workers struct {
	mu  sync.Mutex
	all []*host.Process
}

func (w *workers) add(process *host.Process) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.all = append(w.all, process)
}

// usage adds what they have cost so far to what this process has.
func (w *workers) usage() host.Usage {
	w.mu.Lock()
	defer w.mu.Unlock()
	sum := host.OwnUsage()
	for _, process := range w.all {
		sum.CPUSeconds += process.CPUSeconds()
		sum.PeakRSSMiB += process.PeakRSSMiB()
	}
	return sum
}

// runWorker returns when the worker has ended.
func (p *runner) runWorker(ctx context.Context, in, out *os.File) error {
	path := filepath.Join(p.Dir, devicesLog)
	log, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	words := p.Cores.pin(report.Voters, p.Lab(), "rehearse", DevicesCommand, p.dir, filepath.Join(p.Dir, siteFolder))
	cmd := exec.Command(words[0], words[1:]...)
	cmd.Stdin = in
	cmd.Stdout = out
	cmd.Stderr = log
	process, err := host.Start(cmd, "")
	if err != nil {
		return err
	}
	p.workers.add(process)
	defer context.AfterFunc(ctx, process.Stop)()
	if _, err := process.Wait(); err != nil {
		return fmt.Errorf("a process of devices failed (%w): %s", err, host.LastWords(path))
	}
	return nil
}
