package backup

import (
	"archive/tar"
	"bytes"
	"crypto/sha256"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// appendEntry returns archive with a further, empty file and matching checksums.
func appendEntry(t *testing.T, archive []byte, name string) io.Reader {
	var forged bytes.Buffer
	reader, writer := tar.NewReader(bytes.NewReader(archive)), tar.NewWriter(&forged)
	writeEntry := func(name string, content []byte) {
		requireNoError(t, writer.WriteHeader(&tar.Header{Name: name, Size: int64(len(content))}))
		_, err := writer.Write(content)
		requireNoError(t, err)
	}
	for {
		header, err := reader.Next()
		requireNoError(t, err)
		content, err := io.ReadAll(reader)
		requireNoError(t, err)
		if header.Name == checksumFileName {
			writeEntry(name, nil)
			writeEntry(checksumFileName, appendChecksum(content, sha256.New().Sum(nil), name))
			requireNoError(t, writer.Close())
			return &forged
		}
		writeEntry(header.Name, content)
	}
}

func TestSignatureDoesNotCoverAnAppendedFile(t *testing.T) {
	image := captureImage(t, NewFileSystem(vfs.Default), t.TempDir())
	image.Signers = []protocol.Signer{protocol.NewSigner([32]byte{1})}
	archive, _ := finishBackup(t, image)
	summary, err := ReadArchive(appendEntry(t, archive, "outbox/log/1"), nil)
	requireNoError(t, err)
	if len(summary.SigningKeys) > 0 {
		t.Fatalf("signing keys %v, expected none", summary.SigningKeys)
	}
}

func TestEntryOutsideTheDataDirectoryIsRefused(t *testing.T) {
	archive, _ := finishBackup(t, captureImage(t, NewFileSystem(vfs.Default), t.TempDir()))
	for _, name := range []string{"../keys", "/keys", "state/../../keys"} {
		_, err := ReadArchive(appendEntry(t, archive, name), nil)
		require.ErrorIs(t, err, ErrDamaged, name)
	}
}
