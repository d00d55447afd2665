package api_test

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/memo"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func runLoop(b *testing.B, name string, call func()) {
	b.Run(name, func(b *testing.B) {
		for b.Loop() {
			call()
		}
	})
}

// BenchmarkPartyData measures what one memo costs a commit and a response.
func BenchmarkPartyData(b *testing.B) {
	network, keys := protocol.NewNetwork(protocoltest.NewFixture(4, 4, 4).Genesis), [][32]byte{protocoltest.GetSeed(0, "memo")}
	references, details := must(api.NewReferenceFactory(0, keys)(network)), newPaymentDetails()
	runLoop(b, "Encode", func() { details.EncodeMemo() })
	for name, text := range map[string]string{
		"Empty": "", "Text": strings.Repeat("x", 450), "Message": must(must(must(iso20022.Parse([]byte(formatTransferMessage(1)))).GetPayment(0)).EncodeMemo()),
	} {
		operation := &protocol.Operation{Kind: protocol.KindTransfer, Creditor: 1, ID: uuid.New()}
		keyring := must(memo.NewKeyring(network, 0, keys))
		operation.Memo = must(keyring.Seal(operation, []byte(text)))
		runLoop(b, "Decrypt/"+name, func() { must(keyring.Open(operation)) })
		runLoop(b, "Index/"+name, func() { references.Extract(ledger.Entry{Operation: operation}) })
		runLoop(b, "Decode/"+name, func() { iso20022.DecodeDetails(text) })
	}
}

func BenchmarkMessages(b *testing.B) {
	for _, transactionCount := range []int{1, 20_000} {
		messageLedger := apitest.NewMessageLedger(b, 1)
		messageLedger.StartFinalizing()
		node, message, prefix := messageLedger.Nodes[0].Client, []byte(formatTransferMessage(transactionCount)), fmt.Sprint(transactionCount, "/")
		submitMessage := func() { must(node.SubmitMessage(b.Context(), message, client.MessageOptions{}, untilTerminal)) }
		submitMessage()
		runLoop(b, prefix+"Repeat", submitMessage)
		runLoop(b, prefix+"Search", func() { must(node.SearchTransfers(b.Context(), client.SearchQuery{Reference: "E2E-1"})) })
		runLoop(b, prefix+"Transfer", func() { must(node.GetTransferMessage(b.Context(), remitter, apitest.FormatUETR(1))) })
		runLoop(b, prefix+"Statement", func() {
			must(0, node.WriteStatementMessage(b.Context(), io.Discard, client.StatementQuery{Member: remitter, Account: "usd"}))
		})
	}
}
