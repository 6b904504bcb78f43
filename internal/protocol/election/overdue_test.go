package election_test

import (
	"flag"
	"slices"
	"testing"

	"hustings/internal/crypto/vectortest"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
)

func byRegistrar(index int, papers *election.Papers) *election.Papers {
	return &election.Papers{By: election.Party{Role: election.Registrar, Index: index}, Next: papers.Next, Piles: papers.Piles}
}

// twoPapers marks two envelopes, and returns their papers in two entries.
func (s *story) twoPapers() (first, last *election.Papers) {
	s.Mark(2, 4)
	last = &election.Papers{Piles: []election.Pile{pileOf(2, 2, count.Against)}}
	return &election.Papers{Next: s.PapersHash(last), Piles: []election.Pile{pileOf(0, 2, 2)}}, last
}

// tellOverdue is a poll that the replicas end, and whose papers they give up halfway.
func tellOverdue(t *testing.T, suite string) *story {
	s := sealedPoll(t, 7, suite)
	end := &election.ReplicaEnd{End: election.End{Deadline: s.Closes}}
	s.refuse("L24 the replicas' end at another deadline", election.OutOfOrder, &election.ReplicaEnd{})
	s.refuseRaw("L1 the replicas' end by the officer", election.Malformed, s.Election.Sign(end, s.Key(election.Officer, 0).Signing()))
	s.refuse("W6 a last call before the end", election.TooEarly, &election.LastCall{Deadline: s.Closes})
	s.Post(end, &election.LastCall{Deadline: s.Closes})
	s.refuse("L2 the replicas' end again", election.Taken, end)
	s.refuse("L3 papers given up before the close", election.TooEarly, &election.Unseal{Incomplete: true})
	s.Report(election.Report{}, 1000*s.Closes, 1000*(s.Closes+s.GraceSeconds+5))
	s.Post(&election.Close{Deadline: s.Closes})
	first, last := s.twoPapers()
	s.Attest(first)
	s.Post(first)
	unseal := s.Sign(&election.Unseal{Incomplete: true})
	s.refuseRaw("L1 unseal with an unknown flag", election.Malformed, slices.Concat([]byte{unseal[0], 2}, unseal[2:]))
	s.refuseRaw("L1 unseal without its flag", election.Malformed, slices.Concat(unseal[:1], unseal[2:]))
	s.refuseRaw("L4 signatures for the other unsealing", election.Forged, slices.Concat(unseal[:2], s.Sign(&election.Unseal{})[2:]))
	s.refuse("U2 unseal as if the papers were whole", election.TooEarly, &election.Unseal{})
	s.Post(&election.Unseal{Incomplete: true})
	s.refuse("L2 unseal again", election.Taken, &election.Unseal{})
	s.refuse("U11 a mark after the papers were given up", election.TooLate, &election.Marks{Number: 2, Slots: []int{6}})
	s.refuse("U11 an attestation after the papers were given up", election.TooLate, &election.Attest{Number: 2})
	s.refuse("U11 the officer's papers after they were given up", election.TooLate, last)
	s.refuse("U11 a registrar's papers after they were given up", election.TooLate, byRegistrar(1, last))
	s.Post(&election.Result{})
	s.note()
	return s
}

func tellRegistrarPapers(t *testing.T, suite string) *story {
	s := sealedPoll(t, 7, suite)
	s.Close()
	first, last := s.twoPapers()
	s.Post(&election.Attest{Number: 1, Papers: s.PapersHash(first)})
	s.refuse("U6 a registrar publishes what only it has attested", election.OutOfOrder, byRegistrar(0, first))
	s.Attest(first)
	s.refuseRaw("L4 a registrar's papers by the officer", election.Forged, s.Election.Sign(byRegistrar(0, first), s.Key(election.Officer, 0).Signing()))
	s.refuse("U6 a registrar publishes other papers", election.OutOfOrder, byRegistrar(0, last))
	s.Post(byRegistrar(1, first))
	s.refuse("L2 the same papers by another registrar", election.Taken, byRegistrar(0, first))
	s.refuse("L2 the same papers by the officer", election.Taken, first)
	s.Post(last)
	s.refuse("U2 whole papers are given up", election.TooLate, &election.Unseal{Incomplete: true})
	s.Post(&election.Unseal{})
	s.note()
	return s
}

func TestOverdueVectors(t *testing.T) {
	for name, v := range map[string]struct {
		about string
		tell  func(*testing.T, string) *story
	}{
		"v7/overdue.json":          {"As v2/log.json, for a poll that the replicas end, and whose papers they give up.", tellOverdue},
		"v7/registrar-papers.json": {"As v2/log.json, for papers of which a registrar publishes a part.", tellRegistrarPapers},
	} {
		if flag.Lookup("update").Value.String() == "true" {
			s := v.tell(t, election.Production)
			withField := func(field string) edit {
				return edit{Old: ` "receipt_quorum"`, New: " " + field + ",\n \"receipt_quorum\""}
			}
			vectortest.Pin(t, vectorsDir+name, vectors{
				About: v.about, Manifest: string(s.Bytes), Election: s.ID, Fingerprint: s.Fingerprint(),
				BadManifests: map[string]edit{
					"M1 papers by over a year": withField(`"papers_by_seconds": 31622401`),
					"M1 an end in the past":    withField(`"end_by_seconds": -1`),
				},
				Codes: []codeVector{}, Rolls: s.Rolls(), Steps: s.steps,
			})
		}
		checkVectors(t, name)
	}
}

func FuzzOverdueEntry(f *testing.F) { fuzzEntry(f, "v7/overdue.json") }

func TestVersion6HasNoTimeLimits(t *testing.T) {
	p := electiontest.New(t, electiontest.Config{Version: 6, Edit: electiontest.TakePaper})
	if p.PapersLimit()+p.EndLimit()+p.State.PapersBy() != 0 || p.Has(election.KindRegistrarPapers) || p.Has(election.KindReplicaEnd) {
		t.Error("it has a limit, or an entry for one")
	}
	m := p.Manifest
	m.EndBySeconds = 1
	if _, err := election.New(m); err == nil {
		t.Error("its manifest may set a limit")
	}
}
