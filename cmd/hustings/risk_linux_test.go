package main

import (
	"regexp"
	"strings"
	"syscall"
	"testing"
)

// logName matches the name that a node or a club gives its log.
var logName = regexp.MustCompile(`(?s).*(?:"log":"|--accept-risk )(\d+-[0-9a-f]{8})`)

// The issuers are down, and the replicas restart. A consent ends their wait once. Left in the settings, it ends no later wait.
func TestAcceptRiskWorksOnce(t *testing.T) {
	g := openByHand(t)
	stop := func(role string) {
		for _, group := range groups {
			g.check(g.nodes[role+"."+group].cmd.Process.Signal(syscall.SIGTERM))
		}
		for _, group := range groups {
			g.check(g.nodes[role+"."+group].wait())
		}
	}
	stop("issuer")
	stop("board")
	const replica = "hustings board --tls-cert cert.pem --tls-key key.pem "
	g.refused("east/board", replica+"--without 2", "ballots that have receipts may be lost")
	g.refused("east/board", replica+"--new-epoch --accept-risk 1-00000000", "their ballots are lost")
	flags := map[string]string{}
	for _, group := range groups {
		flags[group] = "--accept-risk " + logName.FindStringSubmatch(g.read(group + "/board.log"))[1]
	}
	restart := func() {
		for _, group := range groups {
			g.nodes["board."+group] = g.start(group+"/board", replica+flags[group]+" 2>>../board.log &")
		}
	}
	restart()
	g.await("the board to go on", func() bool { return g.get(g.boardURL()+"/checkpoint") != "" })
	stop("board")
	restart()
	g.await("the replicas to wait", func() bool {
		status := g.get(g.boardURL() + "/status")
		return strings.Contains(status, "They wait for the others") && strings.Contains(status, `"party":"issuer:1","what":"start`)
	})
	g.contains(g.read("north/board.log"), "--accept-risk has no effect")

	for _, group := range groups {
		g.startNode(group, "issuer")
	}
	g.await("the board to go on", func() bool { return g.get(g.boardURL()+"/checkpoint") != "" })
	g.run("officer", "hustings officer stop --yes")
	g.contains(g.officer("Declare the result"), "warning: board:2 went on without waiting")
	if n := strings.Count(g.read("officer/results/report.html"), "went on without waiting"); n != len(groups) {
		t.Errorf("the declaration lists %d uses", n)
	}
}
