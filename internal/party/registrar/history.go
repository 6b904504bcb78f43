package registrar

import (
	"context"
	"fmt"
	"strings"
	"time"

	"hustings/internal/party/registrar/letter"
	"hustings/internal/party/registrar/members"
	"hustings/internal/party/registrar/store"
)

// History is what a help desk needs to know of one member. It holds no code and no slot.
type History struct {
	members.Member
	State State `json:"state"`
	// Events says what this registrar did for the member, oldest first.
	Events []Happening `json:"events"`
	// Tell is what to say to the member, and Do what the registrar can do next, if anything.
	Tell string `json:"tell"`
	Do   string `json:"do,omitempty"`
	// CanVote says that the member has a use for a code, as far as the board showed at the time Seen.
	CanVote bool      `json:"-"`
	Seen    time.Time `json:"-"`
}

// Happening is one line of a History.
type Happening struct {
	// Time is zero for what a release that kept no times did.
	Time time.Time `json:"time,omitzero"`
	What string    `json:"what"`
	// Clerk is empty for what a command did.
	Clerk string `json:"clerk,omitempty"`
}

// History reads the board, and returns one member's history.
func (b *Book) History(ctx context.Context, id string) (*History, error) {
	if err := b.glance(ctx); err != nil {
		return nil, err
	}
	m, events, err := b.find(id)
	if err != nil {
		return nil, err
	}
	h := &History{Member: m.Member(), State: m.state, Events: []Happening{}, CanVote: m.state.canVote() && !b.view().LastCall, Seen: b.view().asked}
	for _, e := range events {
		happening := Happening{What: describe(e), Clerk: e.Clerk}
		if e.Time != 0 {
			happening.Time = time.Unix(e.Time, 0).UTC()
		}
		h.Events = append(h.Events, happening)
	}
	h.Tell, h.Do = b.advise(m)
	return h, nil
}

func describe(e store.Event) string {
	code, was := "the code", "."
	if e.Number > 0 {
		code = fmt.Sprintf("replacement code %d", e.Number)
	}
	if e.Detail != "" {
		was = " from: " + strings.Trim(e.Detail, ", ")
	}
	return map[State]string{
		Mailed:          "The mail server took " + code + ".",
		Printed:         "A letter with " + code + " was written.",
		Exported:        "A mail-merge file with " + code + " was written.",
		Failed:          "The mail with " + code + " failed: " + e.Detail,
		deferred:        "The mail server asked for a mail later: " + e.Detail,
		reminded:        fmt.Sprintf("The mail server took reminder %d.", e.Number),
		reminderRefused: fmt.Sprintf("Reminder %d failed: %s", e.Number, e.Detail),
		readdressed:     "The email address was changed" + was,
		corrected:       "The name, postal address or another detail was changed" + was,
		told:            e.Detail,
		untold:          "The mail about the change to the old address failed: " + e.Detail,
		reissued:        "The code was cancelled in favour of " + code + ".",
		struckOut:       "This registrar struck the member out.",
	}[State(e.Kind)]
}

// advise names commands, unless it speaks to a clerk.
func (b *Book) advise(m member) (tell, do string) {
	e, v := b.id.Election, b.view()
	step := func(words, command string) string {
		if b.clerk != "" {
			return words
		}
		return words + " with 'hustings roll " + strings.ReplaceAll(command, "ID", fmt.Sprintf("%q", m.ID())) + "'"
	}
	resend := step("write a letter", "letters --member ID")
	// The advice after a failure is to correct the address first.
	if m.hasEmail() && (m.sent.mailbox != mailboxRefused || m.state == Failed) {
		resend = step("mail the code", "send --member ID")
	}
	switch state := m.state; {
	case state == Claimed:
		return "Your codes have been used to claim a credential. A claim is not a cast: nobody, not even the registrar, can see whether a ballot followed. " +
				"If you have a receipt, your ballot is saved. If not, go back to the voting page on the same device, or use your recovery code, while the poll is open.",
			"A claim cannot be undone, and no new code can help. If the member never used the codes, tell the returning officer."
	case state == Striking:
		return "You are being struck off the roll.", "The codes work until every registrar has run 'hustings roll strike', and the officer 'hustings officer amend'."
	case state == Struck:
		return "You were struck off the roll, and cannot vote in this election.", "Only the returning officer can hear an appeal."
	case v.LastCall:
		return "The poll has closed. Your codes were not used, so nobody voted in your name.", ""
	case state == Unpublished:
		return "You are not on the roll yet. Your code will come once you are.", "Run 'hustings roll status' to see whom the roll waits for."
	case state == Waiting:
		tell, do = "Your code has not been sent yet.", "You can "+resend+"."
		if m.version > 0 {
			tell = "Your earlier code no longer works, and the new one has not been sent yet."
		}
	case state == Failed:
		tell = "Our mail to you may not have arrived. Please confirm your address."
		do = step("Correct the address", "import --update") + " and " + resend + ", or write a letter."
	default:
		tell = "Your code has been sent, and nobody has used it. Look in your spam folder or your post."
		do = "To send the same code again, " + resend + ". If someone else may have seen it, first " + step("replace it", "reissue ID") + "."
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
