package importing

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"

	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/members"
	"hustings/internal/protocol/election"
)

// A SlotFile writes out a slot file, which may be larger than the memory. That has a heading, which ends in the number of slots that
// its writer has published and the name of their draw, and then a line for each slot: the member's id, their class if the election has classes,
// their marks, and hasLeft if the writer has struck the slot or means to, with tabs between them. Version 3 lacks the last, and earlier ones the marks too.
// A member who has both kinds of address has a fifth field, with their postal marks. A registrar's own backup has a sixth, with their prints.
// It lets nobody vote, but with the board it shows who has claimed.
type SlotFile func(io.Writer) error

// SlotsIn returns the slot file with some content.
func SlotsIn(content []byte) SlotFile {
	return func(w io.Writer) error {
		_, err := w.Write(content)
		return err
	}
}

// SlotsAt returns the slot file at a path.
func SlotsAt(path string) (SlotFile, error) {
	if _, err := os.Stat(path); err != nil {
		return nil, err
	}
	return func(w io.Writer) error {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		_, err = io.Copy(w, file)
		return err
	}, nil
}

// Count returns the number of slots in a file as a book wrote it.
func (f SlotFile) Count() (int, error) {
	var lines lineCounter
	err := f(&lines)
	return int(lines) - 1, err
}

type lineCounter int

func (c *lineCounter) Write(text []byte) (int, error) {
	*c += lineCounter(bytes.Count(text, []byte("\n")))
	return len(text), nil
}

// slotsVersion is the version of a slot file. Earlier ones are also read.
const slotsVersion = 4

const hasLeft = "left"

// slotsHeading is how the first line of a slot file begins.
func (b *Importer) slotsHeading() string {
	return fmt.Sprintf("hustings-slots %d %s", slotsVersion, b.Election().ID)
}

// readHeading reads how a slot file's heading ends: the number of slots that are published, and the name of their order if it has one.
// The board cannot show whose a slot is, so a book answers only for those that the writer had published. Earlier versions had neither.
func readHeading(heading string) (published int, draw election.Draw, err error) {
	fields := strings.Fields(heading)
	switch {
	case len(fields) == 0: // The file has no slots.
		return 0, draw, nil
	case fields[1] < "3":
		return 0, draw, nil
	}
	number, name, _ := strings.Cut(strings.Join(fields[3:], " "), " ")
	n, errNumber := strconv.ParseUint(number, 10, 31)
	if draw, err = registrar.ParseDraw(name); err != nil || errNumber != nil {
		return 0, draw, errors.New("the first line of the slot file does not end in the number of slots that are published, and the name of their draw")
	}
	return int(n), draw, nil
}

// MaxSlotsSize is more than the size of any slot file of an election, with the longest ids and classes, even when it is sealed.
func MaxSlotsSize(m *election.Manifest) int64 { return 512 * int64(m.MaxSlots()+1) }

// Contradicts reports whether a slot file gives any of the book's slots to another member.
func (b *Importer) Contradicts(file SlotFile) (differs bool, err error) {
	if b.DB == nil {
		return false, registrar.ErrEmpty
	}
	index, err := b.readSlotFile(file)
	if err != nil {
		return false, err
	}
	defer index.drop()
	err = b.eachID(index, func(id holding) error {
		for _, e := range append(id.earlier, id.present) {
			_, found := filingAt(id.filings, e.Slot)
			differs = differs || !found && e.Slot < index.len()
		}
		return nil
	})
	return differs, err
}

// GiveUpSlots lets the next import draw every slot again. It fails once this registrar has published any.
func (b *Importer) GiveUpSlots(ctx context.Context) error {
	turn, err := b.TakeTurn(registrar.ChangingSlots)
	if err != nil {
		return err
	}
	defer turn.Close()
	if err := b.Sync(ctx); err != nil {
		return err
	}
	if v := b.View(); v.Lengths[v.Self] > 0 {
		return errors.New("this registrar has published the earlier ones")
	}
	if err := b.DB.Disown(); err != nil {
		return err
	}
	_, err = b.Facts()
	return err
}

// ListDigest is the same for two slot files that have the same ids, classes and names in the slots which have not left.
func (b *Importer) ListDigest(file SlotFile) (election.Hash, error) {
	sum := sha256.New()
	_, err := b.eachFiling(file, func(f filing, _ []byte) error {
		if f.hasLeft {
			return nil
		}
		key := members.KeyOf(f.id)
		_, err := fmt.Fprintln(sum, f.slot, string(key[:]), f.class, f.marks.Name())
		return err
	})
	return election.Hash(sum.Sum(nil)), err
}
