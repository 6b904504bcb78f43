package mailer

import (
	"fmt"
	"maps"
	"mime"
	"net"
	"net/textproto"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/emersion/go-smtp"

	"hustings/internal/party/registrar/smtptest"
)

// send sends mails, and returns the reason for each that was refused, by index.
func send(t *testing.T, c Config, mails ...Mail) (map[int]string, error) {
	t.Helper()
	if c.From = "Wahlbüro <vote@example.org>"; c.Rate == 0 {
		c.Rate = 1e4
	}
	server, err := New(c)
	if err != nil {
		t.Fatal(err)
	}
	var mu sync.Mutex
	refused := map[int]string{}
	err = Send(t.Context(), server, slices.All(mails), func(i int, r *Refusal) error {
		mu.Lock()
		defer mu.Unlock()
		if r != nil {
			refused[i] = r.Reason
		}
		return nil
	})
	return refused, err
}

func some(n int) (mails []Mail) {
	for i := range n {
		mails = append(mails, Mail{To: fmt.Sprintf("m%d@example.org", i), Subject: "s", Body: "b"})
	}
	return mails
}

func TestConfigurations(t *testing.T) {
	for _, c := range []struct {
		Config
		want    security
		refusal string
	}{
		{Config{URL: "smtp://mail.example.org"}, startTLS, ""},
		{Config{URL: "smtp://192.0.2.1:25"}, startTLS, ""},
		{Config{URL: "smtp://localhost.example.org"}, startTLS, ""},
		{Config{URL: "smtps://mail.example.org"}, implicitTLS, ""},
		{Config{URL: "smtp://ann@example.org@[::1]:25", Password: "secret"}, startTLS, ""},
		{Config{URL: "smtp://localhost:25"}, plain, ""},
		{Config{URL: "smtp://mail.example.org", NoTLS: true}, plain, ""},
		{Config{URL: "smtp://ann@mail.example.org", Password: "secret", NoTLS: true}, 0, "without TLS"},
		{Config{URL: "smtp://ann:secret@mail.example.org"}, 0, "must not hold the password"},
		{Config{URL: "smtp://ann@mail.example.org"}, 0, "no password"},
		{Config{URL: "mail.example.org:25"}, 0, "must be a URL"},
		{Config{URL: "smtp://mail.example.org", Rate: -1}, 0, "rate"},
	} {
		c.From = "vote@example.org"
		s, err := New(c.Config)
		if c.refusal == "" && (err != nil || s.security != c.want) {
			t.Errorf("%s: got %+v, %v", c.URL, s, err)
		}
		if c.refusal != "" && (err == nil || !strings.Contains(err.Error(), c.refusal) || strings.Contains(err.Error(), "secret")) {
			t.Errorf("%s: got %v, want %q", c.URL, err, c.refusal)
		}
	}
}

func TestTLSAndLogin(t *testing.T) {
	for _, implicit := range []bool{false, true} {
		t.Run(fmt.Sprint("implicit=", implicit), func(t *testing.T) {
			t.Parallel()
			s := smtptest.Start(t, smtptest.Options{StartTLS: !implicit, ImplicitTLS: implicit, User: "ann", Password: "secret"})
			for failure, c := range map[string]Config{
				"certificate": {URL: s.URL, Password: "secret"},
				"log in":      {URL: s.URL, Password: "wrong", Roots: s.Roots},
			} {
				if _, err := send(t, c, some(1)...); err == nil || !strings.Contains(err.Error(), failure) {
					t.Errorf("got %v, want %q", err, failure)
				}
			}
			_, err := send(t, Config{URL: s.URL, Password: "secret", Roots: s.Roots}, some(1)...)
			if got := s.Messages(); err != nil || len(got) != 1 || !got[0].TLS {
				t.Errorf("got %v, %v", got, err)
			}
		})
	}
}

