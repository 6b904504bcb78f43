package voter_test

import (
	"testing"

	"hustings/internal/party/registrar"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/bugtest"
	"hustings/internal/testkit/votertest"
	"hustings/voter"
)

// registrarsCode is what a registrar can work out from its own key.
func registrarsCode(p *votertest.Poll, index, slot, version int) voter.Code {
	return must(registrar.NewCodes(p.Election, p.Registrar(index).Key)).Code(slot, version)
}

func TestAllTheRegistrarsTogetherCannotVoteForAMember(t *testing.T) {
	bugtest.Expect(t, "journal/registrar/registrars-vote-for-members.md", "a ballot that no member cast")
	b := newSession(t, votertest.Start(t, election.TestSmall).Open())
	credential := must(b.Obtain(b.ctx, b.claim([]voter.Code{registrarsCode(b.Poll, 0, 3, 0), registrarsCode(b.Poll, 1, 3, 0)}), voter.AnyNode))
	receipt := must(b.Cast(b.ctx, b.Seal(credential, must(b.Encrypt(someMarks))), voter.AnyNode))
	t.Errorf("entry %d is a ballot that no member cast", receipt.Index)
}

func TestOneRegistrarCannotShutAMemberOut(t *testing.T) {
	bugtest.Expect(t, "journal/registrar/one-registrar-shuts-out.md", "the member's codes are refused")
	b := newSession(t, votertest.Start(t, election.TestSmall).Open())
	codes, liar := b.NextMember(), b.Registrar(0)
	unsent := registrarsCode(b.Poll, 0, codes[0].Slot, 1)
	must(liar.Board.Submit(b.ctx, liar.Sign(&election.Reissue{Slot: unsent.Slot, Version: 1, Key: b.CodeKeys([]voter.Code{unsent})[0]})))
	if _, err := b.Obtain(b.ctx, b.claim(codes), voter.AnyNode); err != nil {
		wantRefusal(t, err, election.OldCode)
		t.Errorf("the member's codes are refused: %v", err)
	}
}

func TestCodesThatNoLongerCountAreNotCalledCurrent(t *testing.T) {
	t.Parallel()
	b := newSession(t, votertest.Start(t, election.TestSmall).Open())
	codes, registrar := b.NextMember(), b.Registrar(0)
	fresh := registrarsCode(b.Poll, 0, codes[0].Slot, 1)
	must(registrar.Board.Submit(b.ctx, registrar.Sign(&election.Reissue{Slot: fresh.Slot, Version: 1, Key: b.CodeKeys([]voter.Code{fresh})[0]})))
	wantRefusal(t, b.CheckCodes(b.ctx, codes), election.OldCode)
	if err := b.CheckCodes(b.ctx, []voter.Code{fresh, codes[1]}); err != nil {
		t.Errorf("the new code gave %v", err)
	}
	wantRefusal(t, b.CheckCodes(b.ctx, []voter.Code{registrarsCode(b.Poll, 0, 1<<20, 0), registrarsCode(b.Poll, 1, 1<<20, 0)}), election.NotOnRoll)
}
