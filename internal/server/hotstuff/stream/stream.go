// Package stream carries messages one way over a connection, and tells the sender when each has been taken.
//
// The dialler sends a greeting, a byte that names a lane, and then messages, each after its length in 4
// big-endian bytes. An empty message keeps the stream alive. The other side sends a byte 1 for each message that it
// has dealt with, and a byte 0 now and then while it reads. Either side gives up after a silence, which is much quicker than
// TCP's own recovery from a long cut. No message has a deadline, so any link will do that moves at all.
package stream

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"hustings/internal/util/wait"
)

// greeting names the version of the streams and of the messages on them.
const greeting = "hustings agreement 1\n"

const (
	// At each pingEvery, a sender pings unless it has just sent something. A receiver answers what comes answerAfter or more after its last answer.
	pingEvery, answerAfter = time.Second, 250 * time.Millisecond
	deadAfter              = 3 * time.Second
	bufferSize             = 64 << 10
)

// What the receiver sends.
const (
	reading = 0
	taken   = 1
)

// ErrEnded marks a connection that has closed, broken or fallen silent.
var ErrEnded = errors.New("the stream has ended")

// A Sender is the dialling end of one stream. Its caller bounds the messages that wait.
type Sender struct {
	queued wait.Signal
	mu     sync.Mutex
	queue  [][]byte
}

// NewSender returns a sender that sends nothing until Run is called.
func NewSender() *Sender { return &Sender{queued: wait.NewSignal()} }

// Send queues a message that is not empty, and keeps it. It never waits.
func (s *Sender) Send(message []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.queue = append(s.queue, message)
	s.queued.Raise()
}

func (s *Sender) take() [][]byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	queue := s.queue
	s.queue = nil
	return queue
}

// Run feeds conn until either end gives up, and closes it. It calls arrived as the other end takes messages.
func (s *Sender) Run(ctx context.Context, conn net.Conn, lane byte, arrived func(messages int)) error {
	g, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	var written atomic.Int64 // and not yet taken
	g.Go(func() error {
		for answers := make([]byte, 64); ; {
			err := conn.SetReadDeadline(time.Now().Add(deadAfter))
			if err != nil {
				return err
			}
			n, err := conn.Read(answers)
			if err != nil {
				return err
			}
			count := bytes.Count(answers[:n], []byte{taken})
			if written.Add(int64(-count)) < 0 {
				return errors.New("the peer has taken a message that was not sent") // It could make the queue grow without bound.
			}
			if count > 0 {
				arrived(count)
			}
		}
	})
	g.Go(func() error {
		ping := wait.Beat(pingEvery)
		w := bufio.NewWriterSize(conn, bufferSize) // It keeps its first error for Flush.
		_, _ = w.Write(append([]byte(greeting), lane))
		var sent time.Time
		for messages := [][]byte(nil); ; {
			for _, message := range messages {
				written.Add(int64(min(len(message), 1)))
				_, _ = w.Write(binary.BigEndian.AppendUint32(w.AvailableBuffer(), uint32(len(message))))
				_, _ = w.Write(message)
			}
			err := w.Flush()
			if err != nil {
				return err
			}
			select {
			case <-s.queued:
				messages = s.take()
				sent = time.Now()
			case <-ping:
				ping = wait.Beat(pingEvery)
				messages = s.take()
				if len(messages) == 0 && time.Since(sent) >= answerAfter {
					messages = [][]byte{nil}
				}
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	})
	return g.Wait()
}

// A Receiver is the other end of a stream.
type Receiver struct {
	buffer *bufio.Reader
	source source
}

// A source answers the sender whenever more must be read, so that messages which come together share one answer.
type source struct {
	conn     net.Conn
	owed     amount
	patience amount // how much may be taken without an answer
	answered time.Time
}

type amount struct{ messages, bytes int }

func (s *source) Read(b []byte) (int, error) {
	now := time.Now()
	if s.owed.messages > s.patience.messages || s.owed.bytes > s.patience.bytes || now.Sub(s.answered) >= answerAfter {
		answers := append(bytes.Repeat([]byte{taken}, s.owed.messages), reading)
		s.owed = amount{}
		s.answered = now
		err := s.conn.SetDeadline(now.Add(deadAfter))
		if err == nil {
			_, err = s.conn.Write(answers)
		}
		if err != nil {
			return 0, err
		}
	}
	return s.conn.Read(b)
}

// Accept reads a stream's greeting, and returns its lane.
func Accept(conn net.Conn) (*Receiver, byte, error) {
	r := &Receiver{source: source{conn: conn}}
	r.buffer = bufio.NewReaderSize(&r.source, bufferSize)
	hello, err := r.read(len(greeting) + 1)
	if err != nil {
		return nil, 0, err
	}
	if string(hello[:len(greeting)]) != greeting {
		return nil, 0, errors.New("the peer runs another version of hustings")
	}
	return r, hello[len(greeting)], nil
}

// AnswerEvery makes so many messages or bytes share one answer, which saves both ends a system call for each of the others.
// The sender must allow more than that on their way.
func (r *Receiver) AnswerEvery(messages, bytes int) {
	r.source.patience = amount{messages - 1, bytes - 1}
}

func (r *Receiver) read(size int) ([]byte, error) {
	b := make([]byte, size)
	_, err := io.ReadFull(r.buffer, b)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrEnded, err)
	}
	return b, nil
}

// Next returns the next message, of at most limit bytes. It counts as taken once Next is called again.
func (r *Receiver) Next(limit int) ([]byte, error) {
	for {
		header, err := r.read(4)
		if err != nil {
			return nil, err
		}
		length := int64(binary.BigEndian.Uint32(header))
		if length > int64(limit) {
			return nil, fmt.Errorf("a message has at most %d bytes, not %d", limit, length)
		}
		if length > 0 {
			message, err := r.read(int(length))
			r.source.owed.messages++
			r.source.owed.bytes += len(message)
			return message, err
		}
	}
}
