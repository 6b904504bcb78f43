package sizing

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"hustings/internal/protocol/election"
)

// A replica and a mixer share a folder, which already holds 1,000 bytes of what they need.
func TestASmallDiskIsTold(t *testing.T) {
	const used = 1000
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, "log"), make([]byte, used), 0o600); err != nil {
		t.Fatal(err)
	}
	all := Poll{Members: 1e6, Ballots: 1e6, Registrars: 2, Mixers: 3, Ciphertext: 64}
	half := all
	half.Ballots /= 2
	need := func(p Poll) int64 { return p.Needs()[0].Disk + p.Needs()[2].Disk }
	for free, want := range map[int64]string{
		need(all) - used:     "<nil>",
		need(all) - used - 1: "enough if 99% of them vote",
		need(half) - used:    "enough if 50% of them vote",
		0:                    "too little even for their roll",
	} {
		err := all.checkRoom(dir, free, []election.Role{election.Board, election.Mixer, election.Registrar})
		if !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("with %d bytes free: %v", free, err)
		}
	}
}
