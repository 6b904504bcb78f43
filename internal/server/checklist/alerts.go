package checklist

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

// An Alert is the beginning or the end of a trouble.
type Alert struct {
	// Name is cannot-vote, count-stopped, few-voters, extended, papers-due or disk, or else down, fronts or certificate with a party, as in "down mixer:3",
	// or page or codes with an address.
	Name    string
	Began   bool
	Message string
}

// An Alerter debounces troubles. With an After of 30 seconds, a node that restarts in 10 gives no alert,
// and one that is down for an hour gives two: 30 seconds after it stopped, and 30 seconds after it came back.
type Alerter struct {
	// After is how long a trouble must have lasted, or have been over, before it is told.
	After time.Duration

	// told holds the message of each trouble that has been told to have begun.
	told map[string]string
	// differs says since when a trouble has been otherwise than was told.
	differs map[string]time.Time
}

// Due takes the message of each trouble that there is at a time, by its name, and returns what is to be told. A trouble
// for which isUrgent is true does not wait for After. Each alert is returned again until it is passed to Told.
func (a *Alerter) Due(at time.Time, now map[string]string, isUrgent func(name string) bool) (due []Alert) {
	if a.told == nil {
		a.told = map[string]string{}
		a.differs = map[string]time.Time{}
	}
	all := maps.Clone(a.told)
	maps.Copy(all, now)
	isAsTold := func(name string) bool { return (now[name] == "") == (a.told[name] == "") }
	maps.DeleteFunc(a.differs, func(name string, _ time.Time) bool { return isAsTold(name) })
	for _, name := range slices.Sorted(maps.Keys(all)) {
		if isAsTold(name) {
			continue
		}
		if a.differs[name].IsZero() {
			a.differs[name] = at
		}
		if at.Sub(a.differs[name]) >= a.After || isUrgent(name) {
			message := fmt.Sprintf("%.1000s", oneLine(all[name]))
			if now[name] == "" {
				message = troubleIsOver + " Its alert had said: " + message
			}
			due = append(due, Alert{name, now[name] != "", message})
		}
	}
	return due
}

const troubleIsOver = "This trouble is over."

// Told notes that an alert has been delivered.
func (a *Alerter) Told(alert Alert) {
	delete(a.differs, alert.Name)
	a.told[alert.Name] = alert.Message
	if !alert.Began {
		delete(a.told, alert.Name)
	}
}
