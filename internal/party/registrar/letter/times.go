package letter

import (
	"fmt"
	"strings"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/util/zone"
)

// calendars has, for each language with built-in phrases, the layout of a time and the names of the months.
// A month is named because countries that share a language put its number in different places.
var calendars = map[string]struct{ layout, months string }{
	"en": {"Monday 2 * 2006 at 15:04", "January February March April May June July August September October November December"},
	"es": {"2 de * de 2006 a las 15:04", "enero febrero marzo abril mayo junio julio agosto septiembre octubre noviembre diciembre"},
	"ar": {"2 * 2006 الساعة 15:04", "يناير فبراير مارس أبريل مايو يونيو يوليو أغسطس سبتمبر أكتوبر نوفمبر ديسمبر"},
	"fr": {"2 * 2006 à 15:04", "janvier février mars avril mai juin juillet août septembre octobre novembre décembre"},
	"de": {"2. * 2006 um 15:04", "Januar Februar März April Mai Juni Juli August September Oktober November Dezember"},
	"pt": {"2 de * de 2006 às 15:04", "janeiro fevereiro março abril maio junho julho agosto setembro outubro novembro dezembro"},
}

// FormatTime gives a time in the election's own zone, and names the zone.
func FormatTime(e *election.Election, seconds int64, tag string) string {
	t := time.Unix(seconds, 0).In(zone.Location(e.TimeZone))
	return localTime(t, tag) + " " + zoneName(t)
}

// localTime gives digits alone in a language that has no calendar.
func localTime(t time.Time, tag string) string {
	base, _, _ := strings.Cut(tag, "-")
	calendar, known := calendars[base]
	if !known {
		return t.Format("2006-01-02 15:04")
	}
	month := strings.Fields(calendar.months)[t.Month()-1]
	return strings.Replace(t.Format(calendar.layout), "*", month, 1)
}

func zoneName(t time.Time) string {
	place := t.Location().String()
	switch {
	case place == "UTC":
		return place
	case strings.Contains(place, "/"):
		return fmt.Sprintf("(%s, %s)", strings.ReplaceAll(place, "_", " "), t.Format("UTC-07:00"))
	}
	return t.Format("(UTC-07:00)")
}
