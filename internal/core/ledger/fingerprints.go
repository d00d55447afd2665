package ledger

import (
	"encoding/binary"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// A member's node searches its history for equal payments through protocol.Fingerprint.CheckedSlot. Execution covers the
// later slots, for which the keyed state retains the recent fingerprints (journal/decisions/payments/fingerprints.md).

// maxFingerprintCount bounds the retained fingerprints of all members. On overflow the oldest chain blocks lose theirs, and
// an operation that was checked before those (from protocol version 5 on, before those of its own member) gets
// protocol.OutcomeOutdatedFingerprint. Only tests change it.
var maxFingerprintCount uint64 = 2_000_000

const (
	// minEvictionCount is the number of fingerprints that a chain block may evict beyond the number that it adds.
	minEvictionCount = 2000
	// fingerprintKeySizeBytes is the size of a member index and a digest.
	fingerprintKeySizeBytes = 2 + len(protocol.FingerprintDigest{})
)

// The keys of tableFingerprintTotals.
const (
	fingerprintCountKey = "c" // The number of keys that tableFingerprintSlots lists.
	evictedSlotKey      = "e" // The last slot whose fingerprints were evicted before protocol version 5.
	activationSlotKey   = "a" // The last slot of protocol version 3.
	// memberEvictedSlotPrefix and a member index map to the last slot of that member's fingerprints that version 5 has evicted.
	memberEvictedSlotPrefix = "m"
)

// fingerprintWrites summarizes the payments of one fingerprint. The zero value has none.
type fingerprintWrites struct {
	lastSlot   protocol.Slot
	lastOrigin protocol.Origin
	// otherOriginSlot is the last slot in which an origin other than lastOrigin paid.
	otherOriginSlot protocol.Slot
}

func (w fingerprintWrites) encodeValue() string {
	buffer := append(make([]byte, 0, len(w.lastOrigin)+2*binary.MaxVarintLen64), w.lastOrigin[:]...)
	return string(binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(w.lastSlot)), uint64(w.otherOriginSlot)))
}

func (r *Records) getFingerprintWrites(key string) (writes fingerprintWrites) {
	value := r.GetValue(tableFingerprints, key)
	slots := []byte(value[copy(writes.lastOrigin[:], value):])
	lastSlot, sizeBytes := binary.Uvarint(slots)
	otherOriginSlot, _ := binary.Uvarint(slots[sizeBytes:])
	writes.lastSlot, writes.otherOriginSlot = protocol.Slot(lastSlot), protocol.Slot(otherOriginSlot)
	return writes
}

// getLastSlotExcept returns the last slot in which an origin other than origin paid, or 0.
func (w fingerprintWrites) getLastSlotExcept(origin protocol.Origin) protocol.Slot {
	if origin == w.lastOrigin {
		return w.otherOriginSlot
	}
	return w.lastSlot
}

// CountFingerprints returns the number of retained fingerprints.
func (r *Records) CountFingerprints() uint64 {
	return r.GetNumber(tableFingerprintTotals, fingerprintCountKey)
}

// getEvictedSlot returns the slot after which every fingerprint of member is retained.
func (r *Records) getEvictedSlot(member protocol.MemberIndex) protocol.Slot {
	return protocol.Slot(max(r.GetNumber(tableFingerprintTotals, evictedSlotKey), r.GetNumber(tableFingerprintTotals, encodeEvictedSlotKey(member))))
}

func encodeEvictedSlotKey(member protocol.MemberIndex) string {
	return memberEvictedSlotPrefix + encodeMemberKey(member, nil)
}

// applyTransfer is applyPostings, after the checks of the transfer's fingerprint.
func (e *execution) applyTransfer(operation *protocol.Operation) protocol.Outcome {
	if len(operation.Extensions) == 0 {
		return e.applyUncheckedTransfer(operation)
	}
	fingerprint, isPresent := operation.GetFingerprint()
	if !isPresent {
		return e.applyUncheckedTransfer(operation)
	}
	// Equal payments have different digests under different keys.
	isKeyOutdated := int(fingerprint.KeyGeneration) != len(e.layer.Configuration.Members[operation.Member].Keys.Memo)-1
	if !fingerprint.AllowsEqual && (isKeyOutdated || e.followsOutdatedKeyPayment(operation.Member, fingerprint)) {
		return protocol.OutcomeOutdatedFingerprint
	}
	if !fingerprint.AllowsEqual && e.hasVersion3PaymentAfter(operation, fingerprint.CheckedSlot) {
		return protocol.OutcomeOutdatedFingerprint
	}
	outcome := e.applyWithFingerprint(operation, fingerprint, false)
	if isKeyOutdated && !outcome.IsRejection() {
		key := encodeMemberKey(operation.Member, outdatedKeyDigest[:])
		e.replaceFingerprintWrites(key, e.layer.Records.getFingerprintWrites(key), fingerprintWrites{lastSlot: e.layer.Checkpoint.Slot})
	}
	if e.timeMs <= e.maxVersion3ExpiryMs && !outcome.IsRejection() {
		e.recordPublicFields(checkedRowPrefix, operation)
	}
	return outcome
}

