package bench

import (
	"cmp"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/lab/labnet"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// committeeStepCount is the number of epochs over which the committee is replaced.
	committeeStepCount = 4
	// restartDowntime is how long a node of a rolling restart stays down.
	restartDowntime = time.Second
)

func listMemberRange(first, count int) (members []int) {
	for offset := range count {
		members = append(members, first+offset)
	}
	return members
}

// buildCommitteeChange shifts the committee to members that were not in it, with the second step
// while a region is cut off. It then removes a member: a signer, if the committee can spare one.
func buildCommitteeChange(spec labnet.Spec, start, end time.Duration) []labnet.Fault {
	getSeconds := func(percent time.Duration) float64 { return (start + (end-start)*percent/100).Seconds() }
	buildStep := func(percent time.Duration, step int) labnet.Fault {
		return labnet.Fault{AtSeconds: getSeconds(percent), Action: labnet.ActionCommittee, Members: listMemberRange(step*spec.SignerCount/committeeStepCount, spec.SignerCount)}
	}
	partition := buildFaults(spec, faultPartitionRegion, nil, start, end)
	partition[0].AtSeconds, partition[1].AtSeconds = getSeconds(15), getSeconds(40)
	removedMember := 0
	if spec.SignerCount > protocol.MinSignerCount {
		removedMember = 2*spec.SignerCount - 1
	}
	return []labnet.Fault{
		buildStep(0, 1), partition[0], buildStep(25, 2), partition[1], buildStep(55, 3), buildStep(70, 4),
		{AtSeconds: getSeconds(85), Action: labnet.ActionRemove, Members: []int{removedMember}},
	}
}

// buildRollingRestart kills and restarts one node after another, at even intervals.
func buildRollingRestart(spec labnet.Spec, start, end time.Duration) (faults []labnet.Fault) {
	interval := (end - start) / time.Duration(spec.NodeCount)
	for member := range spec.NodeCount {
		killAt := start + time.Duration(member)*interval
		faults = append(faults, labnet.Fault{AtSeconds: killAt.Seconds(), Action: labnet.ActionKill, Members: []int{member}},
			labnet.Fault{AtSeconds: (killAt + min(restartDowntime, interval/2)).Seconds(), Action: labnet.ActionRestart, Members: []int{member}})
	}
	return faults
}

// buildKeyRotation rotates the keys of one member, then up to a third, then of all others at once.
func buildKeyRotation(spec labnet.Spec, start, end time.Duration) (faults []labnet.Fault) {
	bounds := []int{0, 1, max(2, spec.NodeCount/3), spec.NodeCount}
	for step := range 3 {
		faults = append(faults, labnet.Fault{
			AtSeconds: (start + (end-start)*time.Duration(step)/3).Seconds(), Action: labnet.ActionRotate, Members: listMemberRange(bounds[step], bounds[step+1]-bounds[step]),
		})
	}
	return faults
}

// listRemovedMembers returns the members that the schedule removes from the ledger.
func listRemovedMembers(faults []labnet.Fault) (members []int) {
	for _, fault := range faults {
		if fault.Action == labnet.ActionRemove {
			members = append(members, fault.Members...)
		}
	}
	return members
}

// buildUpgrade replaces the released nodes during two thirds of the time, and then activates the latest protocol
// version. The order interleaves the roles, so that few signers are down at once.
func buildUpgrade(spec labnet.Spec, start, end time.Duration) []labnet.Fault {
	order, fractions := listMemberRange(0, spec.NodeCount), make([]float64, spec.NodeCount)
	for _, group := range listRoleGroups(spec) {
		for index, member := range group {
			fractions[member] = float64(index) / float64(len(group))
		}
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(fractions[a], fractions[b]) })
	faults := buildRollingRestart(spec, start, start+(end-start)*2/3)
	for index := range faults {
		fault := &faults[index]
		fault.Members = []int{order[fault.Members[0]]}
		if fault.Action == labnet.ActionRestart {
			fault.Action = labnet.ActionUpgrade
		}
	}
	return append(faults, labnet.Fault{AtSeconds: (start + (end-start)*3/4).Seconds(), Action: labnet.ActionActivate})
}
