package officer

import (
	"fmt"
	"regexp"
	"strings"
	"time"
	_ "time/tzdata" // Windows has no table of zones.

	"hustings/internal/protocol/count"
)

const wallLayout = "2006-01-02 15:04:05"

var (
	timeForm   = regexp.MustCompile(`^(\d{4}-\d\d-\d\d)[T ]+(\d\d?:\d\d)(:\d\d)? *(.*)$`)
	offsetForm = regexp.MustCompile(`^[+-]\d\d:?\d\d$`)
)

// ParseTime reads a time such as "2030-05-01 09:00 Europe/London". The zone may
// also be UTC, Z or an offset such as +01:00. It refuses whatever could mean two
// moments: no zone, an abbreviation, or an hour that a change of the clocks repeats.
func ParseTime(text string) (time.Time, error) {
	m := timeForm.FindStringSubmatch(strings.Join(strings.Fields(text), " "))
	if m == nil {
		return time.Time{}, fmt.Errorf(`%.60q is not a time: write year-month-day, a 24-hour time and a zone, as in "2030-05-01 09:00 Europe/London"`, text)
	}
	clock, zone := m[1]+" "+m[2]+(m[3] + ":00")[:3], m[4]
	wall, err := time.Parse(wallLayout, clock)
	if err != nil {
		return time.Time{}, fmt.Errorf("%.60q is not on the calendar: check the month, the day and the hour", text)
	}
	switch {
	case zone == "":
		return time.Time{}, fmt.Errorf(`%.60q has no time zone: add one, as in "%s %s Europe/London" or "%[2]s %[3]s UTC"`, text, m[1], m[2])
	case zone == "UTC" || zone == "Z":
		return wall, nil
	case offsetForm.MatchString(zone):
		if t, err := time.ParseInLocation(wallLayout+"-0700", clock+strings.Replace(zone, ":", "", 1), time.UTC); err == nil {
			return t, nil
		}
	case strings.Contains(zone, "/"):
		if place, err := time.LoadLocation(zone); err == nil {
			return inPlace(wall, place)
		}
	}
	return time.Time{}, fmt.Errorf("%.60q is not a time zone: use a name such as America/New_York, an offset such as -05:00, or UTC", zone)
}

// zoneName returns the zone of a time from the election file, as a manifest writes it.
func zoneName(t time.Time) string {
	if name := t.Location().String(); name == "UTC" || strings.Contains(name, "/") {
		return name
	}
	return t.Format("-07:00")
}

// inPlace finds the one moment at which the clocks of a place show what wall does.
func inPlace(wall time.Time, place *time.Location) (found time.Time, err error) {
	const day = 24 * time.Hour
	for _, near := range []time.Time{wall.Add(-day), wall.Add(day)} {
		_, offset := near.In(place).Zone()
		t := wall.Add(-time.Duration(offset) * time.Second).In(place)
		if t.Format(wallLayout) != wall.Format(wallLayout) {
			continue
		}
		if !found.IsZero() && !found.Equal(t) {
			return time.Time{}, fmt.Errorf("%s comes twice in %s, as the clocks go back: give the offset, %s or %s",
				wall.Format(wallLayout), place, found.Format("-07:00"), t.Format("-07:00"))
		}
		found = t
	}
	if found.IsZero() {
		return found, fmt.Errorf("%s never comes in %s, as the clocks go forward: choose another hour", wall.Format(wallLayout), place)
	}
	return found, nil
}

// FormatTime gives a moment in UTC and in the zone local.
func FormatTime(seconds int64, local *time.Location) string {
	t, layout := time.Unix(seconds, 0), "Mon 2 Jan 2006 15:04"
	if seconds%60 != 0 {
		layout += ":05"
	}
	text := t.UTC().Format(layout + " UTC")
	if _, offset := t.In(local).Zone(); offset != 0 {
		return text + t.In(local).Format(", which is "+layout+" local time (UTC-07:00)")
	}
	return text + ", which is local time too"
}

// formatLength gives a length of time in words.
func formatLength(seconds int64) string {
	var parts []string
	for _, unit := range []struct {
		name string
		size int64
	}{{"day", 86400}, {"hour", 3600}, {"minute", 60}, {"second", 1}} {
		if n := seconds / unit.size; n > 0 || unit.size == 1 && parts == nil {
			parts = append(parts, count.Plural(int(n), unit.name))
			seconds = seconds % unit.size
		}
	}
	return strings.Join(parts, " ")
}
