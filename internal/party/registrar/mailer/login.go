package mailer

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"net"
	"net/textproto"
	"slices"
	"strings"

	"golang.org/x/net/publicsuffix"
)

// sharePasswords gives no relay the password of another account.
func (s *Server) sharePasswords(c Config) error {
	logins := slices.DeleteFunc(slices.Clone(s.relays), func(r *relay) bool { return r.user == "" })
	if c.Passwords != nil && len(c.Passwords) != len(logins) {
		return fmt.Errorf("there are %d passwords, and %d mail servers with a user", len(c.Passwords), len(logins))
	}
	for i, r := range logins {
		r.password = c.Password
		if c.Passwords != nil {
			r.password = c.Passwords[i]
		} else if first := logins[0]; r.user != first.user || r.provider() != first.provider() {
			return fmt.Errorf("%s would be sent the password for %s: give a --smtp-password-file for each, in the same order", r.address, first.address)
		}
		if r.password == "" {
			return fmt.Errorf("there is no password for the mail user %q", r.user)
		}
	}
	return nil
}

// provider is the domain that the relay's owner has registered, or else its host.
func (r *relay) provider() string {
	host := strings.ToLower(r.tls.ServerName)
	if registered, err := publicsuffix.EffectiveTLDPlusOne(host); err == nil && net.ParseIP(host) == nil {
		return registered
	}
	return host
}

// TryLogins logs in at each relay that has a user, and sends nothing.
func (s *Server) TryLogins(ctx context.Context) error {
	var failures []error
	for _, r := range s.relays {
		if r.user == "" {
			continue
		}
		c := &connection{relay: r, patience: s.patience}
		if err := c.tryLogin(ctx); err != nil {
			failures = append(failures, fmt.Errorf("the mail server %s: %w", r.address, err))
		}
		c.quit()
	}
	return errors.Join(failures...)
}

func (c *connection) tryLogin(ctx context.Context) error {
	if err := c.dial(ctx); err != nil {
		return err
	}
	open := c.socket
	defer context.AfterFunc(ctx, func() { _ = open.Close() })()
	if err := c.allowCommand(); err != nil {
		return err
	}
	return c.greet()
}

// logIn uses PLAIN, or LOGIN where that is all that the server offers. Servers word their prompts as they like,
// so it answers them in order and reads none.
func (c *connection) logIn() error {
	encode := func(text string) string { return base64.StdEncoding.EncodeToString([]byte(text)) }
	_, offered := c.client.Extension("AUTH")
	methods := strings.Fields(strings.ToUpper(offered))
	switch {
	case len(methods) == 0 || slices.Contains(methods, "PLAIN"):
		response := encode("\x00" + c.user + "\x00" + c.password)
		return c.answerPrompts("AUTH PLAIN "+response, response)
	case slices.Contains(methods, "LOGIN"):
		return c.answerPrompts("AUTH LOGIN", encode(c.user), encode(c.password))
	}
	return errNoLogin
}

// answerPrompts sends the first line, and one more for each prompt, until the server has decided.
func (c *connection) answerPrompts(lines ...string) error {
	const loggedIn, prompt = 235, 334
	for _, line := range lines {
		if err := c.client.Text.PrintfLine("%s", line); err != nil {
			return err
		}
		code, message, err := c.client.Text.ReadResponse(0)
		switch {
		case err != nil:
			return err
		case code == loggedIn:
			return nil
		case code != prompt:
			return &textproto.Error{Code: code, Msg: message}
		}
	}
	return fmt.Errorf("it asked for more than a name and a password: %w", errNoLogin)
}
