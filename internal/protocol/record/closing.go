package record

// Closing says when the poll really stopped taking claims, and then ballots, in seconds since 1970. The
// log holds no times, so this is the word of replicas. A time is 0 if they have not seen it pass.
type Closing struct {
	LastCallAt int64 `json:"last_call_at,omitempty"`
	ClosedAt   int64 `json:"closed_at,omitempty"`
}
