package identity

import (
	"hustings/internal/protocol/election"
	"hustings/internal/transport/addressbook"
	"hustings/internal/transport/boardapi"
	"hustings/internal/transport/remote"
)

// InRound returns a meeting's party as it is in one of the rounds. It uses the meeting's connections, which therefore stay warm.
// It fails for an omitted party.
func (id *Identity) InRound(round *election.Election) (*Identity, error) {
	self, err := id.Key.As(round, id.Self.Role)
	if err != nil {
		return nil, err
	}
	inRound := &Identity{Election: round, Network: id.Addresses().ForRound(id.Election, round), Key: id.Key, Self: self, meeting: id}
	inRound.rosters.byParty = map[election.Party]addressbook.Roster{}
	inRound.Board = id.RoundBoard(round)
	return inRound, nil
}

// RoundBoard returns a meeting's party's client of a round's replicas, which answer it even if it is omitted.
func (id *Identity) RoundBoard(round *election.Election) *boardapi.Client {
	client := boardapi.NewClient(round, id.RoundReplicas(round))
	client.Home = id.Board.Home
	return client
}

// RoundReplicas returns the replicas' peer listeners as they are in a round.
func (id *Identity) RoundReplicas(round *election.Election) []remote.Peer {
	replicas := id.Peers(election.Board)
	for i := range replicas {
		replicas[i] = below(round, replicas[i])
	}
	return replicas
}

func below(round *election.Election, peer remote.Peer) remote.Peer {
	peer.URL += election.RoundPath(round.Round.Number)
	return peer
}

// inMeeting returns the party that one of a round's is in the meeting.
func (id *Identity) inMeeting(p election.Party) election.Party {
	p, _ = id.Election.PartyIn(id.meeting.Election, p) // The meeting has every party.
	return p
}

// PeerPath is what each path at a peer listener begins with.
func (id *Identity) PeerPath() string {
	if id.meeting == nil {
		return ""
	}
	return election.RoundPath(id.Election.Round.Number)
}
