package audit

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/transparency-dev/merkle/rfc6962"
	"github.com/transparency-dev/merkle/testonly"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/chaintest"
	"github.com/lindqvist-cooperative/ledger/internal/core/receiptbuilder"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

// history is a ledger whose committee is replaced, and which can certify any entries.
type history struct {
	t           testing.TB
	fixture     *protocoltest.Fixture
	chain       *chaintest.Chain
	entries     []ledger.Entry
	transitions []*protocol.Certificate
}

func newHistory(t testing.TB) *history {
	return buildHistory(t, protocoltest.NewVersion1Fixture(8, 4, 4))
}

func buildHistory(t testing.TB, fixture *protocoltest.Fixture) *history {
	h := &history{t: t, fixture: fixture}
	h.chain = chaintest.NewChain(t, h.fixture)
	issue, redemption := protocoltest.NewTransfer(3, 0, 0, 700, 0), protocoltest.NewTransfer(4, 0, 0, 200, 0)
	issue.Kind, issue.DebitAccount, redemption.Kind, redemption.CreditAccount = protocol.KindIssue, nil, protocol.KindRedeem, nil
	h.addDiff(h.chain.CommitOperations(protocoltest.NewTransfer(1, 1, 2, 100, 0), protocoltest.NewTransfer(2, 1, 2, 1<<60, 0), issue, redemption))
	change := &governance.Change{}
	for member := range 8 {
		change.Roles = append(change.Roles, governance.Roles{Member: fmt.Sprintf("member-%03d", member), IsProducer: true, IsSigner: member >= 4})
	}
	var votes []protocol.Operation
	for index, actionType := range []governance.ActionType{governance.ActionPropose, governance.ActionReady} {
		for member := range protocol.MemberIndex(8) {
			votes = append(votes, governance.Action{Type: actionType, Change: change}.BuildOperation(member, protocol.OperationID{1, byte(index)}, 0))
		}
	}
	diff := h.chain.CommitOperations(votes...)
	h.addDiff(diff)
	h.transitions = append(h.transitions, h.signCertificate(diff.Checkpoint, 0, 0))
	// The ledger accepts an ID again after the duplicate window.
	h.chain.CommitBlock(h.chain.Network.Timing.CountSlots(h.chain.Network.Timing.DuplicateWindowMs))
	h.addDiff(h.chain.CommitOperations(protocoltest.NewTransfer(1, 1, 2, 5, 0)))
	return h
}

func (h *history) addDiff(diff *ledger.Diff) {
	h.entries = slices.AppendSeq(h.entries, diff.GetEntries())
}

func (h *history) signCertificate(checkpoint protocol.Checkpoint, epoch uint32, firstSigner protocol.MemberIndex) *protocol.Certificate {
	certificate := &protocol.Certificate{Statement: protocol.Statement{Kind: protocol.VoteFinalize, View: protocol.View{Epoch: epoch, Number: 1}, Checkpoint: checkpoint}}
	for signer := firstSigner; signer < firstSigner+4; signer++ {
		vote := protocol.SignVote(h.chain.Network.GenesisHash, signer, protocoltest.GetSigner(signer, "consensus"), certificate.Statement)
		certificate.Signatures = append(certificate.Signatures, vote.VoteSignature)
	}
	return certificate
}

// certifyEntries returns a receipt in which the four signers from firstSigner certify entries, valid or not.
func (h *history) certifyEntries(entries []ledger.Entry, epoch uint32, firstSigner protocol.MemberIndex) []byte {
	tree := testonly.New(rfc6962.DefaultHasher)
	certifying, err := h.chain.Network.GetEpoch(epoch)
	h.checkError(err)
	for position, entry := range entries {
		if !certifying.IsVersion2() {
			entry.Slot = 0
		}
		leaf := protocol.HashEntry(uint64(position), entry.Operation.Hash, entry.Outcome, entry.Slot)
		tree.Append(leaf[:])
	}
	checkpoint := protocol.Checkpoint{Slot: entries[len(entries)-1].Slot, LedgerSize: tree.Size(), LogRoot: protocol.Hash(tree.Hash())}
	if certifying.IsVersion2() {
		checkpoint.RosterHash = certifying.ComputeRosterHash(certifying.Configuration)
	}
	evidence := receiptbuilder.Evidence{Entry: entries[0], Certificate: h.signCertificate(checkpoint, epoch, firstSigner), Transitions: h.transitions}
	path, err := tree.InclusionProof(0, tree.Size())
	h.checkError(err)
	for _, hash := range path {
		evidence.InclusionPath = append(evidence.InclusionPath, protocol.Hash(hash))
	}
	receipt, err := receiptbuilder.Build(h.chain.Network, evidence)
	h.checkError(err)
	return receipt
}

func (h *history) checkError(err error) {
	if h.t.Helper(); err != nil {
		h.t.Fatal(err)
	}
}

func (h *history) encodeExport(entries []ledger.Entry, receipt []byte) []byte {
	export := bytes.NewBuffer(encodeHeader(h.chain.Network.GenesisHash))
	for position, entry := range entries {
		h.checkError(durablefile.WriteFrame(export, ledger.AppendEntry(startEntryFrame(uint64(position)), entry)))
	}
	if receipt != nil {
		h.checkError(durablefile.WriteFrame(export, append([]byte{frameReceipt}, receipt...)))
	}
	return export.Bytes()
}

