package ledger

import (
	"golang.org/x/mod/sumdb/tlog"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// MaxReturnedTotalCount bounds the returned totals of all members, which take about 70 bytes each. On
// overflow, the member that holds the most loses its oldest. A return of a transfer up to that one must then state
// the total. Only tests change it.
var MaxReturnedTotalCount = 8_000_000

// recordParentLogRoot keeps the root of the log that the chain block extends, for as long as an operation
// with a proof in that log can execute.
func (e *execution) recordParentLogRoot() {
	checkpoint, timing := e.layer.Checkpoint, e.network.Timing
	e.setValue(tableLogRoots, encodeNumberKey(checkpoint.LedgerSize), encodeNumberKey(uint64(checkpoint.Slot))+string(checkpoint.LogRoot[:]))
	for {
		key, value := e.layer.Records.findFirst(tableLogRoots, "")
		if protocol.Slot(decodeNumberKey(value))+timing.CountSlots(timing.MaxLifetimeMs) >= checkpoint.Slot {
			return
		}
		e.setValue(tableLogRoots, key, "")
	}
}

// findLogRoot returns the root of the ledger of ledgerSize entries, if a recent chain block ended there.
func (e *execution) findLogRoot(ledgerSize uint64) (root tlog.Hash, isFound bool) {
	if ledgerSize == e.layer.FirstPosition {
		return tlog.Hash(e.layer.Checkpoint.LogRoot), true
	}
	value := e.layer.Records.GetValue(tableLogRoots, encodeNumberKey(ledgerSize))
	if value == "" {
		return root, false
	}
	copy(root[:], value[len(value)-len(root):])
	return root, true
}

// findProvenKind returns the kind of the applied entry in the proof of operation, if that entry is original
// or is linked to it. Otherwise it returns 0.
func (e *execution) findProvenKind(operation *protocol.Operation, original protocol.Original) protocol.OperationKind {
	proof, err := protocol.DecodeEntryProof(operation.Extensions.GetValue(protocol.ExtensionEntryProof))
	root, isRecent := e.findLogRoot(proof.LedgerSize)
	if err != nil || !isRecent {
		return 0
	}
	path := make(tlog.RecordProof, len(proof.InclusionPath))
	for index, hash := range proof.InclusionPath {
		path[index] = tlog.Hash(hash)
	}
	leaf := protocol.HashEntry(proof.Position, proof.Operation.Hash, protocol.OutcomeApplied, proof.LeafSlot)
	if tlog.CheckRecord(path, int64(proof.LedgerSize), root, int64(proof.Position), tlog.Hash(leaf)) != nil {
		return 0
	}
	proven, err := proof.Operation.GetOriginal(proof.Position)
	if err != nil || proven != original {
		return 0
	}
	return proof.Operation.Kind
}

// checkProof returns the original of a return, a recall or a recall's refusal, and OutcomeApplied if the
// operation proves its precondition: the settlement of the original, or a recall of it.
func (e *execution) checkProof(operation *protocol.Operation) (protocol.Original, protocol.Outcome) {
	link, err := operation.DecodeLink()
	if err != nil {
		return link.Original, protocol.OutcomeInvalidOperation
	}
	provenKind := e.findProvenKind(operation, link.Original)
	isProven := provenKind == protocol.KindTransfer || provenKind == protocol.KindAcceptance
	if operation.Kind == protocol.KindRecallRefusal {
		isProven = provenKind == protocol.KindRecall
	}
	switch {
	case !isProven:
		return link.Original, protocol.OutcomeOriginalNotProven
	case operation.Amount > link.Amount:
		return link.Original, protocol.OutcomeReturnExceedsOriginal
	}
	return link.Original, protocol.OutcomeApplied
}

// applyNotice runs a recall or its refusal, which only inform the other party.
func (e *execution) applyNotice(operation *protocol.Operation) protocol.Outcome {
	_, outcome := e.checkProof(operation)
	return outcome
}

// HasReturnedAmount reports whether GetReturnedAmount knows the sum, which it does unless that may have been evicted.
func (r *Records) HasReturnedAmount(creditor protocol.MemberIndex, position uint64) bool {
	return r.countKeys(tableReturnMinimums) == 0 || position >= r.GetNumber(tableReturnMinimums, encodeMemberKey(creditor, nil))
}

// GetReturnedAmount returns the sum of the returns of the transfer to creditor at position.
func (r *Records) GetReturnedAmount(creditor protocol.MemberIndex, position uint64) uint64 {
	if r.countKeys(tableReturnedAmounts) == 0 {
		return 0
	}
	return r.GetNumber(tableReturnedAmounts, encodePositionKey(creditor, position))
}

func (e *execution) applyReturn(operation *protocol.Operation) protocol.Outcome {
	original, outcome := e.checkProof(operation)
	if outcome != protocol.OutcomeApplied {
		return outcome
	}
	returnedAmount := e.layer.Records.GetReturnedAmount(original.Creditor, original.Position)
	isEvicted := !e.layer.Records.HasReturnedAmount(original.Creditor, original.Position)
	fingerprint, hasFingerprint := operation.GetFingerprint()
	if isEvicted {
		// A false total costs only the member that signs it.
		var isStated bool
		if returnedAmount, isStated = operation.GetReturnedTotal(); !isStated || !hasFingerprint {
			return protocol.OutcomeOriginalTooOld
		}
	}
	if returnedAmount > original.Amount-operation.Amount {
		return protocol.OutcomeReturnExceedsOriginal
	}
	if e.layer.Configuration.IsVersion4() {
		// A return that a client signed has no fingerprint. It is not checked, but later returns are checked against it.
		fingerprint.Digest, fingerprint.AllowsEqual = protocol.GetReturnDigest(original.Position), fingerprint.AllowsEqual || !hasFingerprint
		outcome = e.applyWithFingerprint(operation, fingerprint, isEvicted)
	} else {
		outcome = e.applyPostings(operation)
	}
	if outcome != protocol.OutcomeApplied || isEvicted {
		return outcome
	}
	e.setNumber(tableReturnedAmounts, encodePositionKey(original.Creditor, original.Position), returnedAmount+operation.Amount)
	if returnedAmount == 0 {
		e.addNumber(tableReturnCounts, encodeMemberKey(original.Creditor, nil), 1)
	}
	if e.layer.Records.countKeys(tableReturnedAmounts) > MaxReturnedTotalCount {
		e.evictReturnedTotal()
	}
	return protocol.OutcomeApplied
}

func (e *execution) evictReturnedTotal() {
	var memberKey string
	var maxCount uint64
	for key, value := range e.layer.Records.IterateTable(tableReturnCounts, "") {
		if count := decodeNumber(value); count > maxCount {
			memberKey, maxCount = key, count
		}
	}
	oldestKey, _ := e.layer.Records.findFirst(tableReturnedAmounts, memberKey)
	e.setValue(tableReturnedAmounts, oldestKey, "")
	e.setNumber(tableReturnCounts, memberKey, maxCount-1)
	e.setNumber(tableReturnMinimums, memberKey, decodeNumberKey(oldestKey[len(memberKey):])+1)
}
