package schnorr

import (
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"hustings/internal/crypto/group"
	"hustings/internal/crypto/transcript"
)

var g = group.Ristretto255()

func context(party uint64) *transcript.Transcript {
	t := transcript.New("test", [32]byte{1})
	t.AppendUint64("party", party)
	return t
}

func honest(party uint64, secretCount int) Statement {
	secrets := make([]group.Scalar, secretCount)
	source := context(party)
	for i := range secrets {
		secrets[i] = source.Challenge("secret")
	}
	s := Statement{Transcript: context(party), Publics: Publics(g, secrets)}
	s.Proof = Prove(g, s.Transcript, secrets, s.Publics)
	return s
}

func shiftResponse(p *Proof, by *group.Scalar) {
	s, _ := group.DecodeScalar(p[32:])
	copy(p[32:], s.Add(&s, by).Bytes())
}

func TestBatchGivesEachMemberItsOwnVerdict(t *testing.T) {
	one := group.ScalarFromUint64(1)
	flaws := []struct {
		apply func(*Statement)
		want  error
	}{
		{func(*Statement) {}, nil},
		{func(s *Statement) { shiftResponse(&s.Proof, &one) }, ErrEquation},
		{func(s *Statement) { s.Proof[63] = 0xff }, ErrScalar},
		{func(s *Statement) { s.Proof[0] |= 1 }, ErrElement},
		{func(s *Statement) { clear(s.Proof[:32]) }, ErrElement},
		{func(s *Statement) { s.Publics[len(s.Publics)-1][31] = 0xff }, ErrElement},
		{func(s *Statement) { s.Publics[0] = group.Element{} }, ErrElement},
		{func(s *Statement) { s.Publics = nil }, ErrElement},
	}
	rapid.Check(t, func(t *rapid.T) {
		var statements []Statement
		var want []error
		for i, flaw := range rapid.SliceOfN(rapid.IntRange(0, len(flaws)-1), 0, 12).Draw(t, "flaws") {
			s := honest(uint64(i), rapid.SampledFrom([]int{1, 2, 3, 70}).Draw(t, "secrets"))
			flaws[flaw].apply(&s)
			statements, want = append(statements, s), append(want, flaws[flaw].want)
		}
		if got := VerifyBatch(g, statements); !slices.Equal(got, want) {
			t.Fatalf("verdicts %v, want %v", got, want)
		}
	})
}

func TestBadProofsDoNotCancel(t *testing.T) {
	var statements []Statement
	for i := range uint64(9) {
		statements = append(statements, honest(i, 2))
	}
	d := group.RandomScalar()
	shiftResponse(&statements[2].Proof, &d)
	shiftResponse(&statements[3].Proof, d.Negate(&d))
	for i, err := range VerifyBatch(g, statements) {
		if bad := i == 2 || i == 3; bad != (err != nil) {
			t.Errorf("statement %d: %v", i, err)
		}
	}
}

func TestChallengeBindsTheStatement(t *testing.T) {
	challengeOf := func(s Statement) group.Scalar { return challenge(bindPublics(s.Transcript, s.Publics), &s.Proof) }
	for name, change := range map[string]func(*Statement){
		"election": func(s *Statement) {
			s.Transcript = transcript.New("test", [32]byte{2})
			s.Transcript.AppendUint64("party", 1)
		},
		"prover":     func(s *Statement) { s.Transcript = context(2) },
		"public":     func(s *Statement) { s.Publics[1] = g.Generator() },
		"order":      func(s *Statement) { slices.Reverse(s.Publics) },
		"commitment": func(s *Statement) { copy(s.Proof[:], s.Publics[0][:]) },
	} {
		s := honest(1, 2)
		change(&s)
		if challengeOf(s) == challengeOf(honest(1, 2)) || Verify(g, s) == nil {
			t.Errorf("the proof does not bind its %s", name)
		}
	}
}

// The last party publishes z·G minus an honest key, so that the sum is its own.
func TestRogueKeyHasNoProof(t *testing.T) {
	victim, z := honest(1, 1), []group.Scalar{group.RandomScalar()}
	sum, theirs := g.NewPoints(1), g.NewPoints(1)
	g.Base().Mul(sum, z)
	if err := g.Decode(theirs, victim.Publics[0][:]); err != nil {
		t.Fatal(err)
	}
	g.Sub(sum, sum, theirs)
	rogue := group.Elements(g, sum)
	for name, s := range map[string]Statement{
		"missing proof":        {context(2), rogue, Proof{}},
		"copied proof":         {context(2), rogue, victim.Proof},
		"copied key and proof": {context(2), victim.Publics, victim.Proof},
		"proof for the sum":    {context(2), rogue, Prove(g, context(2), z, rogue)},
	} {
		if Verify(g, s) == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func FuzzVerify(f *testing.F) {
	good := honest(1, 2)
	f.Add(good.Proof[:])
	f.Fuzz(func(t *testing.T, data []byte) {
		s := good
		copy(s.Proof[:], data)
		err := Verify(g, s)
		if (err == nil) != (s.Proof == good.Proof) {
			t.Fatalf("proof %x: %v", s.Proof, err)
		}
		if err != nil && !errors.Is(err, ErrElement) && !errors.Is(err, ErrScalar) && !errors.Is(err, ErrEquation) {
			t.Fatalf("unnamed failure: %v", err)
		}
	})
}
