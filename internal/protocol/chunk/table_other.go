//go:build !unix

package chunk

import (
	"errors"
	"os"

	"hustings/internal/util/durable"
)

// readAt fills data from a file.
func readAt(path string, data []byte, offset int64) error {
	file, err := durable.Open(path, os.O_RDONLY)
	if err != nil {
		return err
	}
	_, err = file.ReadAt(data, offset)
	return errors.Join(err, file.Close())
}
