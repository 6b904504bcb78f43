package sending

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/bounce"
	"hustings/internal/party/registrar/event"
	"hustings/internal/party/registrar/mailer"
	"hustings/internal/party/registrar/members"
	"hustings/internal/protocol/election"
)

// A mail that holds a code has an id of two parts. Its seal is a keyed hash of the slot, the code's version and the address,
// so it shows nobody the slot, nobody can forge it, and it matches nothing once the code or the address has changed.
// Its serial is random, and tells one mail from the next.
var mailIDPattern = regexp.MustCompile(`hustings-([0-9a-f]{32})-([0-9A-Z]{10})`)

// sealOf returns the seal of the mails that take a member's present code to their present address.
func (b *Sender) sealOf(m registrar.Member) string {
	mac := hmac.New(sha256.New, b.Codes.MailKey[:])
	fmt.Fprintf(mac, "%d %d %s", m.Slot, m.CodeVersion, mailer.NormalAddress(m.Member().Email))
	return hex.EncodeToString(mac.Sum(nil)[:16])
}

func (b *Sender) newMailID(m registrar.Member) string {
	return "hustings-" + b.sealOf(m) + "-" + rand.Text()[:10]
}

// Bounces is what reading the sender's mailbox has done.
type Bounces struct {
	// Mails counts all that was read, and Reports the reports of failure or delay among it.
	Mails   int `json:"mails"`
	Reports int `json:"reports"`
	// Bounced counts the members whose mail is newly known not to have arrived. They now wait for a letter.
	Bounced int `json:"bounced"`
	// Replaced counts the codes that were replaced.
	Replaced int `json:"replaced"`
	// Quoted counts the members who may hold a code that a report shows. The next mailing sends them another.
	Quoted int `json:"quoted"`
	// Unclear has a line for each mail that a person must read.
	Unclear []string `json:"unclear"`
}

// A sighting is a mail in the sender's mailbox that names one of the book's mails.
type sighting struct {
	file, serial string
	// isReport says that it is a report of failure or delay, which the other fields are from.
	isReport bool
	// failedAt is the address at which the mail was given up, if it was.
	failedAt string
	// isDelay says that it is still being tried.
	isDelay bool
	// hasText says that it returns the mail's text, and lookalikes holds whatever else in it looks like a code.
	hasText    bool
	lookalikes []string
	reason     string
}

// quotes reports whether a sighting shows a code, or a long part of it.
func (s sighting) quotes(code string) bool {
	const part = len("XXXX-XXXX-XXXX")
	return s.hasText || slices.ContainsFunc(s.lookalikes, func(text string) bool {
		for i := 0; i+part <= len(code); i += len("XXXX-") {
			if strings.Contains(strings.ToUpper(text), code[i:i+part]) {
				return true
			}
		}
		return false
	})
}

// isLost reports whether the mail failed at the member's own address. One that was forwarded may have reached another mailbox too.
func (s sighting) isLost(m registrar.Member) bool {
	return s.failedAt != "" && members.SameEmail(s.failedAt, m.Member().Email)
}

