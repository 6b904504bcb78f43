package core

import "errors"

// Limits on what replicas accept from the application and from one another.
const (
	MaxReplicas   = 255
	MaxBatch      = 8 << 20
	MaxDescriptor = 64 << 10
)

// Errors of a proposal. After either, the batch may be proposed again.
var (
	ErrNoLeader = errors.New("the board has no leader at the moment")
	ErrBusy     = errors.New("the board's leader cannot take more at the moment")
)

// Errors that stop a replica, because going on would fork the log.
var (
	ErrDiverged = errors.New("this replica has applied entries that the others went on without; " +
		"set its data folder aside and start it with an empty one")
	ErrLost = errors.New("committed entries are missing from every replica; restore a data folder that holds them")
)

// A Position names one entry of the replicated log, and with it all the
// entries before. The zero Position is the start of the log.
type Position struct {
	Index uint64
	Term  uint64
}

// after reports whether a log that ends at p is more recent than one that ends at q.
func (p Position) after(q Position) bool {
	return p.Term > q.Term || p.Term == q.Term && p.Index > q.Index
}

// A Batch is a committed proposal. Indexes rise, with gaps where the log holds
// entries of its own. Data is shared with the log and must not be changed.
type Batch struct {
	Position
	Data []byte
}

// A Snapshot describes the application's state after the batch at Position.
// The zero Snapshot is the state before any batch.
type Snapshot struct {
	Position
	// Descriptor is all that another replica's application needs in order to
	// fetch and check that state. It has at most MaxDescriptor bytes.
	Descriptor []byte
}

// A Phase says how far a replica has come since it started.
type Phase uint8

// The phases, in order. A replica returns to Waiting when too few are left to commit.
const (
	// Waiting: the replica does not yet know what its disk may be missing.
	Waiting Phase = iota
	// CatchingUp: it knows, and is fetching or applying it.
	CatchingUp
	// Joined: it has handed the application every batch that was committed
	// before it began to wait. Only now may the application sign or answer.
	Joined
)

func (p Phase) String() string {
	return [...]string{"waiting", "catching up", "joined"}[p]
}

// Status is a replica's view of the cluster.
type Status struct {
	Phase Phase
	// Leader is the leader's number, or 0 if none is known.
	Leader int
	Term   uint64
	// Restoring is true while the application fetches a snapshot's state.
	Restoring bool
	// WaitingFor lists the replicas whose absence keeps this one without a
	// leader. It is empty while there is one.
	WaitingFor []int
}
