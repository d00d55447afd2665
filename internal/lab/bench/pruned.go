package bench

import (
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/lab/history"
)

// maxFaultDelay bounds how late a fault is applied. A status with an earlier checkpoint can come from
// the process that the fault kills.
const maxFaultDelay = 5 * time.Second

// prunedRange is a 410 response of a node's event stream.
type prunedRange struct {
	diskLossAt  time.Duration
	endPosition uint64
}

// checkPrunedResponse returns the time of the disk loss that explains a 410 response of n. No node of a
// benchmark prunes, so a 410 without one is a violation.
func (r *run) checkPrunedResponse(n *node, problem *client.Problem) (diskLossAt time.Duration, isExplained bool) {
	for _, fault := range slices.Backward(r.Spec.Faults) {
		if fault.LosesData() && fault.GetOffset() <= r.getElapsed() && slices.Contains(fault.Members, n.index) {
			return fault.GetOffset(), true
		}
	}
	r.record.AddViolation(history.RuleLostHistory, "node %d has lost no disk, but responded: %v", n.index, problem)
	return 0, false
}

// recordPrunedTransfer checks a 410 response about a request, and records the position that it states.
func (r *run) recordPrunedTransfer(index uint32, problem *client.Problem) {
	r.checkPrunedResponse(r.getTarget(index), problem)
	if problem.Position != nil {
		r.record.AddPosition(history.PositionSample{Number: r.getRequest(index).Number, Position: *problem.Position})
	}
}

// checkPrunedRanges requires each range that an event stream skipped to end within the ledger with
// which its node became ready after the disk loss, because a snapshot precedes that ledger.
func (r *run) checkPrunedRanges() {
	for _, n := range r.nodes {
		for _, pruned := range n.prunedRanges {
			maxEndPosition := n.ledgerSize.Load()
			isRecovered := func(status statusSample) bool {
				return status.isReady && status.checkpointAt > pruned.diskLossAt+maxFaultDelay
			}
			if index := slices.IndexFunc(n.statuses, isRecovered); index >= 0 {
				maxEndPosition = n.statuses[index].ledgerSize
			} else if !slices.Contains(r.senders, n.index) {
				continue // The node ends down, so its last status can precede the snapshot.
			}
			if pruned.endPosition > maxEndPosition {
				r.record.AddViolation(history.RuleLostHistory, "the events of node %d continue at position %d, but it recovered with %d entries", n.index, pruned.endPosition, maxEndPosition)
			}
		}
	}
}
