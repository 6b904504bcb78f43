package election

import (
	"fmt"
	"slices"
)

// Kind is the first byte of an entry.
type Kind byte

// The kinds of entry. Their numbers are part of the record's format.
const (
	KindStart                 Kind = 1
	KindDeal                  Kind = 2
	KindConfirm               Kind = 3
	KindMixerKey              Kind = 4
	KindBackup                Kind = 5
	KindRoll                  Kind = 6
	KindStrike                Kind = 7
	KindReissue               Kind = 8
	KindApprove               Kind = 9
	KindOpen                  Kind = 10
	KindClaim                 Kind = 11
	KindBallot                Kind = 12
	KindExtend                Kind = 13
	KindStop                  Kind = 14
	KindLastCall              Kind = 15
	KindClose                 Kind = 16
	KindAttempt               Kind = 17
	KindCompletion            Kind = 18
	KindAbandon               Kind = 19
	KindMove                  Kind = 20
	KindDecryption            Kind = 21
	KindResult                Kind = 22
	KindEscrow                Kind = 23
	KindMixerHold             Kind = 24
	KindCustodianHold         Kind = 25
	KindStandIn               Kind = 26
	KindStandInShuffle        Kind = 27
	KindMixerHolderDecryption Kind = 28
	KindCustodianDecryption   Kind = 29
	KindRemoval               Kind = 30
	KindAmend                 Kind = 31
	KindWithdraw              Kind = 32
	KindCorrect               Kind = 33
	KindConsent               Kind = 34
	KindBatchDeal             Kind = 40
	KindPublicShares          Kind = 41
	KindTableConfirm          Kind = 42
	KindDelivery              Kind = 44
	KindEnd                   Kind = 45
	KindRestart               Kind = 50
	KindSharesDigest          Kind = 55
	KindSlice                 Kind = 56
	KindSliceProof            Kind = 57
	KindMiddleList            Kind = 58
	KindImage                 Kind = 65
	KindUnseal                Kind = 70
	KindMarks                 Kind = 71
	KindAttest                Kind = 72
	KindPapers                Kind = 73
	KindDirection             Kind = 74
	KindRegistrarPapers       Kind = 75
	KindRestore               Kind = 80
	KindReplicaRisk           Kind = 81
	KindIssuerRisk            Kind = 82
	KindReport                Kind = 90
	KindPostpone              Kind = 91
	KindReplicaEnd            Kind = 92
	KindNotice                Kind = 100
	KindCountdown             Kind = 101
	KindFiled                 Kind = 102
	KindAdjourn               Kind = 103
	KindVoid                  Kind = 104
	KindVoidRequest           Kind = 105
	KindReplicaVoid           Kind = 106
)

