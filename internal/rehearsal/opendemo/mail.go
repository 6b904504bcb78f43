package opendemo

import (
	"fmt"
	"io"
	"mime"
	"mime/quotedprintable"
	"net"
	"net/mail"
	"regexp"
	"sync"

	"github.com/emersion/go-smtp"
)

// shownLinks is how many members' links are printed for each election.
const shownLinks = 3

var votingLink = regexp.MustCompile(`http:\S+#e=(\w+)&c=\S+`)

// serveMail starts a mail server that delivers nothing, and returns its address.
func (d *demo) serveMail(out io.Writer) (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	box := &mailbox{out: out, mails: map[string]int{}}
	server := smtp.NewServer(smtp.BackendFunc(func(*smtp.Conn) (smtp.Session, error) { return box, nil }))
	d.held = append(d.held, server)
	go func() { _ = server.Serve(listener) }() // It ends when it is closed.
	return listener.Addr().String(), nil
}

type mailbox struct {
	mu  sync.Mutex
	out io.Writer
	// mails counts those of each election.
	mails map[string]int
}

func (*mailbox) Reset()                               {}
func (*mailbox) Logout() error                        { return nil }
func (*mailbox) Mail(string, *smtp.MailOptions) error { return nil }
func (*mailbox) Rcpt(string, *smtp.RcptOptions) error { return nil }

func (b *mailbox) Data(r io.Reader) error {
	message, err := mail.ReadMessage(r)
	if err != nil {
		return err
	}
	subject, err := new(mime.WordDecoder).DecodeHeader(message.Header.Get("Subject"))
	if err != nil {
		return err
	}
	text, err := io.ReadAll(quotedprintable.NewReader(message.Body))
	link := votingLink.FindSubmatch(text)
	if err != nil || link == nil {
		return err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	election := string(link[1])
	b.mails[election]++
	if b.mails[election] <= shownLinks {
		_, err = fmt.Fprintf(b.out, "\nA member's mail, %q:\n  %s\n", subject, link[0])
	}
	return err
}
