package election

import (
	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/protocol/count"
)

// Version is the version of the manifest and record that new elections get.
// Those of every earlier version, from 1, still load.
const Version = 7

// Rules names each way in which the versions of the record differ. No other code looks
// at a manifest's version. docs/older-versions.md says the same for a reader of the specification.
type Rules struct {
	// TakesVotes: this release serves members. It does so for its own version and the one before. An older poll is only closed and counted.
	TakesVotes bool

	// Classes: members fall into classes and contests into boxes, which entries and proofs name.
	Classes bool
	// Presentation: the manifest has a time zone, and may have an introduction, images and words for mail.
	Presentation bool
	// Thresholds: a motion may need a special majority or a quorum.
	Thresholds bool
	// UnfilledSeats: a contest may have more seats than candidates.
	UnfilledSeats bool
	// SignedAddresses: each party signs its entry in the address book.
	SignedAddresses bool
	// Witnesses: mixers cosign checkpoints, and a checkpoint may carry the lines of outsiders.
	Witnesses bool
	// FixedRoll: the approval names one exact roll, which only an amendment changes.
	FixedRoll bool
	// KeepsExcessBallots: a ballot beyond the number of claims stays in the log, as evidence of forgery.
	KeepsExcessBallots bool
	// Slices: mixers share out the decryption, and publish in full only if its proof fails.
	Slices bool

	// PageAddresses: the manifest says where members get the page.
	PageAddresses bool
	// ShrunkImages: the manifest names each image as it is served, and not as the officer gave it.
	ShrunkImages bool
	// Roots: a claim or ballot gives the root of its point, which spares every reader of the log a square root.
	Roots bool
	// Pairs: two neighbouring mixers may prove their shuffles together.
	Pairs bool

	// IntakeAddresses: the manifest fixes the intake nodes' URLs, on hosts that have no other role.
	IntakeAddresses bool
	// ConsentFromOpening: a change needs the registrars' consent from the opening on, and not only from the first ballot.
	ConsentFromOpening bool
	// DatedClaims: a claim may name the deadline under which it was made.
	DatedClaims bool
	// Draws: a roll entry names the draw of its slots.
	Draws bool
	// BoundedRoll: a registrar's slots and reissues are limited to what every node can bear.
	BoundedRoll bool
	// BoundedProofs: a shuffle's proof may be little longer than an honest one.
	BoundedProofs bool

	// BoardQuorum: the board has at most MaxReplicas replicas, and votes by the strict quorum unless the manifest chooses the plain one.
	BoardQuorum bool

	// MemberLimit: the manifest may give the most slots that its roll can have.
	MemberLimit bool
	// MaxDelay: the manifest may limit how long outages put off the closing time.
	MaxDelay bool
	// ClaimsNameChanges: a claim gives the number of withdrawals and corrections that its device has seen, which must be all of them.
	ClaimsNameChanges bool
	// Fronts: devices get the page and ask about the poll at the issuers' public URLs, and look ballots up at the intake nodes'. Otherwise they ask the replicas.
	Fronts bool

	// Sides: outside a club, no organisation serves members both their claim and their cast.
	Sides bool
	// CodePages: the manifest may name pages at which members get their codes, and times for reminders.
	CodePages bool

	// ContestRules: a contest may be counted by Meek or ERS97, and have rules of its own, such as limits.
	ContestRules bool

	// ListsByColumn: each chunk of a list of ciphertexts holds one element of its rows, so a mixer works on one column at a time.
	ListsByColumn bool
	// Seals: a manifest may hold the result, take paper ballots or name a chair. Nothing is then decrypted before an unseal entry.
	Seals bool

	// LoggedRisks: a replica or issuer logs each use of --accept-risk.
	LoggedRisks bool
	// Restores: a club that goes on from a copy logs new credential keys.
	Restores bool
	// EarlyRemovals: the registrars can drop a slot that has yet to join an approved roll.
	EarlyRemovals bool

	// OwnTests: each replica times the close by its own test votes, which no entry shows.
	OwnTests bool
	// LoggedTests: replicas log their test votes, which fix the timetable, and stamped members may claim after the last call.
	LoggedTests bool
	// Crowds: issuers say when a class is voting in a crowd, in which a device pauses for less time.
	Crowds bool
	// ChangesEndWithPoll: withdrawals and corrections end at the closing time or the stop.
	ChangesEndWithPoll bool
	// FixedMotions: the log refuses to reword a motion once it holds a claim or a ballot.
	FixedMotions bool
	// TimeLimits: any registrar may publish attested papers, and in the end the replicas give up missing papers, or end the poll themselves.
	TimeLimits bool
	// Rests: an idle board slows down. A poll without this may have nodes of release 6, which would take that for a failure.
	Rests bool

	// JointKeys: the issuers make the keys of several classes together.
	JointKeys bool
	// Sheets: the identity of an election of many classes is the hash of a head, under which a device loads only its own contests.
	Sheets bool
	// OwnChanges: a claim counts only the withdrawals and corrections that concern its class.
	OwnChanges bool

	// IndexSize is the number of bytes in which an entry or the roll gives the index of a class or a contest.
	IndexSize int
	// ClassBits is the number of bits that a voting code spends on its class, if the election has several.
	ClassBits int
	// MaxClasses and MaxContests bound the manifest's lists.
	MaxClasses, MaxContests int

	// Stacks: small boxes of one width are mixed as one list. Otherwise each box is a stack of its own.
	Stacks bool
	// Runs: replicas hold a shuffle's blobs before its input is logged, and keep the order as they apply it. The record does not show this.
	Runs bool
	// ShortListsInFull: mixers do not try slices on a short list. A checker accepts either way in any version.
	ShortListsInFull bool

	// Constituencies: the manifest may name each contest's constituency, and the cells of a member list that choose each class.
	Constituencies bool
	// Meetings: the manifest may be a meeting's, or that of one of its rounds.
	Meetings bool

	// OlderCount names the ways in which the count is not today's.
	OlderCount count.Older

	// DefaultSlots is the most slots in a roll whose manifest gives no limit.
	DefaultSlots int
	// MaxVotes bounds the weight of all members together.
	MaxVotes int

	// ShuffleForm is the form of the shuffle's proof.
	ShuffleForm lists.Form
	// ResultForm is the version of the result's own format.
	ResultForm int
}

