package boardapi

import (
	"crypto/sha256"
	"fmt"
)

const (
	// DepositPath is where a registrar leaves a sealed note with a replica, and fetches it.
	DepositPath = "/deposit"
	// MaxDepositSize bounds that note.
	MaxDepositSize = 256
)

// DepositReplacing is where a note goes that may take the place of one earlier note alone.
func DepositReplacing(earlier []byte) string {
	return fmt.Sprintf("%s?replaces=%x", DepositPath, sha256.Sum256(earlier))
}
