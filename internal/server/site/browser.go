package site

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/andybalholm/brotli"
)

// errSteers marks an answer with which a host can change what a browser shows or does, whatever its bytes.
var errSteers = errors.New("the host does more than serve the files")

// safeHeaders gives the values that each header may have. Browsers obey many others, by which a host can restyle
// the ballot, choose a member's nodes or be told of each request, and they learn more each year.
var safeHeaders = []headerRule{
	{whole(`Accept-Ranges|Access-Control-.*|Age|Cache-Control|Connection|Content-Length|Content-Type|Cross-Origin-Resource-Policy|Date|ETag|Expires|` +
		`Keep-Alive|Last-Modified|Pragma|Referrer-Policy|Retry-After|Server|Strict-Transport-Security|Vary|Via|X-Content-Type-Options|X-Frame-Options`), whole(`.*`)},
	// These are content networks' notes, which no browser reads.
	{whole(`Cache-Status|CF-Cache-Status|CF-Ray|X-Amz-.*|X-Cache(-.*)?|X-Goog-.*|X-Served-By|X-Timer`), whole(`.*`)},
	{whole(`Alt-Svc`), whole(`(h3(-\d+)?=":\d+"(; ?ma=\d+)?(, ?)?)+`)},
	{whole(`Content-Encoding`), whole(`|br|gzip`)},
	{whole(`Content-Security-Policy`), whole(`frame-ancestors 'none'`)},
	{whole(`Cross-Origin-Opener-Policy`), whole(`same-origin`)},
}

type headerRule struct{ names, values *regexp.Regexp }

func whole(pattern string) *regexp.Regexp { return regexp.MustCompile(`(?i)^(?:` + pattern + `)$`) }

func checkHeaders(header http.Header) error {
	for _, name := range slices.Sorted(maps.Keys(header)) {
		for _, value := range header[name] {
			if !slices.ContainsFunc(safeHeaders, func(safe headerRule) bool {
				return safe.names.MatchString(name) && safe.values.MatchString(value)
			}) {
				return fmt.Errorf("%w: it sends the header %.60s: %.100q, which is not known to be safe", errSteers, name, value)
			}
		}
	}
	return nil
}

// asBrowser asks for what a browser asks for, since a host keeps a file for each encoding,
// and a content network may add its own scripts to pages for browsers only.
//
// Browsers read more than this program does. So what it cannot read is errSteers, unless it was merely cut short.
type asBrowser struct{ next http.RoundTripper }

func (b asBrowser) RoundTrip(req *http.Request) (*http.Response, error) {
	var answered atomic.Bool
	req = req.Clone(httptrace.WithClientTrace(req.Context(), &httptrace.ClientTrace{
		GotFirstResponseByte: func() { answered.Store(true) },
		Got1xxResponse:       func(_ int, early textproto.MIMEHeader) error { return checkHeaders(http.Header(early)) },
	}))
	req.Header.Set("Accept", "text/html,*/*;q=0.8")
	req.Header.Set("Accept-Encoding", "gzip, deflate, br, zstd")
	req.Header.Set("User-Agent", "Mozilla/5.0 (X11; Linux x86_64; rv:140.0) Gecko/20100101 Firefox/140.0")
	response, err := b.next.RoundTrip(req)
	if err != nil {
		if answered.Load() && !cutShort(err) {
			err = fmt.Errorf("%w: its headers cannot be read: %w", errSteers, err)
		}
		return nil, err
	}
	// A browser would go on to another page, and after a redirect it takes the letter's codes along.
	if response.Header["Refresh"] != nil || response.StatusCode/100 == 3 && response.Header["Location"] != nil {
		err = fmt.Errorf("%w: it sends browsers elsewhere", errSteers)
	} else {
		err = checkHeaders(response.Header)
	}
	if err == nil {
		err = decode(response)
	}
	if err != nil {
		return nil, errors.Join(err, response.Body.Close())
	}
	return response, nil
}

// decode replaces an answer's body by its plain bytes. If it was cut short, they end in that error.
func decode(response *http.Response) error {
	sent, cut := io.ReadAll(io.LimitReader(response.Body, maxFileSize+1))
	var (
		reader io.Reader = bytes.NewReader(sent)
		plain  []byte
		err    error
	)
	switch encoding := strings.Join(response.Header.Values("Content-Encoding"), ", "); encoding {
	case "":
	case "br":
		reader = brotli.NewReader(reader)
	case "gzip":
		reader, err = readGzip(bytes.NewReader(sent))
	default:
		err = fmt.Errorf("the encoding %.40q is not Brotli or gzip", encoding)
	}
	if err == nil {
		plain, err = io.ReadAll(io.LimitReader(reader, maxFileSize+1))
	}
	switch {
	case max(len(sent), len(plain)) > maxFileSize:
		return fmt.Errorf("%w: its answer is longer than %d bytes", errSteers, maxFileSize)
	case err != nil && !cutShort(err):
		return fmt.Errorf("%w: its answer cannot be read: %w", errSteers, err)
	case cut == nil && err != nil:
		cut = io.ErrUnexpectedEOF
	}
	rest := io.Reader(bytes.NewReader(plain))
	if cut != nil {
		rest = io.MultiReader(rest, failing{cut})
	}
	response.Header.Del("Content-Encoding")
	response.ContentLength = -1
	response.Body = struct {
		io.Reader
		io.Closer
	}{rest, response.Body}
	return nil
}

// readGzip reads what every browser reads alike: one member, with no reserved flag. Some stop after the first, and some fail at such a flag.
func readGzip(sent *bytes.Reader) (io.Reader, error) {
	const flagsAt, reservedFlags = 3, 0xe0
	var flags [1]byte
	if n, _ := sent.ReadAt(flags[:], flagsAt); n == 1 && flags[0]&reservedFlags != 0 {
		return nil, gzip.ErrHeader
	}
	member, err := gzip.NewReader(sent)
	if err != nil {
		return nil, err
	}
	member.Multistream(false)
	return io.MultiReader(member, nothingMore{sent}), nil
}

// nothingMore reads as empty if all that was sent has been read, and otherwise fails.
type nothingMore struct{ sent *bytes.Reader }

func (n nothingMore) Read([]byte) (int, error) {
	if n.sent.Len() > 0 {
		return 0, errors.New("more follows the first gzip member")
	}
	return 0, io.EOF
}

type failing struct{ err error }

func (f failing) Read([]byte) (int, error) { return 0, f.err }

func cutShort(err error) bool {
	return errors.As(err, new(*net.OpError)) || slices.ContainsFunc([]error{io.EOF, io.ErrUnexpectedEOF, context.Canceled, context.DeadlineExceeded},
		func(end error) bool { return errors.Is(err, end) })
}
