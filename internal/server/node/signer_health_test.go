package node

import (
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/server/signerhealth"
)

func TestEveryNodeNamesAStoppedSigner(t *testing.T) {
	testtier.RequireFull(t)
	c := startCluster(t, nil)
	waitForFailures := func(expected ...client.FailedSigner) {
		c.waitForStatus("the signers' health", func(status client.StatusReport) bool {
			count := status.Signers.ToleratedFailureCount
			return count != nil && *count == 1-len(expected) && slices.Equal(expected, status.Signers.Failed)
		})
	}
	time.Sleep(4 * signerhealth.ReportInterval) // By now, a signer whose reports do not arrive counts as lagging.
	waitForFailures()
	c.nodes[0].stopNode()
	c.nodes = c.nodes[1:]
	waitForFailures(client.FailedSigner{Member: "member-000", Cause: "unreachable"})
}

func TestEveryNodeNamesASignerWhoseLogIsBlocked(t *testing.T) {
	testtier.RequireFull(t)
	for _, directoryName := range []string{votesDirectoryName, blocksDirectoryName} {
		t.Run(directoryName, func(t *testing.T) {
			var disk sync.RWMutex
			c := startCluster(t, func(member protocol.MemberIndex, config *Config) {
				directory := filepath.Join(config.DataDirectory, directoryName)
				config.Hooks.FileSystem = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if isSync := operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData; member == 0 && isSync && strings.HasPrefix(operation.Path, directory) {
						disk.RLock()
						defer disk.RUnlock()
					}
					return nil
				}))
			})
			disk.Lock()
			unblockDisk := sync.OnceFunc(disk.Unlock)
			defer unblockDisk()
			c.waitForStatus("the blocked signer", func(status client.StatusReport) bool {
				isNamed := slices.ContainsFunc(status.Signers.Failed, func(failed client.FailedSigner) bool { return failed.Member == "member-000" })
				return isNamed && (status.Member != "member-000" || status.Finality.SignerState == "blocked")
			})
			unblockDisk()
			c.waitForStatus("the recovered signer", func(status client.StatusReport) bool {
				return len(status.Signers.Failed) == 0 && status.Finality.SignerState != "blocked"
			})
		})
	}
}
