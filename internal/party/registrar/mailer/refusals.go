package mailer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/mail"
	"slices"
	"strings"
	"time"
)

// A server words a refusal of the sender, such as an hourly limit, as it likes, and often
// as it words an unknown mailbox. So a refusal counts against a member only once something
// shows that the server still takes this sender's mail.

// maxDoubted is the run of such refusals that ends a mailing.
const maxDoubted = 5

// doubted is a refusal that may be about the sender.
type doubted[T any] struct {
	tag T
	*Failure
	// begun is the number of offers that had been begun when it came.
	begun int64
	at    stage
	// coded says that it has the status code of one mailbox.
	coded bool
}

// HavingTaken returns the same server, which has taken mail for some addresses in earlier mailings.
func (s *Server) HavingTaken(addresses []string) *Server {
	known := *s
	for _, address := range addresses {
		// One outside the sender's domain also shows that the server relays.
		if address = withASCIIDomain(address); address != "" && (known.takenBefore == "" || !strings.EqualFold(domain(&mail.Address{Address: address}), domain(s.from))) {
			known.takenBefore = address
		}
	}
	return &known
}

// weighRefusal reports a refusal, or keeps it until the next mails show whom it is about.
func (m *mailing[T]) weighRefusal(ctx context.Context, c *connection, j *job[T], at stage, failure error) error {
	outcome := &Failure{Reason: describe(failure)}
	m.mu.Lock()
	good := m.lastTaken
	m.mu.Unlock()
	// A status code for a mailbox is believed at once only where a good address can be shown to fare better.
	coded := aboutMailbox(failure)
	personal := errors.Is(failure, errNoUTF8) || coded && at == sending && good != ""
	if at == sending && !personal && good == "" && m.takenBefore != "" && m.takenBefore != j.to {
		// That address may have died since, so its refusal shows nothing.
		_, control := c.offer(ctx, m.takenBefore, nil)
		personal = control == nil
	}
	if at == sending && !errors.Is(failure, errNoUTF8) && good != j.to && (good != "" || !personal && !coded) {
		switch controlAt, control := c.offer(ctx, cmp.Or(good, m.from.Address), nil); {
		case control == nil:
			// A server that will not relay still takes mail for the sender's own domain.
			personal = personal || good != ""
		case good != "" && judge(control, controlAt) == refused:
			return m.stopForSender(doubted[T]{tag: j.tag, Failure: outcome})
		default:
			outcome.Later = !personal
		}
	}
	if personal {
		return m.done(j.tag, outcome)
	}
	m.mu.Lock()
	m.doubted = append(m.doubted, doubted[T]{j.tag, outcome, m.begun.Load(), at, coded})
	run := slices.Clone(m.doubted)
	m.mu.Unlock()
	switch before := m.begun.Add(1); {
	case len(run) < maxDoubted:
		return nil
	case allCoded(run) && m.takesMail(ctx):
		return m.noteTaken("", before)
	}
	return m.stopForSender()
}

func allCoded[T any](run []doubted[T]) bool {
	return !slices.ContainsFunc(run, func(d doubted[T]) bool { return !d.coded })
}

// noteTaken counts against their members the refusals that came before the offer of a mail which was taken.
// Its address is empty if it was not a member's.
func (m *mailing[T]) noteTaken(to string, offer int64) (err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for m.lastTaken = cmp.Or(to, m.lastTaken); len(m.doubted) > 0 && m.doubted[0].begun < offer; m.doubted = m.doubted[1:] {
		err = errors.Join(err, m.done(m.doubted[0].tag, m.doubted[0].Failure))
	}
	return err
}

// stopForSender leaves the doubted mails for later, and returns the error that ends the mailing.
func (m *mailing[T]) stopForSender(more ...doubted[T]) (err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	run := append(m.doubted, more...)
	for i, d := range run {
		if i == 0 {
			err = fmt.Errorf("%w: %s refuses one address after another, and says %s", ErrQuota, m.address, run[len(run)-1].Reason)
		}
		d.Later = true
		err = errors.Join(err, m.done(d.tag, d.Failure))
	}
	m.doubted = nil
	return err
}

// settleDoubted ends a mailing. One last refusal is likely to be the member's. Several are only if the server now takes a whole mail
// for the sender, and they either name a mailbox, or came after the text from a server that has taken members' mail before.
func (m *mailing[T]) settleDoubted(ctx context.Context) error {
	early := slices.ContainsFunc(m.doubted, func(d doubted[T]) bool { return d.at != sent })
	if len(m.doubted) > 1 && ((early || m.takenBefore == "") && !allCoded(m.doubted) || !m.takesMail(ctx)) {
		return m.stopForSender()
	}
	return m.noteTaken("", math.MaxInt64)
}

// takesMail sends the sender a mail. Naming a recipient shows nothing of a server that refuses only after the text.
func (m *mailing[T]) takesMail(ctx context.Context) bool {
	c := &connection{Server: m.Server}
	defer c.quit()
	check := Mail{To: m.from.Address, Subject: "A check of the mail server", Body: "The mail server refused a few members' mails. This one shows that it still takes others. You can delete it.\n"}
	_, refusal := c.offer(ctx, check.To, check.encode(m.from, time.Now()))
	return refusal == nil
}
