package relay

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
)

// This file is the form in which a page of a feed travels.

const (
	feedVersion    = 1
	pageHeaderSize = 1 + 8 + 4
	itemSize       = 1 + sha256.Size
	// A page encloses only chunks of up to maxShort bytes, and up to maxEnclosed bytes of them.
	maxShort, maxEnclosed = minPiece, 256 << 10
	maxPageSize           = pageHeaderSize + chunk.MaxPageItems*itemSize + maxEnclosed
)

// The kinds of item. An enclosed one is a hint that has the chunk itself in place of its hash.
const (
	heldItem = iota
	hintedItem
	enclosedItem
)

// A page is a chunk.Page, with some of the chunks at which it hints. A request
// for each would cost a small box far more than its proofs do.
type page struct {
	chunk.Page
	// enclosed holds those chunks, by the positions of their items.
	enclosed map[int]chunk.Checked
}

func encodePage(p page) []byte {
	out := append(make([]byte, 0, pageHeaderSize+len(p.Items)*itemSize), feedVersion)
	out = binary.BigEndian.AppendUint64(out, p.Epoch)
	out = binary.BigEndian.AppendUint32(out, p.From)
	for i, it := range p.Items {
		short, encloses := p.enclosed[i]
		switch {
		case !it.Hint:
			out = append(append(out, heldItem), it.Hash[:]...)
		case !encloses:
			out = append(append(out, hintedItem), it.Hash[:]...)
		default:
			out = binary.BigEndian.AppendUint16(append(out, enclosedItem), uint16(len(short.Bytes())))
			out = append(out, short.Bytes()...)
		}
	}
	return out
}

var errBadFeed = errors.New("the feed of chunks is malformed")

func parsePage(data []byte) (page, error) {
	if len(data) < pageHeaderSize || len(data) > maxPageSize || data[0] != feedVersion {
		return page{}, fmt.Errorf("%w: a page has a wrong length or version", errBadFeed)
	}
	p := page{enclosed: map[int]chunk.Checked{}}
	p.Cursor = chunk.Cursor{Epoch: binary.BigEndian.Uint64(data[1:]), From: binary.BigEndian.Uint32(data[9:])}
	for rest := data[pageHeaderSize:]; len(rest) > 0; {
		size := p.parseItem(rest)
		if size == 0 || len(p.Items) > chunk.MaxPageItems {
			return page{}, fmt.Errorf("%w: a page has too many items, or one of a wrong length or unknown kind", errBadFeed)
		}
		rest = rest[size:]
	}
	return p, nil
}

// parseItem adds the item with which data begins, and returns its length, or 0 if it is malformed.
func (p *page) parseItem(data []byte) int {
	const header = 1 + 2
	if data[0] < enclosedItem && len(data) >= itemSize {
		p.Items = append(p.Items, chunk.Item{Hash: election.Hash(data[1:]), Hint: data[0] == hintedItem})
		return itemSize
	}
	if data[0] != enclosedItem || len(data) < header {
		return 0
	}
	length := int(binary.BigEndian.Uint16(data[1:]))
	if length > maxShort || header+length > len(data) {
		return 0
	}
	short := chunk.Name(slices.Clip(data[header : header+length]))
	p.enclosed[len(p.Items)] = short
	p.Items = append(p.Items, chunk.Item{Hash: short.Hash(), Hint: true})
	return header + length
}
