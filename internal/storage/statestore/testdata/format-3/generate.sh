#!/bin/bash
# The record of how gap-balances.POSITION was written, by release 0.3.0. Never replace that file.
# Usage, in the package's directory: testdata/format-3/generate.sh
set -euo pipefail
trap 'rm generate_test.go' EXIT
cat > generate_test.go <<'END'
package statestore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestGenerateFixture(t *testing.T) {
	f := newHiddenBalanceFixture(t)
	name := formatGapBalancesName(f.store.GetCoverage().Gaps[1].FirstPosition)
	require.NoError(t, vfs.CopyAcrossFS(f.fs, f.store.getPath(name), vfs.Default, "testdata/format-3/"+name))
}
END
go test -timeout 2m -count 1 -run '^TestGenerateFixture$' .
