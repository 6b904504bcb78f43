package helpdesk

import (
	"fmt"
	"strings"

	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/event"
	"hustings/internal/party/registrar/letter"
	"hustings/internal/party/registrar/mailer"
)

// advise returns what to tell a member, and what the registrar can do. events are those of their History.
func (b *Desk) advise(m registrar.Member, events []event.Event) (tell, do string) {
	e, v := b.Election(), b.View()
	switch {
	case m.State == registrar.Claimed:
		return "Your codes have been used. That does not show that a ballot was saved: nobody can see whether one followed, not even this desk. " +
				"If you have a receipt, your ballot is saved. If not, go back to the voting page on the same device, or use your recovery code, while voting is open.",
			"Used codes cannot be given back, and no new code can help. If the member has lost theirs before finishing, the registrar can send the same one with --member. If the member never used them, tell the election officer."
	case m.IsDisputed && !v.LastCall:
		return "Because of a mistake in the list of voters, your codes do not work. You need new ones.", "Tell the registrar that " + registrar.WhyDisputed + "."
	case m.State == registrar.Struck:
		return "You were struck off the list of voters, and cannot vote in this election.", "Only the election officer can hear an appeal."
	case v.LastCall && !v.Closed && e.HasStamps():
		return "Nobody can begin to vote any more. Your codes have not been used so far. If you opened your ballot in time, finish it now on the same device.", ""
	case v.LastCall && m.HasPosted():
		return "Voting has closed. Your codes were not used online, and an envelope with your return code has come.", ""
	case v.LastCall && e.TakesPaper():
		return "Voting has closed. Your codes were not used online, and this desk has recorded no envelope from you that can count.", ""
	case v.LastCall:
		return "Voting has closed. Your codes were not used, so nobody voted in your name.", ""
	case v.Stopped:
		return "The election officer has stopped the voting, and it is about to close. Your codes have not been used so far.", ""
	case m.State == registrar.Held:
		return "The list of voters is being changed, and no code can be sent to you until that is done.", "Run 'hustings roll status' to see what the change waits for."
	case m.State == registrar.Unpublished:
		return "You are not on the list of voters yet. Your code will come once you are.", "Run 'hustings roll status' to see whom the roll waits for."
	}
	tell, do = b.adviseOnCode(m, events)
	tell, do = adviseOnEnvelope(m, tell, do)
	if m.State == registrar.Striking {
		tell = "We have asked for you to be struck off the list of voters, but you are still on it. " + tell
		do = "The codes work until every registrar has asked the same, and the officer has agreed. Ask the registrar whether this was meant. " + do
	}
	if len(e.Registrars) > 1 {
		names := make([]string, len(e.Registrars))
		for i, card := range e.Registrars {
			names[i] = card.Name
		}
		tell += " You need a code from each of: " + strings.Join(names, "; ") + "."
	}
	return tell + " Voting closes on " + letter.FormatTime(e, v.Deadline, "en") + ".", do
}

