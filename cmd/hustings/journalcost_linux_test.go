package main

import (
	"flag"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"hustings/internal/party/registrar/smtptest"
	"hustings/internal/transport/addressbook"
	"hustings/internal/util/journal/journaltest"
	"hustings/voter"
)

var (
	costProgram = flag.String("cost.program", "", "the program whose club TestJournalCost measures")
	costDelay   = flag.Duration("cost.delay", 50*time.Millisecond, "what each request to its bucket takes; with 0, it is given no --journal")
	costMembers = flag.Int("cost.members", 20_000, "the members whom it mails")
	costRate    = flag.Int("cost.rate", 200, "the voters who come each second, for 15 seconds")
)

// TestJournalCost is a measurement for docs/performance.md. It fails only if a member is not served.
func TestJournalCost(t *testing.T) {
	if *costProgram == "" {
		t.Skip("give -cost.program")
	}
	c, bucket := newPlainClub(t, *costMembers, true), journaltest.NewBucket(t)
	// Release 6 must read the file too, and only a poll with a grace period has stamps.
	c.write("election.toml", strings.NewReplacer("version = 7", "version = 6", `grace = "0s"`, `grace = "5m"`).Replace(c.read("election.toml")))
	var mu sync.Mutex
	var mailed []time.Time
	c.mail = smtptest.Start(t, smtptest.Options{Screen: func(smtptest.Message) error {
		mu.Lock()
		defer mu.Unlock()
		mailed = append(mailed, time.Now())
		return nil
	}})
	c.flags = " --yes --rate 1000000 --connections 32"
	if *costDelay > 0 {
		bucket.Delay(*costDelay)
		c.flags += " --journal '" + bucket.URL + "'"
	}
	c.env = slices.Concat(c.env, bucket.Env, []string{"GOMAXPROCS="})
	c.write("said", "")
	c.running = c.start("", "exec "+*costProgram+strings.TrimPrefix(c.command(), "hustings")+" >said 2>&1")
	c.says("Codes mailed")
	c.awaitOpening()
	used := func() float64 {
		club, err := procfs.NewProc(c.running.cmd.Process.Pid)
		c.check(err)
		stat, err := club.Stat()
		c.check(err)
		return stat.CPUTime()
	}
	mu.Lock()
	t.Logf("%.0f mails a second, after %.1f s of processor time in all", float64(len(mailed))/mailed[len(mailed)-1].Sub(mailed[0]).Seconds(), used())
	mu.Unlock()

	e, err := voter.LoadElection([]byte(c.read("club/manifest.json")), false)
	c.check(err)
	network, err := addressbook.ParseNetwork([]byte(c.read("club/network.json")))
	c.check(err)
	mails, waits := c.mail.Messages(), make([]time.Duration, 15**costRate)
	browser := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: len(waits)}}
	client, err := voter.Connect(t.Context(), voter.Config{Election: e, Network: network, HTTP: browser, Voters: len(waits)})
	c.check(err)
	var voters sync.WaitGroup
	began, before := time.Now(), used()
	for i := range waits {
		due := began.Add(time.Duration(i) * time.Second / time.Duration(*costRate))
		time.Sleep(time.Until(due))
		voters.Go(func() {
			if err := castBallot(t.Context(), client, mails[i].Code(), i); err != nil {
				t.Error(err)
			}
			waits[i] = time.Since(due)
		})
	}
	voters.Wait()
	slices.Sort(waits)
	t.Log(fmt.Sprintf("%.0f voters a second;", float64(len(waits))/time.Since(began).Seconds()), "median wait", waits[len(waits)/2].Round(time.Millisecond),
		"and p99", waits[len(waits)*99/100].Round(time.Millisecond), fmt.Sprintf("; %.1f ms of the club's processor time each", 1000*(used()-before)/float64(len(waits))))
}
