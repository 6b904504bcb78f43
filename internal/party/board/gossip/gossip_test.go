package gossip

import (
	"bytes"
	"encoding/json"
	"reflect"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/party/board/notary"
)

func sample() message {
	news := notary.News{Tree: tlog.Tree{N: 3, Hash: tlog.Hash{1}}, Signatures: []notary.Signature{{Bytes: []byte{2}}}}
	return message{news, &Endorsement{Due: true, Signature: [64]byte{63: 3}, Backlog: 4}}
}

func TestAMessageArrivesWholeUnlessItIsTooLarge(t *testing.T) {
	data, _ := json.Marshal(sample())
	if got, err := parseMessage(data); err != nil || !reflect.DeepEqual(got, sample()) {
		t.Errorf("got %+v, %v", got, err)
	}
	if _, err := parseMessage(append(data, bytes.Repeat([]byte(" "), maxMessageSize)...)); err == nil {
		t.Error("a message beyond the limit was read")
	}
}

func FuzzParseMessage(f *testing.F) {
	data, _ := json.Marshal(sample())
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		m, err := parseMessage(data)
		if err != nil {
			return
		}
		written, _ := json.Marshal(m)
		m, err = parseMessage(written)
		if again, _ := json.Marshal(m); err != nil || !bytes.Equal(again, written) {
			t.Fatalf("%s was read back as %s (%v)", written, again, err)
		}
	})
}
