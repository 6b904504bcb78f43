// Package mailer hands mail to one or more SMTP relays, over several connections to each and
// within a rate limit.
//
// It never guesses what a relay means. An address is dead only if naming it draws a status code from 5.1.1
// to 5.1.6. Any other refusal may be about the mailbox or about the sender, so the mail may be tried again.
//
// Mail to a server on another machine goes over TLS with a checked certificate,
// unless the caller says otherwise. A password never leaves the machine without it.
package mailer

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math"
	"net"
	"net/mail"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// Defaults that most mail providers accept. Exchange Online allows three connections.
const (
	DefaultRate        = 10
	DefaultConnections = 2

	// MaxConnections is the most that a mailing may open to one relay.
	MaxConnections = 256
)

// Config says how to reach a mail server. Only a URL and From are needed.
type Config struct {
	// URLs names the relays that share the mail. Each is smtp://[user@]host[:587] for STARTTLS, or smtps://[user@]host[:465].
	URLs []string
	// Password is that of the one account, and Passwords, if not nil, holds one for each URL that names a user.
	Password  string
	Passwords []string
	// From is the sender, as in "Returning Officer <vote@example.org>".
	From string
	// Roots, if not nil, replaces the system's certificate authorities.
	Roots *x509.CertPool
	// NoTLS turns STARTTLS off.
	NoTLS bool
	// Rate is the most mails in a second to each relay, over that relay's Connections.
	Rate        float64
	Connections int
	// Pause is the first wait after the server has asked for one. The default is a second.
	Pause time.Duration
	// Patience is how long a mail waits for a relay to begin on it, if another could. The default is 15 seconds.
	Patience time.Duration
	// Warn, if not nil, is told of a relay that a mailing goes on without.
	Warn func(error)
}

type security int

const (
	plain security = iota
	startTLS
	implicitTLS
)

// Server is the relays to send through.
type Server struct {
	relays          []*relay
	connections     int
	pause, patience time.Duration
	warn            func(error)
}

// A relay is one SMTP server, and the sender's account there.
type relay struct {
	address        string
	security       security
	tls            *tls.Config
	user, password string
	from           *mail.Address
	limiter        *rate.Limiter
	// silentAt is when the server last failed to answer, in any mailing. It is nil once it has answered.
	silentAt atomic.Pointer[time.Time]
}

// A relay that has kept a mail waiting for its server's patience, while another could take it, is left alone for restTime.
const restTime = 5 * time.Minute

func (r *relay) isSilent() bool {
	at := r.silentAt.Load()
	return at != nil && time.Since(*at) < restTime
}

// New checks a configuration. It makes no connection.
func New(c Config) (*Server, error) {
	if len(c.URLs) == 0 {
		return nil, errURL
	}
	if !(c.Rate >= 0) || c.Connections < 0 || c.Connections > MaxConnections {
		return nil, fmt.Errorf("the rate must be above 0, and the connections from 1 to %d", MaxConnections)
	}
	s := &Server{connections: cmp.Or(c.Connections, DefaultConnections), pause: cmp.Or(c.Pause, time.Second), patience: cmp.Or(c.Patience, 15*time.Second), warn: c.Warn}
	if s.warn == nil {
		s.warn = func(error) {}
	}
	for i, address := range c.URLs {
		if slices.Contains(c.URLs[:i], address) {
			return nil, errors.New("one mail server is named twice, and would get twice the rate")
		}
		r, err := newRelay(address, c)
		if err != nil {
			return nil, err
		}
		s.relays = append(s.relays, r)
	}
	if err := s.sharePasswords(c); err != nil {
		return nil, err
	}
	return s, nil
}

var errURL = errors.New("the mail server must be a URL such as smtp://user@mail.example.org:587 or smtps://mail.example.org")

func newRelay(address string, c Config) (*relay, error) {
	u, err := url.Parse(address)
	if err != nil || u.Hostname() == "" || u.Scheme != "smtp" && u.Scheme != "smtps" || strings.Trim(u.Path, "/") != "" {
		return nil, errURL
	}
	r := &relay{
		address:  net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), "587")),
		security: startTLS,
		tls:      &tls.Config{ServerName: u.Hostname(), RootCAs: c.Roots, MinVersion: tls.VersionTLS12},
		user:     u.User.Username(),
		limiter:  rate.NewLimiter(rate.Limit(cmp.Or(c.Rate, DefaultRate)), 1),
	}
	local := u.Hostname() == "localhost" || net.ParseIP(u.Hostname()).IsLoopback()
	if u.Scheme == "smtps" {
		r.address = net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), "465"))
		r.security = implicitTLS
	} else if c.NoTLS || local && c.Roots == nil && r.user == "" {
		r.security = plain
	}
	_, inURL := u.User.Password()
	switch {
	case inURL:
		return nil, errors.New("the mail server's URL must not hold the password, since others can see a command line")
	case r.user != "" && r.security == plain && !local:
		return nil, errors.New("a password is never sent to another machine without TLS")
	}
	r.from, err = mail.ParseAddress(c.From)
	if err != nil {
		return nil, fmt.Errorf("the sender %.80q is not an address such as vote@example.org: %w", c.From, err)
	}
	r.from.Address = withASCIIDomain(r.from.Address)
	return r, nil
}

// Sender returns the address that mail comes from.
func (s *Server) Sender() string { return s.relays[0].from.Address }

// PerSecond returns the most mails that go in a second, and at least 1.
func (s *Server) PerSecond() int {
	return int(max(1, min(math.MaxInt32, float64(s.relays[0].limiter.Limit())*float64(len(s.relays)))))
}
