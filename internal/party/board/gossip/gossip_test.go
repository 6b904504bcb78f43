package gossip

import (
	"bytes"
	"testing"
)

func FuzzReadFrame(f *testing.F) {
	f.Add(frame{kind: frameNews, size: 9}.appendTo(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if got, err := readFrame(bytes.NewReader(data)); err == nil && !bytes.HasPrefix(data, got.appendTo(nil)) {
			t.Fatal("a frame has two encodings")
		}
	})
}
