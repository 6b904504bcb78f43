// Command cluster holds an election of real nodes for the browser tests.
//
//	cluster PROGRAM DIR
//
// At each moment of the rehearsal it prints one line of JSON, and then obeys
// lines from its input: "kill PARTY" and "restart PARTY", which it answers with
// a line, and "next". The end of the input stops the nodes.
package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"hustings/internal/count"
	"hustings/internal/election"
	"hustings/internal/rehearsal"
	"hustings/internal/rehearsal/workload"
)

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: cluster PROGRAM DIR")
	}
	w := &workload.Workload{Name: "browser", Members: 1, Contests: []workload.Contest{
		{ID: "board", Rule: count.ScottishSTV, Seats: 3, Candidates: 24},
		{ID: "audit", Rule: count.Approval, Seats: 2, Candidates: 4},
		{ID: "ferry", Rule: count.Motion},
	}}
	counts := workload.Counts{election.Board: 5, election.Issuer: 5, election.Intake: 3, election.Mixer: 2}
	ctx, stop := context.WithCancel(context.Background())
	orders := make(chan string)
	go func() {
		for input := bufio.NewScanner(os.Stdin); input.Scan(); {
			orders <- input.Text()
		}
		stop()
	}()
	settings := rehearsal.DefaultSettings
	settings.Edit = describe
	options := rehearsal.Options{
		Program: os.Args[1], Dir: os.Args[2], Logf: func(string, ...any) {},
		Guests: rehearsal.Guests{Members: 40, Pause: obey(orders)},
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
	m.Title, m.GraceSeconds = "Harbourline Cooperative Federation", 4
	m.Closes = time.Now().AddDate(0, 0, 3).Unix()
	board.Title, board.Shuffle = "Election to the board", true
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
	ferry.Title, ferry.Text = "Buy a second ferry", "That the Federation buy a second ferry for the island route."
	m.Translations = map[string]map[string]string{
		"ar": {m.Title: "اتحاد هاربرلاين التعاوني", board.Title: "انتخاب مجلس الإدارة", "North Quay Pilots": "مرشدو الرصيف الشمالي"},
		"cy": {board.Title: "Etholiad i'r bwrdd"},
		"es": {m.Title: "Federación Cooperativa Harbourline", board.Title: "Elección del consejo rector"},
	}
}

func obey(orders <-chan string) func(context.Context, rehearsal.Moment, rehearsal.Venue) error {
	restarts := map[election.Party]func(){}
	return func(ctx context.Context, moment rehearsal.Moment, v rehearsal.Venue) error {
		err := json.NewEncoder(os.Stdout).Encode(map[string]any{
			"moment": moment, "election": v.Election.ID, "nodes": v.Network.Nodes, "codes": v.Codes,
		})
		for err == nil {
			var order string
			select {
			case order = <-orders:
			case <-ctx.Done():
				return ctx.Err()
			}
			verb, name, _ := strings.Cut(order, " ")
			var who election.Party
			switch unknown := who.UnmarshalText([]byte(name)); {
			case verb == "next":
				return nil
			case verb == "kill" && unknown == nil:
				restarts[who], err = v.Kill(who)
			case verb == "restart" && restarts[who] != nil:
				restarts[who]()
				delete(restarts, who)
			default:
				err = fmt.Errorf("cannot %s", order)
			}
			fmt.Println("{}")
		}
		return err
	}
}
