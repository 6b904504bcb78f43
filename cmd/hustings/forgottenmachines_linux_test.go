package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"hustings/internal/util/wait"
)

// These are the machines of TestNothingConfirmedIsForgotten.

// A setting is a club, or a federation's registrar.
type setting interface {
	// holdsBoard says whether the log is on the machine that fails.
	holdsBoard() bool
	// url is a replica's, and board returns the flags with which a voter finds the election.
	url() string
	board() string
	// registrar and officer say where that party gives its commands.
	registrar(*machine) (folder, keys string)
	officer(*machine) (folder, keys string)
	// wipe leaves only the backup, and the files that the operator wrote.
	wipe(*machine)
	// boot does what an operator does with a machine that is off.
	boot(*machine)
}

// A machine is a folder, a loopback address, and the processes that run there.
type machine struct {
	world      *world
	dir, host  string
	club, desk atomic.Pointer[process]
}

func (h *history) newMachine() *machine {
	h.machines++
	var subnet string
	for _, host := range h.world.hosts {
		subnet = host[:strings.LastIndex(host, ".")+1]
	}
	return &machine{world: h.world, dir: fmt.Sprint("machine", h.machines), host: fmt.Sprint(subnet, 100+h.machines)}
}

func (m *machine) script(script string) string {
	return "export XDG_STATE_HOME=" + m.world.path(m.dir+"/state") + "\n" + script
}

func (m *machine) try(ctx context.Context, folder, script string) (string, error) {
	return m.world.tryUntil(ctx, folder, m.script(script))
}

// tryUntil returns once the script's processes have ended, with their output in any error.
func (w *world) tryUntil(ctx context.Context, folder, script string) (string, error) {
	out, err := w.command(ctx, folder, script).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%s: %w\n%s", script, err, out)
	}
	return string(out), err
}

// start runs a server in place of its shell, so that waiting for the process waits for the server.
func (m *machine) start(folder, command, log string) *process {
	m.world.write(m.dir+"."+log, "")
	return m.world.start(folder, m.script("exec "+command+" >"+m.world.path(m.dir+"."+log)+" 2>&1"))
}

func (m *machine) said() string {
	club, _ := os.ReadFile(m.world.path(m.dir + ".club")) // Either may never have run.
	desk, _ := os.ReadFile(m.world.path(m.dir + ".desk"))
	return string(club) + string(desk)
}

func (m *machine) signal(signal syscall.Signal) {
	for _, p := range []*process{m.club.Load(), m.desk.Load()} {
		if p != nil {
			_ = syscall.Kill(-p.cmd.Process.Pid, signal) // It may have ended.
		}
	}
}

func (m *machine) kill() {
	m.signal(syscall.SIGKILL)
	for _, p := range []*process{m.club.Swap(nil), m.desk.Swap(nil)} {
		if p != nil {
			_ = p.wait() // It was killed.
		}
	}
}

func (m *machine) freeze() (thaw func()) {
	m.signal(syscall.SIGSTOP)
	time.Sleep(50 * time.Millisecond) // A thread stops only when its system call returns.
	return func() { m.signal(syscall.SIGCONT) }
}

// atDesk signs a clerk in at a machine's desk, which it starts if need be, and returns the page that answers a form.
func (h *history) atDesk(ctx context.Context, m *machine, clerk, path string, form url.Values) (string, error) {
	address := m.host + ":18082"
	if m.desk.Load() == nil {
		folder, keys := h.registrar(m)
		m.desk.Store(m.start(folder, "hustings roll desk --keys "+keys+" --listen "+address, "desk"))
	}
	for h.world.get("http://"+address) == "" {
		if !wait.Sleep(ctx, 50*time.Millisecond) {
			return "", ctx.Err()
		}
	}
	jar, err := cookiejar.New(nil)
	if err != nil {
		return "", err
	}
	browser := http.Client{Jar: jar, Transport: &http.Transport{DisableKeepAlives: true}}
	send := func(path string, form url.Values) (string, error) {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+address+path, strings.NewReader(form.Encode()))
		if err != nil {
			return "", err
		}
		request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
		response, err := browser.Do(request)
		if err != nil {
			return "", err
		}
		defer response.Body.Close()
		page, err := io.ReadAll(response.Body)
		if response.StatusCode != http.StatusOK {
			err = errors.Join(err, errors.New(response.Status))
		}
		return string(page), err
	}
	h.mu.Lock()
	password := h.passwords[clerk]
	h.mu.Unlock()
	if page, err := send("/sign-in", url.Values{"credential": {password}}); err != nil {
		return page, err
	}
	return send(path, form)
}

const paperSection = "\n[paper]\nreturn_address = \"1 Quay Street\"\n"

