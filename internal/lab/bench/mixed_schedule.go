package bench

import (
	"cmp"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/lab/labnet"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// mixedDuration is the default length of the mixed schedule, in which its times are stated.
	mixedDuration = 160 * time.Second
	// With these, a wiped node starts from a snapshot and must backfill its member's history.
	mixedMergeDepth          = 30 * time.Second
	mixedMaxReplayEntryCount = 1000
	clockStepMs              = 10 * 60_000
	// minByzantineSignerCount is the smallest committee that tolerates a byzantine group beside two faulty ones.
	minByzantineSignerCount = 10
)

// IsPromiseCheck reports whether the scenario is for `check-promises`, since it makes nodes refuse valid transfers.
func (p *Plan) IsPromiseCheck() bool { return p.scenario.fault == faultMixed }

func getMixedGroupSize(spec labnet.Spec) int { return max(1, spec.SignerCount/minByzantineSignerCount) }

// resolveMixedCluster adds secondary nodes.
func (p *Plan) resolveMixedCluster() {
	p.options.MergeDepth = cmp.Or(p.options.MergeDepth, mixedMergeDepth)
	p.Spec.MaxReplayEntryCount = cmp.Or(p.Spec.MaxReplayEntryCount, mixedMaxReplayEntryCount)
	p.Spec.SecondaryCount = 3 * getMixedGroupSize(p.Spec)
}

// buildMixedSchedule overlaps every kind of fault on four groups of signers. The first two have secondary nodes.
func buildMixedSchedule(spec labnet.Spec, start, end time.Duration) (faults []labnet.Fault) {
	size, allNodes := getMixedGroupSize(spec), listMemberRange(0, spec.NodeCount+spec.SecondaryCount)
	first, second := listMemberRange(0, size), listMemberRange(size, size)
	third, fourth := listMemberRange(spec.SignerCount-size, size), listMemberRange(spec.SignerCount-2*size, size)
	addFault := func(seconds float64, fault labnet.Fault) {
		fault.AtSeconds = start.Seconds() + seconds*(end-start).Seconds()/mixedDuration.Seconds()
		faults = append(faults, fault)
	}
	addAction := func(seconds float64, action string, groups ...[]int) {
		addFault(seconds, labnet.Fault{Action: action, Members: slices.Concat(groups...)})
	}
	addOutage := func(seconds float64, action string, groups ...[]int) {
		addAction(seconds, action, groups...)
		addAction(seconds+3, labnet.ActionRestart, groups...)
	}
	addPartition := func(startSeconds, endSeconds float64, side []int) {
		otherSide := slices.DeleteFunc(slices.Clone(allNodes), func(node int) bool { return slices.Contains(side, node) })
		addFault(startSeconds, labnet.Fault{Action: labnet.ActionPartition, Sides: [][]int{side, otherSide}})
		addFault(endSeconds, labnet.Fault{Action: labnet.ActionHeal})
	}
	addClockStep := func(startSeconds, endSeconds float64, offsetMs int, nodes []int) {
		addFault(startSeconds, labnet.Fault{Action: labnet.ActionDegrade, Members: nodes, Degradation: labnet.Degradation{Name: "clock step", ClockOffsetMs: offsetMs}})
		addFault(endSeconds, labnet.Fault{Action: labnet.ActionRecover})
	}

	addAction(0, labnet.ActionBackup, third)
	addOutage(4, labnet.ActionCopyDisk, fourth)
	addAction(8, labnet.ActionRevoke, second)
	addOutage(10, labnet.ActionRestoreBackup, third)
	addOutage(13, labnet.ActionKill, second)
	addAction(20, labnet.ActionRotate, second)
	addClockStep(23, 32, clockStepMs, slices.Concat(first, third))
	addOutage(25, labnet.ActionKill, third)
	addOutage(35, labnet.ActionWipe, first)
	addAction(40, labnet.ActionPause, fourth)
	addAction(49, labnet.ActionResume, fourth)
	addAction(54, labnet.ActionBackup, first, third)
	addOutage(65, labnet.ActionKill, second)
	addOutage(69, labnet.ActionRestoreBackup, third)
	addPartition(74, 84, first)
	addOutage(86, labnet.ActionWipe, third)
	addAction(90, labnet.ActionRevoke, first, fourth)
	addOutage(94, labnet.ActionRestoreBackup, first)
	addAction(102, labnet.ActionRotate, first, fourth)
	addClockStep(106, 112, -clockStepMs, allNodes)
	addPartition(114, 130, listMemberRange(0, spec.SignerCount/2))
	addOutage(136, labnet.ActionRestoreDisk, fourth)
	addOutage(147, labnet.ActionKill, allNodes)
	addOutage(157, labnet.ActionWipe, second)
	if spec.ProtocolVersion < protocol.LatestVersion {
		addAction(58, labnet.ActionActivate)
	}
	firstSecondaries, secondSecondaries := listMemberRange(spec.NodeCount, size), listMemberRange(spec.NodeCount+size, size)
	// These nodes reach all but their member's other node, so only the ledger can carry a token's revocation.
	addFault(3, labnet.Fault{Action: labnet.ActionPartition, Sides: [][]int{listMemberRange(2*size, size), listMemberRange(spec.NodeCount+2*size, size)}})
	addFault(72, labnet.Fault{Action: labnet.ActionHeal})
	addAction(44, labnet.ActionBackup, secondSecondaries)
	addOutage(60, labnet.ActionKill, secondSecondaries)
	addOutage(78, labnet.ActionWipe, firstSecondaries)
	addOutage(141, labnet.ActionRestoreBackup, secondSecondaries)
	if spec.SignerCount >= minByzantineSignerCount {
		addFault(2, labnet.Fault{Action: labnet.ActionByzantine, Members: listMemberRange(3*size, size), Behaviors: []string{"mixed"}})
	}
	slices.SortStableFunc(faults, func(a, b labnet.Fault) int { return cmp.Compare(a.AtSeconds, b.AtSeconds) })
	return faults
}
