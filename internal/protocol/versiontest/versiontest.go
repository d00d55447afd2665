// Package versiontest runs a test on the default protocol version and on the older version of its fixtures.
package versiontest

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

const defaultSubtestName = "default_version"

// selections maps the name of each test that called RunOnVersions to an *atomic.Bool, which SelectVersion sets.
var selections sync.Map

// RunOnVersions runs test as the subtest "default_version" and, in the full tier, also as "older_version".
// The first fails if none of its fixtures calls SelectVersion.
func RunOnVersions(t *testing.T, test func(t *testing.T)) {
	isSelected := new(atomic.Bool)
	selections.Store(t.Name(), isSelected)
	t.Run(defaultSubtestName, func(t *testing.T) {
		t.Cleanup(func() {
			if !isSelected.Load() && !t.Skipped() && !t.Failed() {
				t.Errorf("no fixture called SelectVersion, so the test did not run on protocol version %d", protocol.LatestVersion)
			}
		})
		test(t)
	})
	if testtier.IsFull() {
		t.Run("older_version", test)
	}
}

// SelectVersion returns protocol.LatestVersion within a subtest "default_version" of RunOnVersions, and otherwise olderVersion.
func SelectVersion(t testing.TB, olderVersion uint32) uint32 {
	parentName, _, isDefault := strings.Cut(t.Name(), "/"+defaultSubtestName)
	isSelected, isRegistered := selections.Load(parentName)
	if !isDefault || !isRegistered {
		return olderVersion
	}
	isSelected.(*atomic.Bool).Store(true)
	return protocol.LatestVersion
}

// ApplyVersion replaces the genesis version of fixture with the result of SelectVersion, and returns fixture.
func ApplyVersion(t testing.TB, fixture *protocoltest.Fixture) *protocoltest.Fixture {
	configuration := &fixture.Genesis.Configuration
	configuration.ProtocolVersion = SelectVersion(t, configuration.ProtocolVersion)
	return fixture
}
