#!/bin/bash
# The record of how tokens was written, by release 0.3.0. Never replace that file.
# Usage, in the package's directory: testdata/format-3/generate.sh
set -euo pipefail
trap 'rm generate_test.go' EXIT
cat > generate_test.go <<'END'
package tokenstore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestGenerateFixture(t *testing.T) {
	fs := vfs.NewMem()
	store := newMember(t, 2).openStore(fs)
	store.mergeState(sharedState{Approvals: listFormat3Approvals()})
	require.NoError(t, store.syncFiles())
	require.NoError(t, vfs.CopyAcrossFS(fs, store.stateFile.getPath(), vfs.Default, format3TokensPath))
}
END
go test -timeout 2m -count 1 -run '^TestGenerateFixture$' .
