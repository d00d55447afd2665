package node

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

func TestRecoveryStepFollowsTheCorruptPathAndNotTheText(t *testing.T) {
	for name, expected := range map[string]string{
		"blocks/index":                 `move "blocks/index" out`,
		"blocks/log/1.log":             `move "blocks" and "state" out`,
		"state/chain/1.log":            `move "blocks" and "state" out`,
		"state/merkle.v1":              `move "state/savepoint" out`,
		"state/ids/0-1.run":            `move "state/ids" out`,
		"state/history.v2/index/1.run": `move "state/history.v2/index" out`,
		"state/history.v2/log/1.log":   `move "state/history.v2" out`,
		"outbox/log/1.log":             `move "outbox/log" out`,
		"outbox/expiries":              `move "outbox/expiries" out`,
		"snapshots/chunks/abc":         `move "snapshots" out`,
	} {
		cause := fmt.Errorf("%w: unlike /data/snapshots and /data/outbox", durablefile.ErrCorrupt)
		actual := addRecoveryStep(durablefile.NewPathError("read", filepath.Join("/data", name), cause), "/data")
		if !strings.Contains(actual.Error(), expected) {
			t.Errorf("%s: expected step %s, actual %v", name, expected, actual)
		}
	}
}

func TestSystemdDoesNotRestartAfterADiskError(t *testing.T) {
	unit, err := os.ReadFile("../../../packaging/systemd/lindqvist.service")
	if err != nil {
		t.Fatal(err)
	}
	for _, errno := range []syscall.Errno{syscall.EIO, syscall.EROFS, syscall.ENOSPC, syscall.EDQUOT} {
		failure, isDiskError := errors.AsType[diskError](addRecoveryStep(durablefile.NewPathError("sync", "/data/votes", errno), "/data"))
		if expected := fmt.Sprintf("\nRestartPreventExitStatus=%d\n", failure.GetExitCode()); !isDiskError || !strings.Contains(string(unit), expected) {
			t.Errorf("%v: expected a disk error (actual %t) and %q in the unit", errno, isDiskError, expected)
		}
	}
}

func TestNodeThatNeverConnectedNamesTheEpochsFile(t *testing.T) {
	for _, hasEverConnected := range []bool{false, true} {
		if actual := describeMissingPeers(hasEverConnected); strings.Contains(actual, "epochs_file") == hasEverConnected {
			t.Errorf("hasEverConnected %t: finding %q", hasEverConnected, actual)
		}
	}
}

func TestReadOnlyDataDirectoryNamesTheConfigurationFirst(t *testing.T) {
	actual := addRecoveryStep(durablefile.NewPathError("mkdir", "/etc/lindqvist/data", syscall.EROFS), "/etc/lindqvist/data")
	if !strings.Contains(actual.Error(), "; check that data_directory is right") {
		t.Errorf("expected a step that names data_directory, actual %v", actual)
	}
}
