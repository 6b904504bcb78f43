// Package host runs nodes as real processes on this machine, and breaks them.
// It knows nothing of what the processes do, and needs no root.
//
//  1. No process outlives its supervisor, even one that is killed (on Linux).
//  2. A reserved port stays this supervisor's while its node is down (on Linux).
//  3. Faults on one node may overlap: it is down, paused or cut off for as long
//     as any fault says so.
package host
