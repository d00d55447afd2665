// Package versiontest runs a test of execution or storage on each protocol version, because old epochs must still replay.
package versiontest

import (
	"cmp"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

const subtestPrefix = "protocol_version_"

// selectingTests has the name of each test that called RunOnVersions, and then SelectVersion in a subtest.
var selectingTests sync.Map

// RunOnVersions runs test as a subtest for the latest protocol version and, in the full tier, for each earlier one.
// It fails if no fixture of test calls SelectVersion.
func RunOnVersions(t *testing.T, test func(t *testing.T)) {
	for version := protocol.LatestVersion; version >= protocol.Version1 && (version == protocol.LatestVersion || testtier.IsFull()); version-- {
		parentName := t.Name()
		t.Run(fmt.Sprint(subtestPrefix, version), func(t *testing.T) {
			t.Cleanup(func() {
				if _, isSelected := selectingTests.Load(parentName); !isSelected && !t.Skipped() && !t.Failed() {
					t.Errorf("no fixture called SelectVersion, so the test did not run on protocol version %d", version)
				}
			})
			test(t)
		})
	}
}

// SelectVersion returns the version of the enclosing subtest of RunOnVersions, if any, but at least minVersion.
func SelectVersion(t testing.TB, minVersion uint32) uint32 {
	parentName, suffix, _ := strings.Cut(t.Name(), "/"+subtestPrefix)
	var version uint32
	if _, err := fmt.Sscanf(suffix, "%d", &version); err == nil {
		selectingTests.Store(parentName, true)
	}
	return max(version, minVersion)
}

// ApplyVersion replaces the genesis version of fixture with the result of SelectVersion, and returns fixture.
func ApplyVersion(t testing.TB, fixture *protocoltest.Fixture) *protocoltest.Fixture {
	configuration := &fixture.Genesis.Configuration
	configuration.ProtocolVersion = SelectVersion(t, configuration.ProtocolVersion)
	return fixture
}

// ApplyVersionOrLatest gives the genesis of fixture the version of the enclosing subtest of RunOnVersions or RunOnVersion,
// or else the default, which is the latest. It returns fixture.
func ApplyVersionOrLatest(t testing.TB, fixture *protocoltest.Fixture) *protocoltest.Fixture {
	fixture.Genesis.Configuration.ProtocolVersion = cmp.Or(SelectVersion(t, 0), protocoltest.GetDefaultVersion())
	return fixture
}

// RunOnVersion runs test as a subtest for one protocol version, whose behavior no later one has.
func RunOnVersion(t *testing.T, version uint32, test func(t *testing.T)) {
	t.Run(fmt.Sprint(subtestPrefix, version), test)
}
