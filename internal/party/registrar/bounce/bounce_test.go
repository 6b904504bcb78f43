package bounce

import (
	"bytes"
	"encoding/base64"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
)

const (
	headers = "To: <ann@example.org>\nMessage-ID: <one@example.org>\n"
	failure = "Final-Recipient: rfc822; ann@example.org\nAction: failed\nStatus: 5.1.1\nDiagnostic-Code: smtp; 550 5.1.1 no\n such user\n"
)

// report returns a report with some recipients' fields, and a last part.
func report(fields, returned string) string {
	return "From: MAILER-DAEMON@example.org\nContent-Type: Multipart/Report; report-type=delivery-status;\n\tboundary=\"b/1\"\n\n" +
		"--b/1\nContent-Type: text/plain\n\nSorry.\n" +
		"--b/1\nContent-Type: message/delivery-status\n\nReporting-MTA: dns; example.org\nOriginal-Envelope-Id: one\n\n" + fields +
		"\n--b/1\nContent-Type: " + returned + "\n--b/1--\n"
}

var usual = report(failure, "text/rfc822-headers\n\n"+headers)

func TestParse(t *testing.T) {
	failed := Report{Failed: true, Recipient: "ann@example.org", Destination: "ann@example.org", Reason: "550 5.1.1 no such user", EnvelopeID: "one"}
	quoting := failed
	quoting.HasText = true
	for name, c := range map[string]struct {
		mail string
		want Report
	}{
		"usual":            {usual, failed},
		"in a mixed mail":  {strings.Replace(usual, "Multipart/Report; report-type=delivery-status", "multipart/mixed", 1), failed},
		"CRLF":             {strings.ReplaceAll(usual, "\n", "\r\n"), failed},
		"cut short":        {strings.TrimSuffix(usual, "\n--b/1--\n"), failed},
		"international":    {strings.NewReplacer("message/d", "message/global-d", "text/rfc822-", "message/global-").Replace(usual), failed},
		"base64":           {report(failure, "text/rfc822-headers\nContent-Transfer-Encoding: base64\n\n"+base64.StdEncoding.EncodeToString([]byte(headers))), failed},
		"second recipient": {report("Final-Recipient: rfc822; bo@example.org\nAction: relayed\n\n\n"+failure, "text/rfc822-headers\n\n"+headers), failed},
		"whole mail":       {report(failure, "message/rfc822\n\n"+headers+"\nThe code."), quoting},
		"text as headers":  {report(failure, "text/rfc822-headers\n\n"+headers+"\nThe code."), quoting},
		"delay":            {report("Action: Delayed (a day)\nStatus: 4.4.1\n", "text/rfc822-headers\n\n"+headers), Report{Delayed: true, Reason: "4.4.1", EnvelopeID: "one"}},
		"success":          {report("Action: delivered\nStatus: 2.0.0\n", "text/rfc822-headers\n\n"+headers), Report{EnvelopeID: "one"}},
	} {
		got, err := Parse([]byte(c.mail))
		if err != nil || !bytes.Contains(got.Returned, []byte("<one@example.org>")) {
			t.Errorf("%s: got %+v, %v", name, got, err)
			continue
		}
		got.Returned = nil
		if !reflect.DeepEqual(*got, c.want) {
			t.Errorf("%s: got %+v", name, got)
		}
	}
	for mail, want := range map[string]error{
		"Subject: Mail delivery failed\n\n550 5.1.1":                             ErrNoReport,
		strings.ReplaceAll(usual, "delivery-status", "disposition-notification"): ErrNoReport,
		strings.ReplaceAll(usual, "Action", "Deed"):                              ErrNoReport,
		"\xd0\xcf\x11\xe0": ErrNoMail,
	} {
		if _, err := Parse([]byte(mail)); !errors.Is(err, want) {
			t.Errorf("%q: got %v", mail, err)
		}
	}
}

func TestRead(t *testing.T) {
	const envelope = "From MAILER-DAEMON Fri Jan  8 12:00:00 2027\n"
	long := "Subject: long\n\n" + strings.Repeat("x", 2*MaxMailSize) + "From here\n"
	for name, c := range map[string]struct {
		files map[string]string
		want  []int
	}{
		"mbox":          {map[string]string{"inbox": envelope + usual + envelope + long + envelope + usual}, []int{len(usual), MaxMailSize, len(usual)}},
		"no line feeds": {map[string]string{"inbox": "From x\rSubject: a"}, []int{17}},
		"files":         {map[string]string{"a.eml": "\ufeff\r\n" + usual, "b.eml": usual + "From me\n", ".DS_Store": "x", "empty": ""}, []int{len(usual), len(usual) + 8}},
		"Maildir":       {map[string]string{"cur/1": usual, "new/2": usual, ".Junk/cur/3": usual, "tmp/4": "x", "dovecot-uidlist": "x"}, []int{len(usual), len(usual), len(usual)}},
	} {
		dir := t.TempDir()
		for file, text := range c.files {
			path := filepath.Join(dir, file)
			if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(text), 0o600)); err != nil {
				t.Fatal(err)
			}
		}
		var sizes []int
		err := Read(dir, func(_ string, mail []byte) error {
			sizes = append(sizes, len(mail))
			return nil
		})
		if err != nil || !slices.Equal(sizes, c.want) {
			t.Errorf("%s: got mails of %v bytes: %v", name, sizes, err)
		}
	}
}

// FuzzMailbox reads any file as a mailbox, and each of its mails as a report.
func FuzzMailbox(f *testing.F) {
	f.Add([]byte(usual))
	f.Add([]byte("From x\n" + usual + "From y\n" + report(failure, "message/rfc822\nContent-Transfer-Encoding: base64\n\nQQ==")))
	f.Fuzz(func(t *testing.T, file []byte) {
		total := 0
		err := split(bytes.NewReader(file), func(mail []byte) error {
			total += len(mail)
			r, err := Parse(mail)
			if err == nil && (r.Failed && r.Delayed || len(r.Returned) > len(mail) || r.Failed && !bytes.Contains(bytes.ToLower(mail), []byte("report"))) {
				t.Errorf("got %+v", r)
			}
			return nil
		})
		if err != nil || total > len(file) {
			t.Errorf("%d bytes gave mails of %d: %v", len(file), total, err)
		}
	})
}
