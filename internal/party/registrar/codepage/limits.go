package codepage

import (
	"hash/maphash"
	"net/http"
	"net/netip"
	"strings"
	"sync"

	"golang.org/x/time/rate"
)

// An allowance is a number of requests at once, and then a number in each second.
type allowance struct {
	burst     int
	perSecond rate.Limit
}

// One source may be a whole office, or part of a mobile network.
var (
	resendsFromOne = allowance{20, 0.1}
	resendsFromAll = allowance{2000, 200}
	signInsFromOne = allowance{200, 2}
	signInsFromAll = allowance{20_000, 10_000}
)

func (a allowance) limiter() *rate.Limiter { return rate.NewLimiter(a.perSecond, a.burst) }

// limits keeps no address. Sources share a fixed number of limiters, by a hash whose seed nobody knows.
type limits struct {
	all  *rate.Limiter
	each allowance
	seed maphash.Seed

	mu       sync.Mutex
	bySource map[uint16]*rate.Limiter
}

func newLimits(each, all allowance) *limits {
	return &limits{all: all.limiter(), each: each, seed: maphash.MakeSeed(), bySource: map[uint16]*rate.Limiter{}}
}

// allow counts a request, whose source may be unknown. One that its source may not make takes nothing from the others.
func (l *limits) allow(source netip.Addr) bool {
	return (!source.IsValid() || l.of(source.Unmap()).Allow()) && l.all.Allow()
}

func (l *limits) of(source netip.Addr) *rate.Limiter {
	const householdBytes = 7 // of an IPv6 address
	address := source.AsSlice()
	key := uint16(maphash.Bytes(l.seed, address[:min(len(address), householdBytes)]))
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.bySource[key] == nil {
		l.bySource[key] = l.each.limiter()
	}
	return l.bySource[key]
}

// sourceOf returns the zero address if a proxy does not say whom it serves. A request in plain text has come
// through a proxy, and only the last entry of X-Forwarded-For is that proxy's own word.
func sourceOf(r *http.Request) netip.Addr {
	if r.TLS != nil {
		peer, _ := netip.ParseAddrPort(r.RemoteAddr) // A failure gives zero.
		return peer.Addr()
	}
	entries := strings.Split(strings.Join(r.Header.Values("X-Forwarded-For"), ","), ",")
	last := strings.TrimSpace(entries[len(entries)-1])
	if withPort, err := netip.ParseAddrPort(last); err == nil {
		return withPort.Addr()
	}
	source, _ := netip.ParseAddr(last) // A failure gives zero.
	return source
}

// pass leaves a request for the registrar, unless there are too many.
func (p *Page) pass(from *http.Request, request Request) bool {
	return p.limits.allow(sourceOf(from)) && p.add(request)
}
