// Command cluster holds an election of real nodes for the browser tests.
//
//	cluster [-grace SECONDS] [-closes DURATION] [-https] [-photos] [-constituencies N] PROGRAM DIR
//
// At each moment of the rehearsal it prints one line of JSON, and waits for the
// line "next". From the first moment on it obeys "kill PARTY", "restart PARTY" and "trace GUEST",
// and answers each with a line. The end of the input stops the nodes.
package main

import (
	"bufio"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/rehearsal"
	"hustings/internal/rehearsal/workload"
)

var (
	closes = flag.Duration("closes", 72*time.Hour, "the time from now to the closing time")
	grace  = flag.Int64("grace", 4, "the grace period, in seconds")
	// -https gives a browser real handshakes, and is off since the browser must then trust the certificate. Turn it on to weigh a vote. See journal/pages/hosting.md.
	https = flag.Bool("https", false, "serve voters over HTTPS, with a certificate of the rehearsal's own")
	// -photos exercises the pictures, and is off since most tests need none. Turn it on for those that do. See
	// journal/pages/images.md.
	photos = flag.Bool("photos", false, "give the election a logo, and the audit committee's candidates photographs")
	// -constituencies makes devices load sheets, and is off since most tests need none. Turn it on, above 16, for those that do. See
	// journal/voting/class-sheets.md.
	constituencies = flag.Int("constituencies", 0, "give each of so many constituencies a contest of its own")
)

func main() {
	flag.Parse()
	if flag.NArg() != 2 {
		log.Fatal("usage: cluster [-grace SECONDS] [-closes DURATION] [-https] [-photos] [-constituencies N] PROGRAM DIR")
	}
	w := &workload.Workload{Name: "browser", Members: 1, Contests: []workload.Contest{
		{ID: "board", Rule: count.ScottishSTV, Seats: 3, Candidates: 24},
		{ID: "audit", Rule: count.Approval, Seats: 2, Candidates: 4, Photos: *photos},
		{ID: "ferry", Rule: count.Motion},
	}}
	if *constituencies > 0 {
		w.Members = 30 * *constituencies
		local := workload.Contest{ID: "council", Rule: count.Approval, Seats: 1, Candidates: 3}
		w.Constituencies = []workload.Constituencies{{Count: *constituencies, Members: []int{30, 30}, Contests: []workload.Contest{local}}}
	}
	counts := workload.Counts{election.Board: 5, election.Issuer: 5, election.Intake: 3, election.Mixer: 2}
	ctx, stop := context.WithCancel(context.Background())
	next := make(chan struct{})
	var listening sync.Once
	pause := func(ctx context.Context, _ rehearsal.Moment, v rehearsal.Cluster) error {
		listening.Do(func() {
			go func() {
				defer stop()
				obey(ctx, v, next)
			}()
		})
		err := json.NewEncoder(os.Stdout).Encode(map[string]any{"election": v.Election.ID, "nodes": v.Network.Nodes, "codes": v.Codes})
		select {
		case <-next:
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	settings := rehearsal.DefaultSettings
	settings.Edit = describe
	settings.FreshTLS = *https
	options := rehearsal.Options{
		Program: flag.Arg(0), Dir: flag.Arg(1), Logf: func(string, ...any) {},
		Guests: rehearsal.Guests{Members: 60, Pause: pause},
	}
	report, err := rehearsal.Rehearse(ctx, w, counts, settings, options)
	switch {
	case ctx.Err() != nil:
	case err != nil:
		log.Fatal(err)
	case !report.OK:
		log.Fatal(report.Violations)
	}
}

func describe(m *election.Manifest) {
	board, audit, ferry := &m.Contests[0], &m.Contests[1], &m.Contests[2]
	m.Title, m.GraceSeconds = "Harbourline Cooperative Federation", *grace
	m.Closes = time.Now().Add(*closes).Unix()
	board.Title = "Election to the board"
	board.Shuffle = true
	for i := range board.Candidates {
		port := []string{"North Quay", "Old Harbour", "Saltmarsh", "West Island"}[i%4]
		trade := []string{"Pilots", "Net Menders", "Oyster Growers", "Ferry Crews", "Boat Builders", "Chandlers"}[i/4]
		board.Candidates[i] = election.Candidate{Name: port + " " + trade, Statement: "We stand for " + port + ".\nWe ask for your vote."}
	}
	audit.Title = "Audit committee"
	audit.Candidates = []election.Candidate{
		{Name: "Fish Market", Statement: "We will publish the accounts each quarter."},
		{Name: "Lighthouse Trust"},
		{Name: "Ice Plant"},
		{Name: `<img src="/injected"><b>Bold</b>`, Statement: "</script><script>document.title = 'injected'</script>"},
	}
	ferry.Title = "Buy a second ferry"
	ferry.Text = "That the Federation buy a second ferry for the island route."
	m.Translations = map[string]map[string]string{
		"ar": {m.Title: "اتحاد هاربرلاين التعاوني", board.Title: "انتخاب مجلس الإدارة", "North Quay Pilots": "مرشدو الرصيف الشمالي"},
		"cy": {board.Title: "Etholiad i'r bwrdd"},
		"es": {m.Title: "Federación Cooperativa Harbourline", board.Title: "Elección del consejo rector"},
	}
}

// obey returns at the end of the input, or at an order that makes no sense.
func obey(ctx context.Context, v rehearsal.Cluster, next chan<- struct{}) {
	restarts := map[election.Party]func(){}
	for input := bufio.NewScanner(os.Stdin); input.Scan(); {
		verb, name, _ := strings.Cut(input.Text(), " ")
		var who election.Party
		switch err := who.UnmarshalText([]byte(name)); {
		case verb == "next":
			next <- struct{}{}
			continue
		case verb == "trace":
			if err := trace(ctx, v, name); err != nil {
				log.Print(err)
				return
			}
			continue
		case verb == "kill" && err == nil:
			if restarts[who], err = v.Kill(who); err != nil {
				log.Print(err)
				return
			}
		case verb == "restart" && restarts[who] != nil:
			restarts[who]()
			delete(restarts, who)
		default:
			log.Printf("cannot %s", input.Text())
			return
		}
		fmt.Println("{}")
	}
}

// trace prints the requests of a generated voter who takes a guest's place.
func trace(ctx context.Context, v rehearsal.Cluster, guest string) error {
	number, err := strconv.Atoi(guest)
	if err != nil {
		return err
	}
	requests, err := v.Trace(ctx, number)
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(requests)
}
