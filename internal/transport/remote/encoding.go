package remote

import (
	"compress/gzip"
	"fmt"
	"io"
	"net/http"
	"strings"
)

// Decoded returns an answer's body without its Content-Encoding. A web server that holds a record may compress a file
// unasked, as tlog-tiles allows. The caller bounds what it reads, since a short body can unpack to any length.
func Decoded(header http.Header, body io.Reader) (io.Reader, error) {
	switch encoding := strings.ToLower(strings.Join(header.Values("Content-Encoding"), ", ")); encoding {
	case "", "identity":
		return body, nil
	case "gzip", "x-gzip":
		return gzip.NewReader(body)
	default:
		return nil, fmt.Errorf("the answer has the Content-Encoding %.40q, which was not asked for", encoding)
	}
}
