package receiptbuilder

import (
	"fmt"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// ListStatements returns what the certificates of a verified receipt finalize, by ascending epoch. The last
// has the receipt's checkpoint. Epochs of protocol version 2 that end with an unchanged committee are absent.
func (d *Document) ListStatements() (statements []protocol.Statement) {
	for _, link := range d.chain.links {
		statements = append(statements, link.Statement)
	}
	return statements
}

// GetLogFormat returns the format of the log up to the checkpoint of a verified receipt.
func (d *Document) GetLogFormat() protocol.LogFormat { return d.chain.getLogFormat() }

// FindMemberIndex returns the index of the member with name in the epoch of a verified receipt's certificate.
func (d *Document) FindMemberIndex(name string) (_ protocol.MemberIndex, isFound bool) {
	index := slices.IndexFunc(d.chain.names.Members, func(member *protocol.Member) bool { return member.Name == name })
	return protocol.MemberIndex(index), index >= 0
}

// EncodeNames returns the member names and the currencies with which a verified receipt describes its entry. Both
// are only ever appended, so those of a genuine receipt are a prefix of a later one's.
func (d *Document) EncodeNames() (members, currencies string) {
	var memberText, currencyText []byte
	for index := range d.chain.names.Members {
		memberText = fmt.Appendf(memberText, "%q", d.chain.names.Members[index].Name)
	}
	for _, currency := range d.chain.names.Currencies {
		currencyText = fmt.Appendf(currencyText, "%q%d,", currency.Code[:], currency.Exponent)
	}
	return string(memberText), string(currencyText)
}

// CheckEpochs fails unless a verified receipt holds even if an attacker has every consensus key that
// was retired before the last trusted epoch.
func (d *Document) CheckEpochs(trusted *protocol.ProvenEpochs) error {
	for _, link := range d.chain.links {
		number := link.View.Epoch
		if int(number) >= len(trusted.Ends) {
			if link.committee.ComputeHash() != trusted.Last.CommitteeHash {
				return fmt.Errorf("its certificate of epoch %d depends on retired keys: its signers are not those of the trusted epoch %d", number, trusted.Last.Number)
			}
			return nil // The trusted committee certified the rest.
		}
		if actual, expected := link.Checkpoint, trusted.Ends[number]; actual.EndsEpoch() && actual != expected {
			return fmt.Errorf("its epoch %d ends with the checkpoint %+v, but the trusted epochs have %+v", number, actual, expected)
		}
	}
	last, currentCount := d.chain.getLast(), 0
	for _, signature := range last.Signatures {
		if key, isSigner := trusted.Last.Committee.Keys[signature.Signer]; isSigner && key == last.committee.Keys[signature.Signer] {
			currentCount++
		}
	}
	if currentCount < trusted.Last.Quorum && !last.Checkpoint.EndsEpoch() {
		return fmt.Errorf("its certificate of epoch %d depends on retired keys: %d of its keys still sign in the trusted epoch %d, expected %d",
			last.View.Epoch, currentCount, trusted.Last.Number, trusted.Last.Quorum)
	}
	return nil
}
