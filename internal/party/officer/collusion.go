package officer

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
)

// This file says what each set of organisations could do to an election. It follows docs/promises.md.

// An asset is something that an organisation can have several of.
type asset int

const (
	officers asset = iota
	registrars
	replicas
	issuers
	intakes
	mixers
	custodians
	chairs
	// claimTakers are the issuers that members' devices ask.
	claimTakers
	pageHosts
	claimSide
	ballotSide
	// codeHolders are the registrars and the owners of their portals. They can get a member's code, and so learn the member's slot.
	codeHolders
	// Each registrar's codes are an asset of their own, from this one on.
	firstCodes
	assets = firstCodes + election.MaxRegistrars
)

var assetOf = map[election.Role]asset{
	election.Officer: officers, election.Registrar: registrars, election.Board: replicas, election.Issuer: issuers,
	election.Intake: intakes, election.Mixer: mixers, election.Custodian: custodians, election.Chair: chairs,
}

type holdings [assets]int

func (h holdings) plus(times int, other holdings) holdings {
	for a := range h {
		h[a] += times * other[a]
	}
	return h
}

// A power is a harm that some holdings suffice for. Only the counted assets bear on it.
type power struct {
	does    string
	counted []asset
	can     func(holdings) bool
}

// An aim is a heading for some powers.
type aim struct {
	title  string
	powers []power
}

// organisationsOf returns them in the manifest's order.
func organisationsOf(m *election.Manifest) (all []organisation) {
	give := func(a asset, names ...string) {
		for _, name := range names {
			at := slices.IndexFunc(all, func(o organisation) bool { return o.name == name })
			if at < 0 {
				at = len(all)
				all = append(all, organisation{name: name})
			}
			all[at].holds[a]++
		}
	}
	for p, card := range m.Parties() {
		give(assetOf[p.Role], cmp.Or(card.Name, "the officer"))
		if p.Role == election.Issuer && m.ServesMembers(p) {
			give(claimTakers, card.Name)
		}
		if p.Role == m.HostRole() && m.ServesMembers(p) && len(m.PageAddresses) == 0 {
			give(pageHosts, card.Name)
		}
	}
	for i, card := range m.Registrars {
		holders := []string{card.Name}
		owner := m.CodePageOf(i).PortalOwner
		if owner != "" && owner != card.Name {
			holders = append(holders, owner)
		}
		give(codeHolders, holders...)
		give(firstCodes+asset(i), holders...)
	}
	give(pageHosts, m.ClaimCarriers...)
	if len(m.ClaimCarriers) == 0 {
		give(pageHosts, m.PageAddresses...)
	}
	give(claimSide, m.ClaimSide()...)
	give(ballotSide, m.BallotSide()...)
	return all
}

// limits holds what an election's promises rest on.
type limits struct {
	*election.Manifest
	quorum record.Quorum
	// alone is how many replicas make a quorum without the mixers.
	alone int
	total holdings
}

func limitsOf(m *election.Manifest, all []organisation) limits {
	witnesses := 0
	if m.Rules().Witnesses {
		witnesses = len(m.Mixers)
	}
	l := limits{Manifest: m, quorum: record.NewQuorum(len(m.Replicas), m.ReceiptQuorum, witnesses)}
	l.alone = l.quorum.VotersAlone(m.StrictQuorum())
	for _, o := range all {
		l.total = l.total.plus(1, o.holds)
	}
	return l
}

func (l limits) outvotes(h holdings) bool { return h[replicas] >= election.Majority(l.quorum.Replicas) }

// forks reports whether two quorums could have no honest member in common. Nothing is promised either unless most replicas are honest.
func (l limits) forks(h holdings) bool {
	q := l.quorum
	withMixers := h[replicas] >= 2*q.Signers-q.Replicas && h[mixers] >= 2*q.Cosigners-q.Witnesses
	return withMixers || h[replicas] >= q.Signers+l.alone-q.Replicas || l.outvotes(h)
}

func (l limits) opens(h holdings) bool {
	byEscrow := len(l.Custodians) > 0 && h[mixers] >= l.HolderThreshold(election.Mixer) && h[custodians] >= l.HolderThreshold(election.Custodian)
	return h[mixers] >= l.FewestMixers() || byEscrow
}