// kinds says what each kind is called, which version of the record first has it, who
// writes it, and in which phases.
var kinds = [256]struct {
	name  string
	since int
	// author is empty for voters.
	author      Role
	first, last Phase
	create      func() Entry
}{
	KindStart:                 {"start", 1, Officer, Unstarted, Unstarted, blank[Start]},
	KindDeal:                  {"deal", 1, Issuer, Setup, Setup, blank[Deal]},
	KindConfirm:               {"confirm", 1, Issuer, Setup, Setup, blank[Confirm]},
	KindMixerKey:              {"mixer-key", 1, Mixer, Setup, Setup, blank[MixerKey]},
	KindBackup:                {"backup", 1, Mixer, Setup, Setup, blank[Backup]},
	KindRoll:                  {"roll", 1, Registrar, Setup, Voting, blank[Roll]},
	KindStrike:                {"strike", 1, Registrar, Setup, Approved, blank[Strike]},
	KindReissue:               {"reissue", 1, Registrar, Setup, Voting, blank[Reissue]},
	KindApprove:               {"approve", 1, Officer, Setup, Setup, blank[Approve]},
	KindOpen:                  {"open", 1, Board, Approved, Approved, blank[Open]},
	KindClaim:                 {"claim", 1, "", Setup, Voting, blank[Claim]},
	KindBallot:                {"ballot", 1, "", Voting, Closing, blank[Ballot]},
	KindExtend:                {"extend", 1, Officer, Setup, Closing, blank[Extend]},
	KindStop:                  {"stop", 1, Officer, Voting, Voting, blank[Stop]},
	KindLastCall:              {"last-call", 1, Board, Voting, Voting, blank[LastCall]},
	KindClose:                 {"close", 1, Board, Closing, Closing, blank[Close]},
	KindAttempt:               {"attempt", 1, Mixer, Mixing, Mixing, blank[Attempt]},
	KindCompletion:            {"completion", 1, Mixer, Mixing, Mixing, blank[Completion]},
	KindAbandon:               {"abandon", 1, Mixer, Mixing, Mixing, blank[Abandon]},
	KindMove:                  {"move", 1, Mixer, Mixing, Mixing, blank[Move]},
	KindDecryption:            {"decryption", 1, Mixer, Mixing, Mixing, blank[Decryption]},
	KindResult:                {"result", 1, Board, Mixing, Mixing, blank[Result]},
	KindEscrow:                {"escrow", 1, Mixer, Setup, Setup, blank[Escrow]},
	KindMixerHold:             {"mixer-hold", 1, Mixer, Setup, Setup, func() Entry { return &EscrowConfirm{Party{Role: Mixer}} }},
	KindCustodianHold:         {"custodian-hold", 1, Custodian, Setup, Setup, func() Entry { return &EscrowConfirm{Party{Role: Custodian}} }},
	KindStandIn:               {"stand-in", 1, Custodian, Mixing, Mixing, blank[StandIn]},
	KindStandInShuffle:        {"stand-in-shuffle", 1, Custodian, Mixing, Mixing, blank[StandInShuffle]},
	KindMixerHolderDecryption: {"holder-decryption", 1, Mixer, Mixing, Mixing, func() Entry { return &HolderDecryption{Holder: Party{Role: Mixer}} }},
	KindCustodianDecryption:   {"custodian-decryption", 1, Custodian, Mixing, Mixing, func() Entry { return &HolderDecryption{Holder: Party{Role: Custodian}} }},
	KindRemoval:               {"removal", 2, Registrar, Approved, Voting, blank[Removal]},
	KindAmend:                 {"amend", 2, Officer, Approved, Voting, blank[Amend]},
	KindWithdraw:              {"withdraw", 2, Officer, Setup, Closing, blank[Withdraw]},
	KindCorrect:               {"correct", 2, Officer, Setup, Closing, blank[Correct]},
	KindConsent:               {"consent", 3, Registrar, Setup, Closing, blank[Consent]},
	KindBatchDeal:             {"batch-deal", 7, Issuer, Setup, Setup, blank[BatchDeal]},
	KindPublicShares:          {"public-shares", 7, Issuer, Setup, Setup, blank[PublicShares]},
	KindTableConfirm:          {"table-confirm", 7, Issuer, Setup, Setup, blank[TableConfirm]},
	KindDelivery:              {"delivery", 2, Registrar, Setup, Voting, blank[Delivery]},
	KindEnd:                   {"end", 2, Officer, Voting, Closing, blank[End]},
	KindRestart:               {"restart", 2, Board, Setup, Mixing, blank[Restart]},
	KindSharesDigest:          {"shares-digest", 2, Mixer, Mixing, Mixing, blank[SharesDigest]},
	KindSlice:                 {"slice", 2, Mixer, Mixing, Mixing, blank[Slice]},
	KindSliceProof:            {"slice-proof", 2, Mixer, Mixing, Mixing, blank[SliceProof]},
	KindMiddleList:            {"middle-list", 3, Mixer, Mixing, Mixing, blank[MiddleList]},
	KindImage:                 {"image", 2, Officer, Setup, Voting, blank[Image]},
	KindUnseal:                {"unseal", 5, Board, Mixing, Mixing, blank[Unseal]},
	KindMarks:                 {"marks", 5, Registrar, Mixing, Mixing, blank[Marks]},
	KindAttest:                {"attest", 5, Registrar, Mixing, Mixing, blank[Attest]},
	KindPapers:                {"papers", 5, Officer, Mixing, Mixing, blank[Papers]},
	KindDirection:             {"direction", 5, Chair, Approved, Mixing, blank[Direction]},
	KindRegistrarPapers:       {"registrar-papers", 7, Registrar, Mixing, Mixing, func() Entry { return &Papers{By: Party{Role: Registrar}} }},
	KindRestore:               {"restore", 6, Issuer, Approved, Closing, blank[Restore]},
	KindReplicaRisk:           {"replica-risk", 6, Board, Setup, Mixing, func() Entry { return &Risk{Party: Party{Role: Board}} }},
	KindIssuerRisk:            {"issuer-risk", 6, Issuer, Setup, Mixing, func() Entry { return &Risk{Party: Party{Role: Issuer}} }},
	KindReport:                {"report", 7, Board, Voting, Closing, blank[Report]},
	KindPostpone:              {"postpone", 7, Board, Voting, Voting, blank[Postpone]},
	KindReplicaEnd:            {"replica-end", 7, Board, Voting, Closing, blank[ReplicaEnd]},
	KindNotice:                {"notice", 7, Officer, Voting, Voting, blank[RoundNotice]},
	KindCountdown:             {"countdown", 7, Officer, Voting, Voting, blank[Countdown]},
	KindFiled:                 {"filed", 7, Board, Voting, Voting, blank[Filed]},
	KindAdjourn:               {"adjourn", 7, Officer, Voting, Voting, blank[Adjourn]},
	KindVoid:                  {"void", 7, Officer, Setup, Closing, blank[Void]},
	KindVoidRequest:           {"void-request", 7, Officer, Mixing, Mixing, blank[VoidRequest]},
	KindReplicaVoid:           {"replica-void", 7, Board, Mixing, Mixing, blank[ReplicaVoid]},
}

func blank[T any, P interface {
	*T
	Entry
}]() Entry {
	return P(new(T))
}

func (k Kind) String() string {
	if kinds[k].name == "" {
		return fmt.Sprintf("kind %d", byte(k))
	}
	return kinds[k].name
}

// Author is the role that writes entries of this kind, and empty for voters.
func (k Kind) Author() Role { return kinds[k].author }

// Joint reports whether a majority of the replicas sign entries of this kind together.
func (k Kind) Joint() bool {
	return k.Author() == Board && k != KindReplicaRisk && k != KindReport && k != KindFiled
}

// Endings are the kinds of entry that no other can follow.
var Endings = []Kind{KindResult, KindAdjourn, KindVoid, KindReplicaVoid}

// Ends reports whether the kind is one of the Endings.
func (k Kind) Ends() bool { return slices.Contains(Endings, k) }

// ParseKind returns the kind that String calls name.
func ParseKind(name string) (Kind, error) {
	for k := range kinds {
		if name != "" && kinds[k].name == name {
			return Kind(k), nil
		}
	}
	return 0, fmt.Errorf("%.40q is no kind of entry", name)
}
