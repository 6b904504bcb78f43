package mailer

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/textproto"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// script is a mail server that answers as a test tells it to.
type script struct {
	// answer is given a command, or "." and the recipient for the end of a mail. It
	// returns a reply, nothing for the usual one, or hangUp. It runs under the lock.
	answer func(s *script, connection int, line string) string

	mu      sync.Mutex
	greeted []int
	seen    map[string]int
	copies  map[string]int
}

const hangUp = "hang up"

func (s *script) start(t *testing.T) (url string) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	s.seen = map[string]int{}
	s.copies = map[string]int{}
	go func() {
		for number := 0; ; number++ {
			socket, err := listener.Accept()
			if err != nil {
				return
			}
			go s.serve(textproto.NewConn(socket), number)
		}
	}()
	return "smtp://" + listener.Addr().String()
}

func (s *script) serve(conn *textproto.Conn, number int) {
	defer conn.Close()
	to := ""
	for reply := "220 ready"; reply != hangUp && conn.PrintfLine("%s", reply) == nil; {
		line, err := conn.ReadLine()
		if err != nil {
			return
		}
		if rest, ok := strings.CutPrefix(line, "RCPT TO:"); ok {
			to = rest
		}
		if line == "DATA" {
			_ = conn.PrintfLine("354 go on") // A failure shows in the next reply.
			if _, err := conn.ReadDotBytes(); err != nil {
				return
			}
			line = ". " + to
		}
		s.mu.Lock()
		s.seen[line]++
		reply = cmp.Or(s.answer(s, number, line), "250 ok")
		if line[0] == '.' && (reply[0] == '2' || reply == hangUp) {
			s.copies[to]++
		}
		s.mu.Unlock()
	}
}

// received returns how many members have a mail, and how many mails there are.
func (s *script) received() (members, mails int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, n := range s.copies {
		mails += n
	}
	return len(s.copies), mails
}

func when(condition bool, reply string) string {
	if condition {
		return reply
	}
	return ""
}

func TestEachMemberGetsOneCopyFromADifficultServer(t *testing.T) {
	const n, seventh = 30, "<m7@example.org>"
	for name, c := range map[string]struct {
		answer func(s *script, connection int, line string) string
		// failure is what is said of the seventh mail, and missing is 1 if it never arrives.
		failure string
		missing int
	}{
		"defers each address once": {answer: func(s *script, _ int, line string) string {
			return when(strings.HasPrefix(line, "RCPT") && s.seen[line] == 1, "451 4.7.1 try later")
		}},
		"takes mail on one connection only": {answer: func(s *script, connection int, line string) string {
			return when(connection > 0 && line[0] == '.', "432 4.3.2 Concurrent connections limit exceeded")
		}},
		"limits the rate": {answer: func(s *script, _ int, line string) string {
			return when(strings.HasPrefix(line, "MAIL") && s.seen[line]%10 > 6, "450 4.7.1 slow down")
		}},
		"hangs up now and then": {answer: func(s *script, _ int, line string) string {
			return when(strings.HasPrefix(line, "MAIL") && s.seen[line]%3 == 0, hangUp)
		}},
		"hangs up after taking one mail": {failure: "may have arrived", answer: func(_ *script, _ int, line string) string {
			return when(line == ". "+seventh, hangUp)
		}},
		"hangs up at one address": {failure: "EOF", missing: 1, answer: func(_ *script, _ int, line string) string {
			return when(line == "RCPT TO:"+seventh, hangUp)
		}},
		"has one full mailbox": {failure: "552 5.2.2", missing: 1, answer: func(_ *script, _ int, line string) string {
			return when(line == "RCPT TO:"+seventh, "552 5.2.2 the mailbox is over its daily quota")
		}},
		"quotes an address that reads like a quota": {failure: "550", missing: 1, answer: func(_ *script, _ int, line string) string {
			return when(line == "RCPT TO:"+seventh, "550 <daily.limit@example.org> is unknown")
		}},
		"answers one address without end": {failure: "too long", missing: 1, answer: func(_ *script, _ int, line string) string {
			return when(line == "RCPT TO:"+seventh, strings.Repeat("550-no\r\n", maxReplySize))
		}},
		"wants one greeting, with a real name": {failure: "550", missing: 1, answer: func(s *script, connection int, line string) string {
			if line == "EHLO example.org" && !slices.Contains(s.greeted, connection) {
				s.greeted = append(s.greeted, connection)
				return ""
			}
			return cmp.Or(when(strings.Contains(line, "LO "), "503 no"), when(line == "RCPT TO:"+seventh, "550 no such user"))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := &script{answer: c.answer}
			failed, err := send(t, Config{URLs: []string{s.start(t)}, Connections: 4}, some(n)...)
			if members, mails := s.received(); err != nil || members != n-c.missing || mails != members {
				t.Errorf("%d members got %d mails: %v", members, mails, err)
			}
			if !strings.Contains(failed[7], c.failure) || len(failed) != min(1, len(c.failure)) {
				t.Errorf("failed: %v", failed)
			}
		})
	}
}

