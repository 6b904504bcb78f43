package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var copySeeds = flag.Uint64("copy-seeds", 3, "how many stories TestAClubFromAnyCopyCountsEachMemberOnce tells")

// In a story, each member marks only the candidate with their own number, so the result shows how often each has counted.
// Whoever uses a code that was replaced marks the last candidate.
const storyCandidates = 30

type storyMember struct {
	number       int
	used, struck bool
	// stolen is how many of the member's first codes were replaced.
	stolen int
}

// A copyStory is a club that takes random steps, and is copied after one of them.
type copyStory struct {
	*plainClub
	random  *rand.Rand
	members []*storyMember
	// copied is how many members the copy knows, and forgotten holds the registrar's later commands about those.
	copied    int
	forgotten []string
}

func TestAClubFromAnyCopyCountsEachMemberOnce(t *testing.T) {
	t.Parallel()
	for seed := range *copySeeds {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			const steps = 12
			s := beginCopyStory(t, seed)
			copyAt := s.random.IntN(steps)
			for step := range steps {
				if step == copyAt {
					s.copied = len(s.members)
					s.keepCopy()
				}
				s.step()
			}
			s.pauseOnCopy()
			for _, command := range append(s.forgotten, "import ../members.csv") {
				s.run("club", "hustings roll "+command+" --keys keys/registrar --yes")
			}
			s.resume()
			s.replay()
			s.checkResult()
		})
	}
}

func beginCopyStory(t *testing.T, seed uint64) *copyStory {
	s := &copyStory{plainClub: newPlainClub(t, 0, true), random: rand.New(rand.NewPCG(seed, 6))}
	file := s.read("election.toml") + "\n[[contest]]\nid = \"who\"\nrule = \"approval\"\ntitle = \"Who\"\nseats = 1\n"
	for n := range storyCandidates {
		file += fmt.Sprintf("[[contest.candidate]]\nname = \"Number %d\"\n", n+1)
	}
	s.write("election.toml", file)
	s.add(5)
	s.awaitOpening()
	return s
}

func (s *copyStory) add(n int) {
	for range n {
		s.members = append(s.members, &storyMember{number: len(s.members) + 1})
	}
	s.writeList()
	s.restart("Leave this running")
}

func (s *copyStory) writeList() {
	list := "id,name,email\n"
	for _, m := range s.members {
		if !m.struck {
			list += fmt.Sprintf("%d,Member %[1]d,member%[1]d@members.example\n", m.number)
		}
	}
	s.write("members.csv", list)
}

// codes returns all that a member was ever sent.
func (s *copyStory) codes(m *storyMember) (codes []string) {
	for _, mail := range s.mail.Messages() {
		if mail.To == fmt.Sprintf("member%d@members.example", m.number) && !slices.Contains(codes, mail.Code()) {
			codes = append(codes, mail.Code())
		}
	}
	return codes
}

func (s *copyStory) step() {
	m := s.members[s.random.IntN(len(s.members))]
	codes, device := s.codes(m), fmt.Sprint("own-", m.number)
	switch choice := s.random.IntN(6); {
	case choice == 0 || m.struck:
		s.add(2)
	case choice == 1 && !m.used:
		m.struck = true
		s.writeList()
		s.askRegistrar("strike", m)
	case choice == 2 && !m.used:
		m.stolen = len(codes)
		s.askRegistrar("reissue", m)
		s.restart("Leave this running")
	case choice < 5 && !m.used:
		m.used = true
		s.run("", s.voting(device, codes[len(codes)-1], "--claim-only"))
	default:
		m.used = true
		s.contains(s.run("", s.voting(device, codes[len(codes)-1], fmt.Sprint("--mark who=", m.number))+" 2>&1 || true"), "ballot is saved")
	}
}

func (s *copyStory) askRegistrar(verb string, m *storyMember) {
	command := fmt.Sprint(verb, " ", m.number)
	s.run("club", "hustings roll "+command+" --keys keys/registrar --yes")
	if m.number <= s.copied {
		s.forgotten = append(s.forgotten, command)
	}
}

