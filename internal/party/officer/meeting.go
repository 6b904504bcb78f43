package officer

import (
	"fmt"
	"io"

	"hustings/internal/protocol/election"
)

// makeMeeting turns the draft into a meeting's, and refuses the settings for which a meeting has no use.
func (d *Draft) makeMeeting() {
	d.Manifest.Meeting, d.Manifest.GraceSeconds = new(election.MeetingTerms), 0
	for _, setting := range []string{"contest/0", "constituencies"} {
		if d.doc.lines[setting] != 0 {
			d.doc.failf(setting, "a meeting's file has no contests, since the chair puts each vote: remove this")
		}
	}
	for _, setting := range []string{"closes_by_hand", "grace", "max_delay", "end_by", "hold_result_until", "paper", "reminders"} {
		if d.doc.lines[setting] != 0 {
			d.doc.failf(setting, "a meeting cannot have %s: remove this", setting)
		}
	}
	if len(d.Manifest.ClassList) > election.MaxMeetingClasses {
		d.doc.failf("class/0", "a meeting has at most %d classes", election.MaxMeetingClasses)
	}
}

func (p Preview) writeMeeting(out io.Writer) {
	fmt.Fprintf(out, "Begins  %s\nEnds    %s\n", FormatTime(p.Manifest.Opens, p.Zone), FormatTime(p.Manifest.Closes, p.Zone))
	fmt.Fprintln(out, "This is a MEETING. The chair words each vote, and opens and closes it at any moment, with no grace period.\nIt lasts until the chair adjourns it.")
	if p.Manifest.Meeting.Omission {
		fmt.Fprintln(out, "The chair may leave out one mixer, so SECRECY NEEDS TWO HONEST MIXERS.")
	}
}

// ParseRound reads the contests of one round of a meeting, from a text that has only an election file's [[contest]] tables.
func ParseRound(name string, text []byte, meeting *election.Manifest) ([]election.Contest, error) {
	var f struct {
		Contests []draftContest `toml:"contest"`
	}
	doc, err := decodeDocument(name, text, draftVersion, &f)
	if err != nil {
		return nil, err
	}
	d := newDraft(doc)
	d.Manifest = *meeting
	d.Manifest.Meeting, d.Manifest.Round = nil, new(election.RoundTerms)
	for i, class := range meeting.ClassList {
		d.classes[class.ID] = i
	}
	d.addContests(f.Contests)
	return d.Manifest.Contests, doc.err()
}
