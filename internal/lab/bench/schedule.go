package bench

import (
	"math"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/lab/byzantine"
	"github.com/lindqvist-cooperative/ledger/internal/lab/labnet"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
)

const (
	regionCount = len(devnet.Regions)
	// never is the end of an outage that the schedule does not repair.
	never = time.Duration(math.MaxInt64)
)

// outage is an interval in which a member's node is down, Byzantine or without a quorum of signers.
type outage struct{ start, end time.Duration }

// buildFaults returns the schedule of a scenario whose fault lasts from start until end.
func buildFaults(spec labnet.Spec, kind faultKind, behaviors []string, start, end time.Duration) []labnet.Fault {
	selectMembers := func(isSelected func(member int) bool) (selected, others []int) {
		for member := range spec.NodeCount {
			if isSelected(member) {
				selected = append(selected, member)
			} else {
				others = append(others, member)
			}
		}
		return selected, others
	}
	buildPartition := func(isOnSmallerSide func(member int) bool) []labnet.Fault {
		smallerSide, largerSide := selectMembers(isOnSmallerSide)
		return []labnet.Fault{
			{AtSeconds: start.Seconds(), Action: labnet.ActionPartition, Sides: [][]int{smallerSide, largerSide}},
			{AtSeconds: end.Seconds(), Action: labnet.ActionHeal},
		}
	}
	switch kind {
	case faultCrash:
		return []labnet.Fault{{AtSeconds: start.Seconds(), Action: labnet.ActionKill, Members: selectCrashedMembers(spec)}}
	case faultByzantine:
		members := byzantine.SelectThird(behaviors, spec.ProducerCount, spec.SignerCount, regionCount)
		return []labnet.Fault{{AtSeconds: start.Seconds(), Action: labnet.ActionByzantine, Members: members, Behaviors: behaviors}}
	case faultDelayStep:
		return append(buildFaults(spec, faultByzantine, behaviors, start, end), buildDelayStep(spec, start, end)...)
	case faultMixed:
		return buildMixedSchedule(spec, start, end)
	case faultGray:
		return buildGraySchedule(spec, start, end)
	case faultUpgrade:
		return buildUpgrade(spec, start, end)
	case faultLateBranch:
		return appendSignerPauses(buildFaults(spec, faultByzantine, behaviors, start, end), spec, start, end)
	case faultPartitionRegion:
		return buildPartition(func(member int) bool { return member%regionCount == min(regionCount, spec.NodeCount)-1 })
	case faultPartitionSplit:
		return buildPartition(func(member int) bool { return member%regionCount == 1 || member%regionCount == 2 })
	case faultPartitionRoles:
		// The producers are the first half of the signers, so 40% of the signers are 80% of the producers.
		return buildPartition(func(member int) bool {
			return member < (2*spec.SignerCount+4)/5 || member >= spec.SignerCount+3*(spec.NodeCount-spec.SignerCount)/5
		})
	case faultCommitteeChange:
		return buildCommitteeChange(spec, start, end)
	case faultMemberFailover:
		return buildMemberFailover(spec, start, end)
	case faultKeyRotation:
		return buildKeyRotation(spec, start, end)
	case faultRollingRestart:
		return buildRollingRestart(spec, start, end)
	case faultPowerLoss:
		members, _ := selectMembers(func(int) bool { return true })
		return []labnet.Fault{{AtSeconds: start.Seconds(), Action: labnet.ActionKill, Members: members}, {AtSeconds: end.Seconds(), Action: labnet.ActionRestart, Members: members}}
	}
	return nil
}

// selectCrashedMembers returns floor((n - 1) / 3) of the signers and of the producers, even over the
// regions. It takes whole hosts first, with their plain members.
func selectCrashedMembers(spec labnet.Spec) (faulty []int) {
	producerBudget, signerBudget := (spec.ProducerCount-1)/3, (spec.SignerCount-1)/3
	addGroup := func(group []int) {
		producerCount, signerCount := countBelow(group, spec.ProducerCount), countBelow(group, spec.SignerCount)
		if !slices.Contains(faulty, group[0]) && producerCount <= producerBudget && signerCount <= signerBudget {
			faulty, producerBudget, signerBudget = append(faulty, group...), producerBudget-producerCount, signerBudget-signerCount
		}
	}
	roleCount := max(spec.ProducerCount, spec.SignerCount)
	for member := 0; len(spec.Hosts) > 0 && member < roleCount; member++ {
		addGroup(spec.ListHostMembers(spec.GetHostIndex(member)))
	}
	for member := range roleCount {
		addGroup([]int{member})
	}
	slices.Sort(faulty)
	return faulty
}

func countBelow(members []int, limit int) (count int) {
	for _, member := range members {
		if member < limit {
			count++
		}
	}
	return count
}

func isRepair(fault labnet.Fault) bool {
	return fault.Action == labnet.ActionHeal || fault.Action == labnet.ActionRecover || fault.StartsNodes()
}

// findOutages returns each member's outages under faults that are in order of time.
func findOutages(spec labnet.Spec) [][]outage {
	outages, isDown, isByzantine := make([][]outage, spec.NodeCount), make([]bool, spec.NodeCount), make([]bool, spec.NodeCount)
	var sides [][]int
	signers := listMemberRange(0, spec.SignerCount)
	for _, fault := range spec.Faults {
		if fault.Action == labnet.ActionPartition || fault.Action == labnet.ActionHeal {
			sides = fault.Sides
		}
		for _, member := range fault.Members {
			switch fault.Action {
			case labnet.ActionByzantine:
				isByzantine[member] = true
			case labnet.ActionBackup, labnet.ActionRevoke, labnet.ActionRotate, labnet.ActionDegrade:
			case labnet.ActionCommittee:
				signers = fault.Members
			default:
				isDown[member] = !isRepair(fault)
			}
		}
		for member := range spec.NodeCount {
			last := len(outages[member]) - 1
			isOpen := last >= 0 && outages[member][last].end == never
			if isOut := isDown[member] || isByzantine[member] || !hasQuorum(signers, member, isDown, sides); isOut && !isOpen {
				outages[member] = append(outages[member], outage{fault.GetOffset(), never})
			} else if !isOut && isOpen {
				outages[member][last].end = fault.GetOffset()
			}
		}
	}
	return outages
}

// hasQuorum reports whether member reaches a quorum of running signers.
func hasQuorum(signers []int, member int, isDown []bool, sides [][]int) bool {
	findSide := func(member int) int {
		return slices.IndexFunc(sides, func(side []int) bool { return slices.Contains(side, member) })
	}
	ownSide, reachableCount := findSide(member), 0
	for _, signer := range signers {
		if side := findSide(signer); !isDown[signer] && (side == ownSide || side < 0 || ownSide < 0) {
			reachableCount++
		}
	}
	return reachableCount >= 2*len(signers)/3+1
}
