package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet/devnettest"
)

// manual holds the shell blocks of a document, with whether each has run.
type manual struct {
	t      *testing.T
	hasRun map[string]bool
	// searchPath starts with a directory in which `lindqvist` is this test's program.
	searchPath string
}

// successorHeading starts the last section of governance.md, whose blocks repeat commands of the earlier sections.
const successorHeading = "\n## Founding a successor\n"

// readManual returns the blocks of a page, without those after successorHeading.
func readManual(t *testing.T, name string) *manual {
	text, _, _ := strings.Cut(string(readFile(t, "..", "..", "docs", name)), successorHeading)
	return parseManual(t, text)
}

// readSuccessorManual returns the blocks after successorHeading.
func readSuccessorManual(t *testing.T) *manual {
	_, text, _ := strings.Cut(string(readFile(t, "..", "..", "docs", "governance.md")), successorHeading)
	return parseManual(t, text)
}

func parseManual(t *testing.T, text string) *manual {
	executable, err := os.Executable()
	devnettest.RequireNoError(t, err)
	directory := t.TempDir()
	devnettest.RequireNoError(t, os.Symlink(executable, filepath.Join(directory, "lindqvist")))
	m := &manual{t: t, hasRun: map[string]bool{}, searchPath: directory + string(os.PathListSeparator) + os.Getenv("PATH")}
	for _, match := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(text, -1) {
		m.hasRun[match[1]] = false
	}
	return m
}

// findBlock returns the only block that contains text, and counts it as run.
func (m *manual) findBlock(text string) string {
	m.t.Helper()
	var blocks []string
	for block := range m.hasRun {
		if strings.Contains(block, text) {
			blocks = append(blocks, block)
		}
	}
	if len(blocks) != 1 {
		m.t.Fatalf("%d blocks contain %q, expected 1", len(blocks), text)
	}
	m.hasRun[blocks[0]] = true
	return blocks[0]
}

func (m *manual) requireAllBlocksRun() {
	for block, hasRun := range m.hasRun {
		if !hasRun {
			m.t.Errorf("the test never ran the block:\n%s", block)
		}
	}
}

// operator is one member, whose commands run in its own directory.
type operator struct {
	*manual
	devnet.Node
	directory, address, keyPath string
	process                     *devnettest.Process
	client                      *client.Client
}

// runScript runs a shell script with the member's variables, and requires expectedCode.
func (o *operator) runScript(expectedCode int, script string, variables ...string) string {
	o.t.Helper()
	command := exec.CommandContext(o.t.Context(), "sh", "-ec", script)
	command.Dir, command.Env = o.directory, append(os.Environ(), "PATH="+o.searchPath, "MEMBER="+o.Member, "REGION="+o.Region, "ADDRESS="+o.address,
		"API_ADDRESS="+strings.TrimPrefix(o.APIURL, "http://"), "KEY="+o.keyPath, "LINDQVIST_API_URL="+o.APIURL, "LINDQVIST_API_TOKEN="+o.APIToken)
	command.Env = append(command.Env, variables...)
	output, err := command.CombinedOutput()
	if command.ProcessState.ExitCode() != expectedCode {
		o.t.Fatalf("%s ran %q: %v, expected exit code %d; output:\n%s", o.Member, script, err, expectedCode, output)
	}
	return string(output)
}

// runBlock runs the manual's block that contains text.
func (o *operator) runBlock(text string, variables ...string) string {
	o.t.Helper()
	return o.runScript(0, o.findBlock(text), variables...)
}

// runGovernance runs `lindqvist governance` with arguments and the member's key.
func (o *operator) runGovernance(expectedCode int, arguments string) string {
	o.t.Helper()
	return o.runScript(expectedCode, `lindqvist governance `+arguments+` --key "$KEY"`)
}

// sendFiles copies public files to the recipients' directories.
func (o *operator) sendFiles(recipients []*operator, names ...string) {
	for _, recipient := range recipients {
		for _, name := range names {
			devnettest.RequireNoError(o.t, os.WriteFile(filepath.Join(recipient.directory, name), readFile(o.t, o.directory, name), 0o600))
		}
	}
}

// startNode starts the node, after stopping the previous process if there is one.
func (o *operator) startNode() {
	if o.process != nil {
		o.process.Stop(o.t, os.Interrupt)
	}
	var err error
	o.APIToken, err = config.ReadToken(filepath.Join(o.directory, "api.token"))
	devnettest.RequireNoError(o.t, err)
	arguments := strings.Fields(o.findBlock("lindqvist node"))[1:]
	arguments[len(arguments)-1] = filepath.Join(o.directory, arguments[len(arguments)-1])
	o.process, o.client = devnettest.Start(o.t, arguments...), devnettest.NewClient(o.t, o.Node, nil)
}

func (o *operator) waitForStatus(description string, isExpected func(client.StatusReport) bool) {
	o.t.Helper()
	devnettest.WaitUntil(o.t, o.Member+": "+description, func() bool {
		status, err := o.client.GetStatus(o.t.Context())
		return err == nil && isExpected(status)
	})
}

func (o *operator) waitUntilReady() {
	o.t.Helper()
	o.waitForStatus("state ready", func(status client.StatusReport) bool { return status.State == client.NodeReady })
}

// waitForProposal returns once the member's node lists the proposal.
func (o *operator) waitForProposal(hash string) {
	o.t.Helper()
	devnettest.WaitUntil(o.t, "proposal "+hash, func() bool { return strings.Contains(o.runBlock("governance list\n"), hash) })
}
