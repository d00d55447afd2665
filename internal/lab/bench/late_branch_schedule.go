package bench

import (
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/lab/byzantine"
	"github.com/lindqvist-cooperative/ledger/internal/lab/labnet"
)

// appendSignerPauses pauses the last signer, which is honest, whenever periodic-late-branch withholds its
// votes. A third alone cannot hold the anchor for long, and a branch reorders only what is above it.
func appendSignerPauses(faults []labnet.Fault, spec labnet.Spec, start, end time.Duration) []labnet.Fault {
	members := []int{spec.SignerCount - 1}
	for at := start; at+byzantine.StallDuration <= end; at += byzantine.StallPeriod {
		faults = append(faults, labnet.Fault{AtSeconds: at.Seconds(), Action: labnet.ActionPause, Members: members},
			labnet.Fault{AtSeconds: (at + byzantine.StallDuration).Seconds(), Action: labnet.ActionResume, Members: members})
	}
	return faults
}
