package clientcommands_test

import (
	"crypto/ed25519"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/memo"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

const unverifiedMemoError = "does not prove that the creditor can decrypt"

// newMemoVerification returns the command that expects the memo "invoice" in the debtor's receipt of id.
func newMemoVerification(t *testing.T, ledger *apitest.Ledger, id string) string {
	genesis, err := ledger.Nodes[0].Client.GetGenesis(t.Context())
	require.NoError(t, err)
	document, err := ledger.Nodes[0].Client.GetReceipt(t.Context(), "member-000", id, client.Options{})
	require.NoError(t, err)
	return "receipt verify --expect memo=invoice --genesis " + writeFile(t, "genesis.json", genesis) + " " + writeFile(t, "receipt.json", document)
}

func TestExpectedMemoOfANodeOrSignerIsProven(t *testing.T) {
	t.Parallel()
	ledger := connectLedger(t, apitest.NewLedgerFrom(t, 1, protocoltest.NewFixture(4, 4, 4)))
	ledger.StartFinalizing()
	expectOutput(t, "transfer --from usd --to member-001/usd --amount 1 --currency USD --memo invoice --id "+transferID, "Status: final")
	expectOutput(t, newMemoVerification(t, ledger, transferID)+" --json", `"is_memo_decryptable": true`)

	network, err := ledger.Nodes[0].Client.GetNetwork(t.Context())
	require.NoError(t, err)
	seed := protocoltest.GetSeed(0, "payment")
	signer, err := client.NewSigner(network, "member-000", ed25519.NewKeyFromSeed(seed[:]))
	require.NoError(t, err)
	transfer := client.TransferRequest{ID: apitest.FormatUETR(1), DebitAccount: "usd", Creditor: "member-001", CreditAccount: "usd", Amount: "1", Currency: "USD", Memo: "invoice"}
	batches, err := signer.SignTransfers(transfer)
	require.NoError(t, err)
	_, err = ledger.Nodes[0].Client.SubmitBatch(t.Context(), batches[0], client.Options{Wait: true})
	require.NoError(t, err)
	expectOutput(t, newMemoVerification(t, ledger, transfer.ID), "Receipt: valid")
}

func TestExpectedMemoFailsIfTheCreditorCannotDecryptIt(t *testing.T) {
	debtorKeys, creditorKeys, wrongKeys := protocoltest.NewMember(0).Keys.Memo, protocoltest.NewMember(1).Keys.Memo, protocoltest.NewMember(99).Keys.Memo
	type sealFunc func(protocol.Hash, *protocol.Operation) ([]byte, error)
	sealFormat2 := func(genesisHash protocol.Hash, transfer *protocol.Operation) ([]byte, error) {
		return memo.NewSealer(genesisHash).Seal(transfer, debtorKeys, wrongKeys, []byte("invoice"))
	}
	sealForWrongKey := func(genesisHash protocol.Hash, transfer *protocol.Operation) ([]byte, error) {
		return memo.SealVerifiable(genesisHash, transfer, debtorKeys, wrongKeys, []byte("invoice"))
	}
	sealWithWrongWrapping := func(genesisHash protocol.Hash, transfer *protocol.Operation) ([]byte, error) {
		const wrappedKeyOffset = 3 + 3*32
		envelope, err := memo.SealVerifiable(genesisHash, transfer, debtorKeys, creditorKeys, []byte("invoice"))
		envelope[wrappedKeyOffset] ^= 1
		return envelope, err
	}
	for name, testCase := range map[string]struct {
		fixture         *protocoltest.Fixture
		seal            sealFunc
		expectedOutcome protocol.Outcome
	}{
		"format 2 in version 1":      {protocoltest.NewVersion1Fixture(4, 4, 4), sealFormat2, protocol.OutcomeApplied},
		"format 2":                   {protocoltest.NewFixture(4, 4, 4), sealFormat2, protocol.OutcomeApplied},
		"wrong wrapped key":          {protocoltest.NewFixture(4, 4, 4), sealWithWrongWrapping, protocol.OutcomeApplied},
		"wrong public key":           {protocoltest.NewFixture(4, 4, 4), sealForWrongKey, protocol.OutcomeInvalidOperation},
		"wrong public key unchecked": {protocoltest.NewVersion2Fixture(4, 4, 4), sealForWrongKey, protocol.OutcomeApplied},
	} {
		t.Run(name, func(t *testing.T) {
			ledger, transfer := apitest.NewLedgerFrom(t, 1, testCase.fixture), protocoltest.NewTransfer(1, 0, 1, 100, 0)
			var err error
			transfer.Memo, err = testCase.seal(protocol.NewNetwork(testCase.fixture.Genesis).GenesisHash, &transfer)
			require.NoError(t, err)
			require.Equal(t, testCase.expectedOutcome, ledger.CommitOperations(transfer)[0].Outcome)
			verify := newMemoVerification(t, ledger, transfer.ID.String()) + " --expect status=any"
			expectError(t, verify, unverifiedMemoError)
			expectOutput(t, verify+" --allow-unverified-memo", "does not show that member-001 could decrypt it")
		})
	}
}

func TestRepeatsMatchBeyondTheLimitOfVerifiableEnvelopes(t *testing.T) {
	t.Parallel()
	ledger := connectLedger(t, apitest.NewLedgerFrom(t, 1, protocoltest.NewFixture(4, 4, 4)))
	ledger.StartFinalizingWithHeartbeat()
	send := newFileCommand(t, payrollHeader+strings.Repeat("usd,member-001,usd,1,USD,invoice\n", 1100))
	expectOutput(t, send, "final")
	expectOutput(t, "account usd", "Balance: 998900.00 USD")
}
