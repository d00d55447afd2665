package simulator

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

// TestMutationsOfProductionCodeAreCaught compiles this package's tests with one defect in the replica.
func TestMutationsOfProductionCodeAreCaught(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	const anyRun, epochRun = "TestWipedSignerDoesNotCompleteAQuorum", "TestVotesOfTheNextEpochAreDeferred"
	// Later slots replace a position whose votes are lost, so no simulation stops.
	const filterTest = "TestCertificateThatTheMachineLacksDropsNoVote"
	for name, mutation := range map[string]struct{ path, original, replacement, test, expected string }{
		"vote before its fsync": {"sequencer.go", "released.writes = append(released.writes, write)",
			"released.writes, released.envelopes = append(released.writes, write), queue.syncing[count-1].SyncedMessages", anyRun, "before it was synced"},
		"vote before its blocks": {"sequencer.go", "usesVoteLog(output) && !followsBlocks", "usesVoteLog(output) || followsBlocks", anyRun, "before it was synced"},
		"block before its fsync": {"consensus.go", "effects{envelopes: output.Messages}",
			"effects{envelopes: output.Messages, publications: output.ProducedBlocks}", anyRun, "before it was synced"},
		"acknowledgment before its fsync": {"outbox/log.go", "return group.synced", "return nil", anyRun, "acknowledged operation"},
		"acknowledgment at the start of the write": {"outbox/log.go", "q.effects.Write = &Write{q.openGroup.items}",
			"q.effects.Write, q.effects.Signals = &Write{q.openGroup.items}, []Signal{q.openGroup.synced}", anyRun, "acknowledged operation"},
		"deferred votes are lost": {"consensus.go", "r.peers.scheduleReplay()", "", epochRun, "dropped a next-epoch vote"},
		"storage adds epochs":     {"replica.go", "config.Core.Network = config.Core.Network.Clone()", "", epochRun, "got a next-epoch vote"},
		"pause is ignored":        {"consensus.go", "now.Sub(c.advancedAt) > PauseThreshold", "false", "TestPausedNodeIsReady", "at the end of a pause"},
		"filter drops votes that the core needs": {"votefilter/filter.go", "\n\tf.cacheCertificateLocked(certificate)\n",
			"\n\tf.cacheCertificateLocked(certificate)\nf.isHeld[certificate.Statement] = true\n", filterTest, "--- FAIL: " + filterTest},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			path, directory := filepath.Join("../../replica", mutation.path), t.TempDir()
			source, err := os.ReadFile(path)
			if count := bytes.Count(source, []byte(mutation.original)); err != nil || count != 1 {
				t.Fatalf("%s has %q %d times, expected once (error %v)", path, mutation.original, count, err)
			}
			mutatedPath, overlayPath := filepath.Join(directory, "mutated.go"), filepath.Join(directory, "overlay.json")
			err = errors.Join(os.WriteFile(mutatedPath, bytes.Replace(source, []byte(mutation.original), []byte(mutation.replacement), 1), 0o600),
				os.WriteFile(overlayPath, fmt.Appendf(nil, `{"Replace": {%q: %q}}`, path, mutatedPath), 0o600))
			if err != nil {
				t.Fatal(err)
			}
			output, err := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlayPath, "-run", mutation.test, ".", "../../replica/votefilter").CombinedOutput()
			t.Logf("%.3000s", output)
			if err == nil || !bytes.Contains(output, []byte(mutation.expected)) {
				t.Errorf("%s did not fail with %q", mutation.test, mutation.expected)
			}
		})
	}
}
