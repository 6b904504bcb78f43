package addressbook

import (
	"cmp"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"strings"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/transport/remote"
)

// A party that moves signs its new addresses, with a number that is higher than at its last move. Anyone may
// pass that on. Moves are not in the log: peer addresses are not public, and a board must be
// able to find a replica that has moved even when it cannot log anything without it.

// maxAddressSize keeps one party from swelling the book that every voter loads.
const maxAddressSize = 300

func (a Address) moveMessage(e *election.Election, p election.Party) []byte {
	return fmt.Appendf(nil, "hustings/v3/move\x00%s\x00%s\x00%d\x00%s\x00%s", e.ID, p, a.Moved, a.Public, a.Peer)
}

// Move returns a copy of the book in which a party has signed its move to the addresses that are set in to.
// It returns the book itself if the party is there already.
func (n *Network) Move(e *election.Election, p election.Party, key ed25519.PrivateKey, to Address, now time.Time) (*Network, error) {
	from := n.Nodes[p]
	to = to.or(from)
	if to.Public == from.Public && to.Peer == from.Peer {
		return n, nil
	}
	return n.TakeOver(e, p, key, to, now)
}

// or fills in the addresses that are not set.
func (a Address) or(from Address) Address {
	return Address{Public: cmp.Or(strings.TrimRight(a.Public, "/"), from.Public), Peer: cmp.Or(a.Peer, from.Peer)}
}

// TakeOver is Move for a new machine. It signs a move even if the addresses stay, so that the old machine hears of it and stops.
func (n *Network) TakeOver(e *election.Election, p election.Party, key ed25519.PrivateKey, to Address, now time.Time) (*Network, error) {
	from := n.Nodes[p]
	to = to.or(from).Signed(p.Role, key)
	to.Moved = max(now.UnixMilli(), from.Moved+1)
	to.MoveSignature = hex.EncodeToString(ed25519.Sign(key, to.moveMessage(e, p)))
	moved := n.with(p, to)
	err := cmp.Or(to.checkMove(e, p, from), n.checkScope(p, to))
	if err == nil && to.Public != from.Public && !e.IsClub() {
		err = moved.CheckUnshared(p)
	}
	return moved, err
}

// CheckUnshared refuses a party's public URL if a node of another role has it too. Some of their paths are the same,
// so a replica that asked an issuer for its checkpoint might reach a replica, and wait for ever.
func (n *Network) CheckUnshared(p election.Party) error {
	for other, a := range n.Nodes {
		if a.Public != "" && oneSpelling(a.Public) == oneSpelling(n.Nodes[p].Public) && other.Role != p.Role {
			return fmt.Errorf("%s has the same URL as %s: give each its own host name, port or path", p, other)
		}
	}
	return nil
}

// oneSpelling gives the same text for a plain URL with and without its scheme's own port.
func oneSpelling(url string) string {
	port := ":80/"
	if strings.HasPrefix(url, "https:") {
		port = ":443/"
	}
	return strings.Replace(url+"/", port, "/", 1)
}

func (n *Network) with(p election.Party, a Address) *Network {
	changed := &Network{Version: NetworkVersion, Nodes: maps.Clone(n.Nodes)}
	a.Kept = a.Public != "" && a.Public == n.Nodes[p].Public && !n.Nodes[p].Unapproved()
	a.PeerRenamed = (a.Peer != n.Nodes[p].Peer || n.Nodes[p].PeerRenamed) && remote.IsName(a.Peer)
	changed.Nodes[p] = a
	return changed
}

// checkMove refuses a move that its party has not signed, and any with which it could make voters' devices refuse the whole book.
func (a Address) checkMove(e *election.Election, p election.Party, from Address) error {
	card, known := e.Card(p)
	signature, _ := hex.DecodeString(a.MoveSignature) // A damaged one does not verify.
	switch odd := func(r rune) bool { return r <= ' ' || r > '~' || strings.ContainsRune(`?#@\"<>`, r) }; {
	case (a.Public == "") != (from.Public == "") || (a.Peer == "") != (from.Peer == ""):
		return fmt.Errorf("%s can change its addresses, but cannot add or drop one", p)
	case len(a.Public)+len(a.Peer) > maxAddressSize || strings.ContainsFunc(a.Public+a.Peer, odd):
		return fmt.Errorf("addresses must be plain ASCII, with no query or user name, and at most %d characters in all", maxAddressSize)
	case strings.HasPrefix(from.Public, "https://") && !strings.HasPrefix(a.Public, "https://"):
		return errors.New("the public URL must begin with https://")
	case !known || !ed25519.Verify(card.SigningKey[:], a.moveMessage(e, p), signature) ||
		!a.SignedBy(p.Role, card.SigningKey) || a.Signature != strings.ToLower(a.Signature) || a.Public == "" && a.Signature != "":
		return fmt.Errorf("%s has not signed its move", p)
	case a.Public != "":
		return cmp.Or(a.Check(), e.CheckURL(p, a.Public))
	}
	return a.Check()
}

// checkScope refuses a move that plainly leads into its hearer's own machine or network. An election may have its
// public URLs on the internet and its peers on a private network, so each address is compared with its own kind.
func (n *Network) checkScope(p election.Party, to Address) error {
	urls, peers := n.Others(p)
	if err := remote.CheckMove(n.Nodes[p].Public, to.Public, urls); err != nil {
		return fmt.Errorf("%s cannot move to %s: %w\ngive --public the name by which others reach this node, and --listen the address at which it listens", p, to.Public, err)
	}
	if err := remote.CheckMove(n.Nodes[p].Peer, to.Peer, peers); err != nil {
		return fmt.Errorf("%s cannot move to %s: %w\ngive --peer the name by which others reach this node, and --peer-listen the address at which it listens", p, to.Peer, err)
	}
	return nil
}

// Moves returns the part of the book that has changed since the manifest was made. It leaves out Kept and PeerRenamed, which
// no other node would believe, and which a replaced machine that still has the third release could not read.
func (n *Network) Moves() *Network {
	moves := &Network{Version: NetworkVersion, Nodes: map[election.Party]Address{}}
	for p, a := range n.Nodes {
		a.Kept = false
		a.PeerRenamed = false
		if a.Moved != 0 {
			moves.Nodes[p] = a
		}
	}
	return moves
}

// Follow returns the book after each move in another that is good, and later than the party's last.
// It returns the book itself if there is none.
func (n *Network) Follow(e *election.Election, other *Network) *Network {
	for p, a := range other.Nodes {
		if from := n.Nodes[p]; a.Moved > from.Moved && a.checkMove(e, p, from) == nil && n.checkScope(p, a) == nil {
			n = n.with(p, a)
		}
	}
	return n
}
