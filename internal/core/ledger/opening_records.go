package ledger

import (
	"encoding/binary"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// buildOpeningRecords returns the records that setPolicy would write for the opening policies of genesis, or nil if it has none.
func buildOpeningRecords(genesis *protocol.Genesis) (records *Records) {
	if len(genesis.OpeningPolicies) > 0 {
		records = records.copyForWriting()
	}
	for _, opening := range genesis.OpeningPolicies {
		member := protocol.MemberIndex(opening.FindOwner(genesis.Configuration.Members))
		key, value, usageKey := encodeMemberKey(member, []byte(opening.Account)), string(opening.GetPolicy().AppendTo(nil)), encodeMemberKey(member, nil)
		records.applyChange(Record{tablePolicies, key, value})
		// A later change of the policy releases these bytes.
		usedBytes := records.GetNumber(accountPool.table, usageKey) + uint64(getPolicySizeBytes(key, value))
		records.applyChange(Record{accountPool.table, usageKey, string(binary.AppendUvarint(nil, usedBytes))})
	}
	return records
}
