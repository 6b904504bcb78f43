package election

import (
	"encoding/json"
	"fmt"
)

// RefuseLater returns an error if data is a JSON object whose "version" is above
// known. It reads no other field, since a later format may have changed them all.
func RefuseLater(data []byte, known int) error {
	var head struct {
		Version int `json:"version"`
	}
	if json.Unmarshal(data, &head) == nil && head.Version > known {
		return fmt.Errorf("it has version %d, and this release reads version %d: use a later release", head.Version, known)
	}
	return nil
}