func newRules(version int) Rules {
	return Rules{
		TakesVotes: version >= Version-1,

		Classes:            version >= 2,
		Presentation:       version >= 2,
		Thresholds:         version >= 2,
		UnfilledSeats:      version >= 2,
		SignedAddresses:    version >= 2,
		Witnesses:          version >= 2,
		FixedRoll:          version >= 2,
		KeepsExcessBallots: version >= 2,
		Slices:             version >= 2,

		PageAddresses: version >= 3,
		ShrunkImages:  version >= 3,
		Roots:         version >= 3,
		Pairs:         version == 3,

		IntakeAddresses:    version >= 4,
		ConsentFromOpening: version >= 4,
		DatedClaims:        version >= 4,
		Draws:              version >= 4,
		BoundedRoll:        version >= 4,
		BoundedProofs:      version >= 4,

		BoardQuorum: version >= 5,

		MaxDelay:          version >= 6,
		MemberLimit:       version >= 5,
		ClaimsNameChanges: version >= 5,
		Fronts:            version >= 5,

		Sides:     version >= 5,
		CodePages: version >= 5,

		ContestRules: version >= 5,

		ListsByColumn: version >= 5,

		OlderCount: count.Older{
			DrawsTies:     version < 6,
			SurplusFirst:  version < 6,
			FreshLots:     version < 6,
			ReopenExcuses: version < 6,
			DrawsUnvoted:  version < 7,
		},

		DefaultSlots: defaultSlots(version),
		MaxVotes:     maxVotes(version),

		Seals: version >= 5,

		LoggedRisks:   version >= 6,
		Restores:      version >= 6,
		EarlyRemovals: version >= 6,

		OwnTests:           version == 6,
		LoggedTests:        version >= 7,
		Crowds:             version >= 7,
		ChangesEndWithPoll: version >= 7,
		FixedMotions:       version >= 7,
		TimeLimits:         version >= 7,
		Rests:              version >= 7,

		Constituencies: version >= 7,
		Meetings:       version >= 7,
		JointKeys:      version >= 7,
		Sheets:         version >= 7,
		OwnChanges:     version >= 7,

		IndexSize:   fromVersion7(version, 1, 2),
		ClassBits:   fromVersion7(version, 8, 13),
		MaxClasses:  fromVersion7(version, MaxPaperClasses, MaxClasses),
		MaxContests: fromVersion7(version, MaxBallotContests, count.MaxContests),

		Stacks:           version >= 7,
		Runs:             version >= 7,
		ShortListsInFull: version >= 7,

		ShuffleForm: min(version, lists.TallBands),
		ResultForm:  resultForm(version),
	}
}

