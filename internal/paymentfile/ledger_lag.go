package paymentfile

import (
	"context"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
)

// The node's checkpoint lags behind the ledger and the clock. This file keeps that lag from causing a permanent refusal.

const ledgerTimePollInterval = 100 * time.Millisecond

// ledgerDependentReasons are those of a transfer, a member or a currency that a later checkpoint can add.
var ledgerDependentReasons = []string{"NOOR", "CNOR", "DNOR", "AM03"}

// mayResultFromLag reports whether a node with a later checkpoint could find none of the defects in invalid.
func (f *File) mayResultFromLag(invalid *InvalidFileError) bool {
	return !hasMemberState(f.network, protocol.MemberRemoved) && !invalid.isPermanent &&
		!slices.ContainsFunc(invalid.Defects, func(defect *iso20022.Error) bool { return !slices.Contains(ledgerDependentReasons, defect.Reason) })
}

// waitForStartTimes advances the file's reference checkpoint beyond each start time that may have passed since that checkpoint.
func (f *File) waitForStartTimes(ctx context.Context, node Node) error {
	reference := &f.network.Reference
	if !reference.IsCurrent {
		return nil // loadHistory then refuses every payment that has no attempt.
	}
	startTime, latestTime := reference.Time, reference.Time.Add(protocol.MaxFinalityLag)
	for index := range f.Payments {
		instant := f.Payments[index].start.instant
		if instant.After(startTime) && !instant.After(latestTime) && !f.options.IgnoresSettlementDate {
			startTime = instant
		}
	}
	return waitForLedgerTime(ctx, node, reference, startTime)
}

// waitForLedgerTime advances reference to minTime, or returns ErrNotCurrent.
func waitForLedgerTime(ctx context.Context, node Node, reference *client.Checkpoint, minTime time.Time) error {
	for deadline := time.Now().Add(2 * protocol.MaxFinalityLag); reference.Time.Before(minTime); {
		if !reference.IsCurrent || time.Now().After(deadline) {
			return ErrNotCurrent
		}
		select {
		case <-time.After(ledgerTimePollInterval):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		network, err := node.GetNetwork(ctx)
		if err != nil {
			return err
		}
		*reference = network.Reference
	}
	return nil
}
