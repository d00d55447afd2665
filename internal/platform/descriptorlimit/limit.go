// Package descriptorlimit divides the process's file descriptors, so that no client or stranger can take those that
// storage and peers need.
package descriptorlimit

import (
	"fmt"
	"math"
	"syscall"
)

const (
	minLimit = 1024
	// descriptorsPerPeer covers the lanes that a peer usually keeps open.
	descriptorsPerPeer = 2
)

// Limit is the number of files that a process may have open.
type Limit int

// GetLimit returns the limit of this process, which the Go runtime has raised to the hard limit.
func GetLimit() Limit {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for an invalid argument.
	return Limit(min(limit.Cur, math.MaxInt32))
}

// CheckMinimum returns an error if the shares of l would leave the logs of a node too few descriptors.
func (l Limit) CheckMinimum() error {
	if l < minLimit {
		return fmt.Errorf("the limit of %d open files is below the minimum %d; raise LimitNOFILE or ulimit -n", l, minLimit)
	}
	return nil
}

// GetAPIShare returns the number of API connections. They share half of l with the peers' connections.
func (l Limit) GetAPIShare(peerCount int) int {
	return max(int(l)/2-descriptorsPerPeer*peerCount, int(l)/16)
}

// GetHandshakeShare returns the number of unauthenticated connections to the peer port, in each of its two stages.
func (l Limit) GetHandshakeShare() int { return int(l) / 16 }

// GetDatabaseShare returns the number of open files of each of a node's three databases.
func (l Limit) GetDatabaseShare() int { return int(l) / 16 }
