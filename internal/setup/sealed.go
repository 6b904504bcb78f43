package setup

import (
	"errors"
	"io"
	"slices"

	"hustings/internal/party/registrar/importing"
	"hustings/internal/server/identity"
)

// A slot file is sealed in pieces of pieceSize bytes, and a last one that is shorter. Each is sealed as the
// answer to the one before it, so that none can be left out, moved, or taken from another file.
const pieceSize = 1 << 20

// SealSlots writes a slot file, sealed for the other end of a channel.
func SealSlots(w io.Writer, channel identity.Channel, slots importing.SlotFile) error {
	s := &sealer{to: w, channel: channel}
	if err := slots(s); err != nil {
		return err
	}
	return s.sealPiece()
}

type sealer struct {
	to            io.Writer
	channel       identity.Channel
	piece, before []byte
}

func (s *sealer) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		n := min(len(rest), pieceSize-len(s.piece))
		s.piece = append(s.piece, rest[:n]...)
		rest = rest[n:]
		if len(s.piece) < pieceSize {
			continue
		}
		if err := s.sealPiece(); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func (s *sealer) sealPiece() error {
	s.before = s.channel.Seal(nil, s.piece, s.before)
	s.piece = s.piece[:0]
	_, err := s.to.Write(s.before)
	return err
}

// OpenSlots writes the slot file that SealSlots sealed. If that was cut or changed, it writes a part and fails.
func OpenSlots(w io.Writer, channel identity.Channel, sealed io.Reader) error {
	buffer := make([]byte, pieceSize+identity.ChannelOverhead)
	var before []byte
	for {
		n, err := io.ReadFull(sealed, buffer)
		if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
			return err
		}
		piece, err := channel.Open(buffer[:n], before)
		if err != nil {
			return err
		}
		_, err = w.Write(piece)
		if err != nil || n < len(buffer) {
			return err
		}
		before = slices.Clone(buffer[:identity.ChannelOverhead])
	}
}
