package receipt_test

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/receiptbuilder"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/memo"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/receipt"
)

// requireRefusal replaces one field of the proof of a valid receipt. The error must name the proof's defect,
// because a forger can make the readable fields agree with any proof.
func (h *history) requireRefusal(data []byte, proofField string, value []byte, expected string) {
	h.t.Helper()
	h.verifyReceipt(data)
	var document map[string]any
	if err := json.Unmarshal(data, &document); err != nil {
		h.t.Fatal(err)
	}
	document["proof"].(map[string]any)[proofField] = value
	_, err := receipt.Verify(h.genesisJSON, encodeJSON(h.t, document))
	if err == nil || !strings.Contains(err.Error(), expected) {
		h.t.Errorf("error is %v, expected it to contain %q", err, expected)
	}
}

func TestSignersOfAnEndedEpochCertifyNoLaterCheckpoint(t *testing.T) {
	h := newHistory(t)
	statement := h.getLastCertificate().Statement
	statement.View.Epoch = 0
	h.requireRefusal(h.buildReceipt(0, h.getLastCertificate(), nil), "certificate", h.signCertificate(statement, 0, 1, 2).AppendTo(nil), "expected a finalize certificate of epoch 2")
}

// newAcceptingHistory has one entry, with which member 2 requires acceptance.
func newAcceptingHistory(t *testing.T) *history {
	h := startHistory(t, protocoltest.NewVersion2Fixture(8, 4, 4))
	h.commitOperations(protocoltest.NewPolicy(0, 2, protocol.AccountPolicy{Incoming: protocol.IncomingRequireAcceptance, TimeoutSeconds: 60}))
	return h
}

func (h *history) buildLinked(kind protocol.OperationKind, position uint64, proof *protocol.EntryProof) protocol.Operation {
	return protocoltest.NewLinked(100+uint64(len(h.entries)), kind, protocol.NewOriginal(h.entries[position].Operation, position), proof)
}

func (h *history) proveEntry(position uint64) *protocol.EntryProof {
	entry := h.entries[position]
	return &protocol.EntryProof{
		Operation: *entry.Operation, Position: position, LeafSlot: entry.Slot, LedgerSize: h.tree.Size(), InclusionPath: h.computeInclusionPath(position, h.tree.Size()),
	}
}

func (h *history) buildDecidedReceipt(position, decisionPosition uint64) []byte {
	return h.encodeEvidence(receiptbuilder.Evidence{Entry: h.entries[position], Certificate: h.getLastCertificate(), Decision: h.proveEntry(decisionPosition), Keyring: h.keyring})
}

func TestDecisionMustBeAnEntryThatDecidesTheTransfer(t *testing.T) {
	h := newAcceptingHistory(t)
	h.commitOperations(protocoltest.NewTransfer(1, 1, 2, 5, 0), protocoltest.NewTransfer(2, 1, 2, 5, 0))
	h.commitOperations(h.buildLinked(protocol.KindRefusal, 1, nil))
	h.commitOperations(h.buildLinked(protocol.KindAcceptance, 2, nil))
	h.commitOperations(h.buildLinked(protocol.KindRecall, 2, h.proveEntry(4)))
	h.requireRefusal(h.buildDecidedReceipt(2, 4), "decision", h.proveEntry(5).AppendTo(nil), "is no decision of the entry at position 2")
	refused := h.buildDecidedReceipt(1, 3)
	h.requireRefusal(refused, "decision", h.proveEntry(4).AppendTo(nil), "is no decision of the entry at position 1")
	resized, invented := h.proveEntry(3), h.proveEntry(3)
	resized.LedgerSize++
	h.requireRefusal(refused, "decision", resized.AppendTo(nil), "its ledger size is")
	invented.Operation = h.buildLinked(protocol.KindAcceptance, 1, nil)
	h.requireRefusal(refused, "decision", invented.AppendTo(nil), "the inclusion path does not prove")
}

// The debtor wraps the memo key for a public key that is not the creditor's. No third party can detect that, so
// the guarantee needs an account that requires acceptance: no receipt is final without the creditor's signature.
func TestReceiptDisclosesOnlyAMemoThatTheCreditorCanRead(t *testing.T) {
	h, transfer := newAcceptingHistory(t), protocoltest.NewTransfer(1, 1, 2, 100, 0)
	network := h.chain.Network
	var sealErr, debtorErr error
	transfer.Memo, sealErr = memo.NewSealer(network.GenesisHash).Seal(&transfer, protocoltest.NewMember(1).Keys.Memo, protocoltest.NewMember(99).Keys.Memo, []byte(memoText))
	h.keyring, debtorErr = memo.NewKeyring(network, 1, [][32]byte{protocoltest.GetSeed(1, "memo")})
	creditor, creditorErr := memo.NewKeyring(network, 2, [][32]byte{protocoltest.GetSeed(2, "memo")})
	if err := errors.Join(sealErr, debtorErr, creditorErr); err != nil {
		t.Fatal(err)
	}
	h.commitOperations(transfer)
	if plaintext, err := creditor.Open(&transfer); err == nil {
		t.Fatalf("the creditor reads %q, expected an error", plaintext)
	}
	undecided := h.verifyReceipt(h.buildReceipt(1, h.getLastCertificate(), h.keyring))
	h.commitOperations(h.buildLinked(protocol.KindRefusal, 1, nil))
	refused := h.verifyReceipt(h.buildDecidedReceipt(1, 2))
	if undecided.Status != receipt.StatusReserved || refused.Status != receipt.StatusRejected {
		t.Errorf("the receipts are %s and %s, expected reserved and rejected", undecided.Status, refused.Status)
	}
}

func TestFormat2NeedsAFinalizationAfterTheLastCommitteeChange(t *testing.T) {
	h := newAcceptingHistory(t)
	h.enactChange(selectSigners(1))
	h.commitOperations()
	notarized, backdated := h.getLastCertificate().Statement, h.getLastCertificate().Statement
	notarized.Kind, backdated.View.Epoch = protocol.VoteNotarize, 0
	for _, statement := range []protocol.Statement{notarized, backdated} {
		h.requireRefusal(h.buildReceipt(0, h.getLastCertificate(), nil), "certificate", h.signCertificate(statement, 1, 2, 3).AppendTo(nil), "expected a finalize certificate of a later epoch")
	}
}

func TestReceiptOfAnEndedEpochNeedsAQuorumOfTrustedKeys(t *testing.T) {
	h := newAcceptingHistory(t)
	h.enactChange(selectSigners(1))
	epochs, err := receiptbuilder.BuildEpochProof(h.chain.Network, h.transitions)
	require.NoError(t, err)
	verifySignedBy := func(signers ...protocol.MemberIndex) error {
		_, err := receipt.VerifyWithEpochs(h.genesisJSON, epochs, h.buildReceipt(0, h.signCertificate(h.certificates[0].Statement, signers...), nil))
		return err
	}
	require.NoError(t, verifySignedBy(1, 2, 3))
	require.ErrorContains(t, verifySignedBy(0, 1, 2), "retired keys")
}
