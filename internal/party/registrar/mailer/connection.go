package mailer

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/smtp"
	"net/textproto"
	"slices"
	"strings"
	"time"
)

const (
	dialTimeout = time.Minute
	// These two are the waits of RFC 5321, section 4.5.3.2. To give up sooner on
	// the reply to a whole mail would send its member a second copy.
	commandTimeout = 5 * time.Minute
	sentTimeout    = 10 * time.Minute
	// finishTime is how long a mail under way may go on after an interrupt, so
	// that its outcome is known and it is not sent again.
	finishTime = 5 * time.Second

	// maxReplySize also has room for a TLS handshake.
	maxReplySize = 256 << 10
)

// A connection is one SMTP session. It dials the server when it is not connected.
type connection struct {
	*relay
	// delivered says that the server has taken a mail on it.
	delivered bool
	// patience, if not 0, shortens the wait for each reply before a mail's text.
	patience time.Duration
	socket   *socket
	client   *smtp.Client
}

// offer hands the server a mail. Servers hang up on idle or long connections,
// so if a used one ends before the mail is sent, it tries a new one.
func (c *connection) offer(ctx context.Context, m Mail) (stage, error) {
	used := c.client != nil
	at, err := c.offerOnce(ctx, m)
	if err == nil {
		return at, nil
	}
	v := judge(err, at)
	if v != dead && v != putOff || c.client == nil || c.allowCommand() != nil || c.client.Reset() != nil {
		c.hangUp()
	}
	if used && v == busy && at < sent && !isSilence(err) && ctx.Err() == nil {
		return c.offer(ctx, m)
	}
	return at, err
}

// dial does nothing if there is a socket.
func (c *connection) dial(ctx context.Context) error {
	if c.socket != nil {
		return nil
	}
	conn, err := (&net.Dialer{Timeout: cmp.Or(c.patience, dialTimeout)}).DialContext(ctx, "tcp", c.address)
	if err == nil {
		c.socket = &socket{Conn: conn}
	}
	return err
}

func (c *connection) offerOnce(ctx context.Context, m Mail) (stage, error) {
	if err := c.dial(ctx); err != nil {
		return opening, err
	}
	open := c.socket
	defer context.AfterFunc(ctx, func() { time.AfterFunc(finishTime, func() { _ = open.Close() }) })()
	if err := c.allowCommand(); err != nil {
		return opening, err
	}
	if c.client == nil {
		if err := c.greet(); err != nil {
			return opening, err
		}
	}
	if at, err := c.writeEnvelope(m); err != nil {
		return at, err
	}
	return c.writeText(m.encode(c.from, time.Now()))
}

// writeEnvelope names the sender and the recipient, and asks to send the text. Package smtp cannot ask for
// delivery reports or send commands together, and asks for SMTPUTF8 whenever it can, which a later server may lack.
func (c *connection) writeEnvelope(m Mail) (stage, error) {
	if strings.ContainsAny(m.To, "\r\n") {
		return addressing, errLineBreak
	}
	sender := "MAIL FROM:<" + c.from.Address + ">"
	recipient := "RCPT TO:<" + m.To + ">"
	if !isASCII(c.from.Address + m.To) {
		if !c.has("SMTPUTF8") {
			return addressing, errNoUTF8
		}
		sender += " SMTPUTF8"
	}
	// A report with only the headers (RFC 3461) does not quote the text.
	if m.ID != "" && c.has("DSN") {
		sender += " RET=HDRS ENVID=" + m.ID
		recipient += " NOTIFY=FAILURE,DELAY"
	}
	return c.command([]step{{sender, opening, 250}, {recipient, addressing, 25}, {"DATA", writing, 354}})
}

func (c *connection) has(extension string) bool {
	offered, _ := c.client.Extension(extension)
	return offered
}

// A step is a command, and the digits with which its reply must begin.
type step struct {
	line   string
	at     stage
	expect int
}

