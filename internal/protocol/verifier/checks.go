package verifier

import (
	"hustings/internal/crypto/shuffle"
	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/protocol/election"
)

// A check is a part of the checking of shuffles that has a verdict of its own. Its item's key
// names that verdict. There are four kinds:
//
//   - The whole proof of a mixer alone, under its entry's key.
//   - A partner's proof as far as it needs no middle list, also under its entry's key.
//   - That partner's middle checks. Failing them costs it no link that it has in a pair.
//   - The agreement of two partners, whose failure blames neither.
type check struct {
	item
	// of holds the completion that is checked, or the two that must agree.
	of []item
	// sides holds the lists to weigh, in order.
	sides []side
}

// A side is one of the two lists in a proof's statement.
type side struct {
	list election.Hash
	of   func(*shuffle.Obligation) shuffle.Side
}

// ownCheck is the check whose verdict is the entry's.
func ownCheck(it item) check {
	input, output := provedLists(it.shuffle)
	sides := []side{{input, (*shuffle.Obligation).Input}, {output, (*shuffle.Obligation).Output}}
	if it.shuffle.Role != shuffle.Alone {
		sides = sides[1:]
	}
	return check{it, []item{it}, sides}
}

func middleCheck(it item) check {
	middle, _ := provedLists(it.shuffle)
	c := check{it, []item{it}, []side{{middle, (*shuffle.Obligation).Input}}}
	c.key += "middle"
	return c
}

// checksAlone returns the checks of a shuffle as a single link, with those of its input first.
func checksAlone(it item) []check {
	switch it.shuffle.Role {
	case shuffle.First:
		return []check{ownCheck(it), middleCheck(it)}
	case shuffle.Second:
		return []check{middleCheck(it), ownCheck(it)}
	}
	return []check{ownCheck(it)}
}

// checksOfPair returns the checks of two links that join together. The agreement is first, since
// it reads no list.
func checksOfPair(first, second item) []check {
	agreement := check{item: first, of: []item{first, second}}
	agreement.key += second.key
	return []check{agreement, ownCheck(first), ownCheck(second)}
}

// failure returns what is wrong with an entry, if anything is known to be.
func (v verdicts) failure(it item) *lists.CheckError {
	if v[it.key] == nil && it.shuffle != nil {
		return v[middleCheck(it).key]
	}
	return v[it.key]
}