// ReadBounces reads the delivery reports in some mailboxes, and leaves each member whose mail did not arrive waiting
// for a letter. It replaces a code whose mail has failed, unless the member may hold it and the report does not show it.
// If they may hold one that it shows, the next is mailed, once. After a mere delay, the old one works until then.
// To read a report again changes nothing.
func (b *Sender) ReadBounces(ctx context.Context, paths []string) (*Bounces, error) {
	result := &Bounces{Unclear: []string{}}
	bySeal := map[string][]sighting{}
	for _, path := range paths {
		err := bounce.Read(path, func(file string, mail []byte) error {
			result.note(bySeal, file, mail)
			return context.Cause(ctx)
		})
		if err != nil {
			return nil, err
		}
	}
	if err := b.Sync(ctx); err != nil {
		return nil, err
	}
	if err := b.View().TooLate(); err != nil {
		return nil, err
	}
	turn, err := b.TakeTurn(registrar.ReadingBounces)
	if err != nil {
		return nil, err
	}
	defer turn.Close()
	named, _, err := b.MembersWhere(func(m registrar.Member) bool { return len(bySeal) > 0 && bySeal[b.sealOf(m)] != nil })
	if err != nil {
		return nil, err
	}
	g, err := b.Gaps()
	if err != nil {
		return nil, err
	}
	var events []event.Event
	var exposed []string
	for _, m := range named {
		_, history, err := b.Find(m.ID())
		if err != nil {
			return nil, err
		}
		sightings := bySeal[b.sealOf(m)]
		wentOnce := !wentOutTwice(m, history) && !g.MayHaveSent(m.Slot, history)
		result.Unclear = append(result.Unclear, unclearFor(m, wentOnce, sightings)...)
		if !m.State.CanVote() {
			continue
		}
		news, isExposed := b.judgeReports(m, history, wentOnce, sightings, result)
		events = append(events, news...)
		if isExposed {
			exposed = append(exposed, m.ID())
		}
	}
	// In this order, a run that is stopped leaves the members waiting for letters, and the next still replaces their codes.
	if err := b.DB.Record(events); err != nil {
		return nil, err
	}
	result.Replaced, err = b.Reissue(ctx, exposed)
	b.ReportAfter(ctx, len(events))
	return result, err
}

// note counts a mail, and files it under the seal that it names.
func (r *Bounces) note(bySeal map[string][]sighting, file string, mail []byte) {
	report, err := bounce.Parse(mail)
	if errors.Is(err, bounce.ErrNoMail) {
		r.Unclear = append(r.Unclear, fmt.Sprintf("%s holds something that is not a mail: save the mail as .eml files or an mbox file, in UTF-8", file))
		return
	}
	r.Mails++
	seen := sighting{file: file}
	if err == nil {
		if !report.Failed && !report.Delayed {
			return
		}
		r.Reports++
		mail = append([]byte(report.EnvelopeID+"\n"), report.Returned...)
		seen.isReport = true
		if report.Failed {
			seen.failedAt = report.Destination
		}
		seen.isDelay = !report.Failed
		seen.hasText = report.HasText
		seen.lookalikes = codeLike.FindAllString(report.Reason, -1)
		seen.reason = CleanReason(report.Reason)
	}
	id := mailIDPattern.FindSubmatch(mail)
	switch {
	case id != nil:
		seen.serial = string(id[2])
		bySeal[string(id[1])] = append(bySeal[string(id[1])], seen)
	case seen.isReport:
		r.Unclear = append(r.Unclear, fmt.Sprintf("%s reports on a mail to %s that has no id of a code's mail: %s", file, CleanReason(report.Recipient), seen.reason))
	case errors.Is(err, bounce.ErrOtherForm):
		r.Unclear = append(r.Unclear, file+" holds a mail from a mail server that is no standard report, and has no id of a code's mail")
	}
}

// unclearFor returns a line for each sighting that only a person can act on.
func unclearFor(m registrar.Member, wentOnce bool, sightings []sighting) (lines []string) {
	for _, seen := range sightings {
		switch {
		case !seen.isReport && m.State == registrar.Mailed:
			lines = append(lines, fmt.Sprintf("%s answers the mail to member %q, and is no standard report", seen.file, m.ID()))
		case seen.isLost(m) && m.State == registrar.Claimed && wentOnce:
			lines = append(lines, fmt.Sprintf("%s reports that the only mail to member %q failed, and yet their code was used: ask them whether they voted", seen.file, m.ID()))
		}
	}
	return lines
}

