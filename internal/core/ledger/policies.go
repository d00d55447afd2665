package ledger

import (
	"fmt"
	"hash/maphash"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// policyFilter is an immutable Bloom filter of the accounts that ever had a policy. It spares most plain
// transfers the look-up, and affects no result (journal/decisions/ledger/keyed-state.md). Nil is empty.
type policyFilter [1024]uint64

var policyFilterSeed = maphash.MakeSeed()

func locatePolicyBit(member protocol.MemberIndex, account []byte) (wordIndex, mask uint64) {
	const goldenRatio = 0x9e3779b9 // Spreads the members that use one name over the filter.
	hash := maphash.Bytes(policyFilterSeed, account) + uint64(member)*goldenRatio
	return hash / 64 % uint64(len(policyFilter{})), 1 << (hash % 64)
}

func (f *policyFilter) mayContain(member protocol.MemberIndex, account []byte) bool {
	if f == nil {
		return false
	}
	wordIndex, mask := locatePolicyBit(member, account)
	return f[wordIndex]&mask != 0
}

// addKey returns f with the account of a key in tablePolicies.
func (f *policyFilter) addKey(key string) *policyFilter {
	member, account := protocol.MemberIndex(key[0])<<8|protocol.MemberIndex(key[1]), []byte(key[2:])
	if f.mayContain(member, account) {
		return f
	}
	added := &policyFilter{}
	if f != nil {
		*added = *f
	}
	wordIndex, mask := locatePolicyBit(member, account)
	added[wordIndex] |= mask
	return added
}

// GetPolicy returns how an account receives.
func (r *Records) GetPolicy(member protocol.MemberIndex, account []byte) protocol.AccountPolicy {
	if r == nil || !r.policyFilter.mayContain(member, account) {
		return protocol.AccountPolicy{}
	}
	value := r.GetValue(tablePolicies, encodeMemberKey(member, account))
	if value == "" {
		return protocol.AccountPolicy{}
	}
	return requireDecoded(protocol.DecodeAccountPolicy([]byte(value)))
}

// requireDecoded returns the value of a record. Execution wrote it, and checksums cover it on disk.
func requireDecoded[T any](value T, err error) T {
	if err != nil {
		panic(fmt.Sprintf("decode a record of type %T: %v", value, err))
	}
	return value
}

// getPolicySizeBytes returns what a record of tablePolicies takes of accountPool.
func getPolicySizeBytes(key, value string) int {
	const recordOverheadBytes = 64
	if value == "" {
		return 0
	}
	return recordOverheadBytes + len(key)
}

func (e *execution) setPolicy(operation *protocol.Operation) protocol.Outcome {
	policy, err := protocol.DecodeAccountPolicy(operation.Payload)
	if err != nil || policy.TimeoutSeconds > e.network.Timing.GetMaxReservationSeconds() {
		return protocol.OutcomeInvalidOperation
	}
	exists := e.branch.loadAccount(&loadedAccount{}, operation.Member, operation.CreditAccount)
	if !exists {
		return protocol.OutcomeUnknownCreditAccount
	}
	key, value := encodeMemberKey(operation.Member, operation.CreditAccount), string(operation.Payload)
	if policy.Incoming == protocol.IncomingAutomatic {
		value = ""
	}
	addedBytes := getPolicySizeBytes(key, value) - getPolicySizeBytes(key, e.layer.Records.GetValue(tablePolicies, key))
	isCharged := e.chargeMemory(e.layer.getAccountPool(), operation.Member, addedBytes)
	if !isCharged {
		return protocol.OutcomeMemoryQuotaExceeded
	}
	e.setValue(tablePolicies, key, value)
	return protocol.OutcomeApplied
}
