package record

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"unicode"

	"hustings/internal/protocol/election"
)

// These match a receipt without its white space. Every hash and signature has a
// fixed length, which shows where it starts.
var (
	squeezedReceipt = regexp.MustCompile(
		`c2sp\.org/tlog-proof@v1extra([\w+/=]+?)index(\d{1,10}?)((?:[\w+/]{43}=)*)(hustings/[0-9a-f]{64})(\d{1,10}?)([\w+/]{43}=)`)
	squeezedSignature = regexp.MustCompile(`((?:replica|witness)-\d\d??)([\w+/]{102}==|[\w+/]{91}=)`)
)

// FindReceipt extracts a receipt from a longer text, and restores its line breaks. This
// is needed because a printout or a mail can break lines anywhere, and a saved receipt
// has an explanation above it. If the text holds no receipt, it is returned unchanged.
func FindReceipt(text []byte) []byte {
	squeezed := squeeze(text)
	// The words above it hold the election's title, which could be made to look like a receipt.
	squeezed = squeezed[max(0, bytes.LastIndex(squeezed, []byte("c2sp.org/tlog-proof"))):]
	found := squeezedReceipt.FindSubmatch(squeezed)
	if found == nil {
		return text
	}
	receipt := fmt.Appendf(nil, "c2sp.org/tlog-proof@v1\nextra %s\nindex %s\n", found[1], found[2])
	for hash := range slices.Chunk(found[3], 44) {
		receipt = fmt.Appendf(receipt, "%s\n", hash)
	}
	receipt = fmt.Appendf(receipt, "\n%s\n%s\n%s\n\n", found[4], found[5], found[6])
	_, rest, _ := bytes.Cut(squeezed, found[0])
	for _, line := range squeezedSignature.FindAllSubmatch(rest, -1) {
		receipt = fmt.Appendf(receipt, "— %s %s\n", line[1], line[2])
	}
	return receipt
}

// KeptReceipt checks a receipt as FindReceipt will read it from below a heading. A node can add lines to
// its note that spoil it for that reader alone. The rest has only one spelling, so each note is tried once.
func (v *Verifier) KeptReceipt(text []byte) (*Receipt, error) {
	_, note, _ := bytes.Cut(text, []byte("\n\n"))
	v.mu.Lock()
	harmless := v.harmless.Get(string(note))
	v.mu.Unlock()
	if harmless {
		return v.Receipt(text)
	}
	kept := FindReceipt(append([]byte("\n"), text...))
	receipt, err := v.Receipt(kept)
	if err == nil && bytes.Equal(kept, text) {
		v.mu.Lock()
		v.harmless.Put(string(note), true)
		v.mu.Unlock()
	}
	return receipt, err
}

// CountReceipts returns the number of an election's receipts and checkpoints in a text, whether true, false or damaged.
// Copies of one receipt count once.
func CountReceipts(e *election.Election, text []byte) int {
	squeezed, whole := squeeze(text), map[string]bool{}
	others := bytes.Count(squeezed, []byte(Origin(e)))
	for _, found := range squeezedReceipt.FindAllSubmatch(squeezed, -1) {
		if string(found[4]) == Origin(e) {
			whole[string(found[0])] = true
			others--
		}
	}
	return len(whole) + others
}

func squeeze(text []byte) []byte {
	return bytes.Map(func(r rune) rune {
		if r == '>' || unicode.In(r, unicode.White_Space, unicode.Cf) {
			return -1
		}
		return r
	}, text)
}
