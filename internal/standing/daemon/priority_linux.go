package daemon

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"syscall"
)

// lowerPriority does so for each of a process's threads, from which later ones inherit it.
func lowerPriority(pid, niceness int) error {
	threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	for _, thread := range threads {
		id, failure := strconv.Atoi(thread.Name())
		if failure == nil {
			failure = syscall.Setpriority(syscall.PRIO_PROCESS, id, niceness)
		}
		err = errors.Join(err, failure)
	}
	return err
}
