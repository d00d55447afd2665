package knownissues

import (
	"io/fs"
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

	issueAssertionPattern = regexp.MustCompile(`RequireKnownIssue\(t, "([a-z0-9-]+)"`)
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

// listGoReproducers returns the names of this package's reproducers, and those that a test passes to testtier.RequireKnownIssue.
func listGoReproducers(t *testing.T) []string {
	names, root := slices.AppendSeq(slices.Collect(maps.Keys(reproducers)), maps.Keys(apiReproducers)), os.DirFS("../../..")
	require.NoError(t, fs.WalkDir(root, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(root, path)
		for _, match := range issueAssertionPattern.FindAllSubmatch(source, -1) {
			names = append(names, string(match[1]))
		}
		return err
	}))
	return names
}

func TestReadmeNamesEachReproducer(t *testing.T) {
	names, goNames := listTestedIssues(t), listGoReproducers(t)
	require.Subset(t, names, goNames)
	require.ElementsMatch(t, slices.Compact(slices.Sorted(slices.Values(names))), names, "README.md lists a name twice")
	for _, name := range names {
		require.True(t, slices.Contains(goNames, name) || findScript(t, name) != "", "%s has no reproducer", name)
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
