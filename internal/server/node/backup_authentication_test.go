package node

import (
	"bytes"
	"errors"
	"io"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/backup"
	"github.com/lindqvist-cooperative/ledger/internal/storage/recordlog"
)

// addOutboxOperations returns a copy of archive whose outbox log also holds operations. It uses no key or token.
func addOutboxOperations(t *testing.T, archive io.Reader, operations []protocol.Operation) *bytes.Buffer {
	const outboxFormatVersion = 1
	directory := t.TempDir()
	_, err := backup.ReadArchive(archive, func(name string, content io.Reader) error {
		return writeNewFile(filepath.Join(directory, name), content)
	})
	requireNoError(t, err)
	log, err := recordlog.Open(vfs.Default, filepath.Join(directory, outboxDirectoryName, "log"), recordlog.Options{SegmentSizeBytes: 8 << 20})
	requireNoError(t, err)
	for _, operation := range operations {
		_, err := log.Append(operation.AppendTo(codec.AppendBool(codec.AppendUint(nil, outboxFormatVersion), false)))
		requireNoError(t, err)
	}
	requireNoError(t, errors.Join(log.Sync(), log.Close()))
	image, err := backup.NewFileSystem(vfs.Default).CaptureImage(directory, isExcludedFromBackup)
	requireNoError(t, err)
	var altered bytes.Buffer
	requireNoError(t, errors.Join(image.WriteArchive(&altered), image.Close()))
	return &altered
}

func TestAlteredBackupCannotMakeTheNodeSignATransfer(t *testing.T) {
	testtier.RequireFull(t)
	const debtor, creditor = testPlainMember, 0
	c := startCluster(t, nil)
	archive, err := c.nodes[debtor].OpenBackup(t.Context())
	requireNoError(t, err)
	defer archive.Close()
	// With one expiry per half hour, one attempt is within the maximum lifetime whenever the restore happens.
	var attempts []protocol.Operation
	for offset := -24 * time.Hour; offset <= 24*time.Hour; offset += 30 * time.Minute {
		attempts = append(attempts, protocoltest.NewTransfer(1, debtor, creditor, protocoltest.OpeningBalance, time.Now().Add(offset).UnixMilli()))
	}
	altered := addOutboxOperations(t, archive, attempts)

	c.nodes[debtor].stopNode()
	config := c.nodes[debtor].config
	config.DataDirectory = t.TempDir()
	_, err = Restore(t.Context(), config, altered)
	requireNoError(t, err)
	c.nodes[debtor] = c.startNode(debtor, config)
	c.waitUntilReady()
	c.waitForFinality(5 * time.Second)
	c.assertOpeningBalance(debtor)
}

func TestUnsignedBackupWithoutOldHistoryGivesNoBalanceUntilTheSignersAttestIt(t *testing.T) {
	testtier.RequireFull(t)
	c := startCluster(t, func(member protocol.MemberIndex, config *Config) {
		if member == 0 { // The nodes share the genesis, and each reads it once it has started.
			config.Genesis.Timing.MergeDepthMs, config.Genesis.Timing.EpochGraceMs = 4000, 4000
		}
	})
	c.waitForFinality(6 * time.Second)
	config := c.downloadSnapshot(testPlainMember)
	c.nodes[testPlainMember] = c.startNode(testPlainMember, config)
	c.waitUntilReady()
	archive, err := c.nodes[testPlainMember].OpenBackup(t.Context())
	requireNoError(t, err)
	defer archive.Close()
	config.DataDirectory = t.TempDir()
	_, err = Restore(t.Context(), config, addOutboxOperations(t, archive, nil))
	requireNoError(t, err)
	c.nodes[testPlainMember].stopNode()

	var canAskSigners atomic.Bool
	config.Hooks.WrapSend = func(send func(protocol.Envelope)) func(protocol.Envelope) {
		return func(envelope protocol.Envelope) {
			if canAskSigners.Load() || envelope.Message.GetType().GetRange() != protocol.FirstSnapshotMessageType {
				send(envelope)
			}
		}
	}
	c.nodes[testPlainMember] = c.startNode(testPlainMember, config)
	c.waitForFinality(2 * time.Second)
	_, err = c.nodes[testPlainMember].GetAccount(t.Context(), config.Member, "usd")
	require.ErrorContains(t, err, "waiting for the signers to attest")
	canAskSigners.Store(true)
	c.waitUntilReady()
	c.assertOpeningBalance(testPlainMember)
}
