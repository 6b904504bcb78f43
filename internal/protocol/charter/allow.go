package charter

import (
	"slices"
	"time"

	"hustings/internal/protocol/election"
)

// Slack is how far a call's time may be from a group's clock, and how late the officer may be in approving the roll, in seconds.
const Slack = 5 * 60

// Circumstances is all that a decision rests on beside the call.
type Circumstances struct {
	// Now is the group's clock, in seconds since 1970.
	Now int64
	// Rules and Page are those of the record and the voting page that the group's release makes.
	Rules   election.Rules
	Page    election.Hash
	Revoked []election.PublicKey
	// Earlier holds the other calls that the group has taken, under any charter. UnderWay counts those that have not ended.
	Earlier  []*Called
	UnderWay int
}

// Allow decides whether a group may accept a call. Its error is a *Refusal.
func (c *Called) Allow(at Circumstances) error {
	e, office, called := c.Election, c.Office, c.Call.Time
	sameYear := 0
	for _, earlier := range at.Earlier {
		if earlier.Name == c.Name {
			return refuse("H4", "another call has the number %d in the office %s", c.Call.Serial, office.ID)
		}
		if earlier.Charter.ID == c.Charter.ID && earlier.Office.ID == office.ID && yearOf(earlier.Call.Time) == yearOf(called) {
			sameYear++
		}
	}
	switch {
	case slices.Contains(at.Revoked, e.Officer.SigningKey) || slices.Contains(at.Revoked, c.Charter.Secretary.SigningKey):
		return refuse("H5", "this group has revoked the officer, or the secretary who appointed them")
	case called < at.Now-Slack || called > at.Now+Slack:
		return refuse("H6", "the call's time is more than %v from this group's clock: check the clocks, and call again", span(Slack))
	case office.LeastNoticeSeconds > 0 && e.Opens < called+office.LeastNoticeSeconds:
		return refuse("H7", "the office's least_notice is %v, and the poll would open sooner than that", span(office.LeastNoticeSeconds))
	case e.Closes <= called || e.Closes-max(e.Opens, called) < c.shortestPoll():
		return refuse("H8", "the office's shortest_poll is %v, and the poll would be open for less", span(office.ShortestPollSeconds))
	case e.ClosesByHand && office.ShortestPollSeconds > 0:
		return refuse("H8", "closes_by_hand could end the poll before the office's shortest_poll of %v", span(office.ShortestPollSeconds))
	case sameYear >= office.CallsAYear:
		return refuse("H9", "the office has made the %d calls that its calls_a_year allows in %d", office.CallsAYear, yearOf(called))
	case at.UnderWay >= c.Charter.MaxElections:
		return refuse("H9", "%d elections are under way, which is all that max_elections allows", at.UnderWay)
	case len(e.ClassList) > 0 && !office.Classes:
		return refuse("H10", "the office may not divide its electorate into classes")
	case e.IsMeeting() && !office.Meetings:
		return refuse("H10", "the office may not hold meetings")
	case unsupported(&e.Manifest) != "":
		return refuse("H10", "an election under a charter cannot have %s", unsupported(&e.Manifest))
	case e.Page != at.Page || *e.Rules() != at.Rules:
		return refuse("H11", "the call names another voting page or version of the record than this group's release has: the officer and all groups need one release")
	}
	return nil
}

// unsupported names a setting that needs a person or a server that a charter does not provide.
func unsupported(m *election.Manifest) string {
	switch {
	case m.TakesPaper():
		return "paper ballots"
	case m.HeldUntil != 0:
		return "a held result"
	case len(m.CodePages) > 0:
		return "sign-in or a form for lost codes"
	case len(m.Reminders) > 0:
		return "scheduled reminders"
	case len(m.PageAddresses) > 0:
		return "page_addresses"
	}
	return ""
}

// Lapses returns the time at which the groups give the call up unless its roll is approved, so that a late approval cannot shorten the poll.
func (c *Called) Lapses() int64 { return c.Election.Closes - c.shortestPoll() + Slack }

func (c *Called) shortestPoll() int64 {
	if c.Election.IsMeeting() {
		return 0
	}
	return c.Office.ShortestPollSeconds
}

func yearOf(seconds int64) int { return time.Unix(seconds, 0).UTC().Year() }

func span(seconds int64) time.Duration { return time.Duration(seconds) * time.Second }
