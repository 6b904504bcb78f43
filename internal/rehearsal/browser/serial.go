package browser

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
)

// A serial connection speaks HTTP/1.1, so it carries one request at a time. That request's goroutine reads the answer.
type serial struct {
	secure io.Writer
	reader *bufio.Reader
	close  func()
	used   bool
}

func newSerial(secure io.ReadWriter, closeSocket func()) *serial {
	const headerLine = 512
	return &serial{secure: secure, reader: bufio.NewReaderSize(secure, headerLine), close: closeSocket}
}

// exchange closes the connection if it fails or is given up.
func (c *serial) exchange(request *http.Request, body []byte) (*http.Response, error) {
	ctx := request.Context()
	keep := context.AfterFunc(ctx, c.close)
	buffer := &Body{buffers.Get().(*bytes.Buffer)}
	response, err := c.send(request, body, buffer)
	if !keep() || err != nil {
		c.close()
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	response.Body, response.ContentLength = buffer, int64(buffer.Len())
	return response, nil
}

// send writes a request through a buffer, and leaves the answer's body in that.
func (c *serial) send(request *http.Request, body []byte, buffer *Body) (*http.Response, error) {
	fmt.Fprintf(buffer, "%s %s HTTP/1.1\r\nHost: %s\r\n", request.Method, request.URL.RequestURI(), request.URL.Host)
	if len(body) > 0 {
		fmt.Fprintf(buffer, "Content-Length: %d\r\n", len(body))
	}
	for _, field := range usualHeaders {
		buffer.WriteString(field.Name + ": " + field.Value + "\r\n")
	}
	_ = request.Header.Write(buffer) // A bytes.Buffer takes every write.
	buffer.WriteString("\r\n")
	buffer.Write(body)
	_, err := buffer.WriteTo(c.secure)
	if err == nil {
		_, err = c.reader.Peek(1)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errClosed, err)
	}
	response, err := http.ReadResponse(c.reader, request)
	if err != nil {
		return nil, err
	}
	if _, err := buffer.ReadFrom(io.LimitReader(response.Body, maxAnswerSize+1)); err != nil {
		return nil, err
	}
	if buffer.Len() > maxAnswerSize {
		return nil, fmt.Errorf("the answer has over %d bytes", maxAnswerSize)
	}
	return response, response.Body.Close()
}
