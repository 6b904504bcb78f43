//go:build !unix

package chunk

import (
	"errors"
	"os"

	"hustings/internal/util/durable"
)

// maxKeptOpen is 0, since Windows could not replace a damaged file that is open.
var maxKeptOpen = func() int64 { return 0 }

// readAt fills data from a file.
func readAt(path string, data []byte, offset int64) error {
	file, err := durable.Open(path, os.O_RDONLY)
	if err != nil {
		return err
	}
	_, err = file.ReadAt(data, offset)
	return errors.Join(err, file.Close())
}
