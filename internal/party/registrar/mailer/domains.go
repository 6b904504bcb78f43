package mailer

import (
	"context"
	"net/mail"
	"slices"
	"strings"
)

// A server may limit the mail to one domain, and take all the rest. Only a good address of that domain shows it.

// Taken holds, for each domain, the last few addresses for which a server took mail. Its slices are never changed.
type Taken map[string][]string

// Add notes an address.
func (t Taken) Add(address string) {
	if name := domainOf(address); address != "" {
		t[name] = withLatest(t[name], address)
	}
}

func domainOf(address string) string { return strings.ToLower(domain(&mail.Address{Address: address})) }

// isDomainLimited reports whether the server now refuses every good address that is known in a refused mail's domain.
// A refusal with the status code of one mailbox is believed, or the members at a domain that has closed would wait for ever.
func (m *mailing[T]) isDomainLimited(ctx context.Context, c *connection, d doubted[T]) bool {
	name := domainOf(d.to)
	m.mu.Lock()
	controls := slices.DeleteFunc(slices.Clone(m.byDomain[name]), func(to string) bool { return to == d.to })
	m.mu.Unlock()
	if d.coded || len(controls) == 0 {
		return false
	}
	if _, known := m.limited.Load(name); !known && m.takesAny(ctx, c, controls, d.at > sending) {
		return false
	}
	m.limited.Store(name, true)
	return true
}
