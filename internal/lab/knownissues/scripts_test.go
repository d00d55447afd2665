package knownissues

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

const (
	// maxScriptRunCount lets a bug that depends on a race show in a later run.
	maxScriptRunCount = 5
	scriptTimeout     = 10 * time.Minute
	// bugExitCode is that of a script whose bug shows. It exits with 0 if the promise holds, and with 2 if its set-up fails.
	bugExitCode = 1
)

// findScript returns the path of the script that shows the bug with name, or "".
func findScript(t *testing.T, name string) string {
	paths, err := filepath.Glob(filepath.Join("../reproducers/testdata/*", name+".py"))
	require.NoError(t, err)
	require.LessOrEqual(t, len(paths), 1)
	return strings.Join(paths, "")
}

func TestEachScriptIsAKnownIssueOrListedAsManual(t *testing.T) {
	const manualListPath = "../reproducers/testdata/manual-scripts.txt"
	text, err := os.ReadFile(manualListPath)
	require.NoError(t, err)
	testedNames := listTestedIssues(t)
	var manualNames []string
	for line := range strings.Lines(string(text)) {
		if name := strings.TrimSpace(line); name != "" && !strings.HasPrefix(name, "#") {
			require.NotEmpty(t, findScript(t, name), "%s lists %s, which has no script", manualListPath, name)
			require.False(t, slices.Contains(testedNames, name), "%s lists %s, which README.md names as a tested known issue", manualListPath, name)
			manualNames = append(manualNames, name)
		}
	}
	paths, err := filepath.Glob("../reproducers/testdata/*/*-*.py") // The names of support modules have no hyphen.
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		if name := strings.TrimSuffix(filepath.Base(path), ".py"); !slices.Contains(testedNames, name) && !slices.Contains(manualNames, name) {
			t.Errorf("no test runs %s: add %s to the known issues in README.md, or to %s if its bug is fixed", path, name, manualListPath)
		}
	}
}

// runScript returns the exit code and the output of the script at path, and ends every process that it leaves behind.
func runScript(t *testing.T, path string, environment []string) (exitCode int, output string) {
	ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
	defer cancel()
	directory, err := os.MkdirTemp("", "script") // The path of t.TempDir can be too long for a socket.
	require.NoError(t, err)
	defer os.RemoveAll(directory)
	require.NoError(t, os.Chmod(directory, 0o755)) // A script can run a node as another user.
	log, err := os.Create(filepath.Join(directory, "output"))
	require.NoError(t, err)
	defer log.Close()
	command := exec.CommandContext(ctx, "python3", "-B", "-u", path)
	command.Env = append(append(os.Environ(), environment...), "TMPDIR="+directory)
	command.Stdout, command.Stderr, command.SysProcAttr = log, log, &syscall.SysProcAttr{Setsid: true}
	require.NoError(t, command.Start())
	_ = command.Wait()                                      // ProcessState has the exit code.
	_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL) // The group is usually empty.
	text, err := os.ReadFile(log.Name())
	require.NoError(t, err)
	return command.ProcessState.ExitCode(), string(text)
}

func TestKnownIssuesOfRealProcessesStillShow(t *testing.T) {
	oldestProgram, previousProgram := testtier.RequireRelease(t, "0.1.0"), testtier.RequireRelease(t, "0.3.0")
	if os.Geteuid() != 0 {
		t.Skip("some scripts need root, for network namespaces and mounts")
	}
	sourceDirectory, err := filepath.Abs("../../..")
	require.NoError(t, err)
	programDirectory := t.TempDir()
	output, err := exec.Command("go", "build", "-C", sourceDirectory, "-o", programDirectory, "./cmd/...").CombinedOutput()
	require.NoError(t, err, "%s", output)
	environment := []string{
		"LINDQVIST_SOURCE=" + sourceDirectory, "LINDQVIST_BIN=" + programDirectory,
		"LINDQVIST_RELEASED_BIN=" + filepath.Dir(oldestProgram), "LINDQVIST_PREVIOUS_BIN=" + filepath.Dir(previousProgram),
		"LINDQVIST_V4_BIN=" + filepath.Dir(testtier.RequireRelease(t, "0.4.0")),
	}
	goNames := listGoReproducers(t)
	for _, name := range listTestedIssues(t) {
		if slices.Contains(goNames, name) {
			continue
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for range maxScriptRunCount {
				exitCode, output := runScript(t, findScript(t, name), environment)
				if t.Logf("exit code %d: %s", exitCode, output); exitCode == bugExitCode && strings.Contains(output, "BUG: ") {
					return
				}
			}
			t.Errorf("none of %d runs shows the bug; if it is fixed, delete its script and its name in README.md", maxScriptRunCount)
		})
	}
}
