package hedge

import "time"

// The timeouts on a voter's path, from the device inwards. Each caller outwaits what it calls, so
// that work is never given up and sent again while it still goes on. TestTimeoutsAreInOrder holds them to that.
const (
	// SilenceTime is how long a device waits for a request on which nothing comes.
	SilenceTime = 12 * time.Second
	// HoldTime is the longest that a front holds a request in its waiting room.
	HoldTime = 8 * time.Second
	// PlaceTime is the longest that a claim or ballot waits for a place at a node that is behind.
	PlaceTime = 3 * time.Second
	// WorkTime is the longest that a front or an intake node works on one claim or ballot.
	WorkTime = 8 * time.Second
	// SubmitTime is how long such a node waits for one replica to answer a batch.
	SubmitTime = 5 * time.Second
	// OutcomeTime is how long that replica waits for the batch's outcomes.
	OutcomeTime = 4 * time.Second
	// AnswerTime is the longest that a node which is well keeps a member waiting.
	AnswerTime = 2 * time.Second
	// Heartbeat is the longest that a node holds another's request for news, when there is none.
	Heartbeat = 2 * time.Second
	// NewsTime is how long that other node waits for the answer, and goes on believing the last one.
	NewsTime = Heartbeat + AnswerTime
)
