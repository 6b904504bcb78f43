package savedlog

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"hustings/internal/protocol/election"
)

// A votersBlock gathers the body of a block of voters. A use is its kind, its class, and its four-byte slot or its credential.
// A claim whose Stamper is not 0 has that number with the bit stamperFlag in place of its kind.
// The class takes two bytes if the first byte has the bit wideFlag, and one otherwise.
type votersBlock struct {
	count        uint32
	uses, extras []byte
}

const (
	stamperFlag = 0x80
	wideFlag    = 0x40
)

func (v *votersBlock) add(use election.Use, extra []byte) {
	v.count++
	first := byte(use.Kind)
	if use.Stamper != 0 {
		first = stamperFlag | use.Stamper
	}
	if use.Class > math.MaxUint8 {
		v.uses = binary.BigEndian.AppendUint16(append(v.uses, first|wideFlag), use.Class)
	} else {
		v.uses = append(v.uses, first, byte(use.Class))
	}
	if use.Kind == election.KindClaim {
		v.uses = binary.BigEndian.AppendUint32(v.uses, use.Slot)
	} else {
		v.uses = append(v.uses, use.Credential[:]...)
	}
	v.extras = append(v.extras, extra...)
}

func (v *votersBlock) size() int { return len(v.uses) + len(v.extras) }

// take returns the body, and begins the next.
func (v *votersBlock) take() []byte {
	body := slices.Concat(binary.BigEndian.AppendUint32(nil, v.count), v.uses, v.extras)
	*v = votersBlock{uses: v.uses[:0], extras: v.extras[:0]}
	return body
}

var errVoters = errors.New("a block of voters is malformed")

// parseVoters appends a body's uses to uses.
func parseVoters(body cryptobyte.String, uses []election.Use) (_ []election.Use, extras []byte, _ error) {
	var count uint32
	if !body.ReadUint32(&count) {
		return nil, nil, errVoters
	}
	for range count {
		uses = append(uses, election.Use{})
		if !readUse(&body, &uses[len(uses)-1]) {
			return nil, nil, errVoters
		}
	}
	return uses, body, nil
}

func readUse(body *cryptobyte.String, use *election.Use) bool {
	var first byte
	var class []byte
	if !body.ReadUint8(&first) || !body.ReadBytes(&class, 1+int(first&wideFlag/wideFlag)) {
		return false
	}
	use.Kind, use.Class = election.Kind(first&^wideFlag), uint16(election.ReadClass(class))
	if use.Kind >= stamperFlag {
		use.Kind, use.Stamper = election.KindClaim, byte(use.Kind-stamperFlag)
	}
	if use.Kind == election.KindClaim {
		return body.ReadUint32(&use.Slot)
	}
	return use.Kind == election.KindBallot && body.CopyBytes(use.Credential[:])
}
