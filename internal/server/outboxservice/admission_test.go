package outboxservice

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

func TestQueueDelayRefusesOnlyAHighLoadAndOnlyWhileItLasts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		reportQueueDelay := func(delay time.Duration) {
			f.HandleConditions(submission.Conditions{QueueDelay: delay}, nil)
			f.commitBatches(1)
			synctest.Wait()
		}
		reportQueueDelay(time.Second)
		for number := range uint64(100) {
			requireResults(t, f.submitOperations(newTransfer(number, 5, 0)), outbox.StatusPending)
		}
		const fileCount = 20_000
		requireResults(t, f.submitOperations(newTransfers(1000, fileCount, 2000)...)[fileCount-1:], outbox.StatusPending)
		requireResults(t, f.submitOperations(newTransfer(100, 5, 0), newTransfer(1, 5, 0)), outbox.ErrOverloaded, outbox.StatusPending)
		requireResults(t, f.submitGovernance(0), outbox.StatusPending)
		reportQueueDelay(0)
		time.Sleep(3 * time.Second)
		requireResults(t, f.submitOperations(newTransfer(100, 5, 0)), outbox.StatusPending)
	})
}

func TestLowQuotaAtMostProducersRefusesPayments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		for producer, expected := range []any{outbox.StatusPending, outbox.StatusPending, outbox.ErrOverloaded} {
			time.Sleep(time.Second)
			notice := submission.QuotaNotice{Producer: protocol.MemberIndex(producer), QuotaMessage: submission.QuotaMessage{Delay: 5 * time.Second}}
			f.HandleConditions(submission.Conditions{}, []submission.QuotaNotice{notice})
			synctest.Wait()
			requireResults(t, f.submitOperations(newTransfer(uint64(producer), 5, 0)), expected)
		}
		requireResults(t, f.submitGovernance(0), outbox.StatusPending)
		time.Sleep(5 * time.Second)
		requireResults(t, f.submitOperations(newTransfer(9, 5, 0)), outbox.StatusPending)
	})
}
