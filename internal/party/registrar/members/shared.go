package members

import (
	"encoding/binary"
	"hash/maphash"

	"hustings/internal/party/registrar/mailer"
)

// maxHousehold is the most members who share an email address with no warning.
const maxHousehold = 5

// addMailbox sorts a hash of a row's email address, followed by its line, so that rows which share one come together.
func (l *List) addMailbox(r *parsedRow) error {
	if r.member.Mailbox() == "" {
		return nil
	}
	entry := binary.BigEndian.AppendUint64(make([]byte, 0, 12), maphash.String(likenessSeed, mailer.NormalAddress(r.member.Email)))
	return l.mailboxes.Add(binary.BigEndian.AppendUint32(entry, uint32(r.line)))
}

// warnOfSharedMailboxes finds the addresses that a membership system puts in place of none.
func (l *List) warnOfSharedMailboxes() error {
	var last uint64
	var lines []int
	return l.mailboxes.Each(func(entry []byte) error {
		if hash := binary.BigEndian.Uint64(entry); hash != last {
			last = hash
			lines = lines[:0]
		}
		if len(lines) > maxHousehold {
			return nil
		}
		lines = append(lines, int(binary.BigEndian.Uint32(entry[8:])))
		if len(lines) > maxHousehold {
			l.Warnings.Add(lines[0], "more than %d members have this email address, as on lines %v, and whoever reads it gets all their codes: empty those cells unless it is their own", maxHousehold, lines[1:])
		}
		return nil
	})
}
