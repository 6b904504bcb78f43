package desk

import (
	"context"
	"errors"

	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/importing"
	"hustings/internal/party/registrar/mailer"
	"hustings/internal/party/registrar/sending"
	"hustings/internal/util/journal"
)

// A mailError covers a mail that was refused, and one that may have gone.
type mailError struct{ cause error }

func (e mailError) Error() string { return e.cause.Error() }

// A surprise is a change of address that is probably a slip, and that the clerk may still insist on.
type surprise string

func (s surprise) Error() string { return string(s) }

// explain says what went wrong, and what the clerk can do about it.
func explain(err error) string {
	mail, isMail := errors.AsType[mailError](err)
	switch {
	case errors.As(err, new(surprise)):
		return "Nothing was saved, since " + err.Error() + ". If that is right, tick the box above the button, and save again."
	case errors.Is(err, importing.ErrVoidsEnvelope):
		return "Nothing was saved, since " + err.Error() + ". Ask whether the member posted it, choose below whether it still counts, and save again."
	case errors.Is(err, registrar.ErrUnconfirmed):
		return "Take care: the election's servers have not confirmed the change, and may yet make it. In a few minutes, replace the code once more, and then send it."
	case errors.Is(err, sending.ErrBeingReplaced):
		return "Nothing was sent, since the replacement of this code is not confirmed, and it may stop working. Replace the code once more, and then send it."
	case errors.Is(err, journal.ErrUnavailable):
		return "That is not confirmed, so try again in a few minutes. If this goes on, tell the registrar that " + err.Error()
	case errors.Is(err, registrar.ErrNoBoard):
		return "Nothing was done, since the election's servers do not answer. Take the member's details, and try again in a few minutes. If this goes on, tell the registrar."
	case isMail && errors.Is(mail.cause, context.DeadlineExceeded):
		return "Take care: the mail server did not answer in time, so the email may or may not have gone. Send it again in a few minutes, or print a letter."
	case errors.Is(err, context.DeadlineExceeded):
		return "Take care: a server did not answer in time, so this may or may not be done. Open the member's page again in a few minutes, and see what its history says."
	case isMail && errors.Is(mail.cause, mailer.ErrUnreachable):
		return "The email did not go, since the mail server cannot be reached. Print a letter, or try again in a few minutes. If this goes on, tell the registrar."
	case isMail:
		return "Take care: the mail server has not confirmed that it took the code. Check the address and try again, or print a letter. The reason is: " + err.Error()
	}
	return "That did not work: " + err.Error()
}
