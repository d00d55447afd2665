package outbox

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestRetryIsTheLaterAttemptEvenWithAnEarlierExpiry(t *testing.T) {
	first, retry := protocoltest.NewTransfer(1, 0, 1, 5, 900), protocoltest.NewTransfer(1, 0, 1, 5, 100)
	retry.SetPredecessor(protocol.NewPredecessor(0))
	require.True(t, isLaterAttempt(&retry, &first))
	require.False(t, isLaterAttempt(&first, &retry))
}

type discardedExpiries struct{ ExpiryStore }

func (discardedExpiries) StoreExpiries([]*protocol.Operation, protocol.Checkpoint) error { return nil }

type completeStore struct{ Store }

func (completeStore) CheckIDCoverage(protocol.MemberIndex) error { return nil }

func (completeStore) CountGaps() int { return 0 }

func (completeStore) StoreUnknownOutcomes([]protocol.OperationKey) error { return nil }

func TestRestoredLogWithoutPendingOperationsNeedsOnlyItsLastSegment(t *testing.T) {
	network := protocol.NewNetwork(protocoltest.NewFixture(4, 4, 4).Genesis)
	router := newRouter(Settings{Network: network, PaymentSigner: protocoltest.GetSigner(0, "payment"), GetTime: time.Now}, network.GetGenesisCheckpoint())
	m := newMachine(Config{Settings: Settings{Network: network}, Store: completeStore{}, Expiries: discardedExpiries{}}, ledger.NewGenesisSummary(network, nil), router)
	require.NoError(t, m.restoreRecords(func(visit func(uint32, []byte) error) error { return visit(7, []byte{logFormatVersion}) }))
	require.EqualValues(t, 7, m.GetFirstSegment())
}

func TestLogRecordOfALaterFormatIsRefused(t *testing.T) {
	_, err := decodeLogRecord([]byte{logFormatVersion + 1})
	require.ErrorContains(t, err, "format version")
}
