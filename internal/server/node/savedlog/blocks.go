package savedlog

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"iter"

	"hustings/internal/util/parallel"
)

// A block is its kind, the four-byte length of its body, that body, and an HMAC of the last block's HMAC and those three.
const (
	formatKind byte = iota
	noticeKind
	votersKind
	attachmentKind
	sealKind
)

const (
	headerSize = 5
	// fullBlock is the size at which a block's body is ended. It may be one entry longer.
	fullBlock = 1 << 19
	// window is how many bytes are read, and checked on all cores, at a time.
	window = 32 * fullBlock
)

type sum = [sha256.Size]byte

type block struct {
	kind byte
	body []byte
	// before is the last block's HMAC.
	before, sum sum
	// end is where the block ends in the file.
	end int64
}

func (b *block) header() []byte {
	return binary.BigEndian.AppendUint32([]byte{b.kind}, uint32(len(b.body)))
}

func (l *Log) sumOf(b *block) sum {
	mac := hmac.New(sha256.New, l.key[:])
	mac.Write(b.before[:])
	mac.Write(b.header())
	mac.Write(b.body)
	return sum(mac.Sum(nil))
}

func (l *Log) writeBlock(kind byte, body []byte) {
	b := block{kind: kind, body: body, before: l.sum}
	l.sum = l.sumOf(&b)
	for _, part := range [][]byte{b.header(), body, l.sum[:]} {
		_, _ = l.out.Write(part) // A writer's first error stays with it, and Seal reports it.
	}
}

// blocks gives the file's blocks, up to the first that is cut short or false. Each is valid until the next is asked for.
func (l *Log) blocks() iter.Seq2[block, error] {
	return func(yield func(block, error) bool) {
		info, err := l.file.Stat()
		if err != nil {
			yield(block{}, err)
			return
		}
		buffer := make([]byte, min(info.Size(), window))
		for last := (block{}); ; {
			n, err := l.file.ReadAt(buffer, last.end)
			if err != nil && !errors.Is(err, io.EOF) {
				yield(block{}, err)
				return
			}
			good := l.goodStart(splitBlocks(buffer[:n], last))
			if len(good) == 0 {
				return
			}
			for _, last = range good {
				if !yield(last, nil) {
					return
				}
			}
		}
	}
}

// splitBlocks returns the whole blocks at the start of the data that follows a block.
func splitBlocks(data []byte, last block) (blocks []block) {
	for len(data) >= headerSize {
		bodyEnd := headerSize + int64(binary.BigEndian.Uint32(data[1:]))
		size := bodyEnd + sha256.Size
		if size > int64(len(data)) {
			break
		}
		last = block{kind: data[0], body: data[headerSize:bodyEnd], before: last.sum, sum: sum(data[bodyEnd:]), end: last.end + size}
		blocks = append(blocks, last)
		data = data[size:]
	}
	return blocks
}

// goodStart returns the blocks before the first whose HMAC is false.
func (l *Log) goodStart(blocks []block) []block {
	holds := make([]bool, len(blocks))
	parallel.Do(len(blocks), 1+len(blocks)/128, func(lo, hi int) {
		for i := lo; i < hi; i++ {
			want := l.sumOf(&blocks[i])
			holds[i] = hmac.Equal(want[:], blocks[i].sum[:])
		}
	})
	good := 0
	for good < len(blocks) && holds[good] {
		good++
	}
	return blocks[:good]
}
