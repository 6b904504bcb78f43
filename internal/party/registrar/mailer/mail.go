package mailer

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"mime"
	"mime/quotedprintable"
	"net/http"
	"net/mail"
	"slices"
	"strings"
	"time"
	"unicode"

	"golang.org/x/net/idna"
)

// Mail is a message. Subject and Body may hold any text.
type Mail struct {
	// To is a bare address.
	To            string
	Subject, Body string
	// HTML, if not empty, says the same as Body. It shows Image as ImageURL.
	HTML  string
	Image []byte
	// ID, if not empty, comes back in any report on the mail's delivery. It is made of letters, digits and hyphens, and no other mail has it.
	ID string
	// FailedBefore says that an earlier mailing could not deliver to this address.
	FailedBefore bool
}

// ImageURL is how a mail's HTML refers to its image.
const ImageURL = "cid:" + imageID

const imageID = "logo@hustings.invalid"

func domain(a *mail.Address) string { return a.Address[strings.LastIndexByte(a.Address, '@')+1:] }

// withASCIIDomain spells an accented domain in its xn-- form, which every mail server takes.
// A domain that has no such form stays as it is, for the server to refuse.
func withASCIIDomain(address string) string {
	at := strings.LastIndexByte(address, '@') + 1
	if isASCII(address[at:]) {
		return address
	}
	if ascii, err := idna.Lookup.ToASCII(address[at:]); err == nil && !strings.EqualFold(ascii, address[at:]) {
		return address[:at] + ascii
	}
	return address
}

func isASCII(text string) bool {
	return !strings.ContainsFunc(text, func(r rune) bool { return r > unicode.MaxASCII })
}

// NormalAddress is what two addresses share if they differ only in case, or in how they spell an accented domain.
func NormalAddress(address string) string { return strings.ToLower(withASCIIDomain(address)) }

func (m Mail) encode(from *mail.Address, now time.Time) []byte {
	// Text that looks like an encoded word would be decoded by the reader.
	subject := mime.QEncoding.Encode("utf-8", strings.ReplaceAll(m.Subject, "=?", "=\u200b?"))
	var out bytes.Buffer
	fields := [][2]string{
		{"From", from.String()},
		{"To", (&mail.Address{Address: m.To}).String()},
		{"Subject", subject},
		{"Date", now.Format(time.RFC1123Z)},
		{"Message-ID", "<" + cmp.Or(m.ID, rand.Text()) + "@" + domain(from) + ">"},
		{"Auto-Submitted", "auto-generated"}, // Asks for no out-of-office reply, which would quote the code.
		{"MIME-Version", "1.0"},
	}
	if m.ID != "" {
		fields = append(fields, [2]string{"X-Hustings-ID", m.ID}) // Some providers replace the Message-ID.
	}
	for _, field := range fields {
		fmt.Fprintf(&out, "%s: %s\r\n", field[0], strings.ReplaceAll(field[1], "?= =?", "?=\r\n =?"))
	}
	body := textPart("plain", m.Body)
	if m.HTML != "" {
		body = multipart("alternative", body, multipart(`related; type="text/html"`, textPart("html", m.HTML), imagePart(m.Image)))
	}
	return append(out.Bytes(), body...)
}

func textPart(subtype, text string) []byte {
	out := bytes.NewBufferString("Content-Type: text/" + subtype + "; charset=utf-8\r\nContent-Transfer-Encoding: quoted-printable\r\n\r\n")
	body := quotedprintable.NewWriter(out)
	_, _ = body.Write([]byte(text)) // A buffer cannot fail.
	_ = body.Close()
	return out.Bytes()
}

func imagePart(image []byte) []byte {
	const bytesPerLine = 57
	out := fmt.Appendf(nil, "Content-Type: %s\r\nContent-Transfer-Encoding: base64\r\nContent-ID: <%s>\r\nContent-Disposition: inline\r\n",
		http.DetectContentType(image), imageID)
	for line := range slices.Chunk(image, bytesPerLine) {
		out = base64.StdEncoding.AppendEncode(append(out, "\r\n"...), line)
	}
	return out
}

func multipart(subtype string, parts ...[]byte) []byte {
	boundary := rand.Text()
	out := fmt.Appendf(nil, "Content-Type: multipart/%s; boundary=%s\r\n", subtype, boundary)
	for _, part := range parts {
		out = fmt.Appendf(out, "\r\n--%s\r\n%s", boundary, part)
	}
	return fmt.Appendf(out, "\r\n--%s--\r\n", boundary)
}
