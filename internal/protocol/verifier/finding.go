package verifier

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"hustings/internal/crypto/shuffle/lists"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
)

// The checks of docs/specification/checker.md. Those of a shuffle (S) and of a
// decryption (D) are numbered by package shuffle.
const (
	CheckManifest   = "A1"
	CheckIdentity   = "A2"
	CheckSuite      = "A3"
	CheckCheckpoint = "A4"
	CheckTiles      = "A5"
	CheckEntry      = "A6"
	CheckChunk      = "A7"
	CheckRoll       = "A8"
	CheckBlob       = "A9"
	CheckLastList   = "A10"
	CheckLot        = "A11"
	CheckChain      = "A12"
	CheckDecrypted  = "A13"
	CheckFinished   = "A14"
	CheckResult     = "A15"
	CheckFiles      = "A16"
	CheckFork       = "A17"
	CheckSliceProof = "A30"
	CheckDigest     = "A31"
	CheckSlice      = "A32"
	CheckExcess     = "C8"
)

// Finding is a check that failed, and who is at fault. When it is returned as an error,
// the record is wrong. When it is listed in Status.Rejected, only that entry is left
// out, and the result can still be right.
type Finding struct {
	// Check is the check's number in the specification, such as "S14".
	Check string `json:"check"`
	// Party is a party such as "mixer:3", several of them, "board" for the
	// replicas who signed, or "publisher" for whoever supplied this copy.
	Party string `json:"party"`
	// Entry is the index of the entry in the log, if the fault lies in one.
	Entry   *int64 `json:"entry,omitempty"`
	Message string `json:"message"`
	// Absent says that the copy only lacks a file, or that a download did not bring it, which shows nothing to be wrong.
	Absent bool `json:"-"`
}

// The values of Finding.Party for a fault that is not one party's.
const (
	TheBoard     = "board"
	ThePublisher = "publisher"
	TheIssuers   = "issuers"
)

func (f *Finding) Error() string {
	where := ""
	if f.Entry != nil {
		where = fmt.Sprintf(" at entry %d", *f.Entry)
	}
	return fmt.Sprintf("check %s failed%s: %s: %s", f.Check, where, f.Party, f.Message)
}

// Failf returns a finding with a formatted message.
func Failf(check, party, format string, args ...any) *Finding {
	return &Finding{Check: check, Party: party, Message: fmt.Sprintf(format, args...)}
}

// At ties the finding to an entry of the log, and returns it.
func (f *Finding) At(index int64) *Finding {
	f.Entry = &index
	return f
}

// verdictOf returns err if it says that a mixer's work is wrong, and nil if it
// only says that the work could not be checked.
func verdictOf(err error) *lists.CheckError {
	if errors.Is(err, chunk.ErrMalformed) {
		return &lists.CheckError{Check: CheckBlob, Reason: err.Error()}
	}
	verdict, _ := errors.AsType[*lists.CheckError](err)
	return verdict
}

// JoinParties names several parties, as Finding.Party does.
func JoinParties(parties []election.Party) string {
	names := make([]string, len(parties))
	for i, p := range parties {
		names[i] = p.String()
	}
	return strings.Join(names, ", ")
}

// Unreadable returns the finding for a file that a copy lacks, or has wrong.
func Unreadable(check string, err error) *Finding {
	f := Failf(check, ThePublisher, "%v", err)
	f.Absent = errors.Is(err, fs.ErrNotExist) || errors.Is(err, chunk.ErrMissing)
	return f
}
