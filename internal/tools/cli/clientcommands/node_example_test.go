package clientcommands_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"os/exec"
	"strings"
	"testing"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestNodeExamplePaysAnExpiredTransferOnlyUnderItsRetryID(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("node"); err != nil {
		t.Skip("the example needs Node.js")
	}
	ledger := startLedger(t, 1)
	seed := protocoltest.GetSeed(0, "payment")
	key, err := x509.MarshalPKCS8PrivateKey(ed25519.NewKeyFromSeed(seed[:]))
	if err != nil {
		t.Fatal(err)
	}
	keyPath := writeFile(t, "payment.key", pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}))
	runExample := func(expectedText string, expectsSuccess bool, arguments ...string) {
		command := exec.CommandContext(t.Context(), "node", append([]string{"../../../../examples/node/send-batch.js", keyPath}, arguments...)...)
		command.Env = buildEnvironment(t)
		output, err := command.CombinedOutput()
		if (err == nil) != expectsSuccess || !strings.Contains(string(output), expectedText) {
			t.Errorf("expected %q and success %t, actual %s and error %v", expectedText, expectsSuccess, output, err)
		}
	}
	transfers := []byte(`[{"id": "` + transferID + `", "debit_account": "usd", "creditor": "member-001", "credit_account": "usd", "amount": "1", "currency": "USD"}]`)
	for field, expected := range map[string]string{`"expires_at": "2020-01-01T00:00:00Z"`: "has the field expires_at", `"payment": {}`: "has the field payment", `"memo": ["a"]`: "is not a string"} {
		runExample(expected, false, writeFile(t, "other.json", []byte(strings.Replace(string(transfers), "{", "{"+field+", ", 1))))
	}
	path, done := writeFile(t, "transfers.json", transfers), make(chan struct{})
	go func() {
		defer close(done)
		runExample(`"expired"`, false, path)
	}()
	ledger.WaitUntilStatus(ledger.Nodes[0], transferID, client.StatusPending)
	expireTransfer(ledger, transferID)
	<-done
	runExample(`"expired"`, false, path)
	expectOutput(t, "account usd", "Balance: 1000000.00 USD")
	runExample(`"final"`, true, writeFile(t, "retry.json", bytes.Replace(transfers, []byte(transferID), []byte(protocol.DeriveRetryID(uuid.MustParse(transferID)).String()), 1)))
	expectOutput(t, "account usd", "Balance: 999999.00 USD")
}
