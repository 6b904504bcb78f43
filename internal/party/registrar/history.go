package registrar

import (
	"context"
	"fmt"
	"strings"
	"time"

	"hustings/internal/party/registrar/letter"
	"hustings/internal/party/registrar/members"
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
}

// Happening is one line of a History.
type Happening struct {
	// Time is zero for what a release that kept no times did.
	Time time.Time `json:"time,omitzero"`
	What string    `json:"what"`
}

// History reads the board, and returns one member's history.
func (b *Book) History(ctx context.Context, id string) (*History, error) {
	if err := b.sync(ctx); err != nil {
		return nil, err
	}
	slots, err := b.find([]string{id})
	if err != nil {
		return nil, err
	}
	slot := slots[0]
	h := &History{Member: b.rows[slot].Member(), State: b.state(slot), Events: []Happening{}}
	err = readLines(b.journal.path, b.journal.heading, func(_ string, line []byte) error {
		if e, ok := parseEvent(line); ok && e.slot == slot && e.describe() != "" {
			happening := Happening{What: e.describe()}
			if e.time != 0 {
				happening.Time = time.Unix(e.time, 0).UTC()
			}
			h.Events = append(h.Events, happening)
		}
		return nil
	})
	h.Tell, h.Do = b.advise(slot)
	return h, err
}

// describe is empty for an event that concerns no one member.
func (e event) describe() string {
	code := "the code"
	if e.number > 0 {
		code = fmt.Sprintf("replacement code %d", e.number)
	}
	return map[State]string{
		Mailed:          "The mail server took " + code + ".",
		Printed:         "A letter with " + code + " was written.",
		Exported:        "A mail-merge file with " + code + " was written.",
		Failed:          "The mail with " + code + " failed: " + e.reason,
		deferred:        "The mail server asked for a mail later: " + e.reason,
		reminded:        fmt.Sprintf("The mail server took reminder %d.", e.number),
		reminderRefused: fmt.Sprintf("Reminder %d failed: %s", e.number, e.reason),
		readdressed:     "The email address was changed.",
	}[e.kind]
}

func (b *Book) advise(slot int) (tell, do string) {
	e, v, id := b.id.Election, b.board, fmt.Sprintf("%q", b.rows[slot].ID())
	resend := "'hustings roll letters --member " + id + "'"
	// The advice after a failure is to correct the address first.
	if b.hasEmail(slot) && (b.journal.slot(slot).mailbox != mailboxRefused || b.state(slot) == Failed) {
		resend = "'hustings roll send --member " + id + "'"
	}
	switch state := b.state(slot); {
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
		tell, do = "Your code has not been sent yet.", "Run "+resend+"."
		if v.Versions[slot] > 0 {
			tell = "Your earlier code no longer works, and the new one has not been sent yet."
		}
	case state == Failed:
		tell = "Our mail to you may not have arrived. Please confirm your address."
		do = "Correct the address with 'hustings roll import --update' and run " + resend + ", or write a letter."
	default:
		tell = "Your code has been sent, and nobody has used it. Look in your spam folder or your post."
		do = "To send the same code again, run " + resend + ". If someone else may have seen it, first run 'hustings roll reissue " + id + "'."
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