func TestAServerThatTakesNothingEndsTheMailing(t *testing.T) {
	for command, reply := range map[string]string{
		"RCPT": "554 5.7.1 Relay access denied",
		"MAIL": "421 4.3.2 shutting down",
		". ":   "451 4.7.1 try later",
	} {
		s := &script{answer: func(_ *script, _ int, line string) string { return when(strings.HasPrefix(line, command), reply) }}
		failed, err := send(t, Config{URLs: []string{s.start(t)}, Connections: 1}, some(1000)...)
		if err == nil || !strings.Contains(err.Error(), reply[4:]) || len(failed) > maxFailedInARow+connectionTries {
			t.Errorf("%s: %d failed: %v", reply, len(failed), err)
		}
	}
}

func TestTheGreetingBeforeTLSNamesTheSender(t *testing.T) {
	s := &script{answer: func(*script, int, string) string { return "" }}
	_, err := send(t, Config{URLs: []string{s.start(t)}, Roots: x509.NewCertPool()}, some(1)...)
	s.mu.Lock()
	defer s.mu.Unlock()
	if !errors.Is(err, errNoTLS) || !maps.Equal(s.seen, map[string]int{"EHLO example.org": 1}) {
		t.Errorf("the server saw %v: %v", s.seen, err)
	}
}

func TestAMailsLastReplyMayTakeTenMinutes(t *testing.T) {
	for delay, arrives := range map[time.Duration]bool{599 * time.Second: true, 601 * time.Second: false} {
		synctest.Test(t, func(t *testing.T) {
			s := &script{seen: map[string]int{}, copies: map[string]int{}, answer: func(_ *script, _ int, line string) string {
				if line[0] == '.' {
					time.Sleep(delay)
				}
				return ""
			}}
			near, far := net.Pipe()
			go s.serve(textproto.NewConn(far), 0)
			c := &connection{relay: must(newRelay("smtp://localhost", Config{From: "vote@example.org"})), socket: &socket{Conn: near}}
			if at, err := c.offer(t.Context(), Mail{To: "m@example.org"}); (err == nil) != arrives || err != nil && judge(err, at) != unanswered {
				t.Errorf("after %v: %v", delay, err)
			}
			c.hangUp()
			time.Sleep(delay)
		})
	}
}

func TestARunOfUnknownMailboxesDoesNotStopAMailing(t *testing.T) {
	s := &script{answer: func(_ *script, _ int, line string) string {
		return when(strings.HasPrefix(line, "RCPT TO:<m1") || strings.HasPrefix(line, "RCPT TO:<m2"), "550 5.1.1 no such user")
	}}
	failed, err := send(t, Config{URLs: []string{s.start(t)}, Connections: 1}, some(40)...)
	if members, mails := s.received(); err != nil || len(failed) != 22 || members != 18 || mails != 18 {
		t.Errorf("%d members got %d mails, and %d failed: %v", members, mails, len(failed), err)
	}
}

