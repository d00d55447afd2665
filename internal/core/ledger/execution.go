package ledger

import (
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// execution runs the operations of one chain block, whose layer is the tip of branch.
type execution struct {
	network *protocol.Network
	branch  *branch
	layer   *layer // Its configuration stays the parent's until every operation has run.
	timeMs  int64
	// session is nil until the first governance operation.
	session *governance.Session
	// referenceTimeMs is the ledger time of the block that the executing batch cites.
	referenceTimeMs int64
	// fingerprintKeys concatenates the keys that the chain block has written to tableFingerprints.
	fingerprintKeys []byte
	// activationSlot and maxVersion3ExpiryMs are the results of Summary.findActivationSlot and Summary.GetMaxVersion3ExpiryMs.
	activationSlot      protocol.Slot
	maxVersion3ExpiryMs int64
	// version4EndMs is the result of Summary.getVersion4EndMs.
	version4EndMs int64
	// earlyBatches has the deferred batches of the chain block by their buffer keys, of which tableBufferedBatches has none.
	earlyBatches map[string]BufferedBatch
	// ownsAmounts reports whether the layer's supply maps are copies of the parent's.
	ownsAmounts bool
	// entryBuckets is indexed by member. It and poolUsages are loaded on first use.
	entryBuckets []entryBucket
	poolUsages   []*poolUsage
	cursor       prefetchCursor
	// checksReservedIDs caches hasStaleReservation.
	checksReservedIDs bool
	windowStart       protocol.Slot
	markerCheck       markerCheck
	retriableBits     []byte // Indexed by the entries of the layer, like markerBits.
	// These are zero before protocol version 3.
	markerBits        []byte
	firstVersion3Slot protocol.Slot
	ignoresMarkerKeys bool
}

func executeLayer(network *protocol.Network, branch *branch, target *layer) error {
	e := execution{network: network, branch: branch, layer: target, timeMs: network.GetSlotTimeMs(target.Checkpoint.Slot)}
	e.windowStart = target.GetWindowStart(network.Timing)
	if target.Configuration.IsVersion3() {
		e.firstVersion3Slot = target.Records.GetFirstVersion3Slot(target.Checkpoint.Slot, target.FirstPosition)
		e.ignoresMarkerKeys = HasOnlyVersion3Entries(e.firstVersion3Slot, e.windowStart)
	}
	e.activationSlot, e.maxVersion3ExpiryMs = target.findActivationSlot(network), target.GetMaxVersion3ExpiryMs(network)
	e.version4EndMs, e.cursor.blocks = target.getVersion4EndMs(network), target.Blocks
	if err := e.releaseOverdue(); err != nil {
		return err
	}
	e.checksReservedIDs = e.hasStaleReservation()
	for _, block := range target.Blocks {
		for _, batch := range block.Batches {
			if err := e.executeOrDeferBatch(block, batch); err != nil {
				return err
			}
		}
	}
	if err := e.resumeDueBatches(); err != nil {
		return err
	}
	e.storeAnchorSlot()
	e.storeEntryBuckets()
	if len(target.consumptions) > 0 {
		if target.Configuration.IsVersion2() {
			e.recordParentLogRoot()
			e.storeVersion4End()
			e.storeAttempts()
			e.storeFingerprints()
		}
		counter := newEntryCounter(target.Configuration)
		extendLog(target.Diff, counter)
		e.storeEntryCounts(counter)
	}
	if e.session != nil {
		var next *protocol.Configuration
		if target.Governance, next = e.session.Finish(); next != nil {
			target.Configuration, target.Checkpoint.NextConfiguration = next, next.ComputeHash()
		}
	}
	e.pruneSequences()
	e.storeEarlyBatches()
	return nil
}

// getNextPosition returns the position of the operation that is being executed.
func (e *execution) getNextPosition() uint64 {
	return e.layer.FirstPosition + uint64(len(e.layer.consumptions))
}

func (e *execution) executeBatch(batch *protocol.Batch) error {
	e.referenceTimeMs = e.network.GetSlotTimeMs(batch.Reference.Slot)
	isReferenceKnown := batch.Reference.Slot < e.layer.Checkpoint.Slot && e.branch.hasChainBlock(batch.Reference)
	hasValidProofKey, isTrusted := e.hasValidProofKey(batch), e.isTrustedBatch(batch)
	for index := range batch.Operations {
		e.cursor.advanceOperation(e.branch)
		operation := &batch.Operations[index]
		outcome := e.checkAdmission(batch, operation, isReferenceKnown, hasValidProofKey)
		if outcome == protocol.OutcomeApplied && !isTrusted && needsAttestation(e.network, e.layer.Configuration, batch.Reference, operation) {
			outcome = protocol.OutcomeUnauthorized
		}
		if outcome == protocol.OutcomeApplied {
			var err error
			if outcome, err = e.executeUnlessDuplicate(operation); err != nil {
				return err
			}
		}
		e.layer.Outcomes = append(e.layer.Outcomes, outcome)
	}
	return nil
}
