package clientcommands_test

import (
	"bytes"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
	"github.com/lindqvist-cooperative/ledger/internal/tools/cli/clientcommands"
)

const transferID = "8a562c67-ca16-48ba-b074-65581be6f011"

// runCommand splits line at spaces and returns the standard output.
func runCommand(t *testing.T, line string) (string, error) {
	return runCommandWithStderr(t, line, t.Output())
}

func runCommandWithStderr(t *testing.T, line string, stderr io.Writer) (string, error) {
	return runCommandWithStreams(t, line, strings.NewReader(""), stderr)
}

func runCommandWithStreams(t *testing.T, line string, stdin io.Reader, stderr io.Writer) (string, error) {
	root := &cobra.Command{Use: "lindqvist"}
	root.AddCommand(clientcommands.NewCommands()...)
	var output bytes.Buffer
	root.SetOut(&output)
	root.SetIn(stdin)
	root.SetErr(stderr)
	root.SetArgs(addConnectionFlags(t, root, strings.Split(line, " ")))
	err := root.ExecuteContext(t.Context())
	return output.String(), err
}

// expectOutput ignores alignment.
func expectOutput(t *testing.T, line string, expectedTexts ...string) string {
	t.Helper()
	output, err := runCommand(t, line)
	for _, expected := range expectedTexts {
		if err != nil || !strings.Contains(strings.Join(strings.Fields(output), " "), expected) {
			t.Errorf("%s: expected output with %q, actual %q and error %v", line, expected, output, err)
		}
	}
	return output
}

func expectError(t *testing.T, line, expected string) {
	t.Helper()
	if _, err := runCommand(t, line); err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("%s: expected an error with %q, actual %v", line, expected, err)
	}
}

