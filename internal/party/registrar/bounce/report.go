// Package bounce reads a mailbox, and the reports in it on mail that was not delivered (RFC 3464 and RFC 6533).
//
// It believes a report's fields, and never its words. Anyone can send a report, so the caller must find
// in it an id that only the sender of the first mail could have made.
package bounce

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"mime"
	"mime/multipart"
	"net/mail"
	"net/textproto"
	"regexp"
	"slices"
	"strings"
)

// Report says what became of one mail.
type Report struct {
	// Failed says that the mail was given up for a recipient, and Delayed that it is still being tried.
	// Neither is set in a report of success.
	Failed, Delayed bool
	// Recipient and Reason are the first such recipient's address, and what their server said.
	Recipient, Reason string
	// Destination is the address at which the mail ended. It is not the one to which it was sent, if that forwards mail.
	Destination string
	// EnvelopeID is the id that the mail was sent with, if the servers kept it.
	EnvelopeID string
	// Returned is what the report holds of the mail itself, and HasText says that this may be more than the headers.
	Returned []byte
	HasText  bool
}

// ErrNoReport is the error for a mail that is not a delivery report in the standard form.
var ErrNoReport = errors.New("it is not a delivery report")

// ErrOtherForm is ErrNoReport for a mail that a mail server wrote, and that may be a report in a form of its own.
var ErrOtherForm = fmt.Errorf("%w in the standard form", ErrNoReport)

// ErrNoMail is the error for data that is not a mail at all.
var ErrNoMail = errors.New("it is not a mail")

// Parse reads a report. The mail may be cut short anywhere after the report's fields.
func Parse(data []byte) (*Report, error) {
	message, err := mail.ReadMessage(bytes.NewReader(data))
	if err != nil {
		return nil, ErrNoMail
	}
	kind, parameters, err := mime.ParseMediaType(message.Header.Get("Content-Type"))
	// OpenSMTPD puts the standard parts in a mail of the second type.
	if err != nil || kind != "multipart/report" && kind != "multipart/mixed" {
		return nil, whyNoReport(message.Header)
	}
	var report *Report
	parts := multipart.NewReader(message.Body, parameters["boundary"])
	for {
		part, err := parts.NextPart()
		if err != nil {
			break
		}
		kind, body := readPart(part)
		switch {
		case report != nil:
			report.Returned = append(report.Returned, body...)
			report.HasText = report.HasText || !isOnlyHeaders(kind, body)
		case kind == "message/delivery-status" || kind == "message/global-delivery-status":
			report = parseFields(body)
			if report == nil {
				return nil, ErrOtherForm
			}
		}
	}
	if report == nil {
		return nil, whyNoReport(message.Header)
	}
	return report, nil
}

// whyNoReport goes by the two names under which mail servers write.
func whyNoReport(header mail.Header) error {
	from := strings.ToLower(header.Get("From"))
	if strings.Contains(from, "mailer-daemon") || strings.Contains(from, "postmaster") {
		return ErrOtherForm
	}
	return ErrNoReport
}

// readPart returns a part's type, and as much of its body as can be decoded.
func readPart(part *multipart.Part) (kind string, body []byte) {
	kind, _, _ = strings.Cut(part.Header.Get("Content-Type"), ";")
	var decoded io.Reader = part
	if strings.EqualFold(part.Header.Get("Content-Transfer-Encoding"), "base64") {
		decoded = base64.NewDecoder(base64.StdEncoding, part)
	}
	body, _ = io.ReadAll(decoded) // Servers cut a long mail short, and its headers are enough.
	return strings.ToLower(strings.TrimSpace(kind)), body
}

// isOnlyHeaders looks at the body too, since some servers return a whole mail as text/rfc822-headers.
func isOnlyHeaders(kind string, body []byte) bool {
	lines := bytes.TrimSpace(bytes.ReplaceAll(body, []byte("\r"), nil))
	return (kind == "text/rfc822-headers" || kind == "message/global-headers") && !bytes.Contains(lines, []byte("\n\n"))
}

// actions are those of RFC 3464, section 2.3.3. A comment may follow one.
var (
	actions   = []string{"failed", "delayed", "delivered", "relayed", "expanded"}
	firstWord = regexp.MustCompile(`^[a-z]+`)
)

// parseFields reads a group of fields for the whole mail, and then one for each recipient. It returns nil
// if none says what was done, or if one says it in a word that the standard lacks and no other tells of trouble.
func parseFields(body []byte) *Report {
	report, hasAction, hasUnknown := new(Report), false, false
	groups := textproto.NewReader(bufio.NewReader(bytes.NewReader(body)))
	for more := true; more; {
		fields, err := groups.ReadMIMEHeader()
		more = err == nil
		report.EnvelopeID = cmp.Or(report.EnvelopeID, fields.Get("Original-Envelope-Id"))
		written := strings.ToLower(fields.Get("Action"))
		action := firstWord.FindString(written)
		hasAction = hasAction || written != ""
		hasUnknown = hasUnknown || written != "" && !slices.Contains(actions, action)
		if report.Failed || action != "failed" && action != "delayed" {
			continue
		}
		report.Failed = action == "failed"
		report.Delayed = !report.Failed
		report.Recipient = untyped(cmp.Or(fields.Get("Original-Recipient"), fields.Get("Final-Recipient")))
		report.Destination = untyped(fields.Get("Final-Recipient"))
		report.Reason = cmp.Or(untyped(fields.Get("Diagnostic-Code")), fields.Get("Status"))
	}
	if !hasAction || hasUnknown && !report.Failed && !report.Delayed {
		return nil
	}
	return report
}

// untyped drops the type from a value such as "rfc822; ann@example.org".
func untyped(value string) string {
	_, rest, hasType := strings.Cut(value, ";")
	if !hasType {
		return value
	}
	return strings.TrimSpace(rest)
}
