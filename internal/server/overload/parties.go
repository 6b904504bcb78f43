package overload

import (
	"crypto/tls"
	"net"
	"net/http"
	"slices"
	"sync"

	"hustings/internal/protocol/election"
)

// maxPartyConnections bounds the memory of other parties' connections, where files are plenty.
const maxPartyConnections = 4096

// partyConnections bounds the connections to a peer listener that have proved a key. Beyond the bound, the party
// that holds most loses its oldest. So no party can use up the node's files, or push out one that needs fewer.
type partyConnections struct {
	most   int
	holder func(*tls.ConnectionState) election.PublicKey

	mu    sync.Mutex
	keys  map[net.Conn]election.PublicKey
	byKey map[election.PublicKey][]net.Conn // the oldest first
}

// limitParties adds such a bound to a server.
func limitParties(server *http.Server, most int, holder func(*tls.ConnectionState) election.PublicKey) {
	p := &partyConnections{most: most, holder: holder, keys: map[net.Conn]election.PublicKey{}, byKey: map[election.PublicKey][]net.Conn{}}
	next := server.ConnState
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		next(conn, state)
		if surplus := p.note(conn, state); surplus != nil {
			_ = BeneathTLS(surplus).Close() // The party may have closed it first.
		}
	}
}

// note follows a connection's state, and returns a connection that must give way, or nil.
func (p *partyConnections) note(conn net.Conn, state http.ConnState) (surplus net.Conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	_, known := p.keys[conn]
	switch {
	case state == http.StateClosed, state == http.StateHijacked: // A replica has only a few streams with each other one.
		p.forget(conn)
	case state == http.StateActive && !known:
		key := p.holder(new(conn.(*tls.Conn).ConnectionState()))
		p.keys[conn] = key
		p.byKey[key] = append(p.byKey[key], conn)
	}
	if len(p.keys) <= p.most {
		return nil
	}
	var greatest []net.Conn
	for _, held := range p.byKey {
		if len(held) > len(greatest) {
			greatest = held
		}
	}
	surplus = greatest[0]
	p.forget(surplus)
	return surplus
}

func (p *partyConnections) forget(conn net.Conn) {
	if key, known := p.keys[conn]; known {
		p.byKey[key] = slices.DeleteFunc(p.byKey[key], func(held net.Conn) bool { return held == conn })
		delete(p.keys, conn)
	}
}
