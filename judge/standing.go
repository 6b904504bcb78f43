package main

// Seven groups run standing servers under a charter. Each election, and each vote of a meeting, is judged apart in a folder of its own.

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// Every group has a mixer, and is named after its replica or intake node. Each replica has an issuer beside it, and the first two a registrar.
var groups = slices.Concat(boards, intakes[:2])

func (s scenario) intakeNodes() int {
	if s.standing {
		return len(groups) - len(boards)
	}
	return len(intakes)
}

const charterHead = `version = 1
title = "Stress"
[[office]]
id = "all"
title = "Everyone"
least_notice = "0s"
shortest_poll = "0s"
classes = true
meetings = true
omission = true
`

// onStick gives the flags for a party's backup, which lies outside its folder.
func onStick(name string) []string {
	return names("--backup ../" + name + ".backup --passphrase-file ../passphrase")
}

// found follows the charter's guide.
func (c *cluster) found() {
	c.sh("", "mkdir", "secretary", "journals")
	c.network()
	charter := charterHead
	for i, name := range groups {
		n, roles := c.machine(name), `"board", "issuer"`
		n.peer, n.program = n.ip+":18501", []string{c.bin, "group"}
		charter += fmt.Sprintf("[[group]]\nname = %q\nurl = %q\npeer = %q\n", name, n.url, n.peer)
		if i < len(registrars) {
			roles = `"registrar", ` + roles
			n.flags = names("--smtp smtp://127.0.0.1:25 --smtp-no-tls --from vote@example.org") // No member has an address.
		} else if n.role == "intake" {
			roles = `"intake"`
			n.url, n.flags = "https://"+n.ip+":18499", []string{"--ballot-listen", n.ip + ":18499"}
			charter += fmt.Sprintf("ballot_url = %q\n", n.url)
		}
		charter += fmt.Sprintf("roles = [%s, \"mixer\"]\n", roles)
	}
	c.introduce()
	c.write("secretary/charter.toml", []byte(charter))
	c.write("passphrase", []byte("correct horse battery staple"))
	c.writeMembers()
	// matches waits for the secretary to write something n times.
	matches := func(file, pattern string, n int) (found []string) {
		wait(60, func() bool {
			text, _ := os.ReadFile(c.path(file)) // It may be yet to come.
			found = regexp.MustCompile(pattern).FindAllString(string(text), -1)
			return len(found) >= n
		})
		return found
	}
	setup := c.spawn("secretary", c.bin, append(names("charter setup --yes --address "+subnet+"1:7440"), onStick("secretary")...)...)
	var joins []child
	for i, invitation := range matches("secretary/setup/groups.txt", `hustings-2/\S+`, len(groups)) {
		joins = append(joins, c.spawn(groups[i], c.bin, append(names("group join --yes --journal "+c.path("journals")+" "+invitation), onStick(groups[i])...)...))
	}
	fingerprint := names(matches("secretary.txt", `Fingerprint +\S{39}`, 1)[0])[1]
	for _, join := range joins {
		fmt.Fprintln(join.input, fingerprint)
	}
	for _, join := range joins {
		must(0, join.Wait())
	}
	for _, name := range groups[:len(registrars)] {
		c.h(name, "group", "import", "--yes", "../members.csv")
	}
	c.up(groups...)
	must(0, setup.Wait())
	if c.wired {
		c.threeSites(names("b1 b2 t1"), names("b3 b4"), names("b5 t2"))
	}
}

type child struct {
	*exec.Cmd
	input io.Writer
}

// spawn starts a command in a folder, and gives it a transcript of that name.
func (c *cluster) spawn(in, program string, args ...string) child {
	cmd, transcript := exec.Command(program, args...), must(os.Create(c.path(in+".txt")))
	defer transcript.Close()
	cmd.Dir, cmd.Stdout, cmd.Stderr = c.path(in), transcript, transcript
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	input := must(cmd.StdinPipe())
	must(0, cmd.Start())
	return child{cmd, input}
}

// link gives a folder some files of the run, as pairs of its own name and theirs.
func (c *cluster) link(folder string, pairs ...string) {
	for _, name := range groups {
		pairs = append(pairs, name+".log", name+".log")
	}
	for pair := range slices.Chunk(pairs, 2) {
		must(0, os.MkdirAll(filepath.Dir(c.path(folder, pair[0])), 0o700))
		must(0, os.Symlink(c.path(pair[1]), c.path(folder, pair[0])))
	}
}

