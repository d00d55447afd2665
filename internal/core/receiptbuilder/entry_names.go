package receiptbuilder

import (
	"reflect"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// nameCounts has the numbers of members and currencies in the epoch of an unpaid entry that names a later one. Nothing
// proves them, but they can only leave a name or an amount out.
type nameCounts struct {
	MemberCount   int `json:"members"`
	CurrencyCount int `json:"currencies"`
}

// findNameCounts returns those of the epoch that executed the entry of evidence.
func findNameCounts(network *protocol.Network, evidence Evidence) *nameCounts {
	number := slices.IndexFunc(evidence.Transitions, func(end *protocol.Certificate) bool { return evidence.Entry.Position < end.Checkpoint.LedgerSize })
	if number < 0 {
		return nil
	}
	epoch, _ := network.GetEpoch(uint32(number)) // Every ended epoch is known.
	return &nameCounts{len(epoch.Members), len(epoch.Currencies)}
}

// describeInOwnEpoch is describeEntry with only the first counts of names, and returns counts if that makes a difference. counts may be
// nil. The verifiers of releases before protocol version 5 require the names of the certificate's epoch.
func describeInOwnEpoch(names *protocol.Configuration, entry ledger.Entry, counts *nameCounts) (Entry, *nameCounts) {
	described := describeEntry(names, entry)
	isUnpaid := entry.Outcome != protocol.OutcomeApplied && entry.Outcome != protocol.OutcomeReserved
	if counts == nil || !isUnpaid || !names.IsVersion5() || counts.MemberCount <= int(entry.Operation.Member) || counts.MemberCount > len(names.Members) ||
		counts.CurrencyCount < 0 || counts.CurrencyCount > len(names.Currencies) {
		return described, nil
	}
	own := describeEntry(&protocol.Configuration{
		ProtocolVersion: names.ProtocolVersion, Members: names.Members[:counts.MemberCount], Currencies: names.Currencies[:counts.CurrencyCount],
	}, entry)
	if reflect.DeepEqual(own, described) {
		return described, nil
	}
	return own, counts
}
