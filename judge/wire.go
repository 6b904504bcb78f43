package main

// A wire delays a machine's packets, in user space, since not every kernel has netem.

import (
	"net"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

// lag[a][b] is the one-way delay, in nanoseconds, from the address that ends in a to that which ends in b.
var lag [256][256]atomic.Int64

func openTap(name string) *os.File {
	fd := must(syscall.Open("/dev/net/tun", syscall.O_RDWR|syscall.O_CLOEXEC|syscall.O_NONBLOCK, 0))
	var request struct {
		name  [16]byte
		flags uint16
		_     [22]byte
	}
	copy(request.name[:], name)
	request.flags = syscall.IFF_TAP | syscall.IFF_NO_PI
	if _, _, err := syscall.Syscall(syscall.SYS_IOCTL, uintptr(fd), syscall.TUNSETIFF, uintptr(unsafe.Pointer(&request))); err != 0 {
		panic(err)
	}
	return os.NewFile(uintptr(fd), name)
}

// wire joins a machine to the bridge through two taps.
func (c *cluster) wire(n *node) {
	outer, inner := openTap(n.name), openTap(n.name+"i")
	c.sh("", names("ip link set "+n.name+" up master lan txqueuelen 10000 mtu 9000")...)
	c.sh("", names("ip link set "+n.name+"i netns ./"+n.name+".net")...)
	c.on(n.name, names("ip link set "+n.name+"i name eth0 txqueuelen 10000 mtu 9000 address "+hardware(n.ip))...)
	go carry(outer, inner, false)
	go carry(inner, outer, true)
}

// carry keeps the order of each pair's packets. A packet is delayed once: as it enters a machine, or leaves for a voter.
func carry(from, to *os.File, leaving bool) {
	type packet struct {
		due  time.Time
		data []byte
	}
	lines := map[[2]byte]chan packet{}
	for buffer := make([]byte, 1<<16); ; {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		if n < 34 || buffer[12] != 8 || buffer[13] != 0 {
			continue
		}
		pair := [2]byte{buffer[29], buffer[33]}
		delay := lag[pair[0]][pair[1]].Load()
		if leaving && pair[1] != 1 && pair[1] < firstGenerator {
			delay = 0
		}
		if delay == 0 && lines[pair] == nil {
			_, _ = to.Write(buffer[:n])
			continue
		}
		if lines[pair] == nil {
			line := make(chan packet, 1<<14)
			lines[pair] = line
			go func() {
				for p := range line {
					time.Sleep(time.Until(p.due))
					_, _ = to.Write(p.data)
				}
			}()
		}
		select {
		case lines[pair] <- packet{time.Now().Add(time.Duration(delay)), append([]byte(nil), buffer[:n]...)}:
		default:
		}
	}
}

// delay sets the round trip between two sets of nodes, in seconds.
func (c *cluster) delay(roundTrip float64, some, others []string) {
	noteFault("distance") // It slows the close, and keeps no node from working.
	end := func(name string) byte { return net.ParseIP(c.nodes[name].ip)[15] }
	for _, a := range some {
		for _, b := range others {
			lag[end(a)][end(b)].Store(int64(roundTrip / 2 * 1e9))
			lag[end(b)][end(a)].Store(int64(roundTrip / 2 * 1e9))
		}
	}
}

// threeSites puts two sites a round trip of 40 ms apart, and a third 80 ms from both.
func (c *cluster) threeSites(first, second, far []string) {
	c.delay(0.04, first, second)
	c.delay(0.08, slices.Concat(first, second), far)
}