func writeFile(t *testing.T, name string, content []byte) string {
	path := filepath.Join(t.TempDir(), name)
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func startLedger(t *testing.T, nodeCount int) *apitest.Ledger {
	return connectLedger(t, apitest.NewLedger(t, nodeCount))
}

// connectLedger points the commands to the first node of ledger.
func connectLedger(t *testing.T, ledger *apitest.Ledger) *apitest.Ledger {
	startProxy(t, ledger.Nodes[0].Handler.ServeHTTP) // The node's own server waits at shutdown for connections that a command left unused.
	setAPIToken(t, ledger.Nodes[0].Token)
	return ledger
}

func TestTransferToReceiptAndStatement(t *testing.T) {
	ledger := startLedger(t, 1)
	transfer := "transfer --from usd --to member-001/usd --currency USD --memo =A1\x1b[2J --amount "
	expectError(t, transfer+"12.5 --timeout 500ms --id "+transferID, transferID+" is not known yet; repeat the command")
	ledger.StartFinalizing()
	expectOutput(t, transfer+"12.5 --id "+transferID, "Status: final", "Amount: 12.50 USD", "Position: 0", `Memo: "=A1\x1b[2J"`)
	expectError(t, transfer+"13 --id "+transferID, "id_conflict")
	expectError(t, transfer+"1.001", "too many decimal digits")
	expectError(t, transfer+"99999999", "AM04")
	expectOutput(t, "transfer show --json member-000/"+transferID, `"status": "final"`)
	expectError(t, "transfer show member-001/"+transferID, "does not mean that it failed")
	expectOutput(t, "account usd", "Balance: 999987.50 USD")
	expectOutput(t, "statement usd", "Opening balance: 1000000.00 USD", "-12.50 999987.50 member-001/usd")
	expectOutput(t, "statement usd --csv --from 2000-01-01", ",12.50,,999987.50,USD,member-001,usd,'=A1", "closing_balance,,,,,,,999987.50")
	var statement client.Statement
	if err := json.Unmarshal([]byte(expectOutput(t, "statement usd --json")), &statement); err != nil || len(statement.Entries) != 1 {
		t.Errorf("expected a JSON statement with 1 entry, actual %+v and error %v", statement, err)
	}

	genesis, err := ledger.Nodes[0].Client.GetGenesis(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	verify, receiptPath := "receipt verify --genesis "+writeFile(t, "genesis.json", genesis)+" ", filepath.Join(t.TempDir(), "receipt.json")
	expectOutput(t, "receipt "+transferID+" --output "+receiptPath, "")
	expectError(t, "receipt "+transferID+" --output "+receiptPath, "file exists")
	expectOutput(t, verify+receiptPath, "Receipt: valid", "Amount: 12.50 USD")
	expectError(t, "receipt verify --genesis "+receiptPath+" "+receiptPath, "--genesis: decode genesis")
	altered := strings.Replace(expectOutput(t, "receipt "+transferID), `"12.50"`, `"92.50"`, 1)
	expectError(t, verify+writeFile(t, "altered.json", []byte(altered)), "not a valid receipt")
}

func TestEmptyValuesAreRefused(t *testing.T) {
	t.Parallel()
	startLedger(t, 1).StartFinalizing()
	const transfer = "transfer --from usd --to member-001/usd --amount 1 --currency USD"
	expectError(t, transfer+" --id=", "--id is empty")
	expectError(t, "transfer --reference= --file "+writeFile(t, "payroll.csv", []byte(payrollHeader+payrollRows)), "--reference is empty")
	expectError(t, "account redeem usd --amount 1 --currency USD --removed-member=", "--removed-member is empty")
	expectError(t, "account /usd", "has an empty part")
	expectOutput(t, transfer+" --memo=", "Position: 0")
}

func TestCSVStatementOfAStalledNodeWarns(t *testing.T) {
	startLedger(t, 1).Nodes[0].SetState(client.NodeStalled)
	var stderr strings.Builder
	if _, err := runCommandWithStderr(t, "statement usd --csv", &stderr); err != nil || !strings.Contains(stderr.String(), "not current") {
		t.Errorf("expected a warning, actual %q and error %v", stderr.String(), err)
	}
}

func TestAccountCommands(t *testing.T) {
	t.Parallel()
	startLedger(t, 1).StartFinalizing()
	expectOutput(t, "account open reserve --currency USD", "Status: final")
	expectOutput(t, "account issue reserve --amount 10 --currency USD", "To: member-000/reserve")
	expectOutput(t, "account redeem reserve --amount 3 --currency USD", "From: member-000/reserve")
	expectOutput(t, "account show member-000/reserve --json", `"balance": "7.00"`)
	expectError(t, "account issue eur --amount 1 --currency EUR", "AG01")
	expectError(t, "account absent", "has no account")
}

func TestConnectionFlagsAndStatus(t *testing.T) {
	node := startLedger(t, 2).Nodes[1]
	manifest := fmt.Appendf(nil, `{"nodes": [{"member": "member-001", "api_url": %q, "api_token": %q, "pid": 1}]}`, node.URL, node.Token)
	devnet := "status --devnet " + filepath.Dir(writeFile(t, "devnet.json", manifest))
	expectOutput(t, devnet+" --member member-001", "Member: member-001", "State: ready")
	expectError(t, devnet+" --member member-009", "is not among")
	manifest = fmt.Appendf(nil, `{"nodes": [{"member": "member-001"}, {"member": "member-001", "is_secondary": true, "api_url": %q, "api_token": %q}]}`, node.URL, node.Token)
	expectOutput(t, "status --member member-001-secondary --devnet "+filepath.Dir(writeFile(t, "devnet.json", manifest)), "State: ready")
	expectError(t, "status --member member-001", "needs --devnet")
	expectError(t, "status --api-url "+node.URL, "unauthenticated")
	expectError(t, "status --api-url 127.0.0.1", "is not of the form")
	expectOutput(t, "status peers", "member-003 africa round trip 1.0 ms")

	server := httptest.NewTLSServer(node.Handler)
	defer server.Close()
	secure := "status --api-url " + server.URL + " --token-file " + writeFile(t, "token", []byte("\uFEFF"+node.Token+"\r\n"))
	expectError(t, secure, "certificate")
	expectOutput(t, secure+" --ca-file "+writeFile(t, "ca.pem", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})), "State: ready")
	node.SetState(client.NodeStalled)
	expectError(t, devnet, "stalled")
}