// adviseOnCode is advise for a member who can vote. It names commands, unless it speaks to a clerk.
func (b *Desk) adviseOnCode(m registrar.Member, events []event.Event) (tell, do string) {
	step := func(words, command string) string {
		if b.Clerk != "" {
			return words
		}
		return words + " with 'hustings roll " + strings.ReplaceAll(command, "ID", fmt.Sprintf("%q", m.ID())) + "'"
	}
	// last is what last became of the present code. It is empty if nothing has.
	last, detail, since := event.Kind(""), "", events
	for i, e := range events {
		if e.Number == m.CodeVersion && e.Is(event.Offered, event.Failed, event.Bounced, event.Delayed, event.Mailed, event.Printed, event.Exported) {
			last = e.Kind
			detail = e.Detail
			since = events[i+1:]
		}
	}
	moved := event.Has(since, event.Readdressed) && last != event.Printed || event.Has(since, event.Corrected) && (last == event.Printed || last == event.Exported) ||
		last == event.Mailed && detail != "" && detail != m.Member().Email // A slow mail may be noted after the correction.
	resend, replace := step("write a letter", "letters --member ID"), step("replace it", "reissue ID")
	// The advice after a failure is to correct the address first.
	if m.HasEmail() && !b.CannotMail && (!m.Sent.Mailbox.IsDead() || last == event.Failed) {
		resend = step("email the code", "send --member ID")
	}
	mailFailed := m.Sent.Deferrals > 0 || m.Sent.Mailbox.HasFailed() && m.State != registrar.Waiting
	switch {
	case m.IsBeingReplaced():
		return "We have asked for your code to be replaced. That is not confirmed, so your code may stop working at any time, and no new one has been sent.",
			"Once the election's servers answer again, " + replace + " once more, and then " + resend + "."
	case m.Sent.IsUnconfirmed:
		return "We have two versions of your name or addresses. Please confirm them. Any code that you have still works.", "Tell the registrar that " + registrar.WhyUnconfirmed + "."
	case m.InDoubt():
		return "Your code was replaced, and we cannot tell whether the new one was sent. Please confirm your addresses.",
			"Take care: " + registrar.WhyMissed + ". Confirm them with the member before you " + resend + "."
	case mailFailed && !moved && !mayHaveCode(m, events):
		tell = "No code has reached you yet, since our email to you could not be delivered."
		if last == event.Printed {
			tell += " We wrote a letter, but have no postal address to send it to."
		}
		return tell + " Please confirm your addresses.", step("Correct the addresses", "correct FILE") + " if they are wrong or missing, and " + resend + "."
	case last == "" && b.HasPortal():
		return "You get this code by signing in, from the voting page.", "If they cannot sign in, you can " + resend + ". If someone else has used their account, have its password changed, and then " + replace + "."
	case last == "" && m.CodeVersion > 0:
		return "Your earlier code no longer works, and the new one has not been sent yet.", "You can " + resend + "."
	case last == "":
		return "Your code has not been sent yet.", "You can " + resend + "."
	case moved:
		return "Your details have been corrected, and no code has been sent to you since then.",
			"If someone else may have the code, first " + replace + ". Then " + resend + "."
	case m.Sent.Deferrals > 0 && last == event.Mailed:
		return "Our last mail to you has not gone, since the mail server put it off.", "In a few minutes, " + resend + "."
	case last == event.Failed || last == event.Bounced || last == event.Delayed || last == event.Offered:
		return "Our mail to you may not have arrived. Please confirm your address.",
			step("Correct the address", "correct FILE") + " if it is wrong, and " + resend + "."
	case last == event.Printed && m.Member().Address == "":
		tell = "A letter with your code was written, and nobody has used it. We have no postal address for you, so it has to be handed to you."
	case last == event.Exported && m.HasEmail() && !mailFailed:
		tell = "Your code has been given out for printing or sending, and nobody has used it. Look in your email, your spam folder and your post."
	case last != event.Mailed:
		tell = "Your code has been given out for printing or sending, and nobody has used it. Look in your post."
	default:
		tell = "Your code has been sent, and nobody has used it. Look in your spam folder."
	}
	return tell, "To send the same code again, " + resend + ". If someone else may have seen it, first " + replace + "."
}

// mayHaveCode reports whether a member's present code may have reached them: by a mail that has not bounced, or by post.
func mayHaveCode(m registrar.Member, events []event.Event) bool {
	mails := 0
	for _, e := range events {
		switch kind := e.Kind; {
		case e.Number != m.CodeVersion:
		case kind == event.Mailed || kind == event.Offered || kind == event.Failed && strings.HasPrefix(e.Detail, mailer.MayHaveArrived):
			mails++
		case kind == event.Bounced:
			mails--
		case (kind == event.Printed || kind == event.Exported) && m.Member().Address != "":
			return true
		}
	}
	return mails > 0
}

// adviseOnEnvelope adds to the advice for a member who can vote.
func adviseOnEnvelope(m registrar.Member, tell, do string) (string, string) {
	switch {
	case m.HasPosted():
		return "An envelope with your return code has come. If you also use your code online, it will be set aside.",
			"If the member did not post it, replace the code and cancel the paper. " + do
	case m.Sent.HasEnvelope:
		return "An envelope came with your earlier return code, and will not count, since that code was cancelled. Please vote again. " + tell, do
	}
	return tell, do
}
