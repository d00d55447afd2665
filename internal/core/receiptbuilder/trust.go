package receiptbuilder

import (
	"fmt"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// GetEpochEnds returns, by epoch, the last checkpoints that the certificates of a verified receipt name.
func (d *Document) GetEpochEnds() (ends []protocol.Checkpoint) {
	for _, certificate := range d.certificates {
		if certificate.Checkpoint.EndsEpoch() {
			ends = append(ends, certificate.Checkpoint)
		}
	}
	return ends
}

// CheckEpochs fails unless a verified receipt holds even if an attacker has every consensus key that
// was retired before the last trusted epoch.
func (d *Document) CheckEpochs(trusted *protocol.ProvenEpochs) error {
	ends := d.GetEpochEnds()
	for number := range min(len(ends), len(trusted.Ends)) {
		if actual, expected := ends[number], trusted.Ends[number]; actual != expected {
			return fmt.Errorf("its epoch %d ends with the checkpoint %+v, but the trusted epochs have %+v", number, actual, expected)
		}
	}
	if int(d.epoch.Number) >= len(trusted.Ends) || len(ends) > int(d.epoch.Number) {
		return nil // The checkpoint follows the trusted ones, or is one of them.
	}
	currentCount := 0
	for _, signature := range d.certificates[d.epoch.Number].Signatures {
		signer := signature.Signer
		if trusted.Last.IsSigner(signer) && trusted.Last.GetMemberKeys(signer).Consensus == d.epoch.GetMemberKeys(signer).Consensus {
			currentCount++
		}
	}
	if currentCount < trusted.Last.Quorum {
		return fmt.Errorf("its certificate of epoch %d depends on retired keys: %d of its keys still sign in the trusted epoch %d, expected %d",
			d.epoch.Number, currentCount, trusted.Last.Number, trusted.Last.Quorum)
	}
	return nil
}
