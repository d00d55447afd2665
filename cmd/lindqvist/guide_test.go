package main_test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet/devnettest"
)

var codeBlockPattern = regexp.MustCompile("(?ms)^```(\\w*)\n(.*?)^```$")

// runScript runs script in an empty directory, with this program as lindqvist, and returns its output.
// It fails the test if a command fails.
func runScript(t *testing.T, script string) string {
	t.Helper()
	binaryDirectory := t.TempDir()
	devnettest.RequireNoError(t, os.Symlink(must(os.Executable()), filepath.Join(binaryDirectory, "lindqvist")))
	ctx, cancel := context.WithTimeout(t.Context(), devnettest.Timeout)
	defer cancel()
	output := must(os.Create(filepath.Join(t.TempDir(), "output")))
	defer output.Close()
	shell := exec.CommandContext(ctx, "bash", "-euo", "pipefail", "-c", script)
	shell.Dir, shell.Stdout, shell.Stderr, shell.SysProcAttr = t.TempDir(), output, output, &syscall.SysProcAttr{Setpgid: true}
	shell.Env = append(os.Environ(), "PATH="+binaryDirectory+":"+os.Getenv("PATH"), "HOME="+t.TempDir(), "XDG_CACHE_HOME=")
	devnettest.RequireNoError(t, shell.Start())
	err := shell.Wait()
	text := string(must(os.ReadFile(output.Name())))
	if err != nil {
		_ = syscall.Kill(-shell.Process.Pid, syscall.SIGKILL) // Ends a devnet that the script started, if any.
		t.Fatalf("the script failed: %v; its output:\n%s", err, text)
	}
	return text
}

// TestIntegrationGuide runs the guide's sh blocks in one shell. A text block is part of the output of
// the sh block before it, with "..." for any text.
func TestIntegrationGuide(t *testing.T) {
	t.Parallel()
	const separator = "end of block"
	var scripts []string
	expectedOutputs := map[int]string{}
	for _, block := range codeBlockPattern.FindAllStringSubmatch(string(must(os.ReadFile("../../docs/integration.md"))), -1) {
		if block[1] == "sh" {
			scripts = append(scripts, block[2])
		} else {
			expectedOutputs[len(scripts)-1] = block[2]
		}
	}
	if len(expectedOutputs) == 0 {
		t.Fatal("the guide has no text block")
	}
	outputs := strings.Split(runScript(t, strings.Join(scripts, "echo "+separator+"\n")), separator)
	for index, expected := range expectedOutputs {
		pattern := regexp.MustCompile(`\s*\\\.\\\.\\\.\s*`).ReplaceAllLiteralString(regexp.QuoteMeta(expected), `(?s:.*)`)
		if !regexp.MustCompile(pattern).MatchString(outputs[index]) {
			t.Errorf("%s\nexpected output:\n%s\nactual:\n%s", scripts[index], expected, outputs[index])
		}
	}
}
