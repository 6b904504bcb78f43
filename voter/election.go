package voter

import "hustings/internal/protocol/election"

// Election is what a voter needs of a checked manifest. LoadElection and FetchElection make
// one. It is safe for concurrent use, and must not be changed.
//
// In an election of more than 16 classes, Start loads only the manifest's head. Every contest and class is then blank
// until Connect, whose Client.Election has those of its own class.
type Election struct {
	// ID is the election's identity: the SHA-256 of its manifest, or of that one's head.
	ID election.Hash
	// Title and Contests are as first published. Client.Wording has the officer's later changes.
	Title    string
	Contests []Contest
	// Classes holds at least one. A voting code gives its member's index.
	Classes []*Class
	// Registrars each send a member one voting code.
	Registrars []Party
	// Opens and Closes are the announced times, in seconds since 1970. Those who have
	// started by the closing time get GraceSeconds more.
	Opens, Closes, GraceSeconds int64

	checked *election.Election
}

// LoadElection reads a manifest. Unless allowInsecure is set, it refuses an
// election on the insecure suite for tests.
func LoadElection(manifest []byte, allowInsecure bool) (*Election, error) {
	e, err := election.Load(manifest, allowInsecure)
	if err != nil {
		return nil, err
	}
	return newElection(e), nil
}

func newElection(e *election.Election) *Election {
	return &Election{e.ID, e.Title, e.Contests, e.Classes, e.Registrars, e.Opens, e.Closes, e.GraceSeconds, e}
}

// Fingerprint is the start of the identity, in groups that people can read aloud.
func (e *Election) Fingerprint() string { return e.checked.Fingerprint() }

// CheckIdentity refuses an election that is not the one whose identity or fingerprint a
// person has typed.
func (e *Election) CheckIdentity(typed string) error { return e.checked.CheckIdentity(typed) }

// Insecure reports whether the election runs on groups that anyone can break.
func (e *Election) Insecure() bool { return e.checked.Insecure() }

// ParseCode reads a voting code as a person typed it. Its errors never repeat the code.
func (e *Election) ParseCode(typed string) (Code, error) { return e.checked.ParseCode(typed) }

// CheckNetwork refuses an address book that lacks a node, or gives an address that its party
// has not signed. Connect makes this check too.
func (e *Election) CheckNetwork(n *Network) error { return n.Verify(e.checked) }
