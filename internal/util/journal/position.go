package journal

import (
	"fmt"
	"strings"
)

// A Position says how much of a journal has been read. The zero Position is before the first segment, which is called the base.
type Position struct {
	// Epoch grows with each call of Replace.
	Epoch    uint64
	Segments uint64
	// Hash is that of the last segment, and so of them all.
	Hash [32]byte
}

func (p Position) String() string { return fmt.Sprintf("%d %d %x", p.Epoch, p.Segments, p.Hash) }

// ParsePosition reads what String wrote.
func ParsePosition(text string) (Position, error) {
	var p Position
	var hash []byte
	_, err := fmt.Fscanf(strings.NewReader(text), "%d %d %x", &p.Epoch, &p.Segments, &hash)
	copy(p.Hash[:], hash)
	if err != nil || p.String() != text {
		return Position{}, fmt.Errorf("%.100q is not a position in a journal", text)
	}
	return p, nil
}

// MarshalText returns String.
func (p Position) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText is ParsePosition.
func (p *Position) UnmarshalText(text []byte) (err error) {
	*p, err = ParsePosition(string(text))
	return err
}