// beginPoll is for when every member has been mailed.
func (h *history) beginPoll() {
	h.world.await("the opening", func() bool { return h.world.get(h.url()+"/can-vote") == "ok\n" })
	for _, who := range h.members {
		h.readCode(who)
	}
	h.must(h.addClerk("Pat"), h.machine)
}

// A clubSetting has one public URL, which leads to the machine that was last started, as a name in the DNS would.
type clubSetting struct {
	*history
	public, fingerprint string
	target              atomic.Pointer[machine]
}

func setUpClub(h *history) {
	w := newWorld(h.T, "club")
	w.env = append(w.env, h.bucket.Env...)
	c := &clubSetting{history: h, public: w.hosts["club"] + ":18080"}
	h.world, h.setting = w, c
	h.machine = h.newMachine()
	w.run("", "hustings init")
	w.editElection("election.toml")
	w.write("election.toml", w.read("election.toml")+paperSection)
	w.write("members.csv", h.list())
	listener, err := net.Listen("tcp", c.public)
	w.check(err)
	h.Cleanup(func() { w.check(listener.Close()) })
	go c.forward(listener)
	c.start(h.machine, " --yes --journal '"+h.bucket.URL+"'")
	c.fingerprint = fingerprint.FindStringSubmatch(h.machine.said())[2]
	w.await("the mail", func() bool { return len(h.mail.Messages()) == len(h.members) })
	h.beginPoll()
}

func (c *clubSetting) forward(listener net.Listener) {
	for {
		visitor, err := listener.Accept()
		if err != nil {
			return // The test has ended.
		}
		go func() {
			defer visitor.Close()
			server, err := net.Dial("tcp", c.target.Load().host+":18081")
			if err != nil {
				return // The machine is off.
			}
			go func() {
				defer server.Close()
				_, _ = io.Copy(server, visitor) // Either end may be killed.
			}()
			_, _ = io.Copy(visitor, server)
		}()
	}
}

func (c *clubSetting) holdsBoard() bool { return true }
func (c *clubSetting) url() string      { return "http://" + c.public }
func (c *clubSetting) board() string    { return " --board " + c.url() + " --election " + c.fingerprint }

func (c *clubSetting) registrar(m *machine) (string, string) {
	return m.dir + "/club", "keys/registrar"
}
func (c *clubSetting) officer(m *machine) (string, string) { return m.dir + "/club", "keys/officer" }

func (c *clubSetting) wipe(m *machine) { c.world.run(m.dir, "rm -rf club state") }
func (c *clubSetting) boot(m *machine) { c.start(m, "") }

func (c *clubSetting) start(m *machine, flags string) {
	c.target.Store(m)
	command := "hustings club ../election.toml ../members.csv --backup stick --plain-http --public " + c.url() + " --listen " + m.host + ":18081"
	m.club.Store(m.start(m.dir, command+c.mailFlags()+flags, "club"))
	c.world.await("the club", func() bool {
		said := c.world.read(m.dir + ".club")
		if strings.Contains(said, "error:") {
			c.Fatalf("the club does not start:\n%s", said)
		}
		return strings.Contains(said, "Leave this running") || strings.Contains(said, "waits for the paper") || strings.Contains(said, "Publish ")
	})
}

// A federationSetting is a registrar whose election's nodes and officer are on machines that do not fail.
type federationSetting struct{ *invited }

func setUpFederation(h *history) {
	const registrar = "north/registrar"
	v := inviteAfter(h.T, func(v *invited) {
		v.env = append(v.env, h.bucket.Env...)
		v.flags = map[string]string{registrar: " --journal '" + h.bucket.URL + "'"}
		v.write("officer/election.toml", v.read("officer/election.toml")+paperSection)
	})
	h.world, h.setting = v.world, federationSetting{v}
	v.write(registrar+"/members.csv", h.list())
	v.again(registrar, fmt.Sprintf("keys for all %d slots", len(h.members)))
	v.ends(registrar)
	h.machine = h.newMachine()
	v.run("", "mv "+registrar+" "+h.machine.dir+"; mkdir "+registrar)
	h.ask(h.machine, "roll send --yes"+h.mailFlags())
	v.officer("Open the poll")
	h.beginPoll()
}

func (f federationSetting) holdsBoard() bool { return false }
func (f federationSetting) url() string      { return f.boardURL() }
func (f federationSetting) board() string {
	return " --board " + f.url() + " --election " + f.fingerprint
}

func (f federationSetting) registrar(m *machine) (string, string) { return m.dir, "keys" }
func (f federationSetting) officer(*machine) (string, string)     { return "officer", "keys" }

func (f federationSetting) wipe(m *machine) {
	f.run(m.dir, m.script("find . -mindepth 1 -maxdepth 1 ! -name '*.backup*' -exec rm -r {} +\n"+
		"hustings restore "+f.url()+" --fingerprint $FINGERPRINT --backup *.backup --passphrase-file "+f.path("passphrase")))
}

func (f federationSetting) boot(*machine) {}
