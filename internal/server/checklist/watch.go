package checklist

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
)

// These limits are those of packaging/prometheus/alerts.yml.
const (
	countPatience      = 15 * time.Minute
	certificateWarning = 7 * 24 * time.Hour
	// papersWarning is how long before their deadline missing paper ballots become a trouble.
	papersWarning = 7 * 24 * time.Hour
	// A disk will fill if it has less than minFree left, or would be full within diskHorizon at its pace over diskWindow.
	minFree                 = 0.05
	diskWindow, diskHorizon = time.Hour, 6 * time.Hour
)

// A Look is what a Watch is shown at one time.
type Look struct {
	Report
	// Free and Size are those of this machine's disk, in bytes.
	Free, Size float64
}

// isDelayCapped reports an outage that puts off the close only for a time, in which the officer must extend the poll.
func (look Look) isDelayCapped() bool {
	isCapped := func(part string) bool { return part == "sign-in" || part == "hosts" || part == "test-votes" }
	return look.Status != nil && slices.ContainsFunc(look.Status.Outage, isCapped)
}

// A Watch notices the troubles for which someone should be woken.
type Watch struct {
	Alerter

	phase election.Phase
	// count sums up how far the count had come at the time counted.
	count   string
	counted time.Time
	disk    []Look
}

// Alerts returns what is due to be told.
func (w *Watch) Alerts(look Look) []Alert {
	due := w.Due(look.At, w.troubles(look), func(name string) bool {
		return w.phase == election.Final || name == "extended" || name == "cannot-vote" && look.isDelayCapped()
	})
	for i, alert := range due {
		// The close mends no issuer or intake node.
		isOfVoting := strings.Contains(alert.Name, " issuer:") || strings.Contains(alert.Name, " intake:")
		if !alert.Began && isOfVoting && w.phase >= election.Mixing {
			due[i].Message = "The poll has closed, so this node is no longer watched. It may not have recovered." + strings.TrimPrefix(alert.Message, troubleIsOver)
		}
	}
	return due
}

// troubles returns a message for each trouble that there is, by its name.
func (w *Watch) troubles(look Look) map[string]string {
	found := map[string]string{}
	if look.Status == nil || look.List == nil {
		// Nothing new is known of the other troubles.
		maps.Copy(found, w.told)
		delete(found, "disk")
		found[w.heldUp()] = fmt.Sprintf("The board does not answer: %v", look.Err)
	} else {
		w.phase = look.Status.Phase
		if w.phase >= election.Mixing {
			delete(w.told, "few-voters") // The close does not mend it, so its end is not told.
		}
		if w.phase > election.Voting {
			delete(w.told, "extended")
		}
		if w.phase < election.Final {
			w.noteElection(found, look)
		}
	}
	if w.willFill(look) && w.phase < election.Final {
		found["disk"] = fmt.Sprintf("This machine's disk will fill: %.1f GB of %.1f are left.", look.Free/1e9, look.Size/1e9)
	}
	return found
}

// heldUp names the trouble of an election that cannot go on.
func (w *Watch) heldUp() string {
	if w.phase >= election.Mixing {
		return "count-stopped"
	}
	return "cannot-vote"
}

func (w *Watch) noteElection(found map[string]string, look Look) {
	s := look.Status
	waiting := s.Waiting
	for _, owed := range s.WaitingFor {
		waiting += fmt.Sprintf(" %s.", owed)
	}
	if s.Outage != nil || !s.Joined || s.Phase < election.Voting && look.At.Unix() > s.Opens {
		found[w.heldUp()] = "The election is held up. " + waiting
	}
	if s.Phase == election.Voting && (s.Postponements != nil || s.Deadline != 0 && s.Schedule.Closing > s.Deadline) {
		found["extended"] = "A break in voting has moved the closing time. " + s.Waiting
	}
	if s.PapersBy != 0 && time.Unix(s.PapersBy, 0).Sub(look.At) < papersWarning {
		found["papers-due"] = "The time for the paper ballots is running out. " + waiting
	}
	// Every box is thin at first. Halfway through the poll there is still time to remind members, or to extend it.
	if warnings := election.ThinWarnings(s.ThinBoxes); warnings != nil && look.At.Unix() >= (s.Opens+s.Deadline)/2 {
		found["few-voters"] = strings.Join(warnings, " ")
	}
	count := fmt.Sprint(s.Phase, s.Size, s.CountRests)
	for _, m := range s.Mixers {
		count += fmt.Sprint(m.Stage, m.Progress)
	}
	if count != w.count {
		w.count = count
		w.counted = look.At
	} else if s.Phase == election.Mixing && !s.CountRests && look.At.Sub(w.counted) >= countPatience {
		found["count-stopped"] = "The count has stopped. " + waiting
	}
	for _, row := range look.List.Rows {
		who := fmt.Sprintf("%s (%s)", row.Party, row.Name)
		if row.Address == BadCertificate || row.Address == Expiring && time.Unix(row.Expires, 0).Sub(look.At) < certificateWarning {
			found["certificate "+row.Party.String()] = fmt.Sprintf("%s: %s. %s", who, answerTexts[row.Address], row.Problem)
		}
		if row.IsDown() && row.Address != BadCertificate {
			found["down "+row.Party.String()] = fmt.Sprintf("%s is down: %s", who, cmp.Or(row.Problem, "it does not answer"))
		} else if row.Unwell {
			found["down "+row.Party.String()] = fmt.Sprintf("%s runs, but cannot work: %s", who, cmp.Or(row.Problem, "its log says why"))
		}
		if row.lacksAFront() {
			found["fronts "+row.Party.String()] = frontLine(row)
		}
	}
	for _, h := range look.List.Hosts {
		// A host that some replicas cannot reach for a while is no reason to wake anyone, since its members have spare links.
		if h.Caught != 0 {
			found["page "+strings.Join(strings.Fields(record.Printable(h.Address)), "")] = hostLines([]Host{h})
		}
	}
	for _, page := range look.CodePages {
		if page.Err != nil {
			found["codes "+page.Address] = fmt.Sprintf("Members cannot get their code at %s, so %v", page.Address, page.Err)
		}
	}
}

func (w *Watch) willFill(look Look) bool {
	w.disk = append(slices.DeleteFunc(w.disk, func(old Look) bool { return look.At.Sub(old.At) > diskWindow }), Look{Report: Report{At: look.At}, Free: look.Free})
	span, used := look.At.Sub(w.disk[0].At), w.disk[0].Free-look.Free
	return look.Free < minFree*look.Size || span >= diskWindow/6 && used*diskHorizon.Seconds() > look.Free*span.Seconds()
}
