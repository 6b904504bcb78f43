package election_test

import (
	"flag"
	"slices"
	"testing"

	"hustings/internal/crypto/blindsig"
	"hustings/internal/crypto/vectortest"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
)

// tellJointKeys makes the keys of three classes together, and takes a vote under each.
func tellJointKeys(t *testing.T, suite string) *story {
	config := federation(suite)
	config.Version, config.Members = 7, 60
	s := &story{Poll: electiontest.New(t, config)}
	s.Post(&election.Start{})
	blank := &election.PublicShares{}
	blank.Keys = make([]blindsig.Key, 3)
	s.refuse("L1 a deal for one class", election.Malformed, &election.Deal{})
	s.refuse("C13 public shares before the deals", election.TooEarly, blank)
	raw := s.Sign(blank)
	s.refuseRaw("L1 no such batch", election.Malformed, slices.Concat(raw[:3], []byte{1}, raw[4:]))
	s.PostDeals()
	s.refuse("C10 a confirmation before the public shares", election.TooEarly, &election.TableConfirm{})
	s.PostPublicShares()
	s.refuse("L2 other public shares", election.Taken, blank)
	s.refuse("C11 another table", election.Forged, &election.TableConfirm{})
	for _, mixer := range s.AllMixers() {
		s.Post(s.NewMixerKey(mixer, s.MixerSecrets(mixer)), s.NewBackup(mixer, s.MixerSecrets(mixer)))
	}
	s.PostRoll()
	for issuer := range s.Issuers {
		s.refuse("L10 an approval before every confirmation", election.TooEarly, s.State.Proposal().Approve())
		s.Post(&election.TableConfirm{Issuer: issuer, Root: keyTable(t, s.Poll).Root()})
	}
	s.Post(s.State.Proposal().Approve(), &election.Open{})
	voters := s.NewVoters(3)
	s.Post(voters[2].Claim)
	s.Post(s.Agreed(&election.Withdraw{Contest: 1, Candidate: 1})...)
	s.refuse("L32 a claim without its class's withdrawal", election.Changed, voters[0].Claim)
	s.Post(voters[1].Claim, must(s.NewClaim(s.Codes(0), voters[0].Claim.Blinded)))
	moved := voters[0]
	moved.Claim = voters[1].Claim
	s.refuse("L20 a credential of another class", election.Forged, s.ballot(moved))
	for _, v := range voters {
		s.Post(s.ballot(v))
	}
	s.note()
	return s
}

func keyTable(t *testing.T, p *electiontest.Poll) *election.KeyTable {
	table, err := p.State.KeyTable()
	if err != nil {
		t.Fatal(err)
	}
	return table
}

func TestJointKeyVectors(t *testing.T) {
	const name = "v7/joint-keys.json"
	if flag.Lookup("update").Value.String() == "true" {
		s := tellJointKeys(t, election.Production)
		vectortest.Pin(t, vectorsDir+name, vectors{
			About: "As v2/log.json, for the keys of three classes that are made together.", Manifest: string(s.Bytes), Election: s.ID, Fingerprint: s.Fingerprint(),
			BadManifests: map[string]edit{}, Codes: []codeVector{}, Rolls: s.Rolls(), Steps: s.steps,
		})
	}
	checkVectors(t, name)
}

func FuzzJointKeyEntry(f *testing.F) { fuzzEntry(f, "v7/joint-keys.json") }

func TestADeviceTakesOnlyItsOwnRowOfTheTable(t *testing.T) {
	p := electiontest.New(t, electiontest.Config{Edit: func(m *election.Manifest) { constituencies(m, 130) }})
	p.Post(&election.Start{})
	p.PostKeys()
	table := keyTable(t, p)
	entries := slices.DeleteFunc(slices.Clone(p.Entries), func(raw []byte) bool { return election.Kind(raw[0]) == election.KindPublicShares })
	seen := map[blindsig.Key]bool{}
	for _, class := range []int{0, 63, 64, 129} {
		row, want := table.ProvedRow(class), p.State.Keys().Class(class).Credential
		if keys, err := p.ClassKeysFrom(entries, class, row); err != nil || keys.Class(class).Credential != want || seen[want] {
			t.Fatalf("class %d: %v", class, err)
		}
		seen[want] = true
		for _, wrong := range [][]byte{nil, row[:len(row)-1], row[:len(row)-32], table.ProvedRow(class ^ 1)} {
			if _, err := p.ClassKeysFrom(entries, class, wrong); err == nil {
				t.Errorf("class %d takes a wrong row of %d bytes", class, len(wrong))
			}
		}
	}
	entries = append(entries, p.Sign(&election.TableConfirm{Issuer: 2}))
	if _, err := p.ClassKeysFrom(entries, 0, table.ProvedRow(0)); err == nil {
		t.Error("a row is taken that one issuer has not confirmed")
	}
}
