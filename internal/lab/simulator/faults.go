package simulator

import (
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/lab/labnet"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// FaultKind selects what a Fault does to its members.
type FaultKind string

// The fault kinds.
const (
	// FaultPowerLoss stops the members, drops unsynced writes, and starts them at the fault's end.
	FaultPowerLoss FaultKind = "power-loss"
	// FaultEmptyDisk is a power loss after which the disk is empty.
	FaultEmptyDisk FaultKind = "empty-disk"
	// FaultRestore is a power loss after which the disk is a backup from BackupAt, without the vote log.
	FaultRestore FaultKind = "restore"
	// FaultOldDisk is FaultRestore with the old vote log. Its members count as Byzantine, because no
	// peer may be able to reveal the rollback.
	FaultOldDisk FaultKind = "old-disk"
	// FaultPause freezes the members' processes.
	FaultPause FaultKind = "pause"
	// FaultPartition cuts the links between the members and all others.
	FaultPartition FaultKind = "partition"
	// FaultBadNetwork loses, duplicates, delays and so reorders the members' messages.
	FaultBadNetwork FaultKind = "bad-network"
	// FaultDoubleDelay doubles all round trips, and the nodes' measurements of them.
	FaultDoubleDelay FaultKind = "double-delay"
	// FaultDegradation applies the delay, the bandwidth and the disk rate of Degradation.
	FaultDegradation FaultKind = "degradation"
	// FaultClockSkew steps the members' clocks by ClockOffset, and back at the fault's end.
	FaultClockSkew FaultKind = "clock-skew"
	// FaultEpochChange has every honest member vote for Change.
	FaultEpochChange FaultKind = "epoch-change"
)

// Fault is one scheduled disturbance. One that ends after the run is permanent.
type Fault struct {
	Kind         FaultKind
	At, Duration time.Duration
	Members      []protocol.MemberIndex

	// IsOneWay makes a partition drop only what the members send.
	IsOneWay bool
	// ReachablePeers keep their links to the members of a partition.
	ReachablePeers []protocol.MemberIndex
	// FlapPeriod, if set, heals a partition in every second period.
	FlapPeriod                    time.Duration
	LossPercent, DuplicatePercent int
	ExtraDelay                    time.Duration
	ClockOffset                   time.Duration
	BackupAt                      time.Duration
	Change                        *governance.Change
	Degradation                   labnet.Degradation
}

func (f *Fault) cutsLink(from, to protocol.MemberIndex, elapsed time.Duration) bool {
	if f.Kind != FaultPartition || (f.FlapPeriod > 0 && (elapsed-f.At)/f.FlapPeriod%2 == 1) {
		return false
	}
	if slices.Contains(f.ReachablePeers, from) || slices.Contains(f.ReachablePeers, to) {
		return false
	}
	isFromInside, isToInside := slices.Contains(f.Members, from), slices.Contains(f.Members, to)
	return isFromInside != isToInside && (isFromInside || !f.IsOneWay)
}

func (s *simulation) scheduleFault(fault *Fault) {
	backups := map[protocol.MemberIndex]disk{}
	if fault.Kind == FaultRestore || fault.Kind == FaultOldDisk {
		s.runAfter(fault.BackupAt, func() {
			for _, member := range fault.Members {
				backups[member] = s.nodes[member].disk.getBackup()
			}
		})
	}
	s.runAfter(fault.At, func() {
		s.writeTrace("start %+v", *fault)
		s.activeFaults = append(s.activeFaults, fault)
		if fault.Kind == FaultKeyRotation {
			s.rotateKeys()
		}
		if fault.Kind == FaultEpochChange {
			s.voteForChange(fault.Change)
		}
		for _, member := range fault.Members {
			s.nodes[member].beginFault(fault, backups[member])
		}
	})
	s.runAfter(fault.At+fault.Duration, func() {
		s.writeTrace("end %s of %v", fault.Kind, fault.Members)
		s.activeFaults = slices.DeleteFunc(s.activeFaults, func(other *Fault) bool { return other == fault })
		for _, member := range fault.Members {
			s.nodes[member].endFault(fault)
		}
	})
}

func (n *simulatedNode) beginFault(fault *Fault, backup disk) {
	switch fault.Kind {
	case FaultPowerLoss:
		n.losePower()
	case FaultEmptyDisk, FaultRestore, FaultOldDisk:
		n.losePower()
		if n.disk = backup; fault.Kind != FaultOldDisk {
			n.disk.voteLog = simulatedLog[voteItem]{}
		}
		for _, transfer := range n.transfers {
			transfer.isAcknowledged = false
		}
		n.hasLostVotes = n.hasLostVotes || fault.Kind == FaultOldDisk
	case FaultPause:
		n.pausedUntil = max(n.pausedUntil, fault.At+fault.Duration)
	case FaultClockSkew:
		n.stepClock(fault.ClockOffset)
	case FaultDegradation:
		n.degradation = fault.Degradation
	}
}

func (n *simulatedNode) endFault(fault *Fault) {
	switch fault.Kind {
	case FaultPause:
		n.checkReadinessAfterPause(fault.Duration)
	case FaultPowerLoss, FaultEmptyDisk, FaultRestore, FaultOldDisk:
		n.outageCount--
		n.startProcess()
	case FaultClockSkew:
		n.stepClock(-fault.ClockOffset)
	case FaultDegradation:
		n.degradation = labnet.Degradation{}
	}
}

func (n *simulatedNode) stepClock(offset time.Duration) {
	n.clockOffset += offset
	n.process.runNow((*process).advanceMachine)
}

func (n *simulatedNode) losePower() {
	if n.outageCount++; n.process != nil {
		n.addStatistics(n.process)
		n.process, n.stoppedAt = nil, n.elapsed
	}
	n.disk.losePower(n.random)
}
