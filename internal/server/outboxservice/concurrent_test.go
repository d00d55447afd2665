package outboxservice

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

func TestConcurrentResultsDoNotWaitForEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		type report struct {
			index  int
			status outbox.Status
			delay  time.Duration
		}
		f, startTime := newFixture(t), time.Now()
		rows := []protocol.Operation{f.newRow(1, "usd", "", 1), f.newRow(2, "usd", "", 1), f.newRow(3, "usd", "", 1)}
		f.commitBatches(1, f.signBatch(rows[2]))
		time.AfterFunc(time.Second, func() { f.commitBatches(1, f.signBatch(rows[1])) })
		var actual []report
		f.SubmitConcurrently(t.Context(), rows, outbox.SubmitOptions{WaitTimeout: 2 * time.Second}, func(index int, result outbox.Result) {
			actual = append(actual, report{index, result.Status, time.Since(startTime)})
		}, func() {})
		expected := []report{{2, outbox.StatusFinal, 0}, {1, outbox.StatusFinal, time.Second}, {0, outbox.StatusPending, 2 * time.Second}}
		if !slices.Equal(expected, actual) {
			t.Errorf("expected %v, actual %v", expected, actual)
		}
	})
}
