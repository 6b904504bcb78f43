package election_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"

	"hustings/internal/crypto/blindsig"
	"hustings/internal/crypto/dkg"
	"hustings/internal/crypto/group"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
)

var logo = []byte("a logo")

// tellRules is an election with custodians and no ballots. It breaks the rules that the other stories cannot reach.
func tellRules(t *testing.T) *story {
	s := &story{Poll: electiontest.New(t, electiontest.Config{
		Version: 2,
		Suite:   election.Production, Members: 3, Custodians: 3, Contests: []count.Contest{{ID: "merger", Rule: count.Motion}},
		Classes: []election.ClassSpec{{ID: "a", Title: "A", Weight: 1}, {ID: "b", Title: "B", Weight: 1}, {ID: "c", Title: "C", Weight: 1}},
		Edit:    func(m *election.Manifest) { m.Logo = sha256.Sum256(logo) },
	})}
	s.Post(&election.Start{})
	s.breakKeyRules()
	s.breakEscrowRules(t)
	s.Post(s.State.Proposal().Approve(), &election.Open{})
	s.refuse("L11 list of 100,007 for a roll of 3", election.TooLarge, &election.Roll{First: 3, Keys: election.Blob{Rows: 100_004, RowSize: s.RollRowSize()}})
	s.refuse("L23 stop that the manifest does not allow", election.OutOfOrder, &election.Stop{})
	s.breakPresentationRules()
	list := s.Close()
	s.breakSliceRules()
	s.breakStandInRules(list)
	s.note()
	return s
}

func (s *story) breakKeyRules() {
	s.refuse("E2 escrow before the key", election.TooEarly, &election.Escrow{})
	s.refuse("L6 confirmation before the deals", election.TooEarly, &election.Confirm{Shares: make([]blindsig.Key, len(s.Issuers))})
	s.PostIssuerKeys()
	var cancelling group.Scalar
	for mixer := range 2 {
		secrets := s.MixerSecrets(mixer)
		s.Post(s.NewMixerKey(mixer, secrets))
		cancelling.Subtract(&cancelling, &secrets[0])
	}
	s.refuse("L9 keys that add up to the identity", election.Forged, s.NewMixerKey(2, []group.Scalar{cancelling}))
	s.Post(s.NewMixerKey(2, s.MixerSecrets(2)))
	for _, mixer := range s.AllMixers() {
		s.Post(s.NewBackup(mixer, s.MixerSecrets(mixer)))
	}
	s.PostRoll()
}

// chosenCoefficient makes a deal take the given scalar as the first coefficient after its secret.
type chosenCoefficient struct {
	dkg.Group[group.Element]
	next *dkg.Scalar
}

func (g *chosenCoefficient) WideScalar(wide *[64]byte) dkg.Scalar {
	if chosen := g.next; chosen != nil {
		g.next = nil
		return *chosen
	}
	return g.Group.WideScalar(wide)
}

func (s *story) breakEscrowRules(t *testing.T) {
	part := group.RandomScalar()
	escrowOf := func(secret group.Scalar) *election.Escrow {
		x, err := s.NewEscrow(0, 0, secret, part)
		if err != nil {
			t.Fatal(err)
		}
		return x
	}
	x := escrowOf(s.MixerSecrets(0)[0])
	s.refuse("E3 the deals are swapped", election.Forged, &election.Escrow{Deals: [2][]byte{x.Deals[1], x.Deals[0]}})

	// The polynomial part − part·z is zero for the first holder.
	slope := dkg.Scalar(new(group.Scalar).Negate(&part).Bytes())
	sharing := dkg.Sharing[group.Element]{
		Group: &chosenCoefficient{dkg.BallotGroup(s.Group), &slope}, Election: s.ID, Purpose: "escrow/mixer/0", Dealer: 1, Threshold: 2, Holders: 2,
	}
	deal, err := sharing.Deal(dkg.Scalar(part.Bytes()), [][32]byte{s.Mixers[1].BoxKey, s.Mixers[2].BoxKey})
	if err != nil {
		t.Fatal(err)
	}
	s.refuse("E4 a holder's share is zero", election.Forged, &election.Escrow{Deals: [2][]byte{deal, x.Deals[1]}})
	s.refuse("E5 another key in escrow", election.Forged, escrowOf(group.RandomScalar()))
	s.refuse("E6 hold before the escrows", election.TooEarly, &election.EscrowConfirm{Holder: election.Party{Role: election.Custodian}})
	s.refuse("E7 approval before the holds", election.TooEarly, s.State.Proposal().Approve())
	s.PostEscrows()
}

func (s *story) breakPresentationRules() {
	file := s.Write(1, logo)
	for _, size := range []int{0, election.MaxImageSize + 1} {
		s.refuse(fmt.Sprintf("G1 image of %d bytes", size), election.TooLarge, &election.Image{File: election.Blob{Rows: size, RowSize: 1, Index: file.Index}})
	}
	s.refuse("G2 image that the manifest does not name", election.Malformed, &election.Image{File: s.Write(1, []byte("another"))})
	s.Post(&election.Image{File: file}, &election.Delivery{Number: 3, Sent: 3})
	s.refuse("G3 delivery 2 after 3", election.OutOfOrder, &election.Delivery{Number: 2})
	s.refuse("G3 one delivery too many", election.TooLarge, &election.Delivery{Number: election.MaxDeliveries + 1})
	for number := 1; number <= election.MaxCorrections; number++ {
		s.Post(&election.Correct{Number: number, Text: "M"})
	}
	s.refuse("O8 one correction too many", election.TooLarge, &election.Correct{Number: election.MaxCorrections + 1, Text: "M"})
}

