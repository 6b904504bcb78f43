package election

import (
	"errors"
	"fmt"
	"regexp"
)

// A manifest's time zone is checked only against zoneForm. Readers have different
// tables of zones, and they must all agree on whether a manifest is valid.
var zoneForm = regexp.MustCompile(`^(UTC|[+-]([01]\d|2[0-3]):[0-5]\d|[A-Za-z]{1,30}(/[A-Za-z0-9_+-]{1,30}){1,2})$`)

func (m *Manifest) validateZone() error {
	switch {
	case m.Version == 1 && m.TimeZone != "":
		return errors.New("version 1 has no time_zone")
	case m.Version > 1 && !zoneForm.MatchString(m.TimeZone):
		return fmt.Errorf("time_zone %.60q is not a name such as Europe/London, an offset such as +05:30, or UTC", m.TimeZone)
	}
	return nil
}