// call calls an election and gives its folder the officer's files and the members' codes.
func (c *cluster) call(folder string, closes float64, rest string) {
	const layout = "2006-01-02 15:04:05 UTC"
	c.write("secretary/election.toml", fmt.Appendf(nil, "version = 6\ntitle = %q\nopens = %q\ncloses = %q\n%s",
		folder, time.Now().UTC().Format(layout), time.Unix(int64(closes), 0).UTC().Format(layout), rest))
	out := names(c.h("secretary", "call", "all", "--yes"))
	name := filepath.Base(out[len(out)-1])
	c.link(folder, "officer", "secretary/calls/"+name, "history-groups.jsonl", "history.jsonl")
	for i, registrar := range registrars {
		must(0, os.Mkdir(c.path(folder, registrar), 0o700))
		c.h(filepath.Join(groups[i], "elections", name, "registrar"), "roll", "export", "--out", c.path(folder, registrar, "codes"))
	}
	say("step", "%s is called as %s", folder, name)
}

// called returns the election in such a folder as a cluster of replicas, which can be asked but not harmed.
func called(bin, dir string, s scenario) *cluster {
	c := &cluster{scenario: s, bin: bin, dir: dir, nodes: map[string]*node{}, codes: make([][2]string, s.members)}
	c.id = fmt.Sprintf("%x", digest(must(os.ReadFile(c.path("officer", "manifest.json")))))
	for i, name := range boards {
		url := fmt.Sprintf("https://%s%d:18500/board/%s", subnet, i+2, filepath.Base(must(os.Readlink(c.path("officer")))))
		c.nodes[name] = &node{name: name, role: "board", url: url}
	}
	readCodes(dir, "codes", func(member, registrar int, code string) { c.codes[member][registrar] = code })
	return c
}

// holdCalled is a child that sends one election's voters, and keeps its history, until the result.
func holdCalled(c *cluster) {
	defer openHistory(c.path("history.jsonl"))()
	c.expect(c.await("voting", longestRecovery), "D152 a called election opens by itself")
	l := startLoad(c)
	record(event{K: "deadline", T0: float64(l.e.Closes)})
	until(float64(l.e.Closes))
	c.finish()
}

// elect calls an election and has it held. The group is done once it has a result.
func (c *cluster) elect(held *sync.WaitGroup, number int, seconds float64) (closes float64) {
	closes = now() + seconds
	folder := fmt.Sprint("part-", number)
	c.call(folder, closes, fmt.Sprintf("grace = \"%.0fs\"\n%s%s", grace, classTables, contestTables()))
	voters := c.spawn(folder, must(os.Executable()), "-bin", filepath.Dir(c.bin), "-dir", ".", "called", c.name)
	held.Go(func() { c.expect(voters.Wait() == nil, "set-up each election's voters stay to the end") })
	sleep(5)
	return closes
}

// lose destroys the machines of some groups, and restore brings them back from their backups and journals.
func (c *cluster) lose(names ...string) {
	c.kill(names...)
	for _, name := range names {
		c.sh("", "find", name, "-mindepth", "1", "-delete")
	}
}

func (c *cluster) restore(names ...string) {
	for _, name := range names {
		c.h(name, append([]string{"group", "restore"}, onStick(name)...)...)
		c.up(name)
	}
}

// allGoBack takes every group and journal back by the time that something takes, which must lose receipts.
func (c *cluster) allGoBack(meanwhile func()) {
	restart := func(script string) {
		c.kill(groups...)
		c.sh("", "sh", "-c", script, "sh", strings.Join(groups, " ")+" journals")
		c.up(groups...)
	}
	restart("mkdir old && cp -a $1 old")
	meanwhile()
	say("case", "every group goes back, with its journal")
	restart("rm -r $1 && mv old/* .")
}

// away does a fault in spite of which voting must go on, and undoes it.
func (c *cluster) away(title string, do, undo func(...string), names ...string) {
	say("promised", "%s %v", title, names)
	do(names...)
	sleep(12)
	undo(names...)
	sleep(8)
}

func overlapping(c *cluster) {
	var held sync.WaitGroup
	first, second := c.elect(&held, 1, 80), c.elect(&held, 2, 120)
	c.away("lost and restored:", c.lose, c.restore, "b3")
	c.elect(&held, 3, 110)
	until(first - 6)
	c.away("killed across the first deadline:", c.kill, c.up, "b1", "t1")
	c.away("lost and restored:", c.lose, c.restore, "t2")
	until(second - 6)
	c.away("killed across the second deadline:", c.kill, c.up, "b4", "b5")
	held.Wait()
}

func overlappingControl(c *cluster) {
	var held sync.WaitGroup
	c.elect(&held, 1, 50)
	c.allGoBack(func() { sleep(15) })
	held.Wait()
}
