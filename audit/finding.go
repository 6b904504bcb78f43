package audit

import (
	"errors"
	"fmt"
	"strings"

	"hustings/internal/chunk"
	"hustings/internal/crypto/shuffle"
	"hustings/internal/election"
)

// The checks of docs/specification/checker.md. Those of a shuffle (S) and of a
// decryption (D) are numbered by package shuffle.
const (
	checkManifest   = "A1"
	checkIdentity   = "A2"
	checkSuite      = "A3"
	checkCheckpoint = "A4"
	checkTiles      = "A5"
	checkEntry      = "A6"
	checkChunk      = "A7"
	checkRoll       = "A8"
	checkBlob       = "A9"
	checkLastList   = "A10"
	checkLot        = "A11"
	checkChain      = "A12"
	checkDecrypted  = "A13"
	checkFinished   = "A14"
	checkResult     = "A15"
	checkFiles      = "A16"
	checkFork       = "A17"
)

// Finding is a check that failed, and who is at fault. As an error it ends an
// audit. In Status.Rejected it only sets one entry aside.
type Finding struct {
	// Check is the check's number in the specification, such as "S14".
	Check string `json:"check"`
	// Party is a party such as "mixer:3", several of them, "board" for the
	// replicas who signed, or "publisher" for whoever supplied this copy.
	Party string `json:"party"`
	// Entry is the index of the entry in the log, if the fault lies in one.
	Entry   *int64 `json:"entry,omitempty"`
	Message string `json:"message"`
}

const (
	theBoard     = "board"
	thePublisher = "publisher"
)

func (f *Finding) Error() string {
	where := ""
	if f.Entry != nil {
		where = fmt.Sprintf(" at entry %d", *f.Entry)
	}
	return fmt.Sprintf("check %s failed%s: %s: %s", f.Check, where, f.Party, f.Message)
}

func failf(check, party, format string, args ...any) *Finding {
	return &Finding{Check: check, Party: party, Message: fmt.Sprintf(format, args...)}
}

func (f *Finding) at(index int64) *Finding {
	f.Entry = &index
	return f
}

// verdictOf returns err if it says that a mixer's work is wrong, and nil if it
// only says that the work could not be checked.
func verdictOf(err error) *shuffle.CheckError {
	if errors.Is(err, chunk.ErrMalformed) {
		return &shuffle.CheckError{Check: checkBlob, Reason: err.Error()}
	}
	verdict, _ := errors.AsType[*shuffle.CheckError](err)
	return verdict
}

func joinParties(parties []election.Party) string {
	names := make([]string, len(parties))
	for i, p := range parties {
		names[i] = p.String()
	}
	return strings.Join(names, ", ")
}