func (s *story) breakSliceRules() {
	slice := func(mixer, rows int) *election.Slice {
		return &election.Slice{MixerBox: election.MixerBox{Mixer: mixer}, Plaintexts: election.Blob{Rows: rows, RowSize: group.ElementSize}}
	}
	digest := func(mixer int) *election.SharesDigest {
		return &election.SharesDigest{MixerBox: election.MixerBox{Mixer: mixer}}
	}
	s.Post(digest(0), digest(1))
	s.refuse("L2 second digest", election.Taken, &election.SharesDigest{Shares: election.Hash{1}})
	s.refuse("L61 slice before the last digest", election.TooEarly, slice(0, 0))
	s.Post(digest(2))
	s.refuse("L62 slice with a row too many", election.Malformed, slice(0, 1))
	s.Post(slice(0, 0), slice(1, 0))
	s.refuse("L63 proof before the last slice", election.TooEarly, &election.SliceProof{})
	s.Post(slice(2, 0), &election.SliceProof{})
}

// tellMiddleLists breaks the slices' rules after every mixer has published a middle list, which is no step of a decryption.
func tellMiddleLists(t *testing.T) *story {
	s := &story{Poll: electiontest.New(t, electiontest.Config{Version: 3, Suite: election.Production, Members: 3, Contests: []count.Contest{{ID: "merger", Rule: count.Motion}}})}
	s.Open()
	list := s.Close()
	for _, mixer := range s.AllMixers() {
		s.Post(&election.MiddleList{MixerBox: election.MixerBox{Mixer: mixer}, List: list})
	}
	s.breakSliceRules()
	s.note()
	return s
}

func (s *story) breakStandInRules(list election.Blob) {
	decryption := func(holder, number, rows int) election.Entry {
		return &election.HolderDecryption{
			Holder:     election.Party{Role: election.Mixer, Index: holder},
			Decryption: election.Decryption{Mixer: 1, Number: number, Shares: election.Blob{Rows: rows, RowSize: group.ElementSize}},
		}
	}
	shuffle := func(number, rows int) election.Entry {
		return &election.StandInShuffle{Number: number, Output: election.Blob{Rows: rows, RowSize: list.RowSize}, Proof: election.Blob{RowSize: 1}}
	}
	s.StandIn(1, 0)
	s.refuse("L2 one custodian's vote twice", election.Taken, &election.StandIn{Target: 1})
	s.refuse("E9 shuffle after one vote", election.TooEarly, shuffle(1, 0))
	s.refuse("E10 decryption after one vote", election.OutOfOrder, decryption(0, 1, 0))
	s.StandIn(1, 1, 2)
	s.refuse("E8 a second mixer of three", election.OutOfOrder, &election.StandIn{Target: 2})
	s.refuse("E10 decryption by the lost mixer", election.OutOfOrder, decryption(1, 1, 0))
	s.refuse("E10 decryption skips a number", election.OutOfOrder, decryption(0, 2, 0))
	s.refuse("E10 shares with a row too many", election.Malformed, decryption(0, 1, 1))
	s.Post(shuffle(1, 0), decryption(0, 1, 0), decryption(0, 2, 0), decryption(2, 1, 0))
	s.refuse("E9 output with a row too many", election.Malformed, shuffle(2, 1))
}

// addRankings is an edit that gives each electorate n contests of 1,000 candidates. A ranking of those takes 35.5 elements.
func addRankings(n int, electorates ...[]string) edit {
	const start, candidate = " \"contests\": [\n", "    {\n     \"name\": \"A\"\n    }"
	x := edit{Old: start, New: start, Fill: candidate + ",\n", Times: 999}
	for i, classes := range slices.Repeat(electorates, n) {
		x.New += fmt.Sprintf("  {\n   \"id\": \"%d\",\n   \"rule\": \"scottish-stv\",\n   \"title\": \"T\",\n%s   \"seats\": 1,\n   \"candidates\": [\n*%s\n   ]\n  },\n",
			i, classesField(classes...), candidate)
	}
	return x
}

func classesField(ids ...string) string {
	return "   \"classes\": [\n    \"" + strings.Join(ids, "\",\n    \"") + "\"\n   ],\n"
}

var badRules = map[string]edit{
	"C3 a class with no contest":      {Old: "\"Contest merger\"\n", New: "\"Contest merger\",\n" + strings.TrimSuffix(classesField("a", "b"), ",\n") + "\n"},
	"C4 a box of 285 elements":        addRankings(8, []string{"a"}),
	"C4 a ballot of three wide boxes": addRankings(5, []string{"a"}, []string{"a", "b"}, []string{"a", "c"}),
}
