package mailer

import (
	"encoding/base64"
	"errors"
	"strings"
	"testing"
)

func TestLogin(t *testing.T) {
	encode := func(text string) string { return base64.StdEncoding.EncodeToString([]byte(text)) }
	for name, prompts := range map[string][2]string{
		"usual":      {encode("Username:"), encode("Password:")},
		"draft":      {encode("User Name\x00"), encode("Password\x00")},
		"german":     {encode("Benutzer"), encode("Kennwort")},
		"empty":      {"", ""},
		"not base64": {"Username:", "Password:"},
	} {
		t.Run(name, func(t *testing.T) {
			s := &script{answer: func(s *script, _ int, line string) string {
				switch {
				case strings.HasPrefix(line, "EHLO"):
					return "250-hello\r\n250 AUTH CRAM-MD5 login"
				case strings.HasPrefix(line, "AUTH LOGIN"):
					return "334 " + prompts[0]
				case line == encode("ann"):
					return "334 " + prompts[1]
				case line == encode("secret") && s.seen[encode("ann")] == 1:
					return "235 welcome"
				}
				return ""
			}}
			url := strings.Replace(s.start(t), "//", "//ann@", 1)
			_, err := send(t, Config{URLs: []string{url}, Password: "secret", NoTLS: true, Connections: 1}, some(1)...)
			if members, _ := s.received(); err != nil || members != 1 {
				t.Errorf("%d members got mail: %v", members, err)
			}
		})
	}
}

func TestLoginNeedsAPasswordMethod(t *testing.T) {
	s := &script{answer: func(_ *script, _ int, line string) string {
		return when(strings.HasPrefix(line, "EHLO"), "250-hello\r\n250 AUTH XOAUTH2")
	}}
	url := strings.Replace(s.start(t), "//", "//ann@", 1)
	if _, err := send(t, Config{URLs: []string{url}, Password: "secret", NoTLS: true}, some(1)...); !errors.Is(err, errNoLogin) {
		t.Error(err)
	}
}

func TestNoRelayGetsAnothersPassword(t *testing.T) {
	for second, isShared := range map[string]bool{"ann@b.example.org": true, "b.example.com": true, "ann@b.example.com": false, "bo@a.example.org": false} {
		c := Config{URLs: []string{"smtp://ann@a.example.org", "smtp://" + second}, From: "vote@example.org", Password: "secret"}
		if _, err := New(c); (err == nil) != isShared {
			t.Errorf("beside %s: %v", second, err)
		}
	}
	urls := []string{"smtp://ann@a.example.org", "smtp://localhost", "smtp://bo@b.example.com"}
	s, err := New(Config{URLs: urls, From: "vote@example.org", Passwords: []string{"one", "two"}})
	if err != nil || s.relays[0].password != "one" || s.relays[2].password != "two" {
		t.Errorf("the passwords are not the relays' own: %v", err)
	}
}
