package modeltest

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

var mutationTarget = flag.String("mutation-target", "TestScenarios|TestRandomSchedules", "the tests that must detect each mutation")

// mutation removes one check from the product.
type mutation struct {
	name string
	rule string // The property that must then be violated.
	path string // Relative to internal.
	// source occurs once in the file. The condition between « and » gets the constant value.
	source string
	value  bool
}

var mutations = []mutation{
	{"second entry of an ID", ruleOneOutcome, "core/ledger/attempts.go", "case «sameKeyEntry != protocol.NoPredecessor» &&", false},
	{"retry_id on version 3", ruleOneOutcome, "server/api/describe.go", "if «state.IsPermanent || configuration.IsVersion4()» {", true},
	{"no expired entries", ruleExpiry, "core/ledger/expiry.go", "isLate && («!configuration.IsVersion4()» ||", true},
	{"late batch of any age", ruleOneOutcome, "core/ledger/expiry.go", "«e.timeMs > GetLateDeadlineMs(e.network, batch.Reference)»", false},
	{"late batch under any key", ruleExpiry, "core/ledger/expiry.go", "«isLate» && !HasLateAuthority", false},
	{"batch that outlasts a used ID", ruleOneOutcome, "replica/outbox/submit_batch.go",
		"«lastTimeMs-network.GetSlotTimeMs(source.Slot) <= network.Timing.DuplicateWindowMs»", true},
	{"expiry signed across a gap", ruleOneOutcome, "replica/outbox/sweep.go", "isUnknown := «isPassed»", false},
	{"expiry signed across a gap", ruleOneOutcome, "replica/outbox/sweep.go", "case «mustWait»:", false},
	{"no fingerprint check in execution", ruleFingerprints, "core/ledger/fingerprints.go", "«next.otherOriginSlot > checkedSlot»", false},
	{"no search for equal payments", ruleFingerprints, "server/duplicatecheck/transfers.go", "«s.isRecent(payment)»", false},
	{"outdated memo key", ruleFingerprints, "core/ledger/fingerprints.go", "(«isKeyOutdated» ||", false},
	{"5 days for messages", ruleFingerprints, "server/duplicatecheck/transfers.go", "if «q.content.HasEndToEndID»", false},
	{"search across a gap", ruleFingerprints, "server/duplicatecheck/transfers.go", "«len(c.gaps) > 0»", false},
	{"no search for equal returns", ruleFingerprints, "server/duplicatecheck/returns.go", "«total > 0» && !allowsEqual", false},
	{"no manifest", ruleManifests, "paymentfile/manifest.go", "if «p.manifest == nil»", true},
	{"changed file with open IDs", ruleManifests, "paymentfile/manifest.go", "case «openCount == 0»", true},
	{"lost race for a manifest", ruleManifests, "paymentfile/manifest.go", "«note.Label != label»", false},
	{"row during its cancellation", ruleManifests, "paymentfile/cancel.go", "«len(ids) == 0»", true},
	{"no barrier", ruleManifests, "paymentfile/barrier.go", "«!slices.ContainsFunc(p.Results, isUnconfirmed)»", true},
	{"reservation without settle_by", ruleDeadlines, "core/ledger/reservations.go", "transfer.GetSettleByMs(); «isPresent»", false},
	{"policy timeout in a stall", ruleDeadlines, "core/ledger/timeouts.go", "«e.layer.Configuration.IsVersion4()»", false},
	{"no fences", ruleFences, "core/ledger/fences.go", "«e.layer.Records.isAnyFenced(member, credentials)»", false},
	{"no cutoff in execution", ruleFences, "core/ledger/fences.go", "«e.layer.IsCutOff(operation, e.referenceTimeMs)»", false},
	{"no cutoff of counter legs", ruleFences, "core/ledger/fences.go", "«suspendedAtMs > 0»", false},
	{"no cutoff in the outbox", ruleFences, "replica/outbox/cutoff.go", "«m.final.IsCutOff(pending.operation, knownTimeMs)»", false},
	{"outdated update", ruleFences, "core/governance/session.go", "«s.referenceTimeMs < s.state.GetMemberTimes(member).ChangedAtMs»", false},
	{"ID dated ahead", ruleDatedIDs, "core/ledger/expiry.go", "«IsDatedAhead(operation.ID, maxExpiryMs)»", false},
	{"ID dated before a gap", ruleDatedIDs, "replica/outbox/dated_ids.go", "«ledger.IsDatedAhead(entries.Key.ID, c.getMinIDTimeMs(entries)-1)»", true},
	{"no buffering", ruleSequences, "core/ledger/sequences.go", "«sequence.Index > nextIndex»", false},
	{"rows without a sequence", ruleSequences, "replica/outbox/row_order.go", "«len(rows) == len(request.rows)»", true},
	{"rows without a sequence", ruleSequences, "replica/outbox/row_order.go", "case «first.sequence != nil»", true},
}

