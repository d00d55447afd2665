package receipt_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/core/receiptbuilder"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/receipt"
)

// selectSigners makes the four members from firstSigner on the signers.
func selectSigners(firstSigner int) *governance.Change {
	change := &governance.Change{}
	for member := range 8 {
		change.Roles = append(change.Roles, governance.Roles{Member: fmt.Sprintf("member-%03d", member), IsProducer: true, IsSigner: member >= firstSigner && member < firstSigner+4})
	}
	return change
}

// newUpgradedHistory activates version 2 in epoch 3. The ends of epochs 3 and 5 change the signers, and that of epoch 4 does not.
func newUpgradedHistory(t *testing.T) *history {
	h := newHistory(t)
	h.enactChange(&governance.Change{ProtocolVersion: protocol.Version2})
	h.commitOperations()
	h.commitOperations(protocoltest.NewTransfer(10, 1, 2, 7, 0))
	h.enactChange(selectSigners(0))
	h.enactChange(&governance.Change{Admit: []protocol.Member{protocoltest.NewMember(9)}, Currencies: []protocol.Currency{{Code: protocol.CurrencyCode{'K', 'W', 'D'}, Exponent: 3}}})
	h.enactChange(selectSigners(1))
	transfer := protocoltest.NewTransfer(11, 1, 9, 1234, 0)
	transfer.Currency = protocol.CurrencyCode{'K', 'W', 'D'}
	h.commitOperations(transfer)
	if len(h.transitions) != 6 {
		t.Fatalf("transition count is %d, expected 6", len(h.transitions))
	}
	return h
}

func TestReceiptsProveTheEntryTimeFromTheVersionSwitchOn(t *testing.T) {
	h := newUpgradedHistory(t)
	firstTimedPosition := int(h.transitions[2].Checkpoint.LedgerSize)
	for _, certificate := range h.certificates {
		lastPosition := int(certificate.Checkpoint.LedgerSize) - 1
		for _, position := range []int{0, min(firstTimedPosition-1, lastPosition), min(firstTimedPosition, lastPosition), lastPosition} {
			var expectedTime time.Time
			if position >= firstTimedPosition {
				expectedTime = h.chain.Network.GetSlotTime(h.entries[position].Slot)
			}
			if actual := h.verifyReceipt(h.buildReceipt(position, certificate, h.keyring)); !actual.Time.Equal(expectedTime) || actual.Checkpoint.Epoch != certificate.View.Epoch {
				t.Errorf("the receipt for position %d is %+v, expected time %s and epoch %d", position, actual, expectedTime, certificate.View.Epoch)
			}
		}
	}
	document := h.buildReceipt(len(h.entries)-1, h.getLastCertificate(), nil)
	if actual := h.verifyReceipt(document); actual.Creditor != "member-009" || actual.Amount != "1.234" || bytes.Count(document, []byte(`"names_hash"`)) != 2 {
		t.Errorf("the receipt is %s, expected 1.234 to member-009 after 2 committee changes", document)
	}
}

func TestAnyAlteredFieldOfFormat2Fails(t *testing.T) {
	h := newUpgradedHistory(t)
	statement := h.getLastCertificate().Statement
	statement.View.Number = 1<<60 + 1 // A float64 cannot hold it.
	h.requireAlterationsFail(len(h.entries)-1, h.signCertificate(statement, 1, 2, 3))
}

// The fork never ends epoch 0, but its retired signers label their certificate with a later epoch.
func TestTrustedEpochsRefuseASkippedCommitteeChange(t *testing.T) {
	h, fork := startHistory(t, protocoltest.NewVersion2Fixture(8, 4, 4)), startHistory(t, protocoltest.NewVersion2Fixture(8, 4, 4))
	h.enactChange(selectSigners(4))
	epochs, err := receiptbuilder.BuildEpochProof(h.chain.Network, h.transitions)
	if err != nil {
		t.Fatal(err)
	}
	for _, current := range []*history{h, fork} {
		current.enactChange(&governance.Change{Currencies: []protocol.Currency{{Code: protocol.CurrencyCode{'J', 'P', 'Y'}}}})
		current.commitOperations(protocoltest.NewTransfer(1, 1, 7, 50, 0))
		_, err := receipt.VerifyWithEpochs(h.genesisJSON, epochs, current.buildReceipt(len(current.entries)-1, current.getLastCertificate(), nil))
		if isRefused := err != nil; isRefused != (current == fork) || (isRefused && !strings.Contains(err.Error(), "retired keys")) {
			t.Errorf("fork %t: error %v, expected only the fork to depend on retired keys", current == fork, err)
		}
	}
}

// Signers 1 to 3 are a quorum of both committees, so only the roster hash tells which one they voted in.
func TestVotesOfOneCommitteeDoNotCountForItsPredecessor(t *testing.T) {
	h, fork := startHistory(t, protocoltest.NewVersion2Fixture(8, 4, 4)), startHistory(t, protocoltest.NewVersion2Fixture(8, 4, 4))
	h.enactChange(selectSigners(1))
	h.commitOperations()
	fork.enactChange(&governance.Change{Suspend: []string{"member-007"}})
	h.chain = fork.chain
	if _, err := receipt.Verify(h.genesisJSON, h.buildReceipt(0, h.getLastCertificate(), nil)); err == nil || !strings.Contains(err.Error(), "roster") {
		t.Errorf("error is %v, expected a roster mismatch", err)
	}
}

// Every 6 hours, within its rate limit, a member without a role revokes its payment key and sets new keys.
func TestKeyChangesOfANonSignerDoNotEnlargeReceipts(t *testing.T) {
	const member, dayCount, maxReceiptSizeBytes = 7, 30, 2500
	h := startHistory(t, protocoltest.NewVersion2Fixture(8, 4, 4))
	for updateIndex := range 4 * dayCount {
		paymentSigner := protocoltest.GetSigner(member, fmt.Sprint("payment ", updateIndex))
		update := &governance.Update{PaymentKey: paymentSigner.GetPublicKey(), MemoKey: protocoltest.NewMember(protocol.MemberIndex(1000 + updateIndex)).Keys.Memo[0]}
		update.AddProofs(h.chain.Network.GenesisHash, "member-007", paymentSigner)
		for _, action := range []governance.Action{{Type: governance.ActionRevokePaymentKey}, {Type: governance.ActionUpdate, Update: update}} {
			h.commitOperations(action.BuildOperation(member, uuid.New(), 0))
		}
		h.chain.CommitBlock(h.chain.Network.Timing.CountSlots((6 * time.Hour).Milliseconds()))
	}
	h.commitOperations(protocoltest.NewTransfer(1, 1, 2, 100, 0))
	document := h.buildReceipt(len(h.entries)-1, h.getLastCertificate(), nil)
	if epoch := h.verifyReceipt(document).Checkpoint.Epoch; epoch != 8*dayCount || len(document) > maxReceiptSizeBytes {
		t.Errorf("a receipt of epoch %d has %d bytes, expected epoch %d and at most %d bytes", epoch, len(document), 8*dayCount, maxReceiptSizeBytes)
	}
}
