package client_test

import (
	"encoding/hex"
	"os"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/memo"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

type vectorMember struct {
	Index             protocol.MemberIndex `json:"index"`
	PaymentPrivateKey protocol.Hash        `json:"payment_private_key"`
	MemoPrivateKeys   []protocol.Hash      `json:"memo_private_keys"`
	MemoKeys          []protocol.PublicKey `json:"memo_keys"`
}

type vectorOperation struct {
	Kind          protocol.OperationKind `json:"kind"`
	ID            protocol.OperationID   `json:"id"`
	ExpiresAtMs   int64                  `json:"expires_at_ms"`
	DebitAccount  string                 `json:"debit_account"`
	CreditAccount string                 `json:"credit_account"`
	MinorUnits    uint64                 `json:"minor_units,string"`
	Currency      protocol.CurrencyCode  `json:"currency"`
}

type signingVectors struct {
	Input struct {
		GenesisHash      protocol.Hash `json:"genesis_hash"`
		Reference        protocol.Reference
		Debtor, Creditor vectorMember
		Operations       []vectorOperation
		Memo             struct{ Text string }
		CounterLeg       vectorOperation `json:"counter_leg"`
	}
	Expected struct {
		MemoEnvelope               string   `json:"memo_envelope"`
		ExchangeMessage            string   `json:"exchange_message"`
		OperationHashes            []string `json:"operation_hashes"`
		Operations                 []string
		Digest, Message, Signature string
		Batch                      []byte
	}
}

// TestPublishedSigningVectors checks the vectors, which examples/node reproduces, against the node's code.
func TestPublishedSigningVectors(t *testing.T) {
	var vectors signingVectors
	assertEqual(t, "decoding error", nil, json.Unmarshal(must(os.ReadFile("../docs/signing-vectors.json")), &vectors, json.MatchCaseInsensitiveNames(true)))
	input, expected := vectors.Input, vectors.Expected
	var operations []protocol.Operation
	for _, fields := range input.Operations {
		operations = append(operations, protocol.Operation{
			Kind: fields.Kind, Member: input.Debtor.Index, Creditor: input.Creditor.Index, ID: fields.ID, ExpiresAtMs: fields.ExpiresAtMs,
			DebitAccount: []byte(fields.DebitAccount), CreditAccount: []byte(fields.CreditAccount), Amount: fields.MinorUnits, Currency: fields.Currency,
		})
	}
	withMemo, exchange := &operations[1], &operations[2]

	withMemo.Memo = must(hex.DecodeString(expected.MemoEnvelope))
	genesis := protocoltest.NewFixture(int(input.Creditor.Index)+1, 4, 4).Genesis
	genesis.Configuration.Members[input.Debtor.Index].Keys.Memo = input.Debtor.MemoKeys
	genesis.Configuration.Members[input.Creditor.Index].Keys.Memo = input.Creditor.MemoKeys
	network := protocol.NewNetwork(genesis)
	network.GenesisHash = input.GenesisHash
	for _, member := range []vectorMember{input.Debtor, input.Creditor} {
		keyring := must(memo.NewKeyring(network, member.Index, [][32]byte{member.MemoPrivateKeys[len(member.MemoKeys)-1]}))
		assertEqual(t, "memo", input.Memo.Text, string(must(keyring.Open(withMemo))))
	}

	creditorKey, terms := protocol.NewSigner(input.Creditor.PaymentPrivateKey), input.CounterLeg
	leg := protocol.CounterLeg{DebitAccount: []byte(terms.DebitAccount), CreditAccount: []byte(terms.CreditAccount), Amount: terms.MinorUnits, Currency: terms.Currency}
	exchangeMessage := protocol.BuildSignedMessage(protocol.DomainExchange, input.GenesisHash, protocol.GetExchangeTerms(exchange, &leg))
	assertEqual(t, "exchange message", expected.ExchangeMessage, hex.EncodeToString(exchangeMessage))
	leg.Key, leg.Signature = creditorKey.GetPublicKey(), creditorKey.Sign(exchangeMessage)
	exchange.Payload = leg.AppendTo(nil)

	batch := must(protocol.SignBatch(input.GenesisHash, protocol.NewSigner(input.Debtor.PaymentPrivateKey), input.Reference, operations))
	for index, operation := range batch.Operations {
		assertEqual(t, "operation", expected.Operations[index], hex.EncodeToString(operation.AppendTo(nil)))
		assertEqual(t, "operation hash", expected.OperationHashes[index], operation.Hash.String())
	}
	assertEqual(t, "digest", expected.Digest, batch.Digest.String())
	assertEqual(t, "message", expected.Message, hex.EncodeToString(protocol.BuildSignedMessage(protocol.DomainBatch, input.GenesisHash, batch.Digest[:])))
	assertEqual(t, "signature", expected.Signature, hex.EncodeToString(batch.Signature[:]))
	assertEqual(t, "batch", hex.EncodeToString(expected.Batch), hex.EncodeToString(batch.Encoded))
}
