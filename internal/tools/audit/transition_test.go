package audit

import (
	"slices"
	"strings"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// The signers of epoch 1 certify another first entry. The export keeps the genuine certificate that ended
// epoch 0, whose log root contradicts that entry.
func TestEntriesMustMatchTheCertificateThatEndedTheirEpoch(t *testing.T) {
	h := newHistory(t)
	entries, altered := slices.Clone(h.entries), *h.entries[0].Operation
	altered.Creditor, altered.Amount = 7, 50_000_000
	operation, err := codec.Decode(altered.AppendTo(nil), protocol.ReadOperation)
	h.checkError(err)
	entries[0].Operation = &operation
	if _, err := verifyBytes(t, h.fixture.Genesis, h.fixture.Balances, h.encodeExport(entries, h.certifyEntries(entries, 1, 4))); err == nil {
		t.Error("the audit passed, expected an error for the log root at the end of epoch 0")
	}
}

// The log's votes replace signers 0 to 3 with signers 4 to 7. The former certify themselves as the next committee.
func TestCertifiedConfigurationMustMatchTheVotes(t *testing.T) {
	h := newHistory(t)
	unvoted := h.fixture.Genesis.Configuration
	unvoted.Number = 1
	h.chain.Network = protocol.NewNetwork(h.fixture.Genesis)
	epochEnd := h.transitions[0].Checkpoint
	epochEnd.NextConfiguration = h.chain.Network.AddEpoch(&unvoted).Hash
	h.transitions[0] = h.signCertificate(epochEnd, 0, 0)
	if _, err := verifyBytes(t, h.fixture.Genesis, h.fixture.Balances, h.encodeExport(h.entries, h.certifyEntries(h.entries, 1, 0))); err == nil {
		t.Error("the audit passed, expected an error for the configuration hash of epoch 1")
	}
}

// The retired signers of epoch 0 certify a valid ledger in which they were never replaced.
func TestTrustedEpochsRefuseALedgerOfRetiredKeys(t *testing.T) {
	h := newHistory(t)
	trusted := &protocol.ProvenEpochs{Ends: []protocol.Checkpoint{h.transitions[0].Checkpoint}, Last: h.chain.Network.GetCurrentEpoch()}
	genuine, err := verifyBytes(t, h.fixture.Genesis, h.fixture.Balances, h.encodeExport(h.entries, h.certifyEntries(h.entries, 1, 4)))
	h.checkError(err)
	h.checkError(genuine.CheckEpochs(trusted))
	forged, err := verifyBytes(t, h.fixture.Genesis, h.fixture.Balances, h.encodeExport(h.entries[:1], h.certifyEntries(h.entries[:1], 0, 0)))
	h.checkError(err)
	if forged.CheckEpochs(trusted) == nil {
		t.Error("the audit passed, expected an error for the retired keys of epoch 0")
	}
}

// The retired signers omit their own end from the receipt, and certify the whole log.
func TestCertificateMustBeOfTheCommitteeThatTheVotesSelect(t *testing.T) {
	h := buildHistory(t, protocoltest.NewVersion2Fixture(8, 4, 4))
	// In version 2 a jump of ledger time does not end the duplicate window, so an entry of epoch 1 needs a new ID.
	h.addDiff(h.chain.CommitOperations(protocoltest.NewTransfer(5, 1, 2, 5, 0)))
	_, err := verifyBytes(t, h.fixture.Genesis, h.fixture.Balances, h.encodeExport(h.entries, h.certifyEntries(h.entries, 1, 4)))
	h.checkError(err)
	unvoted := h.fixture.Genesis.Configuration
	unvoted.Number = 1
	h.chain.Network = protocol.NewNetwork(h.fixture.Genesis)
	h.chain.Network.AddEpoch(&unvoted)
	_, err = verifyBytes(t, h.fixture.Genesis, h.fixture.Balances, h.encodeExport(h.entries, h.certifyEntries(h.entries, 1, 0)))
	if err == nil || !strings.Contains(err.Error(), "roster hash") {
		t.Errorf("error is %v, expected one for the roster hash of epoch 1", err)
	}
}
