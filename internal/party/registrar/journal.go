package registrar

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/util/durable"
)

// State is where a member stands.
type State string

// The states of a member. Those from Mailed to Failed are also events in the journal.
const (
	// Unpublished is a slot that some registrar has yet to publish, or the officer to admit.
	Unpublished State = "unpublished"
	// Waiting is a member whose current code has not gone out.
	Waiting State = "waiting"
	// Mailed says that the mail server took the current code.
	Mailed State = "mailed"
	// Printed says that the current code is in a file of letters.
	Printed State = "printed"
	// Exported says that the current code is in a mail-merge file.
	Exported State = "exported"
	// Failed says that the mail server refused the current code.
	Failed State = "failed"
	// Claimed is a member who has used their codes.
	Claimed State = "claimed"
	// Striking is a member whom this registrar has asked to strike from the approved roll.
	// Their codes work until the other registrars and the officer agree.
	Striking State = "striking"
	// Struck is a member who was struck off the roll.
	Struck State = "struck"
)

// States lists the states, in the order in which members pass through them.
var States = []State{Unpublished, Waiting, Failed, Mailed, Printed, Exported, Claimed, Striking, Struck}

// Undelivered reports whether a member in this state still needs a code.
func (s State) Undelivered() bool { return s == Unpublished || s == Waiting || s == Failed }

// The other events in the journal.
const (
	// owned says that this book is responsible for sending the codes of all slots below
	// the event's.
	owned State = "owned"
	// tested says that the sender has had a test mail.
	tested State = "tested"
	// reminded and reminderRefused are the outcomes of a reminder in the event's round.
	reminded        State = "reminded"
	reminderRefused State = "reminder-refused"
	// deferred says that the mail server wants a mail later. The member's state stays.
	deferred State = "deferred"
	// readdressed says that the member's email address was changed.
	readdressed State = "readdressed"
)

// event is one line of the journal: a CRC-32, then these fields, separated by spaces.
// The time is joined to the kind by @.
type event struct {
	kind State
	slot int
	// number is a code's version, or a round of reminders.
	number int
	// reason is a line from the mail server.
	reason string
	// time is in seconds since 1970, and 0 in an event of version 1.
	time int64
}

// sending is what the journal knows of one slot.
type sending struct {
	// state is an index into States, and 0 before any event.
	state, version, round uint8
	mailbox               mailbox
	// deferred says that the mail server deferred the last mail.
	deferred bool
}

// mailbox is what is known of a member's present email address.
type mailbox uint8

const (
	mailboxUntried mailbox = iota
	mailboxHasCode
	mailboxRefused
)

// journal is the record of what was sent. To lose an event is safe: it can only
// cause a code to be sent again. So a line that a crash has torn is skipped.
type journal struct {
	path, heading string
	file          *os.File

	mu      sync.Mutex
	owned   int
	tested  bool
	slots   []sending
	reasons map[int]string
}

func readJournal(path, heading string) (*journal, error) {
	j := &journal{path: path, heading: heading, reasons: map[int]string{}}
	err := readLines(path, heading, func(_ string, line []byte) error {
		if e, ok := parseEvent(line); ok {
			j.apply(e)
		}
		return nil
	})
	if errors.Is(err, fs.ErrNotExist) {
		return j, nil
	}
	return j, err
}

func (j *journal) openForWriting() (err error) {
	if err := durable.CreateFile(j.path, []byte(j.heading), 0o600); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	j.file, err = os.OpenFile(j.path, os.O_WRONLY|os.O_APPEND, 0)
	return err
}

// appendTo starts with a line feed, which separates the event from any torn line.
func (e event) appendTo(out []byte) []byte {
	body := fmt.Appendf(nil, "%s@%d %d %d %s", e.kind, e.time, e.slot, e.number, e.reason)
	return fmt.Appendf(out, "\n%08x %s", crc32.ChecksumIEEE(body), body)
}

func parseEvent(line []byte) (event, bool) {
	sum, body, _ := bytes.Cut(line, []byte(" "))
	fields := strings.SplitN(string(body), " ", 4)
	if n, err := strconv.ParseUint(string(sum), 16, 32); err != nil || uint32(n) != crc32.ChecksumIEEE(body) || len(fields) != 4 {
		return event{}, false
	}
	slot, errSlot := strconv.ParseUint(fields[1], 10, 31)
	number, errNumber := strconv.ParseUint(fields[2], 10, 8)
	kind, when, _ := strings.Cut(fields[0], "@")
	seconds, errTime := strconv.ParseInt(cmp.Or(when, "0"), 10, 64)
	return event{State(kind), int(slot), int(number), fields[3], seconds}, errors.Join(errSlot, errNumber, errTime) == nil && slot <= election.MaxMembers
}

// record stores events durably. Several goroutines may call it, and then share syncs.
func (j *journal) record(events ...event) error {
	if j.file == nil {
		return errShared
	}
	var lines []byte
	for _, e := range events {
		e.time = time.Now().Unix()
		lines = e.appendTo(lines)
	}
	if _, err := j.file.Write(lines); err != nil {
		return err
	}
	if err := durable.Sync(j.file); err != nil {
		return err
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	for _, e := range events {
		j.apply(e)
	}
	return nil
}

func (j *journal) apply(e event) {
	if e.kind == owned {
		j.owned = max(j.owned, e.slot)
		return
	}
	if j.tested = j.tested || e.kind == tested || e.kind == Mailed; e.kind == tested {
		return
	}
	if missing := e.slot + 1 - len(j.slots); missing > 0 {
		j.slots = append(j.slots, make([]sending, missing)...)
	}
	s := &j.slots[e.slot]
	s.deferred = e.kind == deferred
	switch e.kind {
	case Mailed:
		s.mailbox = mailboxHasCode
	case Failed, reminderRefused:
		s.mailbox = mailboxRefused
	case readdressed:
		s.mailbox = mailboxUntried
	}
	switch state := slices.Index(States, e.kind); {
	case state >= 0:
		s.state, s.version = uint8(state), uint8(e.number)
		delete(j.reasons, e.slot)
	case e.kind == reminded || e.kind == reminderRefused:
		s.round = uint8(e.number)
	}
	if e.reason != "" {
		j.reasons[e.slot] = e.reason
	}
}

func (j *journal) slot(slot int) sending {
	j.mu.Lock()
	defer j.mu.Unlock()
	if slot >= len(j.slots) {
		return sending{}
	}
	return j.slots[slot]
}
