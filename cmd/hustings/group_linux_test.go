package main

import (
	"strings"
	"testing"
)

// A group without systemd runs all its nodes in one command. One of them moves away, and another then gets a command of its own.
func TestAGroupsNodesOutlastOneThatMoves(t *testing.T) {
	t.Parallel()
	const server, spare = "vote.outsider", "spare.scrutineer"
	e := newTrio(t)
	e.join()
	e.open()
	e.restoreFromSeveralBackups()
	e.begin(spare, e.typed(spare, "hustings restore https://board.south.example --fingerprint $FINGERPRINT --acme --roles issuer --backup "+
		e.path("outsider/issuer")+" --public https://"+e.hosts[spare]+publicPort))
	e.says(spare, "is set up")
	e.says(server, "has moved to another machine", "other nodes go on")
	e.vote("for")

	e.check(e.running[server].stop())
	e.write(server+"/board/said", "")
	e.write(server+"/board/new.pem", e.read(server+"/cert.pem"))
	board := e.start(server+"/board", "hustings board --tls-cert new.pem --tls-key ../key.pem --public https://"+e.hosts[server]+":8443 >said 2>&1 &")
	e.await("the replica", func() bool { return strings.Contains(e.read(server+"/board/said"), `"msg":"started"`) })
	e.begin(server, strings.Replace(e.joins["outsider"], " --service", "", 1))
	e.says(server, "has moved to another machine", "set up. Leave")
	e.vote("for")
	e.run(server, strings.Replace(e.joins["outsider"], " --service", "", 1)) // A registrar's later list comes in this way.

	e.check(e.running[server].stop())
	e.check(board.stop())
	if out := e.run(server, e.typed(server, "hustings service")); strings.Contains(out, "hustings@issuer") {
		t.Errorf("the issuer that has moved is a service:\n%s", out)
	}
	e.contains(e.read(server+".root/etc/hustings/board.env"), "new.pem")
}

func TestEraseFindsAMixerThatRunsWithAnotherDataFolder(t *testing.T) {
	g := openByHand(t)
	g.run("auditor", "true")
	g.voteFromCommandLine()
	g.keepVoting(g.codes[10:])()
	g.declare()
	g.run("south/mixer", "mkdir other")
	g.refused("south/mixer", "hustings mixer erase --data other", "nothing was erased")
	g.check(g.nodes["mixer.south"].stop())
	g.refused("south/mixer", "hustings mixer erase --data none", "nothing was erased")
}
