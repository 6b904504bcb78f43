// Package savedlog keeps what a replica, an issuer or a mixer needs of the entries that it has checked, so
// that a restart reads only those that have come since.
//
// It keeps each notice whole, and of a claim or a ballot only its election.Use. A restart takes those through the
// state machine again, so no field of the state is ever stored, and saving never waits for the state. The file only grows.
// It is a run of blocks, each of which has an HMAC that covers all before it. The first names the format, and the others are:
//
//	a notice       the entry
//	voters         the number of uses, the uses, and then any bytes that the caller gave with them
//	an attachment  bytes of the caller's
//	a seal         a checkpoint's size and note
//
// A seal says that the blocks before it stand for exactly the log up to its checkpoint. Only sealed
// blocks are ever used, so an old, cut or damaged file gives a shorter part of the same log, and
// another party's file gives nothing. The caller must show that the checkpoint is one of its own log. The file holds no secret.
package savedlog

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/node"
	"hustings/internal/util/durable"
)

// FileName is the file's name in a replica's or a mixer's data folder.
const FileName = "saved-log"

// Log is that file. It only saves time, so after a failed write it warns, and saves no more.
// One goroutine at a time may use it.
type Log struct {
	// Checkpoint is where the log ended when it was opened. It is zero if the log was empty.
	Checkpoint record.Checkpoint
	// Attached joins the attachments up to there. The caller may drop it.
	Attached []byte

	e      *election.Election
	format string
	key    [32]byte
	warn   func(error)

	file *os.File
	// end is where the seal of Checkpoint ends.
	end int64

	out *bufio.Writer // nil while nothing can be saved
	// sum is the HMAC of the last block.
	sum    sum
	voters votersBlock
	// sealed is the size of the last seal's checkpoint.
	sealed   int64
	sealedAt time.Time
}

// Open opens or creates a party's saved log, and cuts it back to its last good seal of at most
// limit entries. If that fails, it warns, and returns an empty log that saves nothing.
func Open(path string, id *node.Identity, limit int64, warn func(error)) *Log {
	l := &Log{
		e: id.Election, format: fmt.Sprintf("hustings %s's saved log v2", id.Self.Role), key: id.Key.Secret(id.Election.ID, "saved log"), warn: warn,
	}
	err := l.open(path, limit)
	if err != nil {
		l.Checkpoint = record.Checkpoint{}
		l.Attached = nil
		warn(err)
	}
	return l
}

// openFlags lacks O_APPEND, since Windows refuses to truncate a file that was opened with it.
const openFlags = os.O_RDWR | os.O_CREATE

func (l *Log) open(path string, limit int64) (err error) {
	l.file, err = os.OpenFile(path, openFlags, 0o600)
	if err != nil {
		return err
	}
	err = l.findSeal(limit)
	if err != nil {
		return err
	}
	_, err = l.file.Seek(l.end, io.SeekStart)
	err = errors.Join(err, l.file.Truncate(l.end), durable.Sync(l.file))
	if err != nil {
		return err
	}
	l.out = bufio.NewWriterSize(l.file, 1<<16)
	l.sealed = l.Checkpoint.N
	if l.end == 0 {
		l.writeBlock(formatKind, []byte(l.format))
	}
	return nil
}

// findSeal brings the log to its last good seal of at most limit entries.
func (l *Log) findSeal(limit int64) (err error) {
	var note, attached []byte
	for b, err := range l.blocks() {
		if err != nil {
			return err
		}
		if b.kind == formatKind && string(b.body) != l.format {
			break
		}
		if b.kind == attachmentKind {
			attached = append(attached, b.body...)
		}
		if b.kind != sealKind {
			continue
		}
		if len(b.body) < 8 || binary.BigEndian.Uint64(b.body) > uint64(limit) {
			break
		}
		note = bytes.Clone(b.body[8:])
		l.Attached = attached
		l.sum = b.sum
		l.end = b.end
	}
	if note != nil {
		l.Checkpoint, err = record.OpenCheckpoint(l.e, note)
	}
	return err
}

// Close ends the saving. Add, Attach, Seal and Close then do nothing.
func (l *Log) Close() {
	if l.file != nil {
		err := l.file.Close()
		if err != nil {
			l.warn(err)
		}
	}
	l.file = nil
	l.out = nil
}