// halts reports whether the others could not serve a member.
func (l limits) halts(h holdings) bool {
	rest := l.total.plus(-1, h)
	board := rest[replicas] >= l.alone || rest[replicas] >= l.quorum.Signers && rest[mixers] >= l.quorum.Cosigners
	return !board || rest[issuers] < l.IssuerThreshold || min(rest[claimTakers], rest[intakes], rest[pageHosts]) == 0
}

func (l limits) withholds(h holdings) bool {
	noStandIn := l.total[custodians]-h[custodians] < l.HolderThreshold(election.Custodian)
	return h[mixers] > l.MaxLost() || h[mixers] > 0 && noStandIn
}

func (l limits) aims() []aim {
	atLeast := func(n int, a asset, does string) power {
		return power{does, []asset{a}, func(h holdings) bool { return h[a] >= n }}
	}
	var codes []asset
	for i := range l.Registrars {
		codes = append(codes, firstCodes+asset(i))
	}
	return []aim{{"To forge a vote", []power{
		{"vote for members who do not", codes, func(h holdings) bool { return slices.Min(h[firstCodes:][:len(codes)]) > 0 }},
		atLeast(l.IssuerThreshold, issuers, "add a false ballot for each member who begins to vote and does not finish"),
		atLeast(1, pageHosts, "change the votes of members to whom they give the voting page, which shows if a member checks"),
		{"add paper ballots for members who do not vote", []asset{officers, registrars}, func(h holdings) bool {
			return l.TakesPaper() && (l.Rules().TimeLimits || h[officers] > 0) && h[registrars] == l.total[registrars]
		}},
		{"drop saved ballots by keeping two records, which leaves proof", []asset{replicas, mixers}, l.forks},
	}}, {"To read a vote", []power{
		atLeast(1, pageHosts, "read the votes of members to whom they give the voting page"),
		{"open every encrypted ballot, which in a quiet poll any registrar could match to a member", []asset{mixers, custodians}, l.opens},
		{"also match each ballot to its member in a busy poll", []asset{mixers, custodians, codeHolders, claimSide, ballotSide}, func(h holdings) bool {
			return l.opens(h) && min(h[codeHolders], h[claimSide], h[ballotSide]) > 0
		}},
		{"have a few chosen ballots opened by keeping two records, which voids the election", []asset{replicas, mixers}, l.forks},
	}}, {"To stop the poll, on purpose or by a failure", []power{
		{"halt all voting until they return", []asset{replicas, mixers, issuers, claimTakers, intakes, pageHosts}, l.halts},
		atLeast(1, codeHolders, "keep members from voting, by withholding their codes"),
		{"close the poll early", []asset{replicas}, l.outvotes},
		{"prevent any result, even after seeing it", []asset{mixers, custodians}, l.withholds},
		{"prevent any result, by not signing for the paper ballots", []asset{officers, registrars}, func(h holdings) bool {
			return l.TakesPaper() && !l.Rules().TimeLimits && h[officers]+h[registrars] > 0
		}},
		{"leave the result without a winner, by not signing for the paper ballots", []asset{registrars}, func(h holdings) bool {
			return l.PapersLimit() != 0 && h[registrars] > 0
		}},
		{"put off the result, by extending the poll in public", []asset{officers}, func(h holdings) bool { return !l.IsMeeting() && h[officers] > 0 }},
		{"close a vote at any moment, or make it void in public", []asset{officers}, func(h holdings) bool { return l.IsMeeting() && h[officers] > 0 }},
	}}}
}

// Collusion names, for each way to forge a vote, to read one or to stop the poll, the fewest organisations that it takes.
func Collusion(m *election.Manifest) string {
	if isClub(m) {
		return "Whoever controls the club's machine can alone forge a vote, read one, or stop the poll.\n"
	}
	var b strings.Builder
	all := organisationsOf(m)
	for _, aim := range limitsOf(m, all).aims() {
		fmt.Fprintf(&b, "%s:\n", aim.title)
		for _, p := range aim.powers {
			ways := whoCan(all, p)
			if len(ways) > 0 {
				fmt.Fprintf(&b, "  To %s, it takes\n      %s.\n", p.does, strings.Join(ways, ";\n      or "))
			}
		}
	}
	if m.TakesPaper() {
		b.WriteString("Whoever keeps the returned envelopes can alone read or swap the paper ballots.\n")
	}
	return b.String() + "This goes by names. If one organisation controls two of them, it takes fewer.\n"
}
