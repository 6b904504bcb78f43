package main

// Restarts from saved logs, and harm to the files that a node no longer reads at its start.

import (
	"encoding/json"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// longSaved is a length of the log that the set-up alone does not reach, and that a node saves without waiting.
const longSaved = 1 << 14

// resumedAt returns how many entries a node took from its saved log, if it has started since some time.
func (c *cluster) resumedAt(name string, since float64) (entries int) {
	for line := range strings.Lines(string(must(os.ReadFile(c.path(name + ".log"))))) {
		var fields struct {
			Time           time.Time
			Msg            string
			Entries, Saved int
		}
		if json.Unmarshal([]byte(line), &fields) != nil || float64(fields.Time.UnixMicro())/1e6 < since {
			continue
		}
		switch fields.Msg {
		case "replayed the log":
			entries = fields.Saved
		case "has read its saved log":
			entries = fields.Entries
		}
	}
	return entries
}

// resumeAll stops and starts every node, and returns those that took many voters' entries from their saved logs.
func (c *cluster) resumeAll(title string, stop func(...string)) (resumed []string) {
	since := now()
	c.episode(title, stop, c.up, 1, all...)
	resumed = slices.DeleteFunc(slices.Clone(all), func(name string) bool { return c.resumedAt(name, since) < longSaved })
	say("step", "%v took at least %d entries from their saved logs", resumed, longSaved)
	return resumed
}

// overwrite puts zeros in part of a file, which a node may have open.
func overwrite(path string, from, length int64) {
	file := must(os.OpenFile(path, os.O_WRONLY, 0))
	must(file.WriteAt(make([]byte, length), from))
	must(0, file.Close())
}

// spoilRoll overwrites a node's large chunks, and returns their number. During the poll, those are the roll's.
func (c *cluster) spoilRoll(name string) (spoiled int) {
	must(0, filepath.Walk(c.path(name), func(path string, info fs.FileInfo, err error) error {
		if err == nil && filepath.Base(filepath.Dir(path)) == "chunk" && info.Size() >= 1<<19 {
			overwrite(path, 0, info.Size())
			spoiled++
		}
		return nil // A running node's files come and go.
	}))
	return spoiled
}

// savedStates shows that every role restarts from its saved log. It then harms the files on which those short cuts rest.
func savedStates(c *cluster) {
	two := names("b1 b2")
	old := map[string][]byte{}
	c.snapshot(two...)
	wait(90, func() bool { sleep(0.2); return c.status().Ballots > longSaved*2/3 })
	for _, name := range boards {
		old[name] = must(os.ReadFile(c.savedLog(name)))
	}
	resumed := c.resumeAll("kill -9", c.kill)
	c.expect(slices.Equal(resumed, except(all, intakes...)), "set-up every replica, issuer and mixer restarts from its saved log")
	resumed = c.resumeAll("power cut", c.cutPower)
	c.expect(len(resumed) > len(all)/2, "set-up most nodes restart from their saved logs after a power cut")

	for _, harm := range []struct {
		title   string
		victims []string
		do      func(name string, saved []byte) []byte
	}{
		{"rolled back", boards, func(name string, _ []byte) []byte { return old[name] }},
		{"cut short", boards, func(_ string, saved []byte) []byte { return saved[:rand.N(len(saved)+1)] }},
		{"damaged in one bit", boards, func(_ string, saved []byte) []byte {
			saved[rand.N(len(saved))] ^= 1 << rand.N(8)
			return saved
		}},
		{"those of b5", boards[:4], func(string, []byte) []byte { return old["b5"] }},
		{"whole, over logs whose early entries are damaged", two, func(name string, saved []byte) []byte {
			overwrite(c.path(name, "data", "log"), 1<<20, 512)
			return saved
		}},
		{"newer than the data folders, which are rolled back", two, func(name string, saved []byte) []byte {
			c.rollBack(name)
			return saved
		}},
	} {
		say("case", "%v restart, and their saved logs are %s", harm.victims, harm.title)
		c.kill(harm.victims...)
		for _, name := range harm.victims {
			saved := harm.do(name, must(os.ReadFile(c.savedLog(name))))
			must(0, os.WriteFile(c.savedLog(name), saved, 0o600))
		}
		c.up(harm.victims...)
		c.expect(c.healthy(40, boards...), "D50 replicas are healthy within 40 s, whatever their saved logs hold")
		sleep(4)
	}

	victims := names("b3 b4 s1 s2 m1 m2")
	say("promised", "the roll's files are overwritten under %v, which go on running", victims)
	for _, name := range victims {
		c.expect(c.spoilRoll(name) > 0, "set-up the node has the roll in files")
	}
	sleep(10)
	c.recovers(all...)
	c.resumeAll("power cut", c.cutPower)
	c.stopPoll()
}
