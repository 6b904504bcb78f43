package overload

import (
	"cmp"
	"context"
	"errors"
	"net"
	"time"

	"golang.org/x/time/rate"

	"hustings/internal/transport/hedge"
	"hustings/internal/util/wait"
)

// A crowd that a node cannot take is left to the kernel, which ignores it. Refusing a connection costs far more than
// that, and brings its device back sooner. See journal/voting/waiting-room.md.

const (
	// A crowd stands once the gate has been full for standTime, with no break longer than breakTime.
	standTime, breakTime = 400 * time.Millisecond, 200 * time.Millisecond
	// It has gone once neither the gate nor the kernel's queue has been full for calmTime. If a mere break
	// counted, thousands would pour into the queue, and stand there until long after their devices had given up.
	calmTime = 3 * time.Second
	// Until then the kernel holds only what the node accepts in backlogTime, since those in a longer queue would ask another node before their turn.
	backlogTime = hedge.LeastHedge
	// That is at least shortBacklog. At other times it holds as many as it may, so that a burst loses none.
	shortBacklog, longBacklog = 16, 1<<16 - 1
	// Of a standing crowd, a node accepts spareAccepts times as many as its role wants, since some will have left, and leastAccepts a second more.
	spareAccepts, leastAccepts = 1.25, 50
)

// A gatedListener accepts a connection only when there is a place for it at the gate.
type gatedListener struct {
	net.Listener
	gate *gate
	// fullUntil is when the gate, or a shortened queue, was last full.
	fullUntil time.Time
	// accepted counts the connections since the moment counted.
	accepted int
	counted  time.Time
	// backlog is the length of the kernel's queue while a crowd stands, and otherwise 0.
	backlog int
	// accepts is how many more of a standing crowd may be accepted.
	accepts allowance
}

// A backlogger is a listener whose queue in the kernel can be seen, and given another length.
type backlogger interface {
	setBacklog(length int) error
	backlogIsFull() (bool, error)
}

func (l *gatedListener) Accept() (net.Conn, error) {
	if err := l.awaitPlace(); err != nil {
		return nil, err
	}
	conn, err := l.Listener.Accept()
	if socket, ok := conn.(socket); ok {
		conn = &gatedConn{socket: socket, gate: l.gate}
	}
	return conn, err
}

// awaitPlace needs no way to be stopped, since a gate's lines always move.
func (l *gatedListener) awaitPlace() error {
	backlog := l.backlog
	calm := time.Since(l.fullUntil)
	if calm > calmTime || calm > breakTime && backlog == 0 {
		backlog = 0
		l.countAfresh()
	}
	for l.gate.isFull() || backlog > 0 && !l.wantsMore() {
		time.Sleep(gateTick)
		l.fullUntil = time.Now()
	}
	l.accepts.spend()
	l.accepted++
	passed := time.Since(l.counted)
	if passed > standTime {
		backlog = max(int(time.Duration(l.accepted)*backlogTime/passed), shortBacklog)
		l.countAfresh()
	}
	return l.holdBack(backlog)
}

// wantsMore holds the accepting to the role's rate. The gate alone would not, since a connection takes
// no place there until its client speaks: while clients are slow to do so, the whole crowd would come in.
func (l *gatedListener) wantsMore() bool {
	return l.gate.wanted == nil || l.accepts.due(spareAccepts*l.gate.wanted()+leastAccepts) > 0
}

func (l *gatedListener) countAfresh() {
	l.counted = time.Now()
	l.accepted = 0
}

// holdBack sets the kernel's queue, and tells the gate if that may be keeping anyone out.
func (l *gatedListener) holdBack(backlog int) (err error) {
	kernel, known := l.Listener.(backlogger)
	keptOut := backlog > 0
	if known && keptOut {
		keptOut, err = kernel.backlogIsFull()
	}
	if keptOut {
		l.gate.noteRefusal()
		l.fullUntil = time.Now()
	}
	if known && backlog != l.backlog {
		err = errors.Join(err, kernel.setBacklog(cmp.Or(backlog, longBacklog)))
	}
	l.backlog = backlog
	return err
}

const (
	// A caller that gets no connection for insistAfter tries insistRate more times a second, each for insistFor.
	insistAfter, insistFor = 500 * time.Millisecond, time.Second
	insistRate             = 50
)

// A DialFunc is the DialContext of a net.Dialer.
type DialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// Insistent returns a dial that gets through a crowd, for a node or operator that needs another node's public listener.
// The kernel there ignores most tries, and would be asked again only after seconds. All of its calls share one rate.
func Insistent(dial DialFunc) DialFunc {
	pace := rate.NewLimiter(insistRate, 1)
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		ctx, end := context.WithCancelCause(ctx)
		defer end(nil)
		connected := make(chan net.Conn)
		try := func(life context.Context) error {
			conn, err := dial(life, network, address)
			if err != nil {
				return err
			}
			select {
			case connected <- conn:
				return nil
			case <-ctx.Done():
				return conn.Close()
			}
		}
		go func() {
			if err := try(ctx); err != nil {
				end(err)
			}
		}()
		go func() {
			wait.Sleep(ctx, insistAfter)
			for pace.Wait(ctx) == nil {
				go func() {
					life, cancel := context.WithTimeout(ctx, insistFor)
					defer cancel()
					_ = try(life) // The first try gives the reason for a failure.
				}()
			}
		}()
		select {
		case conn := <-connected:
			return conn, nil
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}
