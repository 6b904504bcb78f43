package partykey

import (
	"errors"
	"fmt"

	"hustings/internal/protocol/election"
	"hustings/internal/util/durable"
)

const pinVersion = 1

// Pin commits a party to one value for good, by writing its hash to a file in the key
// folder. what says in one word what the hash is of. Pinning the same hash again succeeds.
// If the file holds a different one, the error matches the error other.
func Pin(path, what string, h election.Hash, other error) error {
	pinned, err := durable.WriteOnce(path, fmt.Appendf(nil, "{\"version\": %d, %q: %q}\n", pinVersion, what, h), 0o600)
	if !errors.Is(err, durable.ErrDiffers) {
		return err
	}
	if err := election.RefuseLater(pinned, pinVersion); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return fmt.Errorf("refusing the %s %s: %w (see %s)", what, h, other, path)
}
