package signerhealth

import "github.com/lindqvist-cooperative/ledger/internal/protocol"

// MaxReportAge is the age from which a report counts as missing.
const MaxReportAge = maxReportAge

// IsReportOutdated reports whether the latest report of signer may describe its state up to the checkpoint at slot.
func (t *Tracker) IsReportOutdated(signer protocol.MemberIndex, slot protocol.Slot) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if signer == t.Self {
		return t.finalSlots[lagSampleCount-1] <= slot
	}
	report := t.reports[signer].Report
	return report != nil && report.FinalSlot <= slot
}
