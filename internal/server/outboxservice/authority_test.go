package outboxservice

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/memo"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

func (f *fixture) submitWithKey(purpose string, operation protocol.Operation) []outbox.Result {
	genesisHash := f.config.Network.GenesisHash
	batch, err := protocol.SignBatch(genesisHash, protocoltest.GetSigner(0, purpose), protocol.Reference{Block: genesisHash}, []protocol.Operation{operation})
	requireError(f.t, nil, err)
	return f.SubmitBatch(f.t.Context(), batch, outbox.SubmitOptions{})
}

func (f *fixture) submitGovernance(number byte) []outbox.Result {
	return f.submitWithKey("administration", protocol.Operation{
		Kind: protocol.KindGovernance, ID: protocol.OperationID{0xff, number}, Payload: []byte(`{"type":"revoke_payment_key"}`), ExpiresAtMs: f.getExpiryMs(9999),
	})
}

// commitMemberState commits an epoch in which member 0 has state.
func (f *fixture) commitMemberState(state protocol.MemberState) {
	diff, commitSignal := f.buildDiff(11), f.GetCommitSignal()
	diff.Configuration = new(*diff.Configuration)
	diff.Configuration.Number++
	diff.Configuration.Members = diff.Configuration.Members.Clone()
	diff.Configuration.Members[0].State = state
	f.HandleCommit([]*ledger.Diff{f.storeDiff(diff)})
	receiveValue(f.t, commitSignal)
}

func TestGovernanceIsNotRefusedBehindPayments(t *testing.T) {
	const reservedGovernanceCount = 4
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, func(config *Config) { config.MaxOperationCount = 100 })
		f.submitOperations(newTransfers(1, 100, 0)...)
		time.Sleep(2 * protocol.MaxFinalityLag)
		requireResults(t, f.submitOperations(newTransfer(200, 5, 0)), outbox.ErrOverloaded)
		for number := range byte(reservedGovernanceCount) {
			requireResults(t, f.submitGovernance(number), outbox.StatusPending)
		}
		requireResults(t, f.submitGovernance(reservedGovernanceCount), outbox.ErrOverloaded)
	})
}

func TestAttemptsWithoutAuthorityBlockNoOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.submitOperations(newTransfers(1, 100, 0)...)
		f.commitMemberState(protocol.MemberSuspended)
		time.Sleep(2 * protocol.MaxFinalityLag)
		requireResults(t, f.submitSigned(protocoltest.NewTransfer(1, 2, 1, 5, f.getExpiryMs(9999))), outbox.StatusPending)
		f.commitMemberState(protocol.MemberActive)
		requireResults(t, f.submitOperations(newTransfer(200, 5, 0)), outbox.ErrOverloaded)
		f.commitBatches(f.config.Network.GetSlotAt(time.Now()) - f.GetHead().Checkpoint.Slot)
		requireResults(t, f.submitOperations(newTransfer(200, 5, 0)), outbox.StatusPending)
	})
}

func TestRemovalExpiresPendingAttempts(t *testing.T) {
	f := newFixture(t)
	results := f.submitOperations(newTransfer(1, 5, 0))
	f.isSyncing.Store(true) // A removed member's node has no peers.
	f.commitMemberState(protocol.MemberRemoved)
	requireResults(t, f.waitForResults(results), outbox.StatusExpired)
	f.restartAfterPowerLoss()
	requireResults(t, f.lookUpOperation(newTransfer(1, 5, 0)), outbox.StatusExpired)
}

func TestUnregisteredKeyCannotConfirmAGuessedMemo(t *testing.T) {
	f := newFixture(t)
	submitMemo := func(purpose, plaintext string) []outbox.Result {
		operation, members := newTransfer(1, 5, f.getExpiryMs(99)), f.head.Configuration.Members
		var err error
		operation.Memo, err = memo.NewSealer(f.config.Network.GenesisHash).Seal(&operation, members[0].Keys.Memo, members[1].Keys.Memo, []byte(plaintext))
		requireError(t, nil, err)
		return f.submitWithKey(purpose, operation)
	}
	requireResults(t, slices.Concat(submitMemo("payment", "a"), submitMemo("unregistered", "a"), submitMemo("unregistered", "b")), outbox.StatusPending, outbox.ErrUnauthorized, outbox.ErrUnauthorized)
}

func TestEveryFieldOfARepeatIsCompared(t *testing.T) {
	f := newFixture(t)
	repeats := slices.Repeat([]protocol.Operation{newTransfer(1, 5, 0)}, 7)
	repeats[1].Kind = protocol.KindIssue
	repeats[2].DebitAccount = []byte("other")
	repeats[3].Creditor = 2
	repeats[4].CreditAccount = []byte("other")
	repeats[5].Currency = protocol.CurrencyCode{'C', 'H', 'F'}
	repeats[6].Amount = 6
	requireResults(t, f.submitOperations(repeats...), outbox.StatusPending, outbox.ErrConflict, outbox.ErrConflict, outbox.ErrConflict, outbox.ErrConflict, outbox.ErrConflict, outbox.ErrConflict)
}

func TestBatchCannotResendAPaidIDBeyondTheDuplicateWindow(t *testing.T) {
	f := newFixture(t, func(config *Config) { config.Network.Timing.DuplicateWindowMs = 100 * config.Network.Timing.SlotMs })
	f.commitBatches(1, f.signBatch(newTransfer(1, 5, f.getExpiryMs(10))))
	submitWithExpiry := func(slot protocol.Slot) []outbox.Result {
		return f.submitSigned(newTransfer(1, 5, f.getExpiryMs(slot)), newTransfer(2, 5, f.getExpiryMs(slot)))
	}
	requireResults(t, submitWithExpiry(102), outbox.StatusFinal, outbox.ErrBatchRefused)
	requireResults(t, submitWithExpiry(101), outbox.StatusFinal, outbox.StatusPending)
}
