package opendemo

import (
	"fmt"
	"io"
	"mime"
	"mime/quotedprintable"
	"net/mail"
	"regexp"
	"sync"
)

// shownLinks is how many members' links are printed for each election.
const shownLinks = 3

var votingLink = regexp.MustCompile(`http:\S+#e=(\w+)&c=\S+`)

// A mailbox delivers nothing, and prints the first links.
type mailbox struct {
	mu  sync.Mutex
	out io.Writer
	// mails counts those of each election.
	mails map[string]int
}

func (b *mailbox) take(r io.Reader) error {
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
