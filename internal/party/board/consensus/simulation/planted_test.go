package simulation

import (
	"bytes"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"hustings/internal/testkit/planttest"
)

var planted = flag.Bool("planted", false, "plant bugs in the real rules, and check that the simulation finds each")

// Where the rules are, seen from package core.
const (
	inNotary  = "../../notary/"
	inRecord  = "../../../../protocol/record/"
	inWitness = "../../../../server/witness/"
)

// Each bug replaces one piece of source, in a build overlay.
var bugs = []struct{ name, file, right, wrong string }{
	{"trust the disk at a start", "core.go",
		"	c.wait()\n", "	c.wait()\n	if c.term > 0 && c.goal == nil { c.catchUpTo(&goal{Position: c.log.last()}, c.term) }\n"},
	{"acknowledge before the sync", "disk.go", "if len(c.pending) == 0 {", "if true {"},
	{"accept an earlier start's marker", "rejoin.go", " && a.nonce == c.own.seen[c.cfg.Self]", ""},
	{"admit before the marker commits", "rejoin.go", " && p.marker.Index <= c.commit", ""},
	{"join without fetching", "catchup.go", "		c.advance(c.commit)\n", "		g.Position = c.log.last()\n		g.committed = false\n		c.advance(g.Index)\n"},
	{"accept reports with other nonces", "exchange.go", "p.report == nil || !c.sameNonces(p.report, omitted)", "p.report == nil"},
	{"exchange without a silent replica", "exchange.go", "p.gone && p.report == nil:", "p.report == nil && len(c.missing()) == 1 && c.now > 50:"},
	{"continue from the longest log", "exchange.go", "return a.last.compare(b.last)", "return cmp.Compare(a.last.Index, b.last.Index)"},
	{"report only committed entries", "exchange.go", "= c.log.last(), c.term, c.knownCommit", "= c.log.at(c.commit), c.term, c.knownCommit"},
	{"continue in the best log's own term", "exchange.go", "source: best.id}, term)", "source: best.id}, best.last.Term)"},
	{"never leave Raft for an exchange", "rejoin.go", "(able < c.cfg.majority() || stuck)", "(able < 0 && stuck)"},
	{"count an exchange's goal as committed", "catchup.go", "if c.goal.committed {", "if true {"},
	{"serve a fetch from any log", "catchup.go", "case !c.log.contains(f.goal) && c.log.base.Index < f.goal.Index:", "case c.log.lastIndex() < f.goal.Index:"},
	{"say Joined before applying", "application.go", "c.handed >= c.goal.Index ||", "true ||"},
	{"sign before the log is stored", inNotary + "sign.go", "n.stepsUpTo(durable)", "len(n.steps)"},

	// The numbers are those of the rules in docs/replication.md.
	{"1: cosign without a proof", inWitness + "rule.go", "head.N, head.Hash) != nil:", "head.N, head.Hash) != nil && false:"},
	{"1: cosign with too few signatures", inWitness + "rule.go", "record.Count(a.Signatures) < q.Signers ||", ""},
	{"2: stand with three replicas", inRecord + "quorum.go", "replicas+2-signers", "replicas+1-signers"},
	{"2: stand with four witnesses", inRecord + "quorum.go", "2*witnesses/3 + 1", "witnesses/2 + 1"},
	{"2: take an offer that does not stand", inNotary + "news.go", " || !q.Stands(c)", " || q.Replicas < 0"},
	{"3: move to whatever is longest", inWitness + "rule.go", "case q.Stands(a.SignedTree):", "case a.N > head.N:"},
	{"3: move back to an old checkpoint", inWitness + "rule.go", "case a.Old > a.N:", "case q.Stands(a.SignedTree):\n		return nil\n	case a.Old > a.N:"},
	{"3: stay on a branch that has lost", inWitness + "rule.go", "case q.Stands(a.SignedTree):", "case false:"},
	{"4: restart without asking the witnesses", "exchange.go", "(all || c.witnessesAccept(m))", "true"},
	{"4: believe one replica that the logs agree", "exchange.go", " || !onOneBranch(participants)", ""},
	{"4: choose a Raft log that most cannot follow", "exchange.go", "case c.tooFewCanFollow(best, participants):", "case false:"},
	{"4: restart in the same epoch", "exchange.go", "if dropsEntries || c.newEpoch(best.last.Term, term) {", "if dropsEntries && c.cfg.Witnessed == nil {"},
	{"4: go on in the terms of a dropped epoch", "exchange.go", " || c.newEpoch(best.last.Term, term) {", " {"},
	{"4: sign without a provisional head", inNotary + "sign.go", "provisional := n.confirmed() < n.fence", "provisional := false"},
	{"4: never restart with four", inRecord + "quorum.go", "return q.Witnesses > 0 && q.Alone >", "return q.Witnesses < 0 && q.Alone >"},
	{"5: keep a contradicted log", inNotary + "notary.go", "		n.stop(&SetAside{c})\n", ""},
	{"5: set aside on a peer's word", inNotary + "news.go", "|| !q.Stands(c) || !n.wellSigned(c) {", "|| !q.Stands(c) {"},
	{"5: forget the checkpoint that won", inNotary + "notary.go", "if cfg.Saved != nil {", "if false {"},
	{"5: never bar a liar", inNotary + "sign.go", "n.out.LiarTerm = term", "_ = term"},
	{"5: bar on one replica's word", "depose.go", "count >= min(2, len(c.peers))", "count >= 1"},
	{"5: blame a leader for what another passed on", "application.go", "e.GetTerm() == c.term && c.handed > c.goal.Index", "true"},
	{"6: never depose a censor", "depose.go", "w.complaint = c.term\n", ""},
	{"6: refuse a censor for a fixed time", "depose.go", "		w.refusals[leader]++\n", ""},
	{"split: ignore what three replicas share", "split.go", "	return m.sharedSize\n", "	return 0\n"},
	{"split: go on with three witnesses", inNotary + "notary.go", "(cfg.Quorum.Witnesses + 1) / 2", "cfg.Quorum.Witnesses / 2"},
	{"split: wait for more than half of the witnesses", inNotary + "notary.go", "(cfg.Quorum.Witnesses + 1) / 2", "cfg.Quorum.Witnesses/2 + 1"},
	{"split: choose the latest Raft log, whatever it drops", "exchange.go", "w.Split && c.awaitConflictingRaftLogs(participants), ", ""},
	{"split: replay the winner's batches on a shorter log", "core.go", "			c.log.compact(0)\n", ""},
	{"restart: never back off", "exchange.go", "omitTicks+c.backOff()", "omitTicks"},
	{"terms: believe any", "core.go", "!c.believes(highestTerm(m))", "false"},
	{"terms: believe one peer", "terms.go", "reached >= 2", "reached >= 1"},
	{"terms: believe no two peers", "terms.go", "reached >= 2", "reached < 0"},
	{"terms: renew the allowance at each step", "terms.go", "c.firstTerm+", "c.term+"},
}

