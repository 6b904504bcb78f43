// Package zone turns a manifest's time zone into a location.
package zone

import (
	"time"
	_ "time/tzdata" // Windows has no table of zones.
)

// Location returns the zone with a name such as Europe/London or +05:30. It is UTC
// for the empty name, and for one that is newer than this release's table, so a time
// must always be shown with its zone.
func Location(name string) *time.Location {
	if t, err := time.Parse("-07:00", name); err == nil {
		_, offset := t.Zone()
		return time.FixedZone(name, offset)
	}
	if place, err := time.LoadLocation(name); err == nil {
		return place
	}
	return time.UTC
}