// TestMutationsAreDetected compiles this package's tests once, with all mutations. An environment variable selects those of one name.
func TestMutationsAreDetected(t *testing.T) {
	overlayPath := writeOverlay(t) // The quick tier checks that every source exists.
	testtier.RequireFull(t)
	binaryPath := filepath.Join(t.TempDir(), "mutated.test")
	output, err := exec.CommandContext(t.Context(), "go", "test", "-c", "-vet=off", "-overlay", overlayPath, "-o", binaryPath).CombinedOutput()
	require.NoError(t, err, "%s", output)
	for _, selected := range slices.CompactFunc(slices.Clone(mutations), func(first, second mutation) bool { return first.name == second.name }) {
		t.Run(selected.name, func(t *testing.T) {
			command := exec.CommandContext(t.Context(), binaryPath, "-test.run", *mutationTarget, "-seeds", fmt.Sprint(cmp.Or(*seedCount, 1)))
			command.Env = append(os.Environ(), "LINDQVIST_MUTATION="+selected.name)
			output, _ := command.CombinedOutput() // The output shows whether the failure is the expected one.
			t.Logf("%d scenarios and %d seeds failed", bytes.Count(output, []byte("FAIL: TestScenarios/")), bytes.Count(output, []byte("FAIL: TestRandomSchedules/")))
			if !bytes.Contains(output, []byte(selected.rule+" is violated")) {
				t.Errorf("expected a violation of %s, actual output: %.2000s", selected.rule, output)
			}
		})
	}
}

// writeOverlay returns the path of a file for the -overlay flag of go test.
func writeOverlay(t *testing.T) string {
	sources := map[string]string{}
	for _, added := range mutations {
		path := filepath.Join("../..", added.path)
		source, original := cmp.Or(sources[path], string(must(os.ReadFile(path)))), strings.NewReplacer("«", "", "»", "").Replace(added.source)
		require.Equal(t, 1, strings.Count(source, original), "the occurrences of %q in %s", original, added.path)
		guard := fmt.Sprintf("(activeMutation != %q && (", added.name)
		if added.value {
			guard = fmt.Sprintf("(activeMutation == %q || (", added.name)
		}
		sources[path] = strings.Replace(source, original, strings.NewReplacer("«", guard, "»", "))").Replace(added.source), 1)
		sources[filepath.Join(filepath.Dir(path), "active_mutation.go")] = fmt.Sprintf(
			`package %s; import "os"; var activeMutation = os.Getenv("LINDQVIST_MUTATION")`, filepath.Base(filepath.Dir(path)))
	}
	directory := t.TempDir()
	var replacements []string
	for path, source := range sources {
		mutatedPath := filepath.Join(directory, fmt.Sprint(len(replacements), ".go"))
		require.NoError(t, os.WriteFile(mutatedPath, []byte(source), 0o600))
		replacements = append(replacements, fmt.Sprintf("%q: %q", path, mutatedPath))
	}
	overlayPath := filepath.Join(directory, "overlay.json")
	require.NoError(t, os.WriteFile(overlayPath, fmt.Appendf(nil, `{"Replace": {%s}}`, strings.Join(replacements, ",")), 0o600))
	return overlayPath
}