// outdatedKeyDigest stands for every transfer that allowed equal payments and paid under an outdated memo key. The prefix
// differs from those of protocol.GetReturnDigest and encodePublicFieldsKey.
var outdatedKeyDigest = protocol.FingerprintDigest{0xfe}

// followsOutdatedKeyPayment reports whether member has paid, after fingerprint.CheckedSlot, a digest that execution cannot compare.
func (e *execution) followsOutdatedKeyPayment(member protocol.MemberIndex, fingerprint protocol.Fingerprint) bool {
	return fingerprint.KeyGeneration > 0 &&
		e.layer.Records.getFingerprintWrites(encodeMemberKey(member, outdatedKeyDigest[:])).lastSlot > fingerprint.CheckedSlot
}

// applyWithFingerprint is applyPostings, unless another origin has paid fingerprint after its CheckedSlot. With
// needsExactHistory, any such payment prevents it, even if fingerprint allows equal ones.
func (e *execution) applyWithFingerprint(operation *protocol.Operation, fingerprint protocol.Fingerprint, needsExactHistory bool) protocol.Outcome {
	key, records := encodeMemberKey(operation.Member, fingerprint.Digest[:]), e.layer.Records
	writes, evictedSlot := records.getFingerprintWrites(key), records.getEvictedSlot(operation.Member)
	next := fingerprintWrites{e.layer.Checkpoint.Slot, fingerprint.Origin, writes.getLastSlotExcept(fingerprint.Origin)}
	switch checkedSlot := fingerprint.CheckedSlot; {
	case !fingerprint.AllowsEqual && next.otherOriginSlot > checkedSlot:
		return protocol.OutcomeDuplicatePayment
	case fingerprint.AllowsEqual && !needsExactHistory:
	case checkedSlot < evictedSlot, checkedSlot >= next.lastSlot, needsExactHistory && writes.lastSlot > checkedSlot:
		return protocol.OutcomeOutdatedFingerprint
	}
	outcome := e.applyPostings(operation)
	if !outcome.IsRejection() {
		e.replaceFingerprintWrites(key, writes, next)
	}
	return outcome
}

func (e *execution) replaceFingerprintWrites(key string, previous, next fingerprintWrites) {
	if next != previous {
		e.setValue(tableFingerprints, key, next.encodeValue())
	}
	if next.lastSlot != previous.lastSlot {
		e.fingerprintKeys = append(e.fingerprintKeys, key...)
	}
}

// storeFingerprints lists the chain block's fingerprints under its slot, and evicts those that are too old or too many.
func (e *execution) storeFingerprints() {
	slot, timing := e.layer.Checkpoint.Slot, e.network.Timing
	if e.activationSlot > 0 && e.layer.Records.GetNumber(tableFingerprintTotals, activationSlotKey) == 0 {
		e.setNumber(tableFingerprintTotals, activationSlotKey, uint64(e.activationSlot))
	}
	previousCount := e.layer.Records.CountFingerprints()
	count := previousCount + uint64(len(e.fingerprintKeys)/fingerprintKeySizeBytes)
	if count > previousCount {
		e.setValue(tableFingerprintSlots, encodeNumberKey(uint64(slot)), string(e.fingerprintKeys))
	}
	for count > 0 && count+minEvictionCount > previousCount {
		slotKey, keys := e.layer.Records.findFirst(tableFingerprintSlots, "")
		oldestSlot := protocol.Slot(decodeNumberKey(slotKey))
		if count <= maxFingerprintCount && oldestSlot+timing.CountSlots(timing.MaxLifetimeMs) >= slot {
			break
		}
		var evictedMembers []protocol.MemberIndex
		for ; keys != ""; keys, count = keys[fingerprintKeySizeBytes:], count-1 {
			if key := keys[:fingerprintKeySizeBytes]; e.layer.Records.getFingerprintWrites(key).lastSlot == oldestSlot {
				e.setValue(tableFingerprints, key, "")
				evictedMembers = append(evictedMembers, decodeMemberKey(key))
			}
		}
		e.setValue(tableFingerprintSlots, slotKey, "")
		e.recordEviction(oldestSlot, evictedMembers)
	}
	if count != previousCount {
		e.setNumber(tableFingerprintTotals, fingerprintCountKey, count)
	}
}

// recordEviction notes that members, which may repeat, have lost fingerprints of slot.
func (e *execution) recordEviction(slot protocol.Slot, members []protocol.MemberIndex) {
	if !e.layer.Configuration.IsVersion5() {
		e.setNumber(tableFingerprintTotals, evictedSlotKey, uint64(slot))
		return
	}
	slices.Sort(members)
	for _, member := range slices.Compact(members) {
		e.setNumber(tableFingerprintTotals, encodeEvictedSlotKey(member), uint64(slot))
	}
}