// judgeReports returns the events that a member's reports call for, and whether their code is to be replaced at once.
func (b *Sender) judgeReports(m registrar.Member, history []event.Event, wentOnce bool, sightings []sighting, result *Bounces) (events []event.Event, isExposed bool) {
	events = b.bounceEvents(m, history, sightings)
	if len(events) > 0 && m.State != registrar.Failed {
		result.Bounced++
	}
	code := b.Election().FormatCode(b.CodeOf(m.Slot, m.Row, m.CodeVersion))
	// shown is a report that shows a code which another mail, or the same one, may bring to the member.
	var shown *sighting
	for _, seen := range sightings {
		if seen.quotes(code) && (!seen.isLost(m) || mailsWith(m, history) > 1) {
			shown = &seen
		}
		if seen.quotes(code) && !seen.isDelay || seen.isLost(m) && wentOnce {
			isExposed = true
		}
	}
	isLost := mailsWith(m, history) <= 1 && slices.ContainsFunc(sightings, func(seen sighting) bool { return seen.isLost(m) })
	switch {
	case shown == nil || isLost || m.IsQuoted():
	case !event.Has(history, event.Quoted):
		events = append(events, b.NewEvent(event.Quoted, m.Slot, m.CodeVersion, ""))
		result.Quoted++
	case !isExposed: // The next code would be delayed and shown too.
		result.Unclear = append(result.Unclear, fmt.Sprintf("%s shows the second code that was mailed to member %q, which still works: destroy that mail, or replace the code if others have read it", shown.file, m.ID()))
	}
	return events, isExposed
}

// replaceQuoted replaces the codes that a report has shown, of some members who are about to be sent theirs.
func (b *Sender) replaceQuoted(ctx context.Context, list []registrar.Member) (int, error) {
	var ids []string
	for _, m := range list {
		if m.IsQuoted() {
			ids = append(ids, m.ID())
		}
	}
	if ids == nil {
		return 0, nil
	}
	_, err := b.PostFor(ctx, ids, func(m registrar.Member) (election.Entry, error) {
		if !m.IsQuoted() || !m.State.CanVote() {
			return nil, nil
		}
		return b.NextCode(m)
	})
	return len(ids), err
}

// bounceEvents returns an event for each mail whose delay or failure is reported for the first time.
func (b *Sender) bounceEvents(m registrar.Member, history []event.Event, sightings []sighting) (events []event.Event) {
	known := map[string]event.Kind{}
	for _, e := range history {
		if kind := e.Kind; kind == event.Bounced || kind == event.Delayed {
			serial, _ := e.Bounce()
			known[serial] = kind
		}
	}
	for _, seen := range sightings {
		kind := event.Bounced
		if seen.isDelay {
			kind = event.Delayed
		}
		// A member who has had a letter since a delay needs no other when that mail fails.
		if earlier := known[seen.serial]; seen.isReport && (earlier == "" || earlier == event.Delayed && kind == event.Bounced && m.State.Undelivered()) {
			known[seen.serial] = kind
			events = append(events, b.NewEvent(kind, m.Slot, m.CodeVersion, seen.serial+" "+seen.reason))
		}
	}
	return events
}

// wentOutTwice reports whether a member's present code has gone out by more than one mail, or in another way too.
func wentOutTwice(m registrar.Member, history []event.Event) bool {
	wentSo := func(kind event.Kind) bool { return event.HasNumbered(history, kind, m.CodeVersion) }
	return mailsWith(m, history) > 1 || slices.ContainsFunc([]event.Kind{event.Drafted, event.Printed, event.Exported, event.SignedIn}, wentSo)
}

// mailsWith counts the mails and reminders that may have held a member's present code, with any mail that has no outcome.
func mailsWith(m registrar.Member, history []event.Event) (mails int) {
	for _, e := range event.ToShow(history) {
		switch kind := e.Kind; {
		case kind == event.Reissued:
			mails = 0
		case (kind == event.Mailed || kind == event.Offered) && e.Number == m.CodeVersion || kind == event.Reminded:
			mails++
		}
	}
	return mails
}
