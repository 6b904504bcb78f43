// Package squeeze compresses whole files for browsers.
package squeeze

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"fmt"
	"io"
	"math/bits"

	"github.com/andybalholm/brotli"
)

// Brotli takes 2 s a MiB if it is to try its hardest, which saves a tenth more.
func Brotli(data []byte, hardest bool) []byte {
	level := brotli.DefaultCompression
	if hardest {
		level = brotli.BestCompression
	}
	var out bytes.Buffer
	// The encoder takes 8 bytes for each of its window, however short the data, and the usual window has 22 bits.
	window := min(max(bits.Len(uint(2*len(data))), 18), 22)
	pour(brotli.NewWriterOptions(&out, brotli.WriterOptions{Quality: level, LGWin: window}), data)
	return out.Bytes()
}

// Name is that of a file which holds what Brotli makes of some data.
func Name(data []byte) string { return fmt.Sprintf("%x.br", sha256.Sum256(data)) }

// Gzip is for clients that lack Brotli.
func Gzip(data []byte) []byte {
	var out bytes.Buffer
	compressor, _ := gzip.NewWriterLevel(&out, gzip.BestCompression) // The level is valid.
	pour(compressor, data)
	return out.Bytes()
}

func pour(compressor io.WriteCloser, data []byte) {
	_, _ = compressor.Write(data) // A buffer cannot fail.
	_ = compressor.Close()
}