func TestAnAccentedDomainNeedsNoExtension(t *testing.T) {
	s := &script{answer: func(*script, int, string) string { return "" }}
	server := must(New(Config{URLs: []string{s.start(t)}, From: "vote@café.example"}))
	err := Send(t.Context(), server, slices.All([]Mail{{To: "ash@Bücher.example"}}), func(int, *Failure) error { return nil })
	s.mu.Lock()
	defer s.mu.Unlock()
	if err != nil || s.copies["<ash@xn--bcher-kva.example>"] != 1 || s.seen["MAIL FROM:<vote@xn--caf-dma.example>"] != 1 {
		t.Errorf("the server saw %v: %v", s.seen, err)
	}
}

// Whatever the words, and whether or not the sender's own mail is spared, only these replies give an address up.
func TestOnlyAStatusCodeGivesAnAddressUp(t *testing.T) {
	t.Parallel()
	for reply, isDead := range map[string]bool{
		"550 5.1.1 daily sending limit": true, "550 5.1.2 no": true, "553 5.1.3": true, "551 5.1.6 moved": true, "550-5.1.1 no\r\n550 5.1.1 such user": true,
		"550 no such user": false, "550 5.1.10 no": false, "550 5.1.0 no": false, "550 5.1.8 bad sender": false, "450 4.1.1 no": false,
		"554 5.2.2 mailbox full": false, "550 5.7.1 no 5.1.1": false, "550 5.4.5 daily limit": false, "450 4.2.1 slow down": false,
	} {
		for _, command := range []string{"RCPT TO:<m1@", ". <m1@"} {
			s := &script{answer: func(_ *script, _ int, line string) string { return when(strings.HasPrefix(line, command), reply) }}
			failed, err := send(t, Config{URLs: []string{s.start(t)}}, some(3)...)
			givenUp := !strings.HasPrefix(failed[1], later)
			if members, mails := s.received(); err != nil || len(failed) != 1 || givenUp != (isDead && command[0] == 'R') || members != 2 || mails != 2 {
				t.Errorf("%q to %q: %d members got %d mails, and %v failed: %v", reply, command, members, mails, failed, err)
			}
		}
	}
}

// The sender meets a limit in the middle of a mailing, or before it. Mailu words its limit with 4.2.1.
func TestALimitStopsTheMailing(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"RCPT", ". "} {
		for _, reply := range []string{"450 4.2.1 You are sending too many emails", "550 5.4.5 Daily limit", "554 5.2.2 mailbox full", "550 Nicht so viele"} {
			for _, limit := range []int{9, 0} {
				t.Run(fmt.Sprint(command, reply, limit), func(t *testing.T) {
					t.Parallel()
					s := &script{answer: func(s *script, _ int, line string) string {
						return when(len(s.copies) >= limit && strings.HasPrefix(line, command), reply)
					}}
					failed, err := send(t, Config{URLs: []string{s.start(t)}, Connections: 1}, some(300)...)
					members, _ := s.received()
					if !errors.Is(err, ErrStalled) || members != limit || len(failed) < maxFailedInARow || len(failed) > maxFailedInARow+connectionTries {
						t.Errorf("%d members got mail, and %d failed: %v", members, len(failed), err)
					}
					for i, why := range failed {
						if why != later+reply {
							t.Errorf("member %d: %s", i, why)
						}
					}
				})
			}
		}
	}
}

// The limit lifts after the mailing has slowed down.
func TestABriefLimitOnlyDelays(t *testing.T) {
	t.Parallel()
	s := &script{answer: func(s *script, _ int, line string) string {
		isLimited := s.seen["RCPT TO:<m5@example.org>"] > 0 && s.seen["RCPT TO:<m25@example.org>"] == 0
		return when(strings.HasPrefix(line, "RCPT") && isLimited, "550 5.7.1 Nicht so schnell")
	}}
	server := must(New(Config{URLs: []string{s.start(t)}, From: "vote@example.org", Rate: 1e4, Connections: 1, Pause: 200 * time.Millisecond}))
	err := Send(t.Context(), server, slices.All(some(40)), func(int, *Failure) error { return nil })
	if members, mails := s.received(); err != nil || members != 40 || mails != 40 {
		t.Errorf("%d members got %d mails: %v", members, mails, err)
	}
}