// The bugs are planted only on request, so this keeps their list from going out of date unnoticed.
func TestEachPlantedBugFitsTheSource(t *testing.T) {
	for _, bug := range bugs {
		source, err := os.ReadFile(filepath.Join("..", "core", bug.file))
		if err != nil || bytes.Count(source, []byte(bug.right)) != 1 {
			t.Errorf("%s: %s does not hold %q exactly once (%v)", bug.name, bug.file, bug.right, err)
		}
	}
}

func TestPlantedBugsAreCaught(t *testing.T) {
	if !*planted {
		t.Skip("builds the package once for each bug; run with -planted")
	}
	args := []string{"-run", "RandomFaults|Witnessed", "-failfast", ".", "-seeds", "3000"}
	if output, err := exec.CommandContext(t.Context(), "go", append([]string{"test"}, args...)...).CombinedOutput(); err != nil {
		t.Fatalf("the tests fail with no bug planted:\n%s", output)
	}
	for _, bug := range bugs {
		t.Run(bug.name, func(t *testing.T) {
			output := planttest.Bug{File: filepath.Join("..", "core", bug.file), Right: bug.right, Wrong: bug.wrong}.Fails(t, args...)
			t.Logf("%s", bytes.Join(regexp.MustCompile(`--- FAIL: \S+|seed \d+: .*`).FindAll(output, 2), []byte(", ")))
		})
	}
}
