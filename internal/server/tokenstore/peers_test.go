package tokenstore

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestImportedOrStoredTokenWithAnUnaddressableNameIsRevoked(t *testing.T) {
	for _, name := range []string{RootName, "", "a/b", ".."} {
		m := newMember(t, 2)
		forger, victim := m.openStore(vfs.NewCrashableMem()), m.openStore(vfs.NewCrashableMem())
		secret := m.createToken(forger, client.TokenLimit{})
		forger.FindToken(secret).Request.Name = name
		forger.stateFile.version.Add(1)
		m.sendState(forger, victim)
		for _, store := range []*Store{victim, m.restartAfterPowerLoss(forger)} {
			token := store.FindToken(secret)
			require.True(t, token.IsRevoked() && !token.IsRoot() && !token.HasScope(client.ScopeOperate), "name %q", name)
		}
	}
}

func TestNodeThatReplaysTheLedgerKnowsThatItsTokensAreShared(t *testing.T) {
	m := newMember(t, 2)
	store := m.openStore(vfs.NewCrashableMem())
	m.sendState(store, m.openStore(vfs.NewCrashableMem()))
	m.nodeCount = 1
	store = m.restartAfterPowerLoss(store)
	require.True(t, store.IsShared())
	require.False(t, store.HasHeardEveryPeer(approvalLifetime))
}

func TestNodeThatWasDownAtTheCreationOfATokenHasItsDailyShare(t *testing.T) {
	m := newMember(t, 2)
	primary, secondary := m.openStore(vfs.NewCrashableMem()), m.openStore(vfs.NewCrashableMem())
	m.sendState(secondary, primary)
	secret := m.createToken(primary, client.TokenLimit{Daily: "100"})
	secondary = m.restartAfterPowerLoss(secondary)
	m.sendState(primary, secondary)
	require.NoError(t, m.payAmount(secondary, secret, 50))
}

func TestUseOfAnApprovalSurvivesACrashDuringItsRequest(t *testing.T) {
	m, store, secret := newApprovedPayment(t)
	require.NoError(t, m.beginPayment(store, secret, 6).ReleaseHolds()) // The outbox refused it.
	require.False(t, m.restartAfterPowerLoss(store).ListApprovals()[0].IsUsed)
	require.NoError(t, m.beginPayment(store, secret, 6).AuthorizePayments(0))
	require.True(t, m.restartAfterPowerLoss(store).ListApprovals()[0].IsUsed)
}

func TestWaitingApprovalsEndWithTheirToken(t *testing.T) {
	m := newMember(t, 1)
	store := m.openStore(vfs.NewCrashableMem())
	m.requireError(ErrApprovalRequired, m.payAmount(store, m.createToken(store, client.TokenLimit{ApprovalThreshold: "5"}), 6))
	_, err := store.RevokeToken("clerk")
	require.NoError(t, err)
	require.Empty(t, store.ListApprovals())
}

// singleEntryLedger has one entry of the member.
type singleEntryLedger struct {
	id    protocol.OperationID
	entry LedgerEntry
}

func (l *singleEntryLedger) GetSize() uint64          { return l.entry.Position + 1 }
func (l *singleEntryLedger) FindGapEnd() *LedgerEntry { return nil }
func (l *singleEntryLedger) FindEntry(id protocol.OperationID) (*LedgerEntry, error) {
	return map[protocol.OperationID]*LedgerEntry{l.id: &l.entry}[id], nil
}

func TestLedgerRevokesATokenInARestoredDirectory(t *testing.T) {
	m := newMember(t, 1)
	store := m.openStore(vfs.NewCrashableMem())
	secret := m.createToken(store, client.TokenLimit{})
	restored := m.restartAfterPowerLoss(store)
	_, err := store.RevokeToken("clerk")
	require.NoError(t, err)
	ids, err := store.ListUnpublishedRevocationIDs(&singleEntryLedger{}, "")
	require.NoError(t, err)
	require.NoError(t, restored.ApplyLedgerRevocation(restored.FindToken(secret), &singleEntryLedger{id: ids[0]}))
	require.True(t, m.restartAfterPowerLoss(restored).FindToken(secret).IsRevoked())
}

