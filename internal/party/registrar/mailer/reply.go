package mailer

import (
	"errors"
	"fmt"
	"net/textproto"
	"regexp"
)

// stage is how far the offer of a mail had come when it failed.
type stage int

const (
	// opening is everything before the recipient is named.
	opening stage = iota
	// sending is the naming of the recipient, and writing all from there to the end of the text.
	sending
	writing
	// sent is the wait for the reply to a whole mail.
	sent
)

// verdict is what a failure means for its mail, and for the others.
type verdict int

const (
	// refused means that the server has rejected this mail for good.
	refused verdict = iota
	// deferred asks for this mail again later.
	deferred
	// busy asks for less mail, or fewer connections.
	busy
	// unanswered is a mail that the server may or may not have taken.
	unanswered
	// overQuota and fatal end the mailing.
	overQuota
	fatal
)

// ErrQuota says that the sender's account may send no more mail for now.
var ErrQuota = errors.New("the mail server takes no more mail from this sender for now")

var (
	errNoTLS  = errors.New("it does not offer STARTTLS: TLS is required, unless you give --smtp-no-tls")
	errNoUTF8 = &textproto.Error{Code: 553, Msg: "5.1.3 the mail server takes only ASCII addresses"}

	// aboutRecipient matches the status codes of RFC 3463 for an address or a
	// mailbox. X.2.0 is left out, since Exchange gives it for the sender's quota.
	aboutRecipient = regexp.MustCompile(`^[45]\.(1\.[0-6]|1\.10|2\.[1-4])\b`)
	// No standard gives a code for a quota or a rate limit, so these match providers' words.
	aboutQuota = regexp.MustCompile(`(?is)^5\.4\.5\b|\b(daily|24.hours?)\b.*(limit|quota)|(limit|quota|too many).*\b(daily|today|day|24.hours?)\b|` +
		`(sending|submission|sender) ?(quota|limit)`)
	replyCodes = regexp.MustCompile(`^\d+( \d\.\d+\.\d+)?`)
	// quoted matches an address or a link in a reply, whose words mean nothing.
	quoted    = regexp.MustCompile(`\S*(@|://)\S*`)
	aboutLoad = regexp.MustCompile(`(?i)^4\.(3\.\d+|4\.5|7\.28)\b|too many|too (fast|quickly)|\brate\b|rate.?limit|throttl|concurren|busy`)
)

// judge reads a failure by RFC 5321, section 4.2.1: a reply from 400 to 499, or
// none at all, is no reason to give a mail up.
func judge(err error, at stage) verdict {
	const closing, loginRequired = 421, 530
	reply, replied := errors.AsType[*textproto.Error](err)
	switch {
	case errors.Is(err, errNoTLS) || errors.As(err, new(*tlsError)):
		return fatal
	case !replied && at == sent:
		return unanswered
	case !replied:
		return busy
	}
	words := quoted.ReplaceAllString(reply.Msg, "")
	lasting, personal := reply.Code >= 500, at > opening && aboutRecipient.MatchString(reply.Msg)
	switch {
	case !personal && aboutQuota.MatchString(words):
		return overQuota
	case lasting && (at == opening || reply.Code == loginRequired):
		return fatal // To repeat a wrong password could lock the account.
	case lasting && !personal && aboutLoad.MatchString(words):
		return deferred // Its words say what its code does not.
	case lasting:
		return refused
	case at == opening || reply.Code == closing || !personal && aboutLoad.MatchString(words):
		return busy
	}
	return deferred
}

// aboutMailbox reports whether a failure has the status code of one address or mailbox.
func aboutMailbox(err error) bool {
	reply, replied := errors.AsType[*textproto.Error](err)
	return replied && aboutRecipient.MatchString(reply.Msg)
}

// describe gives a reply as the server wrote it.
func describe(err error) string {
	if reply, replied := errors.AsType[*textproto.Error](err); replied {
		return fmt.Sprintf("%d %s", reply.Code, reply.Msg)
	}
	return err.Error()
}