// Otherwise a second mailing to many full mailboxes would never get through them.
func TestKnownFailuresDoNotStopAMailing(t *testing.T) {
	t.Parallel()
	s := &script{answer: func(_ *script, _ int, line string) string {
		return when(strings.HasPrefix(line, "RCPT"), "452 4.2.2 full")
	}}
	mails := some(100)
	for i := range mails {
		mails[i].FailedBefore = true
	}
	if failed, err := send(t, Config{URLs: []string{s.start(t)}}, mails...); err != nil || len(failed) != len(mails) {
		t.Errorf("%d failed: %v", len(failed), err)
	}
}

// One relay of three is at its quota from the start.
func TestRelaysShareTheMail(t *testing.T) {
	t.Parallel()
	const n = 300
	var relays [3]*script
	var urls []string
	for i := range relays {
		relays[i] = &script{answer: func(_ *script, _ int, line string) string {
			return when(i == 0 && strings.HasPrefix(line, "MAIL"), "451 4.7.1 quota")
		}}
		urls = append(urls, relays[i].start(t))
	}
	failed, err := send(t, Config{URLs: urls, Rate: 500}, some(n)...)
	_, second := relays[1].received()
	_, third := relays[2].received()
	if err != nil || len(failed) > 0 || second+third != n || second == 0 || third == 0 {
		t.Errorf("the relays took %d and %d mails, and %v failed: %v", second, third, failed, err)
	}
}

func TestReportsAreAskedOnlyOfAServerThatOffersThem(t *testing.T) {
	for extension, want := range map[string][]string{
		"DSN":  {"MAIL FROM:<vote@example.org> RET=HDRS ENVID=one", "RCPT TO:<m@example.org> NOTIFY=FAILURE,DELAY"},
		"SIZE": {"MAIL FROM:<vote@example.org>", "RCPT TO:<m@example.org>"},
	} {
		s := &script{answer: func(_ *script, _ int, line string) string { return when(line[0] == 'E', "250-hello\r\n250 "+extension) }}
		_, err := send(t, Config{URLs: []string{s.start(t)}}, Mail{To: "m@example.org", ID: "one"})
		s.mu.Lock()
		if err != nil || s.seen[want[0]] != 1 || s.seen[want[1]] != 1 {
			t.Errorf("the server saw %v: %v", s.seen, err)
		}
		s.mu.Unlock()
	}
}

// This server asks for the text even after it has refused the recipient. An empty text would then be a mail, and a reset would be its first line.
func TestPipeliningAfterARefusal(t *testing.T) {
	s := &script{answer: func(_ *script, _ int, line string) string {
		return cmp.Or(when(line[0] == 'E', "250-hello\r\n250 PIPELINING"), when(line == "RCPT TO:<m1@example.org>", "550 5.1.1 no"))
	}}
	failed, err := send(t, Config{URLs: []string{s.start(t)}, Connections: 1}, some(4)...)
	if members, mails := s.received(); err != nil || len(failed) != 1 || failed[1] != "550 5.1.1 no" || members != 3 || mails != 3 {
		t.Errorf("%d members got %d mails, and %v failed: %v", members, mails, failed, err)
	}
}

// The first relay takes connections, and never greets them.
func TestASilentRelayHoldsUpNoMail(t *testing.T) {
	t.Parallel()
	silent, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	working := &script{answer: func(*script, int, string) string { return "" }}
	server, err := New(Config{URLs: []string{"smtp://" + silent.Addr().String(), working.start(t)}, From: "vote@example.org", Rate: 1e4, Pause: time.Millisecond, Patience: 10 * time.Second})
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), commandTimeout/5)
	defer cancel()
	for range 50 {
		if failure, err := server.SendOne(ctx, Mail{To: "ann@example.org"}); failure != nil || err != nil {
			t.Fatal(failure, err)
		}
	}
}