func TestRevocationOfANameEndsOnlyEarlierTokensOfTheLastRelease(t *testing.T) {
	for _, dayCount := range []int{-1, 1} {
		m := newMember(t, 2)
		store := m.openStore(vfs.NewCrashableMem())
		token := store.FindToken(m.createToken(store, client.TokenLimit{}))
		token.LedgerSize = nil
		ledger := &singleEntryLedger{ComputeNameRevocationID("clerk", 0), LedgerEntry{Time: m.now.AddDate(0, 0, dayCount), IsRevocation: true}}
		require.NoError(t, store.ApplyLedgerRevocation(token, ledger))
		require.Equal(t, dayCount > 0, token.IsRevoked())
	}
}

func TestRemovedNodeKeepsItsDailyShareOnlyOnTheDayOfItsRemoval(t *testing.T) {
	m := newMember(t, 2)
	store := m.openStore(vfs.NewCrashableMem())
	secret := m.createToken(store, client.TokenLimit{Daily: "100"})
	m.removedCount, m.removalTime = 1, m.now
	m.requireError(ErrLimitExceeded, m.payAmount(store, secret, 51))
	m.now = m.now.AddDate(0, 0, 1)
	store = m.restartAfterPowerLoss(store)
	require.NoError(t, m.payAmount(store, secret, 100))
}

func TestTokenFromAfterARemovalHasItsWholeDailyLimit(t *testing.T) {
	m := newMember(t, 2)
	store := m.openStore(vfs.NewCrashableMem())
	m.removedCount = 1
	require.NoError(t, m.payAmount(store, m.createToken(store, client.TokenLimit{Daily: "100"}), 100))
}

func TestUntrustedPeerCanOnlyRemoveAuthority(t *testing.T) {
	m, store, secret := newApprovedPayment(t)
	peer := m.restartAfterPowerLoss(store)
	importRestrictions := func() {
		parts, err := peer.ExportState()
		require.NoError(t, err)
		for _, part := range parts {
			require.NoError(t, store.ImportRestrictions(part))
		}
	}
	m.decidePayment(peer, client.ApprovalDeclined)
	importRestrictions()
	m.requireError(ErrApprovalDeclined, m.payAmount(store, secret, 6))
	_, err := peer.RevokeToken("clerk")
	require.NoError(t, err)
	planted := m.createToken(peer, client.TokenLimit{})
	importRestrictions()
	require.True(t, store.FindToken(secret).IsRevoked())
	require.Nil(t, store.FindToken(planted))
}

// Release 0.2.0 left the label out of an approval's ID.
func TestDecisionOfTheLastReleaseCoversItsLabel(t *testing.T) {
	m := newMember(t, 1)
	store := m.openStore(vfs.NewCrashableMem())
	token := store.FindToken(m.createToken(store, client.TokenLimit{ApprovalThreshold: "5"}))
	newPayment := func(label string) Payment {
		operation := protocoltest.NewTransfer(1, 0, 1, 6, 0)
		operation.Extensions = operation.Extensions.ReplaceValue(protocol.ExtensionLabel, []byte(label))
		return Payment{Amount: 6, Currency: currencies[0].Code, Operation: &operation, EncodeContent: func(operation *protocol.Operation) []byte { return operation.AppendTo(nil) }}
	}
	store.mergeState(sharedState{Approvals: []Approval{{
		ID: token.ComputePaymentID(newPayment("")), Decision: Approved, DecidedBy: RootName, ExpiresAt: m.now.Add(time.Hour), EncodedOperation: newPayment("invoice 17").Operation.AppendTo(nil),
	}}})
	for label, expected := range map[string]error{"invoice 17": nil, "invoice 18": ErrApprovalRequired} {
		spending, err := store.BeginSpending(token, []Payment{newPayment(label)})
		require.NoError(t, err)
		m.requireError(expected, spending.AuthorizePayments(0))
	}
}

// gapLedger lacks position 0.
type gapLedger struct{ singleEntryLedger }

func (*gapLedger) FindGapEnd() *LedgerEntry { return &LedgerEntry{} }

func TestSearchForARevocationOfANameContinuesBehindAGap(t *testing.T) {
	m := newMember(t, 2)
	store := m.openStore(vfs.NewCrashableMem())
	token := store.FindToken(m.createToken(store, client.TokenLimit{}))
	token.LedgerSize = new(uint64(5))
	ledger := &gapLedger{singleEntryLedger{ComputeNameRevocationID("clerk", 1), LedgerEntry{Position: 5, IsRevocation: true}}}
	require.NoError(t, store.ApplyLedgerRevocation(token, ledger))
	require.True(t, token.IsRevoked())
}

func (*singleEntryLedger) IsFenced(protocol.Credential) bool { return false }

func (*gapLedger) IsFenced(protocol.Credential) bool { return false }