func verifyBytes(t testing.TB, genesis *protocol.Genesis, balances, export []byte) (*Report, error) {
	return Verify(t.Context(), genesis, bytes.NewReader(balances), io.NewSectionReader(bytes.NewReader(export), 0, int64(len(export))), func(int) {})
}

func TestValidExportPassesAcrossEpochs(t *testing.T) {
	h := newHistory(t)
	report, err := verifyBytes(t, h.fixture.Genesis, h.fixture.Balances, h.encodeExport(h.entries, h.certifyEntries(h.entries, 1, 4)))
	h.checkError(err)
	if expected := (Issuer{"USD", "member-000", "5.00"}); report.Issuers[0] != expected {
		t.Errorf("issuers %v, expected %v first", report.Issuers, expected)
	}
	expected := Supply{"USD", "8000000.00", "7.00", "2.00", "8000005.00"}
	if report.Supplies[0] != expected || report.Checkpoint.Epoch != 1 || report.AppliedCount+report.RejectedCount != uint64(len(h.entries)) || report.AccountCount != 16 {
		t.Errorf("expected %+v in epoch 1 with %d entries and 16 accounts, actual %+v", expected, len(h.entries), report)
	}
	firstEpoch := h.entries[:len(h.entries)-1]
	_, err = verifyBytes(t, h.fixture.Genesis, h.fixture.Balances, h.encodeExport(firstEpoch, h.certifyEntries(firstEpoch, 0, 0)))
	h.checkError(err)
}

func TestInvalidExportsFail(t *testing.T) {
	h := newHistory(t)
	receipt, lastIndex := h.certifyEntries(h.entries, 1, 4), len(h.entries)-1
	valid := h.encodeExport(h.entries, receipt)
	alterEntry := func(index int, alter func(*ledger.Entry)) []ledger.Entry {
		entries := slices.Clone(h.entries)
		entries[index].Operation = new(*entries[index].Operation)
		alter(&entries[index])
		operation, err := codec.Decode(entries[index].Operation.AppendTo(nil), protocol.ReadOperation)
		h.checkError(err)
		entries[index].Operation = &operation
		return entries
	}
	encodeCertified := func(entries []ledger.Entry) []byte { return h.encodeExport(entries, h.certifyEntries(entries, 1, 4)) }
	for expected, export := range map[string][]byte{
		"recorded as applied, but the replay gives rejected with AM04": encodeCertified(alterEntry(1, func(entry *ledger.Entry) { entry.Outcome = protocol.OutcomeApplied })),
		"the replay gives expired":                                     encodeCertified(alterEntry(0, func(entry *ledger.Entry) { entry.Operation.ExpiresAtMs = 1 })),
		"the replay gives unauthorized":                                encodeCertified(alterEntry(0, func(entry *ledger.Entry) { entry.Operation.Member = 99 })),
		"is not after the previous":                                    encodeCertified(alterEntry(lastIndex, func(entry *ledger.Entry) { entry.Slot = 1 })),
		"was already executed at position 20":                          encodeCertified(append(slices.Clone(h.entries), ledger.Entry{Slot: h.entries[lastIndex].Slot + 1, Operation: h.entries[lastIndex].Operation, Outcome: protocol.OutcomeApplied})),
		"but the certificate has 21 entries with log root":             h.encodeExport(alterEntry(0, func(entry *ledger.Entry) { entry.Operation.Amount++ }), receipt),
		"the replay gives 20 entries":                                  h.encodeExport(h.entries[:lastIndex], receipt),
		"is not valid":                                                 h.encodeExport(h.entries, h.certifyEntries(h.entries, 1, 0)),
		"the certificate is of epoch 0":                                h.encodeExport(h.entries, h.certifyEntries(h.entries, 0, 0)),
		"a certificate covers 0 of its 21 entries":                     h.encodeExport(h.entries, nil),
		"truncated":                       valid[:len(valid)-1],
		"checksum":                        slices.Concat(valid[:100], []byte{^valid[100]}, valid[101:]),
		"its size exceeds":                append(slices.Clone(valid), "garbage"...),
		"not a ledger export":             h.fixture.Balances,
		"of the ledger with genesis hash": encodeHeader(protocol.Hash{}),
	} {
		if _, err := verifyBytes(t, h.fixture.Genesis, h.fixture.Balances, export); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("expected an error with %q, actual %v", expected, err)
		}
	}
	if _, err := verifyBytes(t, h.fixture.Genesis, bytes.Replace(h.fixture.Balances, []byte("1000"), []byte("2000"), 1), valid); err == nil || !strings.Contains(err.Error(), "balances_hash") {
		t.Errorf("expected an error for other balances, actual %v", err)
	}
}

func FuzzFrame(f *testing.F) {
	h := newHistory(f)
	f.Add(ledger.AppendEntry(startEntryFrame(0), h.entries[0]))
	receipt := append([]byte{frameReceipt}, h.certifyEntries(h.entries, 1, 4)...)
	f.Fuzz(func(t *testing.T, payload []byte) {
		export := bytes.NewBuffer(encodeHeader(h.chain.Network.GenesisHash))
		if durablefile.WriteFrame(export, payload) == nil && durablefile.WriteFrame(export, receipt) == nil {
			if report, err := verifyBytes(t, h.fixture.Genesis, h.fixture.Balances, export.Bytes()); err == nil && report.Checkpoint.LedgerSize != uint64(len(h.entries)) {
				t.Errorf("accepted %d entries", report.Checkpoint.LedgerSize)
			}
		}
	})
}
