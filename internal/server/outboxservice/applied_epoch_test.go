package outboxservice

import (
	"testing"
	"testing/synctest"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

// storePaymentKey commits an epoch in which member 0 has key, without telling the service.
func (f *fixture) storePaymentKey(key protocol.PublicKey) *ledger.Diff {
	diff := f.buildDiff(11)
	diff.Configuration = new(*diff.Configuration)
	diff.Configuration.Number++
	diff.Configuration.Members = diff.Configuration.Members.Clone()
	diff.Configuration.Members[0].Keys.Payment = key
	return f.storeDiff(diff)
}

func TestSubmissionIsCheckedAgainstAKeyChangeThatOnlyTheStoreHasApplied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		submitBeforeCommit := func(key protocol.PublicKey) []outbox.Result {
			diff, results := f.storePaymentKey(key), make(chan []outbox.Result)
			go func() { results <- f.submitOperations(newTransfer(1, 5, 0)) }()
			synctest.Wait()
			f.HandleCommit([]*ledger.Diff{diff})
			return receiveValue(t, results)
		}
		requireResults(t, submitBeforeCommit(protocol.PublicKey{}), outbox.ErrUnauthorized)
		requireResults(t, submitBeforeCommit(protocoltest.NewMember(0).Keys.Payment), outbox.StatusPending)
	})
}

func TestNewAttemptIsRefusedWhileTheStoredEpochIsNotApplied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		requireResults(t, f.submitOperations(newTransfer(1, 5, 0)), outbox.StatusPending)
		f.storePaymentKey(protocol.PublicKey{})
		requireResults(t, f.submitOperations(newTransfer(1, 5, 0), newTransfer(2, 5, 0)), outbox.StatusPending, errEpochNotApplied)
	})
}
