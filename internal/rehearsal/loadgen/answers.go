package loadgen

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"net/http"

	"github.com/andybalholm/brotli"

	"hustings/internal/protocol/election"
	"hustings/internal/rehearsal/browser"
	"hustings/internal/transport/addressbook"
	"hustings/internal/transport/boardapi"
)

var hashSeed = maphash.MakeSeed()

// get makes one request as a browser would. If check is set, the answer must pass it. All
// devices get much the same bytes, so the generator unpacks and checks each answer only once.
func (d *device) get(ctx context.Context, url string, check func([]byte) error) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, silence)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Accept-Encoding", "gzip, deflate, br")
	response, err := d.http.Transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	packed, err := readAnswer(response)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %s", url, response.Status)
	}
	seen := answer{request.URL.Path, maphash.Bytes(hashSeed, packed)}
	if body, ok := d.checked.Load(seen); ok {
		return body.([]byte), nil
	}
	var from io.Reader = bytes.NewReader(packed)
	switch response.Header.Get("Content-Encoding") {
	case "br":
		from = brotli.NewReader(from)
	case "gzip":
		if from, err = gzip.NewReader(from); err != nil {
			return nil, err
		}
	}
	body, err := io.ReadAll(io.LimitReader(from, maxAnswerSize))
	if err != nil || check == nil {
		return body, err
	}
	if err := check(body); err != nil {
		return nil, err
	}
	d.checked.Store(seen, body)
	return body, nil
}

// readAnswer returns bytes that are valid until the body is closed.
func readAnswer(response *http.Response) ([]byte, error) {
	if whole, ok := response.Body.(*browser.Body); ok {
		return whole.Bytes(), nil
	}
	return io.ReadAll(io.LimitReader(response.Body, maxAnswerSize))
}

// An answer names the bytes that came from a path.
type answer struct {
	path string
	hash uint64
}

func hasHash(want election.Hash) func([]byte) error {
	return func(body []byte) error {
		if sha256.Sum256(body) != want {
			return errors.New("the file does not have its hash")
		}
		return nil
	}
}

func (d *device) checkNetwork(body []byte) error {
	network, err := addressbook.ParseNetwork(body)
	if err != nil {
		return err
	}
	return network.Verify(d.Election)
}

func (d *device) checkKeys(body []byte) error {
	_, err := boardapi.ReadKeys(d.Election, body, d.Class)
	return err
}

func (d *device) checkReceipts(body []byte) error {
	var texts []string
	if err := json.Unmarshal(body, &texts); err != nil {
		return err
	}
	for i, text := range texts {
		receipt, err := d.Verifier.Receipt([]byte(text))
		if err != nil {
			return err
		}
		if kind := election.Kind(receipt.Entry[0]); kind == election.KindClose || kind == election.KindLastCall && !d.Election.HasStamps() {
			d.endOfClaims.Store(int64(i + 1))
		}
	}
	return nil
}
