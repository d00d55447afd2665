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

// CheckReceipt fails unless a verified receipt holds even if an attacker has every consensus key that
// was retired before the last of the epochs.
func (e *Epochs) CheckReceipt(document *Document) error {
	ends := document.GetEpochEnds()
	for number := range min(len(ends), len(e.Ends)) {
		if actual, expected := ends[number], e.Ends[number]; actual != expected {
			return fmt.Errorf("its epoch %d ends with the checkpoint %+v, but the trusted epochs have %+v", number, actual, expected)
		}
	}
	if int(document.epoch.Number) >= len(e.Ends) || len(ends) > int(document.epoch.Number) {
		return nil // The checkpoint follows the trusted ones, or is one of them.
	}
	currentCount := 0
	for _, signature := range document.certificates[document.epoch.Number].Signatures {
		signer := signature.Signer
		if e.Last.IsSigner(signer) && e.Last.GetMemberKeys(signer).Consensus == document.epoch.GetMemberKeys(signer).Consensus {
			currentCount++
		}
	}
	if currentCount < e.Last.Quorum {
		return fmt.Errorf("its certificate of epoch %d depends on retired keys: %d of its keys still sign in the trusted epoch %d, expected %d",
			document.epoch.Number, currentCount, e.Last.Number, e.Last.Quorum)
	}
	return nil
}