// replay has everyone try each code that they were sent, on their own device and on a new one, in a random order.
func (s *copyStory) replay() {
	var tries []string
	for _, m := range s.members {
		for i, code := range s.codes(m) {
			mark := m.number
			if i < m.stolen {
				mark = storyCandidates
			} else {
				tries = append(tries, s.voting(fmt.Sprint("own-", m.number), code, fmt.Sprint("--mark who=", mark)))
			}
			tries = append(tries, s.voting(fmt.Sprint("new-", len(tries)), code, fmt.Sprint("--mark who=", mark)))
		}
	}
	for _, i := range s.random.Perm(len(tries)) {
		s.run("", tries[i]+" || test $? = 1")
	}
}

func (s *copyStory) checkResult() {
	s.finish()
	var report struct {
		Result struct {
			Contests []struct {
				Stages []struct{ Votes map[int]string }
			}
		}
	}
	s.check(json.Unmarshal([]byte(s.run("", "hustings verify club/record --json 2>/dev/null")), &report))
	contests := report.Result.Contests
	for number := 1; number <= storyCandidates; number++ {
		want := "0.00000"
		if number <= len(s.members) && !s.members[number-1].struck {
			want = "1.00000"
		}
		if got := contests[len(contests)-1].Stages[0].Votes[number]; got != want {
			s.Errorf("candidate %d has %q votes, and not %s", number, got, want)
		}
	}
	s.run("", "hustings results club/record --manifest club/manifest.json --out audited")
	s.run("", "hustings results "+s.url()+" --manifest club/manifest.json --export published")
	s.run("", "cp -r published bare && rm bare/index.html && hustings verify bare >verified")
	for _, page := range []string{"club/results/report.html", "club/record/index.html", "audited/report.html", "published/index.html", "verified"} {
		if !strings.Contains(s.read(page), "may be missing") {
			s.Errorf("%s does not tell of the loss", page)
		}
	}
}

// voting returns the command with which a device votes.
func (c *plainClub) voting(device, code, flags string) string {
	return fmt.Sprintf("hustings vote --manifest club/manifest.json --network club/network.json --yes --gap 0 --dir %s --code %s %s", device, code, flags)
}

func (c *plainClub) keepCopy() {
	c.awaitOpening()
	c.stop()
	c.run("", "cp -a club copy")
	c.restart("Leave this running")
}

// pauseOnCopy kills the club, and starts the copy on a new machine.
func (c *plainClub) pauseOnCopy() {
	c.kill()
	c.run("", "rm -r club state; cp -a copy club")
	c.flags = ""
	c.flags = " --accept-risk " + logName.FindStringSubmatch(c.refusal(""))[1]
	c.restart("The club is paused")
}

func (c *plainClub) resume() {
	const pause = "The club is paused"
	c.await("the pause", func() bool { return strings.Contains(c.read("said"), pause) })
	c.run("club", "hustings club resume --keys keys/officer --yes")
	c.await("the codes", func() bool {
		_, since, _ := strings.Cut(c.read("said"), pause)
		return strings.Contains(since, "Leave this running")
	})
}

func (c *plainClub) finish() {
	c.run("club", "hustings officer stop --keys keys/officer --yes")
	c.await("the result", func() bool { return strings.Contains(c.read("said"), "Publish ") })
}

// The usual --yes ends no pause. That outlasts a restart, and meanwhile nobody votes and no mail goes.
func TestARestoredClubWaitsForItsOperator(t *testing.T) {
	c := startPlainClub(t, 3, true, "Leave this running")
	c.keepCopy()
	c.run("", "echo 4,Late Comer,late@members.example >>members.csv")
	c.pauseOnCopy()
	c.restart("The club is paused")
	c.run("", "! "+c.voting("early", c.mail.Messages()[0].Code(), "--claim-only --timeout 1s"))
	c.contains(c.run("club", "hustings status || true"), "4 members, 0 claims")
	if mails := len(c.mail.Messages()); mails != 3 || c.get(c.url()+"/can-vote") != "" {
		t.Errorf("the paused club says that members can vote, or has mailed a code: there are %d mails", mails)
	}
	c.refused("club", "hustings club resume --keys keys/officer </dev/null", "Have you repeated")
	c.resume()
	c.vote(3)
}

