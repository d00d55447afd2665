package outboxservice

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/recordlog"
)

// testEnvelopeFixture has logged one transfer with a memo, whose descriptor is in detached.
type testEnvelopeFixture struct {
	*fixture
	envelope []byte
	detached protocol.Operation
}

// newEnvelopeFixture returns a stopped service. While hasGap is set, its store knows only the position of the transfer's entry.
func newEnvelopeFixture(t *testing.T) *testEnvelopeFixture {
	transfer := newTransfers(1, 1, 200)[0]
	transfer.MarkDetachable()
	f := newFixture(t, func(config *Config) {
		f := config.Store.(*fixture)
		f.adjustResolution = func(resolution *ledger.IDResolution) {
			if f.hasGap.Load() && resolution.Key == transfer.GetKey() {
				resolution.Entry, resolution.Missing, resolution.MissingEntry = ledger.Entry{}, ledger.ErrPruned, protocol.NewPredecessor(0)
			}
		}
	})
	require.NoError(t, f.submitOperations(transfer)[0].Err)
	batch := receiveValue(t, f.sent)
	require.NoError(t, f.stopService())
	f.storeDiff(f.buildDiff(1, batch))
	result := &testEnvelopeFixture{f, batch.Operations[0].Memo, batch.Operations[0]}
	result.detached.DetachMemo()
	require.True(t, result.detached.LacksEnvelope())
	return result
}

// appendEmptySegments makes the log of the stopped service count segments longer.
func (f *testEnvelopeFixture) appendEmptySegments(count int) {
	log, err := recordlog.Open(f.fs, "outbox/log", recordlog.Options{SegmentSizeBytes: 1})
	require.NoError(f.t, err)
	var emptyRecord []byte
	require.NoError(f.t, log.Scan(recordlog.Location{}, func(_ recordlog.Location, payload []byte) error {
		emptyRecord = []byte{payload[0]} // The format version.
		return nil
	}))
	for range count {
		_, err := log.Append(emptyRecord)
		require.NoError(f.t, err)
	}
	require.NoError(f.t, log.Close())
}

// runOneCommit starts the service, and stops it after the truncation that follows a commit. It returns the envelope that the
// service offered at its start, and the segment count of its log.
func (f *testEnvelopeFixture) runOneCommit() (envelope []byte, segmentCount int) {
	f.startService()
	envelope = f.FindRestoredEnvelope(&f.detached)
	f.commitBatches(1)
	require.NoError(f.t, f.stopService())
	names, err := f.fs.List("outbox/log")
	require.NoError(f.t, err)
	return envelope, len(names)
}

func TestEnvelopeOfAnEntryInAGapSurvivesRestarts(t *testing.T) {
	f := newEnvelopeFixture(t)
	f.appendEmptySegments(2)
	f.hasGap.Store(true)
	for startIndex := range 3 {
		envelope, _ := f.runOneCommit()
		require.Equal(t, f.envelope, envelope, "start %d", startIndex)
	}

	f.startService()
	f.hasGap.Store(false)
	f.commitBatches(1)
	require.NoError(t, f.stopService())
	names, err := f.fs.List("outbox/log")
	require.NoError(t, err)
	require.Len(t, names, 1)
}

func TestLastingGapRetainsABoundedSegmentCount(t *testing.T) {
	const maxSegmentCount = 1 + (128<<20)/segmentSizeBytes
	f := newEnvelopeFixture(t)
	f.appendEmptySegments(2 * maxSegmentCount)
	f.hasGap.Store(true)
	_, segmentCount := f.runOneCommit()
	require.Equal(t, maxSegmentCount, segmentCount)
	_, segmentCount = f.runOneCommit() // No remaining segment has the envelope of a missing entry.
	require.Equal(t, 1, segmentCount)
}

func TestUnauthenticatedOutboxSuppliesOnlyEnvelopesThatMatch(t *testing.T) {
	f := newEnvelopeFixture(t)
	clear(f.entries) // The attempt would be pending in the node's own log.
	f.config.Directory, f.config.UnauthenticatedDirectory = "restored", f.config.Directory
	f.startService()
	require.Equal(t, f.envelope, f.FindRestoredEnvelope(&f.detached))
	require.Empty(t, f.ListPendingTransfers())
	other := newTransfers(1, 1, len(f.envelope))[0]
	other.Memo[len(other.Memo)-1]++
	other.MarkDetachable()
	other.DetachMemo()
	require.Nil(t, f.FindRestoredEnvelope(&other))
}

func TestUndecodableUnauthenticatedOutboxDoesNotStopTheService(t *testing.T) {
	f := newEnvelopeFixture(t)
	log, err := recordlog.Open(f.fs, "outbox/log", recordlog.Options{SegmentSizeBytes: segmentSizeBytes})
	require.NoError(t, err)
	_, err = log.Append([]byte("no record of an outbox"))
	require.NoError(t, errors.Join(err, log.Close()))
	f.config.Directory, f.config.UnauthenticatedDirectory = "restored", f.config.Directory
	f.startService()
	require.Equal(t, f.envelope, f.FindRestoredEnvelope(&f.detached))
	require.NoError(t, f.submitOperations(newTransfer(2, 5, 0))[0].Err)
}
