package speed

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"hustings/internal/party/board/logstore"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/server/identity"
	"hustings/internal/server/node"
	"hustings/internal/server/witness"
	"hustings/internal/testkit/electiontest"
	"hustings/internal/transport/addressbook"
	"hustings/internal/transport/boardapi"
)

var (
	suite  = flag.String("suite", election.Production, "the election's suite")
	quorum = flag.String("quorum", "", "the manifest's board_quorum")
	host   = flag.String("host", "127.0.0.1", "the nodes' address")
	// These two can put the fifth replica behind a narrow link.
	fifthHost  = flag.String("fifth-host", "127.0.0.1", "the fifth replica's address")
	fifthUnder = flag.String("fifth-under", "", "a command under which the fifth replica runs, such as ip netns exec NAME")
)

const witnessEnv = "HUSTINGS_SPEED_WITNESS"

func TestMain(m *testing.M) {
	dir := os.Getenv(witnessEnv)
	if dir == "" {
		os.Exit(m.Run())
	}
	files := node.Files{Manifest: "manifest.json", Network: "network.json", KeyDir: filepath.Join(dir, "keys"), AllowInsecure: true}
	config := node.Config{Files: files, DataDir: filepath.Join(dir, "data")}
	log.Fatal(config.Run(context.Background(), election.Mixer, func(ctx context.Context, n *node.Node) error {
		vote, err := witness.Mount(n, nil)
		if err != nil {
			return err
		}
		return n.Serve(ctx, vote.Run)
	}))
}

// A board is five replicas and seven mixers, and a poll that is open in memory.
type board struct {
	*electiontest.Poll
	b       *testing.B
	dir     string
	network *addressbook.Network
	running map[election.Party]*exec.Cmd
}

func replica(index int) election.Party { return election.Party{Role: election.Board, Index: index} }

func (c *board) check(errs ...error) {
	c.b.Helper()
	if errors.Join(errs...) != nil {
		c.b.Fatal(errors.Join(errs...))
	}
}

func (c *board) path(p election.Party, name string) string {
	return filepath.Join(c.dir, fmt.Sprintf("%s-%d", p.Role, p.Index+1), name)
}

func newBoard(b *testing.B, members int) *board {
	c := &board{b: b, dir: b.TempDir(), running: map[election.Party]*exec.Cmd{}}
	c.Poll = electiontest.New(b, electiontest.Config{Intakes: 1, Suite: *suite, Members: members, Mixers: 7, Edit: func(m *election.Manifest) {
		m.Opens = 0
		m.Closes = time.Now().Add(24 * time.Hour).Unix()
		m.BoardQuorum = *quorum
		m.IntakeAddresses = []string{c.bystander()}
	}})
	c.Open()
	c.check(exec.CommandContext(b.Context(), "go", "build", "-o", c.dir, "hustings/cmd/hustings").Run())
	c.network = &addressbook.Network{Version: addressbook.NetworkVersion, Nodes: map[election.Party]addressbook.Address{}}
	port := 24000
	for p := range c.Parties() {
		at := *host
		if p == replica(4) {
			at = *fifthHost
		}
		port += 2
		var address addressbook.Address
		if node.HasData(p.Role) {
			address.Peer = net.JoinHostPort(at, fmt.Sprint(port))
		}
		switch p.Role {
		case election.Board:
			address.Public = fmt.Sprint("http://127.0.0.1:", port+1)
		case election.Issuer:
			address.Public = c.bystander()
		case election.Intake:
			address.Public = c.IntakeAddresses[p.Index]
		}
		if node.IsOnline(p.Role) {
			c.network.Nodes[p] = address
			c.network.Sign(p, c.Key(p.Role, p.Index).Signing())
			c.check(c.Key(p.Role, p.Index).Save(c.path(p, "keys")), os.MkdirAll(c.path(p, "data"), 0o700))
		}
	}
	c.check(os.WriteFile(filepath.Join(c.dir, "manifest.json"), c.Bytes, 0o600), os.WriteFile(filepath.Join(c.dir, "network.json"), c.network.Bytes(), 0o600))
	b.Cleanup(func() {
		for p := range c.running {
			c.kill(p)
		}
	})
	return c
}

// bystander returns the URL of an issuer or intake node that is healthy, and has read nothing.
func (c *board) bystander() string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if req.URL.Path == "/healthz" {
			_, _ = w.Write([]byte("ok\n")) // A replica that has gone needs no answer.
		}
	}))
	c.b.Cleanup(server.Close)
	return server.URL
}

// startFrom gives each replica the roll and so many of the poll's first entries, as if it had checked them. It starts all, and waits until they serve.
func (c *board) startFrom(sizes ...int) time.Duration {
	for i, size := range sizes {
		dir := c.path(replica(i), "data")
		store, err := logstore.Open(filepath.Join(dir, logstore.FileName), c.ID)
		c.check(err)
		c.check(store.Commit(logstore.Commit{Tree: store.Append(c.Entries[:size])}), store.Close())
		chunks, err := chunk.OpenStore(dir)
		c.check(err)
		for _, notice := range c.State.Notices(0) {
			for _, blob := range election.Blobs(notice.Entry) {
				cut, err := chunk.Cut(c.Read(blob), blob.RowSize)
				c.check(err)
				c.check(chunks.Keep(cut))
			}
		}
	}
	began := time.Now()
	for p := range c.Parties() {
		if node.HasData(p.Role) {
			c.start(p)
		}
	}
	for i := range c.Replicas {
		c.await(i, func(s *boardapi.Status) bool { return s.Joined })
	}
	return time.Since(began)
}

func (c *board) start(p election.Party) {
	args := []string{filepath.Join(c.dir, "hustings"), "board", "--allow-insecure", "--keys", c.path(p, "keys"), "--data", c.path(p, "data")}
	if p == replica(4) {
		args = append(strings.Fields(*fifthUnder), args...)
	}
	if p.Role == election.Mixer {
		args = []string{"/proc/self/exe"}
	}
	output, err := os.OpenFile(c.path(p, "log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	c.check(err)
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Dir = c.dir
	cmd.Env = append(os.Environ(), witnessEnv+"="+c.path(p, ""))
	cmd.Stderr = output
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	c.check(cmd.Start(), output.Close())
	c.running[p] = cmd
}

func (c *board) kill(p election.Party) {
	cmd := c.running[p]
	delete(c.running, p)
	err := errors.Join(cmd.Process.Kill(), cmd.Wait())
	if cmd.ProcessState.Exited() {
		output, unread := os.ReadFile(c.path(p, "log"))
		c.b.Errorf("%s had ended by itself: %v\n%s", p, errors.Join(err, unread), output)
	}
}

// await waits for a replica's status, for as long as its process lives.
func (c *board) await(index int, holds func(*boardapi.Status) bool) {
	peer := c.client().Peer(replica(index))
	for c.stat(replica(index)).State != "Z" {
		status, err := boardapi.AskStatus(c.b.Context(), peer, time.Minute)
		if err == nil && holds(status) {
			return
		}
		time.Sleep(100 * time.Millisecond)
	}
	c.b.FailNow()
}

// client returns a party with connections of its own.
func (c *board) client() *node.Identity {
	id, err := identity.New(c.Election, c.network, c.Key(election.Intake, 0), election.Intake)
	c.check(err)
	return id
}

func (c *board) stat(p election.Party) procfs.ProcStat {
	process, err := procfs.NewProc(c.running[p].Process.Pid)
	c.check(err)
	stat, err := process.Stat()
	c.check(err)
	return stat
}
