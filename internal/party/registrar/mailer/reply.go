package mailer

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/textproto"
	"regexp"
)

// stage is how far the offer of a mail had come when it failed.
type stage int

const (
	// opening is everything before the recipient is named.
	opening stage = iota
	// addressing is the naming of the recipient.
	addressing
	// writing is everything from there to the end of the text.
	writing
	// sent is the wait for the reply to a whole mail.
	sent
)

// verdict is what a failure means for its mail, and for the others.
type verdict int

const (
	// dead means that the address cannot take mail.
	dead verdict = iota
	// putOff is any other refusal of one mail. It may be about the mailbox, the text or the sender.
	putOff
	// busy asks for less mail, or fewer connections.
	busy
	// unanswered is a mail that the server may or may not have taken.
	unanswered
	// fatal ends the mailing.
	fatal
)

var (
	errNoTLS   = errors.New("it does not offer STARTTLS: TLS is required, unless you give --smtp-no-tls")
	errNoLogin = errors.New("it offers neither PLAIN nor LOGIN, so it takes no password: an account that needs OAuth cannot be used")

	errNoUTF8     = &textproto.Error{Code: 553, Msg: "5.1.3 the mail server takes only ASCII addresses"}
	errLineBreak  = &textproto.Error{Code: 553, Msg: "5.1.3 the address has a line break"}
	deadAddress   = regexp.MustCompile(`^5\.1\.[1-6](\s|$)`)
	strainedRelay = regexp.MustCompile(`^4\.(3\.\d+|4\.5)(\s|$)`)
)

// judge reads a failure by its reply code (RFC 5321) and its status code (RFC 3463). The words of a reply are never read.
func judge(err error, at stage) verdict {
	const closing, permanent, loginRequired = 421, 500, 530
	reply, replied := errors.AsType[*textproto.Error](err)
	switch {
	case errors.Is(err, errNoTLS) || errors.Is(err, errNoLogin) || errors.As(err, new(*tls.CertificateVerificationError)):
		return fatal
	case !replied && at == sent:
		return unanswered
	case !replied:
		return busy
	case reply.Code >= permanent && at == opening || reply.Code == loginRequired:
		return fatal // To repeat a wrong password could lock the account.
	case reply.Code >= permanent && at == addressing && deadAddress.MatchString(reply.Msg):
		return dead
	case at == opening || reply.Code == closing || strainedRelay.MatchString(reply.Msg):
		return busy
	}
	return putOff
}

// describe gives a reply as the server wrote it.
func describe(err error) string {
	reply, replied := errors.AsType[*textproto.Error](err)
	if !replied {
		return err.Error()
	}
	return fmt.Sprintf("%d %s", reply.Code, reply.Msg)
}

func isSilence(err error) bool {
	failure, ok := errors.AsType[net.Error](err)
	return ok && failure.Timeout()
}
