package officer

import (
	"fmt"
	"io"

	"hustings/internal/server/sizing"
)

// writeMachines says what the servers need if the roll is as long as the election allows.
func (p Preview) writeMachines(out io.Writer) error {
	m := &p.Manifest
	ciphertext, err := m.LongestCiphertext()
	if err != nil {
		return err
	}
	// A club's file names no parties, and it has one of each.
	all := sizing.Poll{
		Members: int64(m.MaxSlots()), Ballots: int64(m.MaxSlots()), Ciphertext: int64(ciphertext),
		Registrars: int64(max(1, len(m.Registrars))), Mixers: int64(max(1, len(m.Mixers))),
	}
	quarter := all
	quarter.Ballots /= 4
	fmt.Fprintf(out, "\n== Machines\nThe roll can hold %d members, as max_members says. If all of them vote, allow:\n%s", all.Members, all.Table())
	if quarter.Table() != all.Table() {
		fmt.Fprintf(out, "If a quarter of them vote:\n%s", quarter.Table())
	}
	return nil
}
