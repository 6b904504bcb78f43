package dkg_test

import (
	"crypto/ecdh"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"hustings/internal/crypto/blindsig"
	"hustings/internal/crypto/dkg"
)

// A ceremony is one honest run of a Joint.
type ceremony struct {
	dkg.Joint[blindsig.Key]
	private   []*ecdh.PrivateKey
	public    [][32]byte
	deals     [][]byte
	shares    [][]dkg.Scalar
	published []dkg.PublicShares[blindsig.Key]
}

func newCeremony(j dkg.Joint[blindsig.Key]) *ceremony {
	c := &ceremony{Joint: j}
	c.private, c.public = holders(j.Holders)
	for i := range j.Holders {
		c.deals = append(c.deals, must(j.Deal(i+1, c.public, label("seed %d", i))))
	}
	for i := range j.Holders {
		c.shares = append(c.shares, must(j.Open(i+1, c.deals, c.private[i])))
		c.published = append(c.published, j.Publish(i+1, c.shares[i]))
	}
	return c
}

func (c *ceremony) joint(key int) blindsig.Key {
	var keys []blindsig.Key
	for _, p := range c.published[:c.Threshold] {
		keys = append(keys, p.Keys[key])
	}
	return must(dkg.ValueBefore(c.Group, keys))
}

// checkWith is Check after one holder has published something else.
func (c *ceremony) checkWith(holder int, p dkg.PublicShares[blindsig.Key]) error {
	all := slices.Clone(c.published)
	all[holder-1] = p
	return c.Check(all)
}

func TestKeysMadeTogetherAreSharedRightlyOrTheCheatIsCaught(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 7))
	for round := range 100 {
		suite := blindsig.TestSmall()
		if round < 3 {
			suite = blindsig.BLS12381()
		}
		n := 2 + random.IntN(6)
		j := dkg.Joint[blindsig.Key]{Group: suite, Election: election, Batch: round, Keys: 2 + random.IntN(10), Holders: n, Threshold: n - random.IntN((n+1)/2)}
		c := newCeremony(j)
		if err := c.Check(c.published); err != nil {
			t.Fatalf("round %d: %v", round, err)
		}
		c.checkSigning(t, suite, random)
		c.checkCheatingDealers(t, 1+random.IntN(n), 1+random.IntN(n))
		c.checkCheatingPublishers(t, 1+random.IntN(n))
	}
}

// checkSigning has a random threshold of holders sign under one key, and wants no other key to verify that.
func (c *ceremony) checkSigning(t *testing.T, suite blindsig.Suite, random *rand.Rand) {
	own, message := random.IntN(c.Keys), label("message")
	answer := blindsig.Answer{Request: suite.BlindBatch(election, [][32]byte{message}, [][32]byte{message})[0], Shares: map[int]blindsig.Share{}}
	for _, i := range random.Perm(c.Holders)[:c.Threshold] {
		shares, _ := suite.SignBatch(c.shares[i][own], []blindsig.Blinded{answer.Request.Blinded()})
		answer.Shares[i+1] = shares[0]
	}
	for key := range c.Keys {
		if _, errs := must(suite.NewVerifier(election, c.joint(key))).UnblindBatch([]blindsig.Answer{answer}); (errs[0] == nil) != (key == own) {
			t.Fatalf("batch %d: a signature under key %d, checked under key %d: %v", c.Batch, own, key, errs[0])
		}
	}
	other := c.Joint
	other.Batch++
	if newCeremony(other).joint(0) == c.joint(0) {
		t.Fatalf("batch %d has the next one's key", c.Batch)
	}
}

func (c *ceremony) checkCheatingDealers(t *testing.T, dealer, holder int) {
	otherBatch := c.Joint
	otherBatch.Batch++
	own := c.deals[dealer-1]
	sealed := (len(own) - c.Threshold*len(blindsig.Key{})) / c.Holders
	spliced := slices.Clone(own)
	copy(spliced[(holder-1)*sealed:][:sealed], must(c.Deal(dealer, c.public, label("another seed")))[(holder-1)*sealed:])
	for name, deal := range map[string][]byte{
		"shares of other polynomials": spliced,
		"another dealer's deal":       c.deals[dealer%c.Holders],
		"another batch's deal":        must(otherBatch.Deal(dealer, c.public, label("seed %d", dealer-1))),
		"a short deal":                own[1:],
	} {
		deals := slices.Clone(c.deals)
		deals[dealer-1] = deal
		if _, err := c.Open(holder, deals, c.private[holder-1]); err == nil || !strings.HasPrefix(err.Error(), "deal of issuer "+string(rune('0'+dealer))) {
			t.Fatalf("batch %d: %s: %v", c.Batch, name, err)
		}
	}
	again := slices.Clone(c.deals)
	again[dealer-1] = must(c.Deal(dealer, c.public, label("seed %d", dealer-1)))
	if !slices.Equal(must(c.Open(holder, again, c.private[holder-1])), c.shares[holder-1]) {
		t.Fatalf("batch %d: a dealer who has restarted deals other shares", c.Batch)
	}
}

func (c *ceremony) checkCheatingPublishers(t *testing.T, holder int) {
	g, one, own := c.Group, c.Group.SmallScalar(1), c.published[holder-1]
	// Keys whose secrets the holder does not know could cancel the others', or tie two joint keys together.
	rogue := own
	rogue.Keys = slices.Clone(own.Keys)
	rogue.Keys[1] = must(g.SumVarTime([]dkg.Scalar{one, one}, []blindsig.Key{c.joint(0), own.Keys[1]}))
	for name, p := range map[string]dkg.PublicShares[blindsig.Key]{"a rogue key": rogue, "another holder's keys": c.published[holder%c.Holders]} {
		if err := c.checkWith(holder, p); err == nil || !strings.Contains(err.Error(), "does not prove") {
			t.Fatalf("batch %d: %s: %v", c.Batch, name, err)
		}
	}
	// These errors cancel in a plain sum. If all the holders are needed, any values lie on a polynomial.
	shifted := slices.Clone(c.shares[holder-1])
	shifted[0], shifted[1] = g.MulAdd(one, one, shifted[0]), g.MulAdd(g.Negate(one), one, shifted[1])
	if err := c.checkWith(holder, c.Publish(holder, shifted)); (err == nil) != (c.Threshold == c.Holders) {
		t.Fatalf("batch %d: shifted shares: %v", c.Batch, err)
	}
	if !c.Matches(holder, c.shares[holder-1], own) || c.Matches(holder, shifted, own) {
		t.Fatalf("batch %d: a holder does not know its own keys", c.Batch)
	}
}
