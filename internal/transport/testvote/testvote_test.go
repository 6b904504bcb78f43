package testvote

import (
	"testing"

	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
)

func FuzzTicket(f *testing.F) {
	p, other := electiontest.New(f, electiontest.Config{}), electiontest.New(f, electiontest.Config{})
	key := p.Key(election.Board, 1).Signing()
	good := NewTicket(p.Election, 1, key, 7)
	for _, ticket := range []Ticket{good, NewTicket(p.Election, 2, key, 7), NewTicket(p.Election, 200, key, 7), NewTicket(other.Election, 1, key, 7)} {
		f.Add(ticket[:])
		f.Add(ticket[:TicketSize-1])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		ticket, err := ParseTicket(p.Election, data)
		if (err == nil) != (string(data) == string(good[:])) || err == nil && ticket.size() != 7 {
			t.Errorf("%x gives %v", data, err)
		}
	})
}
