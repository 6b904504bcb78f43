package host

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync"
	"time"

	"hustings/internal/util/wait"
)

// Spec says how to run a node.
type Spec struct {
	// Command is the program and its arguments.
	Command []string
	// Dir, if set, is its working folder. The program then runs processes of its own, which every fault hits with it.
	Dir string
	// Data is the folder that a wipe or a rollback replaces.
	Data string
	// Log is the file that takes the output of every run.
	Log string
	// Converse, if set, is given each line that the node writes to its standard
	// output, and returns the line to write to its standard input.
	Converse func(line string) string
	// Crashed is told when the node ends by itself. It is then started again,
	// but no more than maxCrashes times.
	Crashed func(error)
	// Failed is told when the node is down for good.
	Failed func(error)
}

const (
	maxCrashes = 3
	crashDelay = 500 * time.Millisecond
)

// Node is a program that runs except while a fault holds it.
type Node struct {
	spec Spec

	mu           sync.Mutex
	process      *Process // nil while the node is down
	down, paused int      // the faults in force
	crashes      int
	stopped      bool
	usage        Usage
}

// StartNode starts a node.
func StartNode(spec Spec) (*Node, error) {
	n := &Node{spec: spec}
	n.mu.Lock()
	defer n.mu.Unlock()
	return n, n.start()
}

func (n *Node) start() error {
	log, err := os.OpenFile(n.spec.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(n.spec.Command[0], n.spec.Command[1:]...)
	cmd.Dir = n.spec.Dir
	cmd.Stdout = log
	cmd.Stderr = log
	if n.spec.Converse != nil {
		if err := n.connect(cmd); err != nil {
			return err
		}
	}
	p, err := Start(cmd, n.spec.Data)
	if err != nil {
		return err
	}
	n.process = p
	go n.watch(p)
	if n.paused > 0 {
		return errors.Join(suspend(cmd.Process), n.tellFamily(suspend))
	}
	return nil
}

// tellFamily does to a node's own processes, if it runs any, what is done to it.
func (n *Node) tellFamily(do func(signaller) error) error {
	if n.spec.Dir == "" || n.process == nil {
		return nil
	}
	return ignoreEnded(do(family(n.process.cmd.Process.Pid)))
}

// A signaller is a process or a family.
type signaller interface{ Signal(os.Signal) error }

func (n *Node) connect(cmd *exec.Cmd) error {
	cmd.Stdout = nil
	said, err := cmd.StdoutPipe()
	if err != nil {
		return err
	}
	answers, err := cmd.StdinPipe()
	if err != nil {
		return err
	}
	go func() {
		for lines := bufio.NewScanner(said); lines.Scan(); {
			if _, err := io.WriteString(answers, n.spec.Converse(lines.Text())+"\n"); err != nil {
				return
			}
		}
	}()
	return nil
}

func (n *Node) watch(p *Process) {
	_, err := p.Wait()
	n.mu.Lock()
	unasked := n.process == p
	if unasked {
		n.crashes++
	}
	hopeless := n.crashes > maxCrashes
	n.mu.Unlock()
	if !unasked {
		return
	}
	restart := n.Kill()
	n.spec.Crashed(fmt.Errorf("ended by itself (%w): %s", cmp.Or(err, errors.New("exit status 0")), LastWords(n.spec.Log)))
	if hopeless {
		n.spec.Failed(errors.New("keeps ending by itself"))
		return
	}
	time.AfterFunc(crashDelay, restart)
}

// end ends the process, if there is one, and books its cost.
func (n *Node) end(how func(*Process)) {
	if n.process == nil {
		return
	}
	how(n.process)
	usage, _ := n.process.Wait() // It was ended on purpose.
	// The process may have written since its last sample, and a fault may now delete its folder.
	usage.PeakDiskMiB = max(usage.PeakDiskMiB, mebibytes(folderSize(n.spec.Data)))
	n.usage.add(usage)
	n.process = nil
}

// Kill kills the node, and keeps it down until restart is called.
func (n *Node) Kill() (restart func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.down++
	_ = n.tellFamily(func(s signaller) error { return s.Signal(os.Kill) }) // Otherwise they end with their standard input.
	n.end((*Process).Kill)
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.down--
		if n.down > 0 || n.stopped {
			return
		}
		if err := n.start(); err != nil {
			n.spec.Failed(fmt.Errorf("restart: %w", err))
		}
	}
}

// Replace kills the node as Kill does, and puts a copy of the folder from in
// place of its data. An empty name leaves an empty folder.
func (n *Node) Replace(from string) (restart func(), err error) {
	restart = n.Kill()
	n.mu.Lock()
	defer n.mu.Unlock()
	if err := os.RemoveAll(n.spec.Data); err != nil {
		return restart, err
	}
	return restart, CopyFolder(n.spec.Data, from)
}

// Pause stops the node where it is, until resume is called.
func (n *Node) Pause() (goOn func(), err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.paused++
	if n.process != nil {
		if err = suspend(n.process.cmd.Process); err == nil {
			awaitStop(n.process.cmd.Process)
			err = n.tellFamily(suspend)
		}
	}
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.paused--
		if n.paused == 0 && n.process != nil {
			_ = errors.Join(n.tellFamily(resume), resume(n.process.cmd.Process)) // If it has ended, watch reports that.
		}
	}, ignoreEnded(err)
}

// slowPeriod is the time in which a slowed node runs once and rests once.
const slowPeriod = 40 * time.Millisecond

// Slow lets the node run for only a share of the time, until ctx ends.
func (n *Node) Slow(ctx context.Context, share float64) error {
	running := time.Duration(share * float64(slowPeriod))
	for share < 1 && wait.Sleep(ctx, running) {
		goOn, err := n.Pause()
		wait.Sleep(ctx, slowPeriod-running)
		goOn()
		if err != nil {
			return err
		}
	}
	return nil
}

func ignoreEnded(err error) error {
	if errors.Is(err, os.ErrProcessDone) {
		return nil
	}
	return err
}

// CPUSeconds is what all the node's runs have used so far.
func (n *Node) CPUSeconds() float64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process == nil {
		return n.usage.CPUSeconds
	}
	return n.usage.CPUSeconds + n.process.CPUSeconds()
}

// MemoryMiB is what the node and its own processes hold now.
func (n *Node) MemoryMiB() float64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process == nil {
		return 0
	}
	return mebibytes(familyMemory(n.process.cmd.Process.Pid))
}

// Stop ends the node for good, and returns what all its runs cost.
func (n *Node) Stop() Usage {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.stopped = true
	_ = n.tellFamily(resume) // A process that cannot be resumed was not paused.
	n.end((*Process).Stop)
	n.usage.DiskMiB = mebibytes(folderSize(n.spec.Data))
	n.usage.PeakDiskMiB = max(n.usage.PeakDiskMiB, n.usage.DiskMiB)
	return n.usage
}
