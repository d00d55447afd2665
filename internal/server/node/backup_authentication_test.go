package node

import (
	"bytes"
	"errors"
	"io"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/platform/backup"
	"github.com/lindqvist-cooperative/ledger/internal/platform/storage/recordlog"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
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
	_, err = Restore(config, altered)
	requireNoError(t, err)
	c.nodes[debtor] = c.startNode(debtor, config)
	c.waitUntilReady()
	c.waitForFinality(5 * time.Second)
	c.assertOpeningBalance(debtor)
}
