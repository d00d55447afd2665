package main

import (
	"io"
	"net/http"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet/devnettest"
)

// startSmallDevnet starts four nodes, and returns their directory and the devnet's output.
func startSmallDevnet(t *testing.T) (directory, output string, nodes []devnet.Node) {
	t.Helper()
	directory = t.TempDir()
	output = devnettest.Start(t, "devnet", "--nodes", "4", "--data-dir", directory).WaitForOutput(t, runningText)
	return directory, output, devnettest.ReadNodes(t, directory)
}

func signalAndWait(t *testing.T, node devnet.Node, signal syscall.Signal) {
	t.Helper()
	devnettest.RequireNoError(t, syscall.Kill(node.PID, signal))
	devnettest.WaitUntil(t, "the exit of "+node.Member, func() bool { return syscall.Kill(node.PID, 0) != nil })
}

// fetchWithoutToken requires expectedStatus, and returns the body.
func fetchWithoutToken(t *testing.T, url string, expectedStatus int) string {
	t.Helper()
	response, err := http.Get(url)
	devnettest.RequireNoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != expectedStatus {
		t.Fatalf("GET %s: status %d and error %v, expected status %d", url, response.StatusCode, err, expectedStatus)
	}
	return string(body)
}

func TestOperatorSeesWhatIsWrong(t *testing.T) {
	t.Parallel()
	directory, _, nodes := startSmallDevnet(t)
	waitForStatus := func(t *testing.T, expected string, subcommand ...string) {
		devnettest.WaitUntil(t, "the status "+expected, func() bool {
			process := devnettest.Start(t, append([]string{"status", "--devnet", directory}, subcommand...)...)
			process.WaitForExit(t)
			return strings.Contains(process.ReadOutput(t), expected)
		})
	}

	t.Run("every metric of the alert rules and the manual exists", func(t *testing.T) {
		var metrics string
		devnettest.WaitUntil(t, "the metric that needs a report of every signer", func() bool {
			metrics = fetchWithoutToken(t, nodes[0].APIURL+"/metrics", http.StatusOK)
			return strings.Contains(metrics, "\nlindqvist_tolerated_signer_failures ")
		})
		for _, path := range []string{"../../packaging/prometheus/alerts.yml", "../../docs/operations.md"} {
			names := regexp.MustCompile(`lindqvist_[a-z]\w+`).FindAllString(string(readFile(t, path)), -1)
			if len(names) == 0 {
				t.Errorf("%s names no metric", path)
			}
			for _, name := range names {
				if !regexp.MustCompile(`(?m)^` + name + `[ {]|^# TYPE ` + name + ` `).MatchString(metrics) {
					t.Errorf("%s names %s, which the node does not export", path, name)
				}
			}
		}
	})
	t.Run("a read has an access record", func(t *testing.T) {
		waitForStatus(t, "ready")
		record := regexp.MustCompile(`msg="request received" token=root remote_address=127\S+ method=GET path=/v1/status `)
		devnettest.WaitUntil(t, "the access record", func() bool { return record.Match(readFile(t, nodes[0].LogFile)) })
	})
	t.Run("a ready node warns when the quorum has no margin", func(t *testing.T) {
		signalAndWait(t, nodes[3], syscall.SIGKILL)
		waitForStatus(t, "finality stalls if one more fails (unreachable: member-003)")
		waitForStatus(t, "connection refused", "peers")
		waitForStatus(t, "a proposal needs 3 of 4 members; unreachable: member-003; 0 more may be lost")
	})
	t.Run("SIGTERM stops a node gracefully", func(t *testing.T) {
		signalAndWait(t, nodes[2], syscall.SIGTERM)
		devnettest.RequireText(t, string(readFile(t, nodes[2].LogFile)), `level=INFO msg="node stopped"`)
	})
	t.Run("a node without a quorum names the missing signers", func(t *testing.T) {
		signalAndWait(t, nodes[0], syscall.SIGTERM)
		devnettest.Start(t, nodes[0].Command[1:]...)
		waitForStatus(t, "2 of 4 signers are reachable, and a checkpoint needs 3 (unreachable: member-002, member-003)")
		fetchWithoutToken(t, nodes[0].APIURL+"/readyz", http.StatusServiceUnavailable)
	})
}

func TestEveryAlertNamesASectionOfTheRunbook(t *testing.T) {
	t.Parallel()
	runbook := string(readFile(t, "../../docs/runbook.md"))
	references := regexp.MustCompile(`See "([^"]*)"`).FindAllStringSubmatch(string(readFile(t, "../../packaging/prometheus/alerts.yml")), -1)
	if len(references) == 0 {
		t.Error("alerts.yml names no section")
	}
	for _, reference := range references {
		if !strings.Contains(runbook, "# "+reference[1]+"\n") {
			t.Errorf("an alert names the section %q, which runbook.md lacks", reference[1])
		}
	}
}
