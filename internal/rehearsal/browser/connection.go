package browser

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
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"hustings/internal/util/wait"
)

const (
	handshakeTimeout = 12 * time.Second
	// HTTP/2 fixes these two until a server says otherwise.
	initialWindow, maxFrameSize = 65535, 16 << 10
	// These are Chrome's settings.
	headerTableSize, maxHeaderListSize = 64 << 10, 256 << 10
	streamWindow, connectionWindow     = 6 << 20, 15 << 20
)

// usualHeaders go with every request.
var usualHeaders = []hpack.HeaderField{
	{Name: "user-agent", Value: "Mozilla/5.0 (Linux; Android 10; K) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/140.0.0.0 Mobile Safari/537.36"},
	{Name: "accept", Value: "*/*"},
	{Name: "sec-fetch-site", Value: "cross-site"},
	{Name: "sec-fetch-mode", Value: "cors"},
	{Name: "sec-fetch-dest", Value: "empty"},
	{Name: "accept-language", Value: "en-GB,en;q=0.9"},
}

var errClosed = errors.New("the connection has closed")

// A connection speaks HTTP/2. It is read by one goroutine. Requests write to it themselves.
type connection struct {
	// settled closes once the connection has opened or failed.
	settled chan struct{}
	settle  func()
	// A greeted connection has opened, and a retired one takes no more requests.
	greeted, retired atomic.Bool

	mu      sync.Mutex
	secure  io.ReadWriter
	err     error
	streams map[uint32]*stream
	nextID  uint32
	// window is how many more bytes of bodies the server takes.
	window  int
	widened wait.Broadcast
	// frames writes to unsent, and encoder to block.
	frames        *http2.Framer
	encoder       *hpack.Encoder
	unsent, block bytes.Buffer
}

// A stream's response and err belong to the reader until done closes.
type stream struct {
	id       uint32
	done     chan struct{}
	response *http.Response
	body     *Body
	err      error
}

func newConnection() *connection {
	c := &connection{settled: make(chan struct{}), streams: map[uint32]*stream{}, nextID: 1, window: initialWindow}
	c.settle = sync.OnceFunc(func() { close(c.settled) })
	return c
}

// greet lets requests begin. The preface leaves with the first of them.
func (c *connection) greet(secure io.ReadWriter) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.secure = secure
	c.encoder = hpack.NewEncoder(&c.block)
	c.frames = http2.NewFramer(&c.unsent, secure)
	c.frames.SetMaxReadFrameSize(maxFrameSize)
	c.frames.ReadMetaHeaders = hpack.NewDecoder(headerTableSize, nil)
	c.unsent.WriteString(http2.ClientPreface)
	c.greeted.Store(true)
	c.settle()
	return errors.Join(
		c.frames.WriteSettings(
			http2.Setting{ID: http2.SettingHeaderTableSize, Val: headerTableSize},
			http2.Setting{ID: http2.SettingEnablePush, Val: 0},
			http2.Setting{ID: http2.SettingInitialWindowSize, Val: streamWindow},
			http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: maxHeaderListSize}),
		c.frames.WriteWindowUpdate(0, connectionWindow-initialWindow))
}

// end fails every request that is under way, and any that comes later.
func (c *connection) end(cause error) {
	c.retired.Store(true)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.err = fmt.Errorf("%w: %w", errClosed, cause)
	for _, s := range c.streams {
		s.err = c.err
		close(s.done)
	}
	clear(c.streams)
	c.settle()
	c.widened.Raise()
}

func (c *connection) exchange(request *http.Request, body []byte) (*http.Response, error) {
	ctx := request.Context()
	if !wait.For(ctx, c.settled) || !c.reserve(ctx, len(body)) {
		return nil, context.Cause(ctx)
	}
	s, err := c.send(request, body)
	if err != nil {
		return nil, err
	}
	if !wait.For(ctx, s.done) {
		return nil, errors.Join(context.Cause(ctx), c.cancel(s))
	}
	if s.err != nil {
		return nil, s.err
	}
	s.response.Request = request
	return s.response, nil
}

// reserve waits until the window has room for a body, or the connection has ended. It fails if ctx ends first.
func (c *connection) reserve(ctx context.Context, size int) bool {
	for {
		c.mu.Lock()
		if c.window >= size || c.err != nil {
			c.window -= size
			c.mu.Unlock()
			return true
		}
		widened := c.widened.Next()
		c.mu.Unlock()
		if !wait.For(ctx, widened) {
			return false
		}
	}
}

func (c *connection) send(request *http.Request, body []byte) (*stream, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.err != nil {
		return nil, c.err
	}
	s := &stream{id: c.nextID, done: make(chan struct{})}
	c.nextID += 2
	c.streams[s.id] = s
	c.encodeHeaders(request, len(body))
	err := c.frames.WriteHeaders(http2.HeadersFrameParam{StreamID: s.id, BlockFragment: c.block.Bytes(), EndHeaders: true, EndStream: len(body) == 0})
	left := len(body)
	for part := range slices.Chunk(body, maxFrameSize) {
		left -= len(part)
		err = errors.Join(err, c.frames.WriteData(s.id, left == 0, part))
	}
	return s, errors.Join(err, c.flush())
}

func (c *connection) encodeHeaders(request *http.Request, length int) {
	c.block.Reset()
	add := func(name, value string) {
		_ = c.encoder.WriteField(hpack.HeaderField{Name: name, Value: value}) // A bytes.Buffer takes every write.
	}
	add(":method", request.Method)
	add(":authority", request.URL.Host)
	add(":scheme", "https")
	add(":path", request.URL.RequestURI())
	if length > 0 {
		add("content-length", strconv.Itoa(length))
	}
	for _, field := range usualHeaders {
		add(field.Name, field.Value)
	}
	for name, values := range request.Header {
		for _, value := range values {
			add(strings.ToLower(name), value)
		}
	}
}

// cancel tells the server that nobody waits for an answer any more.
func (c *connection) cancel(s *stream) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.streams[s.id] == nil {
		return nil
	}
	delete(c.streams, s.id)
	return errors.Join(c.frames.WriteRSTStream(s.id, http2.ErrCodeCancel), c.flush())
}

// flush sends the frames that have been written. The caller holds the lock.
func (c *connection) flush() error {
	if _, err := c.unsent.WriteTo(c.secure); err != nil {
		c.retired.Store(true)
		return fmt.Errorf("%w: %w", errClosed, err)
	}
	return nil
}
