package clock

import (
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// maxVoteLead bounds how far the slot of a signer's vote is ahead of the time that the signer reports.
const maxVoteLead = Tolerance + maxInfluence

// CountMissingBarrierSigners returns how many further signers must have been earlier than slotTime at referenceTime to
// make a quorum of epoch. Zero proves that no checkpoint of slotTime or later was final anywhere at referenceTime,
// because its quorum would share an honest signer with that one. The proof needs no correct clock on this node.
func (c *Clock) CountMissingBarrierSigners(epoch *protocol.Epoch, self protocol.MemberIndex, samples []Sample, referenceTime, slotTime time.Time) int {
	maxOffset, missingCount := slotTime.Sub(referenceTime)-maxVoteLead, epoch.Quorum
	if epoch.IsSigner(self) && c.GetTime().Sub(c.GetReferenceTime()) < maxOffset {
		missingCount--
	}
	for _, sample := range samples {
		if sample.Member != self && epoch.IsSigner(sample.Member) && sample.Offset < maxOffset-sample.MaxError {
			missingCount--
		}
	}
	return max(missingCount, 0)
}
