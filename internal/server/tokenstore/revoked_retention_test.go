package tokenstore

import (
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// revokingLedger has an entry at entryTime for every ID, and no fence.
type revokingLedger struct{ entryTime time.Time }

func (revokingLedger) GetSize() uint64                   { return 1 }
func (revokingLedger) FindGapEnd() *LedgerEntry          { return nil }
func (revokingLedger) IsFenced(protocol.Credential) bool { return false }

func (l revokingLedger) FindEntry(protocol.OperationID) (*LedgerEntry, error) {
	return &LedgerEntry{Time: l.entryTime, IsRevocation: true}, nil
}

func TestFullStoreDeletesTokensThatTheLedgerRevokedLongAgo(t *testing.T) {
	m := newMember(t, 2)
	store, ledger := m.openStore(vfs.NewCrashableMem()), revokingLedger{m.now}
	var validCopies, revoked sharedState
	for index := range maxTokenCount {
		name := "session-" + strconv.Itoa(index)
		defined := definition{Hash: hashSecret(name), Request: client.TokenRequest{Name: name}}
		validCopies.Tokens = append(validCopies.Tokens, tokenRecord{Definition: defined})
		revoked.Tokens = append(revoked.Tokens, tokenRecord{Definition: defined, IsRevoked: true})
	}
	store.mergeState(revoked)
	createToken := func() error {
		_, err := createExpiringToken(store, store.root, "operator", time.Time{})
		return err
	}
	m.now = m.now.Add(expiredTokenRetention - time.Minute)
	_, err := store.ListUnpublishedRevocationIDs(ledger, "")
	require.NoError(t, err)
	require.ErrorIs(t, createToken(), ErrLimitExceeded)

	m.now = m.now.Add(2 * time.Minute)
	stateOfPeer := store.captureState()
	require.NoError(t, createToken())
	store.mergeState(stateOfPeer)
	require.Equal(t, maxRetainedTokenCount+1, store.CountTokens())

	store.mergeState(validCopies) // From a node that was away.
	for _, record := range validCopies.Tokens[:20] {
		token := store.FindToken(record.Definition.Request.Name)
		require.NoError(t, store.ApplyLedgerRevocation(token, ledger))
		require.True(t, token.IsRevoked())
	}
}
