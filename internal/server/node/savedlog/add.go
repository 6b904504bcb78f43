package savedlog

import (
	"encoding/binary"
	"slices"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
)

// A seal follows after this many entries, or with the first entry after this long.
const sealEntries, sealInterval = 1 << 14, time.Minute

// Add saves the log's next entry. With a claim or a ballot it also saves extra, which Replay gives back.
func (l *Log) Add(c election.Checked, extra ...byte) {
	if l.out == nil {
		return
	}
	use, isVoters := election.UseOf(c.Entry)
	if !isVoters {
		l.endVoters()
		l.writeBlock(noticeKind, c.Raw)
		return
	}
	l.voters.add(use, extra)
	if l.voters.size() >= fullBlock {
		l.endVoters()
	}
}

func (l *Log) endVoters() {
	if l.voters.count > 0 {
		l.writeBlock(votersKind, l.voters.take())
	}
}

// Attach saves bytes that a later Open adds to Attached, if they have been sealed.
func (l *Log) Attach(data []byte) {
	if l.out == nil {
		return
	}
	for body := range slices.Chunk(data, fullBlock) {
		l.writeBlock(attachmentKind, body)
	}
}

// Seal notes, if a seal is due, that the entries so far are the log up to a checkpoint. It does
// not wait for the disk: what a power cut takes is read from the log again.
func (l *Log) Seal(c record.Checkpoint) {
	if l.out == nil || c.N == l.sealed || c.N-l.sealed < sealEntries && time.Since(l.sealedAt) < sealInterval {
		return
	}
	l.endVoters()
	l.writeBlock(sealKind, append(binary.BigEndian.AppendUint64(nil, uint64(c.N)), c.Note...))
	l.sealed = c.N
	l.sealedAt = time.Now()
	err := l.out.Flush()
	if err != nil {
		l.out = nil
		l.warn(err)
	}
}