func TestNoFallbackToPlainText(t *testing.T) {
	t.Parallel()
	s := smtptest.Start(t, smtptest.Options{User: "ann", Password: "secret"})
	if _, err := send(t, Config{URL: s.URL, Password: "secret"}, some(1)...); err == nil || !strings.Contains(err.Error(), "TLS is required") {
		t.Errorf("got %v", err)
	}
}

func TestRefusalsHurtNoOtherMail(t *testing.T) {
	var hungUp atomic.Bool
	s := smtptest.Start(t, smtptest.Options{Screen: func(m smtptest.Message) error {
		switch {
		case m.To == "m2@example.org":
			return &smtp.SMTPError{Code: 452, Message: "mailbox full"}
		case m.To == "m3@example.org" && !hungUp.Swap(true):
			return &smtp.SMTPError{Code: closing, Message: "too many mails on one connection"}
		}
		return nil
	}})
	s.Reject("m1@example.org")
	mails := some(6)
	mails[4].To = "zoë@example.org"
	refused, err := send(t, Config{URL: s.URL, Connections: 1}, mails...)
	want := map[int]string{1: "550 no such mailbox", 2: "452 mailbox full", 4: "the mail server takes only ASCII addresses"}
	if err != nil || !maps.Equal(refused, want) || len(s.Messages()) != 3 {
		t.Errorf("refused %v and took %d: %v", refused, len(s.Messages()), err)
	}
}

// greetOnce serves SMTP as Python's smtpd does, which refuses a second greeting.
func greetOnce(socket net.Conn, rejected string) {
	conn, greeted := textproto.NewConn(socket), false
	defer conn.Close()
	for reply := "220 ready"; conn.PrintfLine("%s", reply) == nil; {
		line, err := conn.ReadLine()
		switch reply = "250 ok"; {
		case err != nil:
			return
		case strings.HasPrefix(line, "EHLO"), strings.HasPrefix(line, "HELO"):
			if greeted {
				reply = "503 Duplicate HELO/EHLO"
			}
			greeted = true
		case strings.Contains(line, rejected):
			reply = "550 no such user"
		case line == "DATA":
			_ = conn.PrintfLine("354 go on") // A failure shows in the next reply.
			_, _ = conn.ReadDotBytes()
		case line == "QUIT":
			reply = "221 bye"
		}
	}
}

func TestRefusalByAServerThatIsGreetedOnce(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			go greetOnce(socket, "m1@example.org")
		}
	}()
	refused, err := send(t, Config{URL: "smtp://" + listener.Addr().String(), Connections: 1}, some(3)...)
	if err != nil || !maps.Equal(refused, map[int]string{1: "550 no such user"}) {
		t.Errorf("refused %v: %v", refused, err)
	}
}

func TestRateLimitSpansConnections(t *testing.T) {
	s, start := smtptest.Start(t, smtptest.Options{}), time.Now()
	if _, err := send(t, Config{URL: s.URL, Rate: 50, Connections: 8}, some(11)...); err != nil || time.Since(start) < 190*time.Millisecond {
		t.Errorf("11 mails at 50 a second took %v: %v", time.Since(start), err)
	}
}

func TestTextStaysText(t *testing.T) {
	const body = "Zoë\n.\nMAIL FROM:<x@example.org>\n=41 \n"
	for _, subject := range []string{"a\r\nBcc: x@example.org\r\n\r\nb", strings.Repeat("é", 400), "=?utf-8?q?x?="} {
		s := smtptest.Start(t, smtptest.Options{})
		if _, err := send(t, Config{URL: s.URL}, Mail{To: "o'b@example.org", Subject: subject, Body: body}); err != nil || len(s.Messages()) != 1 {
			t.Fatalf("%q: %v", subject, err)
		}
		m := s.Messages()[0]
		got, err := new(mime.WordDecoder).DecodeHeader(m.Header.Get("Subject"))
		if err != nil || strings.ReplaceAll(got, "\u200b", "") != subject || m.Body != body || m.Header.Get("Bcc") != "" {
			t.Errorf("got %q and %q: %v", got, m.Body, err)
		}
	}
}
