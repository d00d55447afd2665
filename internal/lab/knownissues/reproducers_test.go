package knownissues

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

const (
	repositoryRoot = "../../.."
	// The exit codes of a reproducer.
	promiseHeldCode = 0
	bugShownCode    = 1
	// A reproducer runs again, up to maxRunCount times, unless the bug shows.
	maxRunCount = 3
	runTimeout  = 15 * time.Minute
	// coresPerReproducer limits the reproducers that run at once.
	coresPerReproducer = 4
)

var issueNamePattern = regexp.MustCompile("(?m)^\\| `([a-z0-9-]+)`( \\((timing|no test)\\))? \\|")

// readKnownIssues maps each name in the README's section to its note: "", "timing" or "no test".
func readKnownIssues(t *testing.T) map[string]string {
	readme, err := os.ReadFile(filepath.Join(repositoryRoot, "README.md"))
	require.NoError(t, err)
	_, section, _ := strings.Cut(string(readme), "\n## Known issues\n")
	section, _, _ = strings.Cut(section, "\n## ")
	notes := map[string]string{}
	for _, match := range issueNamePattern.FindAllStringSubmatch(section, -1) {
		notes[match[1]] = match[3]
	}
	return notes
}

// listReproducers maps each bug's name to its script.
func listReproducers(t *testing.T) map[string]string {
	paths, err := filepath.Glob("testdata/*/*-*.py")
	require.NoError(t, err)
	scripts := map[string]string{}
	for _, path := range paths {
		scripts[strings.TrimSuffix(filepath.Base(path), ".py")] = path
	}
	return scripts
}

func TestReadmeNamesEachReproducer(t *testing.T) {
	var expected, actual []string
	for name := range listReproducers(t) {
		expected = append(expected, name)
	}
	for name, note := range readKnownIssues(t) {
		if note != "no test" {
			actual = append(actual, name)
		}
	}
	require.ElementsMatch(t, expected, actual)
}

// buildEnvironment builds the programs, and returns the variables by which a reproducer finds them.
func buildEnvironment(t *testing.T) []string {
	source, err := filepath.Abs(repositoryRoot)
	require.NoError(t, err)
	directory := createSharedDirectory(t)
	output, err := exec.CommandContext(t.Context(), "go", "build", "-C", source, "-o", directory+"/", "./cmd/...").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return append(os.Environ(), "LINDQVIST_BIN="+directory, "LINDQVIST_SOURCE="+source)
}

// createSharedDirectory has a short path for Unix sockets, and lets a node run as another user.
func createSharedDirectory(t *testing.T) string {
	directory, err := os.MkdirTemp("", "issue-")
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	require.NoError(t, os.Chmod(directory, 0o755))
	return directory
}

func runReproducer(t *testing.T, script string, environment []string) (exitCode int, output string) {
	ctx, cancel := context.WithTimeout(t.Context(), runTimeout)
	defer cancel()
	directory := createSharedDirectory(t)
	defer os.RemoveAll(directory)
	log, err := os.Create(filepath.Join(t.TempDir(), "output"))
	require.NoError(t, err)
	defer log.Close()
	command := exec.CommandContext(ctx, "python3", "-B", "-u", script)
	command.Env, command.Stdout, command.Stderr = append(slices.Clip(environment), "TMPDIR="+directory), log, log
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	require.NoError(t, command.Start())
	_ = command.Wait()
	_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL) // Ends the nodes that it has left.
	text, err := os.ReadFile(log.Name())
	require.NoError(t, err)
	return command.ProcessState.ExitCode(), string(text[max(0, len(text)-2000):])
}

func TestKnownIssuesStillShow(t *testing.T) {
	testtier.RequireFull(t)
	if os.Geteuid() != 0 {
		t.Skip("the reproducers need root, for network and mount namespaces")
	}
	environment, notes := buildEnvironment(t), readKnownIssues(t)
	permits := make(chan struct{}, max(1, runtime.NumCPU()/coresPerReproducer))
	for name, script := range listReproducers(t) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			permits <- struct{}{}
			defer func() { <-permits }()
			var exitCode int
			var output string
			for range maxRunCount {
				exitCode, output = runReproducer(t, script, environment)
				switch {
				case exitCode == bugShownCode && strings.Contains(output, "BUG: "):
					t.Logf("the bug shows, as expected:\n%s", output)
					return
				case notes[name] == "timing":
					t.Skipf("the bug depends on a race or on latency, and this run exited with %d:\n%s", exitCode, output)
				case strings.Contains(output, testtier.ReleasesVariable+" is not set"):
					t.Skip(output)
				}
			}
			require.NotEqual(t, promiseHeldCode, exitCode, "the bug is gone; remove its script and its row in README.md:\n%s", output)
			t.Fatalf("the reproducer exited with %d and no verdict:\n%s", exitCode, output)
		})
	}
}
