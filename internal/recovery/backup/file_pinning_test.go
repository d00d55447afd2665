package backup

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestImageHoldsDescriptorsOnlyOfUnlinkedFiles(t *testing.T) {
	const fileCount = 200
	fileSystem, directory := NewFileSystem(vfs.Default), t.TempDir()
	for index := range fileCount {
		subdirectory := filepath.Join(directory, fmt.Sprint(index%50))
		require.NoError(t, os.MkdirAll(subdirectory, 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(subdirectory, fmt.Sprint(index)), fmt.Append(nil, index), 0o600))
	}
	countDescriptors := func() int {
		entries, err := os.ReadDir("/dev/fd")
		require.NoError(t, err)
		return len(entries)
	}
	initialCount := countDescriptors()
	image := captureImage(t, fileSystem, directory)
	require.NoError(t, fileSystem.RemoveAll(filepath.Join(directory, "0")))
	require.NoError(t, fileSystem.Rename(filepath.Join(directory, "1"), filepath.Join(directory, "0")))
	require.Less(t, countDescriptors(), initialCount+20)
	_, files := finishBackup(t, image)
	for index := range fileCount {
		require.Equal(t, fmt.Sprint(index), string(files[fmt.Sprintf("%d/%d", index%50, index)]))
	}
}
