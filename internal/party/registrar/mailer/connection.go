package mailer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strings"
	"time"
	"unicode"

	"hustings/internal/util/wait"

	"github.com/emersion/go-sasl"
	"github.com/emersion/go-smtp"
)

const (
	// tries is how often a mail is offered, each time on a new connection, and
	// firstPause the wait after the first failure. It doubles with each.
	tries      = 5
	firstPause = 100 * time.Millisecond

	timeout = 2 * time.Minute
	// finishTime is how long a mail under way may go on after an interrupt, so
	// that its outcome is known and it is not sent again.
	finishTime = 5 * time.Second

	// closing is the reply of a server that is about to hang up.
	closing = 421
)

// connection is one sender's line to the server. It dials when it has none.
type connection struct {
	*Server
	socket net.Conn
	client *smtp.Client
}

// send offers a mail until the server takes or refuses it. Servers hang up on
// idle or long connections, so a broken one is no reason to stop.
func (c *connection) send(ctx context.Context, m Mail) error {
	for try := 0; ; try++ {
		if err := c.limiter.Wait(ctx); err != nil {
			return err
		}
		err := c.offer(ctx, m)
		if err == nil || errors.As(err, new(*Refusal)) {
			return err
		}
		c.hangUp()
		// To repeat a wrong password could lock the account.
		if reply, ok := errors.AsType[*smtp.SMTPError](err); ok && !reply.Temporary() || try == tries-1 {
			return err
		}
		if !wait.Sleep(ctx, firstPause<<try) {
			return context.Cause(ctx)
		}
	}
}

func (c *connection) offer(ctx context.Context, m Mail) (err error) {
	if c.socket == nil {
		if c.socket, err = (&net.Dialer{Timeout: timeout}).DialContext(ctx, "tcp", c.address); err != nil {
			return err
		}
	}
	socket := c.socket
	defer context.AfterFunc(ctx, func() { time.AfterFunc(finishTime, func() { _ = socket.Close() }) })()
	if c.client == nil {
		if err := c.greet(); err != nil {
			return err
		}
	}
	wide := strings.ContainsFunc(c.from.Address+m.To, func(r rune) bool { return r > unicode.MaxASCII })
	if able, _ := c.client.Extension("SMTPUTF8"); wide && !able {
		return &Refusal{"the mail server takes only ASCII addresses"}
	}
	if err := c.client.Mail(c.from.Address, &smtp.MailOptions{UTF8: wide}); err != nil {
		return fmt.Errorf("it did not take mail from %s: %w", c.from.Address, err)
	}
	err = c.transfer(m)
	if reply, ok := errors.AsType[*smtp.SMTPError](err); ok && reply.Code != closing {
		// The library greets again after a reset, which some servers refuse.
		c.quit()
		return &Refusal{fmt.Sprintf("%d %s", reply.Code, reply.Message)}
	}
	return err
}

func (c *connection) transfer(m Mail) error {
	if err := c.client.Rcpt(m.To, nil); err != nil {
		return err
	}
	data, err := c.client.Data()
	if err != nil {
		return err
	}
	if _, err := data.Write(m.encode(c.from, time.Now())); err != nil {
		return err
	}
	return data.Close()
}

// greet starts TLS and logs in.
func (c *connection) greet() (err error) {
	switch c.security {
	case plain:
		c.client = smtp.NewClient(c.socket)
	case implicitTLS:
		c.client = smtp.NewClient(tls.Client(c.socket, c.tls))
	case startTLS:
		if c.client, err = smtp.NewClientStartTLS(c.socket, c.tls); err != nil {
			return fmt.Errorf("TLS is required, unless you give --smtp-no-tls: %w", err)
		}
	}
	c.client.CommandTimeout, c.client.SubmissionTimeout = timeout, timeout
	if err := c.client.Hello(domain(c.from)); err != nil || c.user == "" {
		return err
	}
	login := sasl.NewPlainClient("", c.user, c.password)
	if !c.client.SupportsAuth(sasl.Plain) && c.client.SupportsAuth(sasl.Login) {
		login = sasl.NewLoginClient(c.user, c.password)
	}
	if err := c.client.Auth(login); err != nil {
		return fmt.Errorf("it did not let %q log in: %w", c.user, err)
	}
	return nil
}

// quit ends the session politely. Every mail's outcome is known by now, so a
// failure changes nothing.
func (c *connection) quit() {
	if c.client != nil {
		c.client.CommandTimeout = finishTime
		_ = c.client.Quit()
	}
	c.hangUp()
}

func (c *connection) hangUp() {
	if c.socket != nil {
		_ = c.socket.Close()
	}
	c.socket, c.client = nil, nil
}
