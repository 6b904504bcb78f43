package relay

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/klauspost/compress/zstd"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/transport/remote"
	"hustings/internal/util/wait"
)

const (
	// stallLimit is how long a transfer may stand still before it is given up. A Swarm
	// turns to another supplier long before.
	stallLimit = 15 * time.Second
	// slowestUpload is the pace, in bytes a second, at which a request's body is allowed
	// to leave the system's buffers, where its progress cannot be seen.
	slowestUpload = 16 << 10

	priorityHeader = "Priority"
	// receivedHeader says when a request came, in microseconds of Unix time.
	receivedHeader = "Received-At"
)

var (
	errBusy     = errors.New("peer is busy")
	errRepeated = errors.New("peer has just sent those bytes to another node")
)

// request is one request to a peer.
type request struct {
	to           remote.Peer
	method, path string
	header       http.Header
	body         []byte
	// moved, if set, hears of each part of the answer's body.
	moved func(bytes int)
}

// do sends the request and gives a successful answer to read.
func (r request) do(ctx context.Context, read func(*http.Response) error) error {
	ctx, watch := wait.WhileMoving(ctx, stallLimit+time.Duration(len(r.body)/slowestUpload)*time.Second)
	defer watch.Stop()
	req, err := http.NewRequestWithContext(ctx, r.method, strings.TrimSuffix(r.to.URL, "/")+r.path, bytes.NewReader(r.body))
	if err != nil {
		return err
	}
	if r.header != nil {
		req.Header = r.header
	}
	resp, err := r.to.Client.Do(req)
	if err != nil {
		return watch.Explain(err)
	}
	defer resp.Body.Close()
	if resp.StatusCode == http.StatusOK || resp.StatusCode == http.StatusPartialContent {
		body, err := remote.Decoded(resp.Header, watch.Reader(resp.Body, r.moved))
		if err != nil {
			return watch.Explain(err)
		}
		if resp.Header.Get("Content-Encoding") != "" {
			resp.ContentLength = -1 // That was the length as sent.
		}
		resp.Body = io.NopCloser(body)
		return watch.Explain(read(resp))
	}
	reason, _ := io.ReadAll(io.LimitReader(resp.Body, 512)) // The status says enough without it.
	switch resp.StatusCode {
	case http.StatusNotFound:
		return chunk.ErrMissing
	case http.StatusServiceUnavailable:
		return errBusy
	case http.StatusConflict:
		return errRepeated
	}
	return fmt.Errorf("%w %d to %s %s: %q", errRefused, resp.StatusCode, req.Method, req.URL, bytes.TrimSpace(reason))
}

// partial is the start of a chunk. Nothing checks it until the chunk is whole.
type partial struct {
	data []byte
	// total is the chunk's length, as its suppliers give it.
	total int
	// from is who supplied the data.
	from peerSet
}

func (p partial) whole() bool { return p.from != 0 && len(p.data) == p.total }

// ask returns the headers that ask for at most size more bytes.
func (p partial) ask(size int, priority Priority) http.Header {
	header := http.Header{priorityHeader: {fmt.Sprint("u=", priority)}, packedHeader: {packing}}
	if len(p.data) > 0 || size < election.ChunkSize {
		header.Set("Range", fmt.Sprintf("bytes=%d-%d", len(p.data), len(p.data)+size-1))
	}
	return header
}

// read adds what a peer's answer brings, even if it then breaks off. A server that
// ignores ranges sends the whole chunk instead. The chunk has at most limit bytes. An answer that
// offers fewer bytes than were asked for is wrong, or a peer could be prompt for ever and never finish.
func (p *partial) read(resp *http.Response, from peerSet, asked, limit int, unpacker func() (*zstd.Decoder, error)) (err error) {
	first, last, total := 0, int(resp.ContentLength)-1, int(resp.ContentLength)
	if resp.StatusCode == http.StatusOK {
		*p = partial{}
	} else if _, err := fmt.Sscanf(resp.Header.Get("Content-Range"), "bytes %d-%d/%d", &first, &last, &total); err != nil ||
		first != len(p.data) || last+1 < min(first+min(asked, election.ChunkSize), total) || last < first || last >= total || first > 0 && total != p.total {
		return fmt.Errorf("a piece %w: its range is %.60q", chunk.ErrDamaged, resp.Header.Get("Content-Range"))
	}
	switch {
	case total > limit:
		return fmt.Errorf("a chunk %w: it has over %d bytes", chunk.ErrDamaged, limit)
	case total < 0:
		data, err := io.ReadAll(io.LimitReader(resp.Body, int64(limit)))
		if err == nil {
			*p = partial{data, len(data), from}
		}
		return err
	}
	data := slices.Grow(p.data, total-first)
	n, err := readPiece(resp, data[first:last+1], unpacker)
	*p = partial{data[:first+n], total, p.from | from}
	return err
}

// receivedAt returns when an answer says that its request came, or the zero time.
func receivedAt(resp *http.Response) time.Time {
	micros, err := strconv.ParseInt(resp.Header.Get(receivedHeader), 10, 53)
	if err != nil {
		return time.Time{}
	}
	return time.UnixMicro(micros)
}
