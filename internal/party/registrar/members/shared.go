package members

import (
	"encoding/binary"
	"hash/maphash"
	"slices"

	"hustings/internal/party/registrar/mailer"
)

// maxHousehold is the most members who share an email address, unless a person vouches for it.
const maxHousehold = 5

// addMailbox sorts a hash of a row's email address, followed by its line, so that rows which share one come together.
func (l *List) addMailbox(r *parsedRow) error {
	if r.member.Mailbox() == "" || slices.ContainsFunc(l.header.options.Shared, func(shared string) bool { return SameEmail(shared, r.member.Email) }) {
		return nil
	}
	entry := binary.BigEndian.AppendUint64(make([]byte, 0, 12), maphash.String(likenessSeed, mailer.NormalAddress(r.member.Email)))
	return l.mailboxes.Add(binary.BigEndian.AppendUint32(entry, uint32(r.line)))
}

// refuseSharedMailboxes finds the addresses that a membership system puts in place of none.
func (l *List) refuseSharedMailboxes() error {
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
			l.spoil(lines[0], "more than %d members have this email address, as on lines %v, and whoever reads it gets all their codes: "+
				"empty those cells, or give the address to --shared-email if it is their own", maxHousehold, lines[1:])
		}
		return nil
	})
}
