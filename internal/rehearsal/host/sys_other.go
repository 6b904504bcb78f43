//go:build !linux

package host

import (
	"io"
	"net"
	"os"
	"syscall"
	"time"
)

func childAttributes() *syscall.SysProcAttr { return nil }

// Memory is measured on Linux only.
func peakMemory(int) int64   { return 0 }
func familyMemory(int) int64 { return 0 }

// liveCPU is measured on Linux only.
func liveCPU(int) time.Duration { return 0 }

// awaitStop gives a stop signal time to arrive.
func awaitStop(*os.Process) { time.Sleep(20 * time.Millisecond) }

// Reserve picks a free loopback port. This system cannot hold it for another
// process, so a third could take it first.
func Reserve() (int, io.Closer, error) { return ReservePort(0) }

// ReservePort is Reserve for a port that was used before.
func ReservePort(port int) (int, io.Closer, error) {
	l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port})
	if err != nil {
		return 0, nil, err
	}
	return l.Addr().(*net.TCPAddr).Port, io.NopCloser(nil), l.Close()
}

func deletedFiles(int) int64 { return 0 }

// Traffic is measured on Linux only.
func socketsOf(int) []uint32 { return nil }

func receivedBySocket() (map[uint32]uint64, error) { return nil, nil }
