package bench

import (
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/lab/labnet"
)

const (
	grayPercent                        = 30
	grayPauseDuration, grayPausePeriod = 2 * time.Second, 5 * time.Second
)

// listRoleGroups returns the members with both roles, with one, and with none.
func listRoleGroups(spec labnet.Spec) [][]int {
	bothCount, anyCount := min(spec.ProducerCount, spec.SignerCount), max(spec.ProducerCount, spec.SignerCount)
	return [][]int{listMemberRange(0, bothCount), listMemberRange(bothCount, anyCount-bothCount), listMemberRange(anyCount, spec.NodeCount-anyCount)}
}

func selectGrayMembers(spec labnet.Spec) (members []int) {
	for _, group := range listRoleGroups(spec) {
		members = append(members, group[:len(group)*grayPercent/100]...)
	}
	return members
}

// buildGraySchedule applies six degradations in turn to the same members, and then cuts the link between two regions.
func buildGraySchedule(spec labnet.Spec, start, end time.Duration) (faults []labnet.Fault) {
	pauses := labnet.Degradation{Name: "pauses"}
	degradations := []labnet.Degradation{
		{Name: "clocks", ClockOffsetMs: -800}, {Name: "delay", DelayMs: 200}, {Name: "loss", LossPercent: 10}, pauses,
		{Name: "bandwidth", MbitPerSecond: 40}, {Name: "disk", DiskOperationsPerSecond: 30},
	}
	members, step := selectGrayMembers(spec), (end-start)/time.Duration(len(degradations)+1)
	addFault := func(at time.Duration, action string, members []int, degradation labnet.Degradation) {
		faults = append(faults, labnet.Fault{AtSeconds: at.Seconds(), Action: action, Members: members, Degradation: degradation})
	}
	for _, degradation := range degradations {
		addFault(start, labnet.ActionDegrade, members, degradation)
		if degradation.ClockOffsetMs != 0 && len(members) > 1 { // Half of the clocks are early instead.
			addFault(start, labnet.ActionDegrade, selectEverySecond(members), labnet.Degradation{Name: degradation.Name, ClockOffsetMs: -degradation.ClockOffsetMs})
		}
		for at := start; degradation == pauses && at+grayPauseDuration < start+step; at += grayPausePeriod {
			addFault(at, labnet.ActionPause, members, labnet.Degradation{})
			addFault(at+grayPauseDuration, labnet.ActionResume, members, labnet.Degradation{})
		}
		start += step
		addFault(start, labnet.ActionRecover, nil, labnet.Degradation{})
	}
	listRegion := func(region int) []int {
		return slices.DeleteFunc(listMemberRange(0, spec.NodeCount), func(member int) bool { return spec.GetRegionIndex(member) != region })
	}
	return append(faults, labnet.Fault{AtSeconds: start.Seconds(), Action: labnet.ActionPartition, Sides: [][]int{listRegion(0), listRegion(1)}},
		labnet.Fault{AtSeconds: end.Seconds(), Action: labnet.ActionHeal})
}

func selectEverySecond(members []int) (selected []int) {
	for index := 1; index < len(members); index += 2 {
		selected = append(selected, members[index])
	}
	return selected
}

// buildDelayStep doubles all round trips once an attack is established.
func buildDelayStep(spec labnet.Spec, start, end time.Duration) []labnet.Fault {
	stepStart := start + (end-start)/6
	return []labnet.Fault{
		{AtSeconds: stepStart.Seconds(), Action: labnet.ActionDegrade, Members: listMemberRange(0, spec.NodeCount), Degradation: labnet.Degradation{Name: "double delay", DoublesDelay: true}},
		{AtSeconds: min(stepStart+labnet.DelayStepDuration, end).Seconds(), Action: labnet.ActionRecover},
	}
}
