package remote

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"syscall"
)

// Nobody approves the address to which a party moves. So it must not lead into the caller's own machine or network, unless
// most of the election's other addresses of that kind do. An address here is a URL, or a host and port.

// ErrTooLocal refuses such an address.
var ErrTooLocal = errors.New("it is a loopback, private or reserved address, and most of the election's others are not")

// A scope says from how far away an address can be reached.
type scope int

const (
	// noScope is that of an address at which no party can be, such as a cloud's link-local services.
	noScope scope = iota
	machineScope
	privateScope
	globalScope
)

// sharedSpace lies behind a carrier's or a cloud's address translation (RFC 6598).
var sharedSpace = netip.MustParsePrefix("100.64.0.0/10")

func scopeOf(ip netip.Addr) scope {
	ip = ip.Unmap()
	switch {
	case ip.IsLoopback():
		return machineScope
	case ip.IsPrivate() || sharedSpace.Contains(ip):
		return privateScope
	case ip.IsGlobalUnicast():
		return globalScope
	}
	return noScope
}

func hostOf(address string) string {
	if !strings.Contains(address, "://") {
		address = "//" + address
	}
	parsed, err := url.Parse(address)
	if err != nil {
		return ""
	}
	return strings.TrimSuffix(strings.ToLower(parsed.Hostname()), ".")
}

// A browser takes a host that ends in a number, such as 127.1, for an IP address.
var endsInNumber = regexp.MustCompile(`(^|\.)(\d+|0x[\da-f]*)$`)

// writtenScope is the scope that an address shows without a look-up.
func writtenScope(address string) scope {
	host := hostOf(address)
	switch ip, err := netip.ParseAddr(host); {
	case err == nil:
		return scopeOf(ip)
	case host == "" || endsInNumber.MatchString(host):
		return noScope
	case strings.HasSuffix("."+host, ".localhost"):
		return machineScope
	}
	return globalScope
}

// resolvedScope is the nearest scope to which an address leads from this machine.
func resolvedScope(ctx context.Context, address string) scope {
	nearest := writtenScope(address)
	if nearest == globalScope {
		ips, _ := net.DefaultResolver.LookupNetIP(ctx, "ip", hostOf(address)) // A name that is not found leads nowhere near.
		for _, ip := range ips {
			nearest = min(nearest, scopeOf(ip))
		}
	}
	return nearest
}

func checkScope(target scope, others []string, scopeOf func(string) scope) error {
	if target == globalScope {
		return nil
	}
	asNear := 0
	for _, other := range others {
		if s := scopeOf(other); s != noScope && s <= target {
			asNear++
		}
		if 2*asNear > len(others) {
			return nil
		}
	}
	return ErrTooLocal
}

// CheckMove judges a move by what the addresses show without a look-up, so every node judges it alike.
func CheckMove(from, to string, others []string) error {
	target := writtenScope(to)
	if to == from || target != noScope && target >= writtenScope(from) {
		return nil
	}
	return checkScope(target, others, writtenScope)
}

// CheckLink judges an address to which a server sends its visitor. Another host must have TLS, and be no nearer to this machine than that server.
func CheckLink(ctx context.Context, server string, to *url.URL) error {
	if hostOf(to.String()) == hostOf(server) {
		return nil
	}
	if to.Scheme != "https" || resolvedScope(ctx, to.String()) < max(resolvedScope(ctx, server), machineScope) {
		return fmt.Errorf("it leads to %.100s, which lacks TLS or is a private address", to.Host)
	}
	return nil
}

// IsName reports whether an address has a host name, which CheckMove cannot judge.
func IsName(address string) bool {
	_, err := netip.ParseAddr(hostOf(address))
	return err != nil
}

// NewDialerAmong returns a dialer for an address that nobody has approved. It judges each IP
// address as it dials, since a name can change its meaning.
func NewDialerAmong(others []string) *net.Dialer {
	dialer := NewDialer()
	dialer.ControlContext = func(ctx context.Context, _, address string, _ syscall.RawConn) error {
		target, err := netip.ParseAddrPort(address)
		if err != nil {
			return err
		}
		return checkScope(scopeOf(target.Addr()), others, func(other string) scope { return resolvedScope(ctx, other) })
	}
	return dialer
}

// A Guard dials for a client that asks many parties. The zero value refuses nothing.
type Guard struct {
	// Listed holds the parties' URLs. Approved holds any that the officer has approved, or that the user has named.
	Listed, Approved []string
}

// DialContext judges each listed host that is not approved. Any other, such as a proxy, is the user's own choice.
func (g Guard) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	sameHost := func(url string) bool { return hostOf(url) == hostOf(address) }
	dialer := NewDialer()
	if i := slices.IndexFunc(g.Listed, sameHost); i >= 0 && !slices.ContainsFunc(g.Approved, sameHost) {
		dialer = NewDialerAmong(slices.Concat(g.Listed[:i], g.Listed[i+1:]))
	}
	return dialer.DialContext(ctx, network, address)
}

// Direct is the package's Direct behind the guard.
func (g Guard) Direct() *http.Client {
	transport := NewTransport()
	transport.DialContext = g.DialContext
	return &http.Client{CheckRedirect: NoRedirect, Transport: transport}
}

// Mirrored is the package's Mirrored behind the guard.
func (g Guard) Mirrored() *http.Client {
	return &http.Client{CheckRedirect: MirrorRedirect, Transport: Polite(g.Direct().Transport)}
}
