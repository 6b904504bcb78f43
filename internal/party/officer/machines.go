package officer

import (
	"fmt"
	"io"

	"hustings/internal/server/sizing"
)

// writeMachines says what the servers need if the roll is as long as the election allows.
func (p Preview) writeMachines(out io.Writer) error {
	all, err := sizing.Largest(&p.Manifest)
	if err != nil {
		return err
	}
	quarter := all
	quarter.Ballots /= 4
	fmt.Fprintf(out, "\n== Machines\nThe roll can hold %d members, as max_members says. If all of them vote, allow:\n%s", all.Members, all.Table())
	if quarter.Table() != all.Table() {
		fmt.Fprintf(out, "If a quarter of them vote:\n%s", quarter.Table())
	}
	return nil
}