func fromVersion7(version, before, since int) int {
	if version >= 7 {
		return since
	}
	return before
}

func defaultSlots(version int) int {
	switch {
	case version == 5:
		return 100_000_000
	case version >= 4:
		return 20_000_000
	}
	return MaxMembers
}

func maxVotes(version int) int {
	if version >= 5 {
		return count.MaxVotes
	}
	return 10_000_000_000_000
}

func resultForm(version int) int {
	switch {
	case version >= 7:
		return count.FormInParts
	case version >= 5:
		return 3
	}
	return min(version, 2)
}

// rulesByVersion is made once, since reading any entry consults it.
var rulesByVersion = func() (all [Version + 1]*Rules) {
	for version := 1; version <= Version; version++ {
		rules := newRules(version)
		all[version] = &rules
	}
	return all
}()

// RulesOf returns the rules of a version from 1 to Version. They must not be changed.
func RulesOf(version int) *Rules { return rulesByVersion[version] }

// Rules returns the rules of the manifest's version.
func (m *Manifest) Rules() *Rules { return RulesOf(m.Version) }

// HostRole returns the role at whose public URLs members get the voting page, unless the manifest names other addresses.
func (m *Manifest) HostRole() Role {
	if m.Rules().Fronts {
		return Issuer
	}
	return Board
}

// CheckTakesVotes says why this release serves no member of the election, or is nil.
func (m *Manifest) CheckTakesVotes() error {
	if m.Rules().TakesVotes {
		return nil
	}
	return refuse(TooLate, "this release takes no votes in an election of version %d", m.Version)
}

func (m *Manifest) hasKnownVersion() bool { return m.Version >= 1 && m.Version <= Version }

// Has reports whether the election has a kind of entry.
func (e *Election) Has(kind Kind) bool {
	if !e.meetingHas(kind) {
		return false
	}
	switch kind {
	case KindDeal, KindConfirm:
		return !e.MakesKeysTogether()
	case KindBatchDeal, KindPublicShares, KindTableConfirm:
		return e.MakesKeysTogether()
	case KindMiddleList:
		return e.Rules().Pairs
	case KindUnseal:
		return e.HasSeal()
	case KindMarks, KindAttest, KindPapers:
		return e.TakesPaper()
	case KindRegistrarPapers:
		return e.PapersLimit() != 0
	case KindReplicaEnd:
		return e.EndLimit() != 0
	case KindRestore:
		return e.Rules().Restores && e.IsClub()
	case KindReplicaRisk, KindIssuerRisk:
		return e.Rules().LoggedRisks
	case KindReport, KindPostpone:
		return e.HasStamps()
	}
	return kinds[kind].create != nil && kinds[kind].since <= e.Version
}