// One copy is restored twice. The credential and the return code that the first restore gave out are void after the second.
func TestTwoRestoresOfOneCopyShareNothing(t *testing.T) {
	c := newPlainClub(t, 3, true)
	c.write("election.toml", c.read("election.toml")+"\n[paper]\nreturn_address = \"1 Quay Street\"\n")
	c.restart("Leave this running")
	c.keepCopy()
	c.run("", "echo 4,Late Comer,late@members.example >>members.csv")
	var seen []string
	for round := range 2 {
		c.pauseOnCopy()
		c.resume()
		c.run("", c.voting("phone", c.mail.Messages()[0].Code(), "--claim-only"))
		letter := c.run("club", fmt.Sprintf("hustings roll export --yes --member 4 --keys keys/registrar --out ../merge%d; cat ../merge%[1]d/*.csv", round))
		seen = append(seen, c.run("", "cat phone/*/*/signature"), c.mail.Messages()[3+round].Code(), regexp.MustCompile(`,\w{4}(-\w{4}){5}[,\r]`).FindString(letter))
	}
	if len(slices.Compact(slices.Sorted(slices.Values(seen)))) != len(seen) {
		t.Errorf("a signature, a code or a return code was given out twice: %q", seen)
	}
}

func TestNoOldCopyStartsUnasked(t *testing.T) {
	c := startPlainClub(t, 3, true, "Leave this running")
	c.vote(0)
	c.stop()
	c.run("", "cp -a state volume; cp -a club on-volume; cp -a club unmarked; rm unmarked/custody.json; hustings club move stick-copy")
	c.onMachine("new")
	c.contains(c.refusal(" --dir stick-copy </dev/null"), "Is it the latest?", "--accept-risk")
	c.contains(c.refusal(" --dir unmarked </dev/null"), "Is it the latest?", "--accept-risk")
	if c.run("", "stat -c %W volume") == "0\n" {
		t.Skip("this file system keeps no time of birth, so a copy of an anchor does not show")
	}
	c.onMachine("volume")
	c.contains(c.refusal(" --dir on-volume --yes"), "is itself a copy", "--accept-risk")
}

// The copy holds the member's claim, and lacks their ballot.
func TestALostBallotCanBeCastAgain(t *testing.T) {
	c := startPlainClub(t, 3, true, "Leave this running")
	vote := func(flags string) string { return c.voting("phone", c.mail.Messages()[0].Code(), flags) }
	c.run("", vote("--claim-only"))
	c.keepCopy()
	c.run("", vote("--mark rules=for"))
	c.pauseOnCopy()
	c.resume()
	c.contains(c.run("", vote("--mark rules=against 2>&1")), "has lost the ballot", "Your ballot is saved")
	c.refused("", vote("--mark rules=for"), "already voted")
	c.contains(c.run("club", "hustings status || true"), "1 claim", "1 ballot")
}

// A late member's slot goes to another after the restore. The two share a device, on which the first tries their old code.
func TestAWalletShowsNoOtherMembersReceipt(t *testing.T) {
	c := startPlainClub(t, 3, true, "Leave this running")
	c.keepCopy()
	first := c.read("members.csv")
	c.write("members.csv", first+"4,Late Comer,late@members.example\n")
	c.restart("Leave this running")
	c.write("members.csv", first+"5,Later Comer,later@members.example\n")
	c.pauseOnCopy()
	c.resume()
	if before, after := c.mail.Messages()[3], c.mail.Messages()[4]; strings.Contains(before.Body, "failed") || !strings.Contains(after.Body, "failed") {
		t.Errorf("only the second mail should tell of the loss:\n%s\n%s", before.Body, after.Body)
	}
	c.run("", c.voting("shared", c.mail.Messages()[4].Code(), "--mark rules=for"))
	said := c.run("", "! "+c.voting("shared", c.mail.Messages()[3].Code(), "--mark rules=for 2>&1"))
	if strings.Contains(said, "already voted") {
		t.Errorf("the first member is shown the receipt of the second:\n%s", said)
	}
}
