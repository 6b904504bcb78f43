package transcript

import (
	"crypto/sha512"
	"strings"
	"testing"
)

func TestDigestHashesLengthPrefixedFields(t *testing.T) {
	tr := New("p", [32]byte{})
	tr.AppendUint64("n", 258)
	fork := tr.Clone()
	fork.Append("other", nil)
	spelled := "\x00\x00\x00\x01p\x00\x00\x00\x20" + strings.Repeat("\x00", 32) +
		"\x00\x00\x00\x01n\x00\x00\x00\x08\x00\x00\x00\x00\x00\x00\x01\x02"
	for range 2 {
		spelled += "\x00\x00\x00\x01c\x00\x00\x00\x00"
		if tr.Digest("c") != sha512.Sum512([]byte(spelled)) {
			t.Fatalf("the digest is not the SHA-512 of %q", spelled)
		}
	}
}