// command takes some steps, and returns the first failure. It sends them at once if the server allows (RFC 2920), which halves a mail's round trips.
func (c *connection) command(steps []step) (stage, error) {
	together := 1
	if c.has("PIPELINING") {
		together = len(steps)
	}
	for group := range slices.Chunk(steps, together) {
		if err := c.allowCommand(); err != nil {
			return group[0].at, err
		}
		var lines []string
		for _, s := range group {
			lines = append(lines, s.line)
		}
		if err := c.client.Text.PrintfLine("%s", strings.Join(lines, "\r\n")); err != nil {
			return group[0].at, err
		}
		for i, s := range group {
			if _, _, err := c.client.Text.ReadResponse(s.expect); err != nil {
				c.skipReplies(err, group[i+1:])
				return s.at, c.explain(s, err)
			}
		}
	}
	return writing, nil
}

// skipReplies reads the replies to the steps that were sent behind one which failed. It hangs up if it
// cannot, or if the server waits for a text, since nothing else then ends the mail unsent.
func (c *connection) skipReplies(failure error, steps []step) {
	const awaitsText = 354
	for range steps {
		if !errors.As(failure, new(*textproto.Error)) {
			return // The caller hangs up.
		}
		code, _, err := c.client.Text.ReadResponse(0)
		if err != nil || code == awaitsText {
			c.hangUp()
			return
		}
	}
}

func (c *connection) explain(s step, err error) error {
	if s.at == opening {
		return fmt.Errorf("it did not take mail from %s: %w", c.from.Address, err)
	}
	return err
}

func (c *connection) writeText(text []byte) (stage, error) {
	data := c.client.Text.DotWriter()
	if _, err := data.Write(text); err != nil {
		return writing, err
	}
	if err := c.allow(sentTimeout); err != nil {
		return writing, err
	}
	if err := data.Close(); err != nil {
		return sent, err
	}
	_, _, err := c.client.Text.ReadResponse(250)
	return sent, err
}

// allow gives the next step of the dialogue a time, and room for its replies.
func (c *connection) allow(d time.Duration) error {
	c.socket.read = 0
	return c.socket.SetDeadline(time.Now().Add(d))
}

func (c *connection) allowCommand() error { return c.allow(cmp.Or(c.patience, commandTimeout)) }

// socket bounds what a server can make package smtp hold in memory.
type socket struct {
	net.Conn
	read int
}

func (s *socket) Read(p []byte) (int, error) {
	if s.read > maxReplySize {
		return 0, errors.New("its reply is far too long")
	}
	n, err := s.Conn.Read(p)
	s.read += n
	return n, err
}

// greet names the sender's domain, starts TLS and logs in.
func (c *connection) greet() (err error) {
	var line net.Conn = c.socket
	if c.security == implicitTLS {
		line = tls.Client(line, c.tls)
	}
	if c.client, err = smtp.NewClient(line, c.tls.ServerName); err != nil {
		return err
	}
	if err := c.client.Hello(domain(c.from)); err != nil {
		return fmt.Errorf("it did not accept a greeting from %s: %w", domain(c.from), err)
	}
	if c.security == startTLS {
		if !c.has("STARTTLS") {
			return errNoTLS
		}
		if err := c.client.StartTLS(c.tls); err != nil {
			return fmt.Errorf("starting TLS: %w", err)
		}
	}
	if c.user == "" {
		return nil
	}
	if err := c.logIn(); err != nil {
		return fmt.Errorf("it did not let %q log in: %w", c.user, err)
	}
	return nil
}

// quit ends the session politely. Every mail's outcome is known by now, so a
// failure changes nothing.
func (c *connection) quit() {
	if c.client != nil && c.allow(finishTime) == nil {
		_ = c.client.Quit()
	}
	c.hangUp()
}

func (c *connection) hangUp() {
	if c.socket != nil {
		_ = c.socket.Close()
	}
	c.socket = nil
	c.client = nil
}
