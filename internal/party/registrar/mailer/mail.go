package mailer

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"mime"
	"mime/quotedprintable"
	"net/mail"
	"strings"
	"time"
)

// Mail is a message in plain text. Subject and Body may hold any text.
type Mail struct {
	// To is a bare address.
	To            string
	Subject, Body string
}

func domain(a *mail.Address) string { return a.Address[strings.LastIndexByte(a.Address, '@')+1:] }

func (m Mail) encode(from *mail.Address, now time.Time) []byte {
	// Text that looks like an encoded word would be decoded by the reader.
	subject := mime.QEncoding.Encode("utf-8", strings.ReplaceAll(m.Subject, "=?", "=\u200b?"))
	var out bytes.Buffer
	for _, field := range [][2]string{
		{"From", from.String()},
		{"To", (&mail.Address{Address: m.To}).String()},
		{"Subject", subject},
		{"Date", now.Format(time.RFC1123Z)},
		{"Message-ID", "<" + rand.Text() + "@" + domain(from) + ">"},
		{"Auto-Submitted", "auto-generated"}, // Asks for no out-of-office reply, which would quote the code.
		{"MIME-Version", "1.0"},
		{"Content-Type", "text/plain; charset=utf-8"},
		{"Content-Transfer-Encoding", "quoted-printable"},
	} {
		fmt.Fprintf(&out, "%s: %s\r\n", field[0], strings.ReplaceAll(field[1], "?= =?", "?=\r\n =?"))
	}
	out.WriteString("\r\n")
	body := quotedprintable.NewWriter(&out)
	_, _ = body.Write([]byte(m.Body)) // A buffer cannot fail.
	_ = body.Close()
	return out.Bytes()
}
