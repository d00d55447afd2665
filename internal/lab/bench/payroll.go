package bench

import (
	"context"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/lab/workload"
)

// payrollSampleInterval is below the number of rows in one message of the router.
const payrollSampleInterval = 1000

// PayrollRow has the times at which one row of a file reached each stage, in seconds after the file's scheduled time.
type PayrollRow struct {
	Accepted Number `json:"accepted"`
	Sent     Number `json:"sent"`
	Included Number `json:"included"`
	Final    Number `json:"final"`
}

// tracePayrollFile records the timelines of sampled rows. It omits those that the node cannot supply.
func (d *driver) tracePayrollFile(ctx context.Context, indexes []uint32) {
	first := d.getRequest(indexes[0])
	scheduledAt := time.Now().Add(first.ScheduledAt - d.getElapsed())
	getSeconds := func(instant time.Time) Number { return Number(instant.Sub(scheduledAt).Seconds()) }
	var rows []PayrollRow
	for rowIndex := payrollSampleInterval - 1; rowIndex < len(indexes); rowIndex += payrollSampleInterval {
		id := buildTransferRequest(d.record.Workload, d.getRequest(indexes[rowIndex])).ID
		operation, err := d.getTarget(indexes[0]).GetTransfer(ctx, workload.FormatMember(first.Debtor), id, client.Options{OmitMemos: true})
		if times := operation.Timeline; err == nil && times != nil && !times.IncludedAt.IsZero() && !times.FinalAt.IsZero() {
			rows = append(rows, PayrollRow{getSeconds(times.AcceptedAt), getSeconds(times.SentAt), getSeconds(times.IncludedAt), getSeconds(times.FinalAt)})
		}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.payrollTraces = append(d.payrollTraces, rows)
}

// findLatestTimes returns the time at which the last of rows reached each stage.
func findLatestTimes(rows []PayrollRow) (latest PayrollRow) {
	for _, row := range rows {
		latest = PayrollRow{max(latest.Accepted, row.Accepted), max(latest.Sent, row.Sent), max(latest.Included, row.Included), max(latest.Final, row.Final)}
	}
	return latest
}
