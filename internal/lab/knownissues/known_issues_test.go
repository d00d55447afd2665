package knownissues

import (
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/lab/simulator"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

// A reproducer shows its bug if findViolation returns a description for one of seedCount seeds. The first seed usually
// suffices. The others keep a change that only alters the schedule of events from passing as a fix.
type reproducer struct {
	firstSeed, seedCount uint64
	newConfig            func(t *testing.T, seed uint64) simulator.Config
	findViolation        func(config simulator.Config, result simulator.Result) string
}

var (
	issueCellPattern = regexp.MustCompile(`(?m)^\|([^|]*)\|`)
	issueNamePattern = regexp.MustCompile("`([a-z0-9-]+)`")
)

// listTestedIssues returns the names in the first column of the README's known issues, up to the words "no test" in each row.
func listTestedIssues(t *testing.T) (names []string) {
	readme, err := os.ReadFile("../../../README.md")
	require.NoError(t, err)
	_, section, _ := strings.Cut(string(readme), "\n## Known issues\n")
	section, _, _ = strings.Cut(section, "\n## ")
	for _, cell := range issueCellPattern.FindAllStringSubmatch(section, -1) {
		tested, _, _ := strings.Cut(cell[1], "No test:")
		for _, match := range issueNamePattern.FindAllStringSubmatch(tested, -1) {
			names = append(names, match[1])
		}
	}
	return names
}

func hasGoReproducer(name string) bool {
	_, isSimulated := reproducers[name]
	return isSimulated || apiReproducers[name] != nil
}

func TestReadmeNamesEachReproducer(t *testing.T) {
	names := listTestedIssues(t)
	require.Subset(t, names, slices.AppendSeq(slices.Collect(maps.Keys(reproducers)), maps.Keys(apiReproducers)))
	for _, name := range names {
		require.True(t, hasGoReproducer(name) || findScript(t, name) != "", "%s has no reproducer", name)
	}
}

func TestKnownIssuesStillShow(t *testing.T) {
	testtier.RequireFull(t)
	for name, test := range reproducers {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := test.firstSeed; seed < test.firstSeed+test.seedCount; seed++ {
				config := test.newConfig(t, seed)
				result, err := simulator.Run(config)
				require.NoError(t, err, "seed %d", seed)
				if violation := test.findViolation(config, result); violation != "" {
					t.Logf("the bug shows with seed %d: %s", seed, violation)
					return
				}
			}
			t.Errorf("none of %d seeds shows the bug; turn its reproducer into a test of the simulator, and remove its row from README.md", test.seedCount)
		})
	}
}
