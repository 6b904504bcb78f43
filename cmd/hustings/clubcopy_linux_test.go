package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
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
					s.keepCopy()
				}
				s.step()
			}
			mails := len(s.mail.Messages())
			s.putBackCopy("Leave this running")
			if len(s.mail.Messages()) != mails {
				t.Error("the copy has mailed a code again")
			}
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
	s.roll(fmt.Sprint(verb, " ", m.number))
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
	if strings.Contains(s.read("club/results/report.html"), "may be missing") {
		s.Error("the declaration tells of a loss")
	}
}
