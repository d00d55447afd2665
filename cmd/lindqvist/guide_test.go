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

func readGuide(name string) string { return string(must(os.ReadFile("../../docs/" + name))) }

// splitGuide returns the text of a guide before and after heading.
func splitGuide(t *testing.T, name, heading string) (before, after string) {
	t.Helper()
	before, after, hasHeading := strings.Cut(readGuide(name), "\n## "+heading+"\n")
	if !hasHeading {
		t.Fatalf("%s has no heading %q", name, heading)
	}
	return before, after
}

// TestGuides runs the sh blocks of the users' guides in one shell, in the order that getting-started.md states.
// A text block is part of the output of the sh block before it, with "..." for any text.
func TestGuides(t *testing.T) {
	t.Parallel()
	const separator = "end of block"
	start, stop := splitGuide(t, "getting-started.md", "Stop the devnet")
	security, _ := splitGuide(t, "security.md", "Keys in a hardware module") // hsm_test.go runs the rest.
	var scripts []string
	expectedOutputs := map[int]string{}
	guides := start + readGuide("payments.md") + readGuide("funding.md") + readGuide("payment-files.md") + security + readGuide("audit.md") + stop
	for _, block := range codeBlockPattern.FindAllStringSubmatch(guides, -1) {
		switch block[1] {
		case "sh":
			scripts = append(scripts, block[2])
		case "text":
			expectedOutputs[len(scripts)-1] = block[2]
		}
	}
	if len(expectedOutputs) == 0 {
		t.Fatal("the guides have no text block")
	}
	outputs := strings.Split(runScript(t, strings.Join(scripts, "echo "+separator+"\n")), separator)
	for index, expected := range expectedOutputs {
		pattern := regexp.MustCompile(`\s*\\\.\\\.\\\.\s*`).ReplaceAllLiteralString(regexp.QuoteMeta(expected), `(?s:.*)`)
		if !regexp.MustCompile(pattern).MatchString(outputs[index]) {
			t.Errorf("%s\nexpected output:\n%s\nactual:\n%s", scripts[index], expected, outputs[index])
		}
	}
}
