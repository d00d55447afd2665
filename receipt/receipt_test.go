package receipt_test

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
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
	"github.com/lindqvist-cooperative/ledger/internal/protocol/memo"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/receipt"
)

const memoText = "invoice <4711> för Ada"

// history is a ledger whose committee is replaced. Its proofs come from an independent Merkle tree.
type history struct {
	t           testing.TB
	chain       *chaintest.Chain
	keyring     *memo.Keyring
	genesisJSON []byte
	tree        *testonly.Tree
	entries     []ledger.Entry
	// certificates holds the finalization of each chain block, and transitions those that end an epoch.
	certificates, transitions []*protocol.Certificate
}

func newEmptyHistory(t testing.TB) *history {
	return startHistory(t, protocoltest.NewVersion1Fixture(8, 4, 4))
}

func startHistory(t testing.TB, fixture *protocoltest.Fixture) *history {
	return &history{t: t, chain: chaintest.NewChain(t, fixture), tree: testonly.New(rfc6962.DefaultHasher), genesisJSON: encodeJSON(t, fixture.Genesis)}
}

// newHistory has a transfer with a memo, an overdraft and an exchange in epoch 0, and two more epochs.
func newHistory(t testing.TB) *history {
	h := newEmptyHistory(t)
	var err error
	if h.keyring, err = memo.NewKeyring(h.chain.Network, 1, [][32]byte{protocoltest.GetSeed(1, "memo")}); err != nil {
		t.Fatal(err)
	}
	transfer, exchange := protocoltest.NewTransfer(1, 1, 2, 123450, 0), protocoltest.NewTransfer(3, 1, 2, 100, 0)
	if transfer.Memo, err = h.keyring.Seal(&transfer, []byte(memoText)); err != nil {
		t.Fatal(err)
	}
	leg := protocol.CounterLeg{DebitAccount: []byte("eur"), CreditAccount: []byte("eur"), Amount: 91, Currency: protocoltest.EUR, Key: protocoltest.NewMember(2).Keys.Payment}
	exchange.Kind, exchange.Payload = protocol.KindExchange, leg.AppendTo(nil)
	h.commitOperations(transfer, protocoltest.NewTransfer(2, 1, 2, 1<<60, 0), exchange)

	committee := &governance.Change{}
	for member := range 8 {
		committee.Roles = append(committee.Roles, governance.Roles{Member: fmt.Sprintf("member-%03d", member), IsProducer: true, IsSigner: member >= 4})
	}
	parameters := protocol.GetDefaultParameters()
	parameters.K++
	h.enactChange(committee)
	h.enactChange(&governance.Change{
		Admit: []protocol.Member{protocoltest.NewMember(8)}, Parameters: &parameters, Currencies: []protocol.Currency{{Code: protocol.CurrencyCode{'J', 'P', 'Y'}}},
	})
	unknown := protocoltest.NewTransfer(5, 1, 99, 1, 0)
	unknown.Currency = protocol.CurrencyCode{'X', 'X', 'X'}
	h.commitOperations(protocoltest.NewTransfer(4, 1, 8, 1, 0), unknown)
	return h
}

func encodeJSON(t testing.TB, value any) []byte {
	encoded, err := json.Marshal(value)
	if err != nil {
		t.Fatal(err)
	}
	return encoded
}

func (h *history) enactChange(change *governance.Change) {
	var operations []protocol.Operation
	for index, actionType := range []governance.ActionType{governance.ActionPropose, governance.ActionReady} {
		for member := range protocol.MemberIndex(8) {
			id := protocol.OperationID{byte(len(h.certificates)), byte(index)}
			operations = append(operations, governance.Action{Type: actionType, Change: change}.BuildOperation(member, id, 0))
		}
	}
	h.commitOperations(operations...)
}

func (h *history) commitOperations(operations ...protocol.Operation) {
	epoch := h.chain.Network.GetCurrentEpoch()
	diff := h.chain.CommitOperations(operations...)
	for entry := range diff.GetEntries() {
		leaf := append(entry.Operation.Hash.AppendTo(binary.BigEndian.AppendUint64(nil, entry.Position)), byte(entry.Outcome))
		if epoch.IsVersion2() {
			leaf = binary.BigEndian.AppendUint64(leaf, uint64(entry.Slot))
		}
		h.tree.AppendData(leaf)
		h.entries = append(h.entries, entry)
	}
	certificate := h.signCertificate(protocol.Statement{Kind: protocol.VoteFinalize, View: protocol.View{Epoch: epoch.Number, Number: diff.Height}, Checkpoint: diff.Checkpoint}, epoch.Signers...)
	if h.certificates = append(h.certificates, certificate); diff.Checkpoint.EndsEpoch() {
		h.transitions = append(h.transitions, certificate)
	}
}

func (h *history) signCertificate(statement protocol.Statement, signers ...protocol.MemberIndex) *protocol.Certificate {
	certificate := &protocol.Certificate{Statement: statement}
	for _, signer := range signers {
		vote := protocol.SignVote(h.chain.Network.GenesisHash, signer, protocoltest.GetSigner(signer, "consensus"), statement)
		certificate.Signatures = append(certificate.Signatures, vote.VoteSignature)
	}
	return certificate
}

func (h *history) getLastCertificate() *protocol.Certificate {
	return h.certificates[len(h.certificates)-1]
}

func (h *history) buildReceipt(position int, certificate *protocol.Certificate, keyring *memo.Keyring) []byte {
	h.t.Helper()
	return h.encodeEvidence(receiptbuilder.Evidence{Entry: h.entries[position], Certificate: certificate, Keyring: keyring})
}

func (h *history) computeInclusionPath(position, ledgerSize uint64) (hashes []protocol.Hash) {
	path, err := h.tree.InclusionProof(position, ledgerSize)
	if err != nil {
		h.t.Fatal(err)
	}
	for _, hash := range path {
		hashes = append(hashes, protocol.Hash(hash))
	}
	return hashes
}

// encodeEvidence adds the inclusion path and the transitions to evidence, and returns its receipt.
func (h *history) encodeEvidence(evidence receiptbuilder.Evidence) []byte {
	h.t.Helper()
	evidence.InclusionPath, evidence.Transitions = h.computeInclusionPath(evidence.Entry.Position, evidence.Certificate.Checkpoint.LedgerSize), h.transitions
	data, err := receiptbuilder.Build(h.chain.Network, evidence)
	if err != nil {
		h.t.Fatal(err)
	}
	return data
}

func (h *history) verifyReceipt(data []byte) *receipt.Receipt {
	h.t.Helper()
	verified, err := receipt.Verify(h.genesisJSON, data)
	if err != nil {
		h.t.Fatalf("%v in %s", err, data)
	}
	return verified
}

func TestEveryEntryVerifiesUnderEveryLaterCertificate(t *testing.T) {
	h := newHistory(t)
	if len(h.transitions) != 2 {
		t.Fatalf("transition count is %d, expected 2", len(h.transitions))
	}
	for _, certificate := range h.certificates {
		for position := range int(certificate.Checkpoint.LedgerSize) {
			if actual := h.verifyReceipt(h.buildReceipt(position, certificate, h.keyring)); actual.Position != uint64(position) || actual.Checkpoint.Epoch != certificate.View.Epoch {
				t.Fatalf("receipt for position %d is %+v", position, actual)
			}
		}
	}
}

func TestReceiptIsReadable(t *testing.T) {
	h := newHistory(t)
	for position, expected := range map[int]string{
		0:                  "transfer final  member-001 member-002 1234.50 USD |" + memoText + "|",
		1:                  "transfer rejected AM04 member-001 member-002 11529215046068469.76 USD ||",
		2:                  "exchange final  member-001 member-002 1.00 USD 0.91||",
		3:                  `governance final  member-000    ||{"type":"propose"`,
		len(h.entries) - 2: "transfer rejected AC03 member-001 member-008 0.01 USD ||",
		len(h.entries) - 1: "transfer rejected CNOR member-001 #99  XXX ||",
	} {
		r := h.verifyReceipt(h.buildReceipt(position, h.getLastCertificate(), h.keyring))
		actual := fmt.Sprintf("%s %s %s %s %s %s %s %s|%s|%s", r.Type, r.Status, r.Reason, r.Debtor, r.Creditor, r.Amount, r.Currency, r.CounterAmount, r.Memo, r.Action)
		if !strings.HasPrefix(actual, expected) {
			t.Errorf("position %d reads %q, expected %q", position, actual, expected)
		}
	}
	data := h.buildReceipt(0, h.getLastCertificate(), nil)
	if verified := h.verifyReceipt(data); !verified.HasMemo || verified.Memo != "" || bytes.Contains(data, []byte("memo_key")) {
		t.Errorf("a receipt without a keyring is %s", data)
	}
	var redacted map[string]any
	if err := json.Unmarshal(h.buildReceipt(0, h.getLastCertificate(), h.keyring), &redacted); err != nil {
		t.Fatal(err)
	}
	delete(redacted, "memo")
	delete(redacted["proof"].(map[string]any), "memo_key")
	h.verifyReceipt(encodeJSON(t, redacted))
}

func TestReceiptSpansEveryKindOfMemberChange(t *testing.T) {
	h, keys := newHistory(t), protocoltest.NewMember(50).Keys
	h.enactChange(&governance.Change{Remove: []string{"member-008"}, Roles: []governance.Roles{{Member: "member-007", IsSigner: true}}, Updates: []governance.MemberUpdate{
		{Member: "member-000", Update: governance.Update{Address: "bank.example:1"}},
		{Member: "member-002", Update: governance.Update{IdentityKey: keys.Identity}},
		{Member: "member-003", Update: governance.Update{ConsensusKey: keys.Consensus}},
		{Member: "member-004", Update: governance.Update{PaymentKey: keys.Payment}},
		{Member: "member-005", Update: governance.Update{AdministrationKey: keys.Administration}},
		{Member: "member-006", Update: governance.Update{MemoKey: keys.Memo[0]}},
	}})
	h.commitOperations()
	if actual := h.verifyReceipt(h.buildReceipt(0, h.getLastCertificate(), h.keyring)); actual.Checkpoint.Epoch != 3 || actual.Memo != memoText {
		t.Fatalf("receipt is %+v, expected the memo in epoch 3", actual)
	}
}

// visitAlterations calls check once per alteration of value, each time with that one in effect.
func visitAlterations(path string, value any, setValue func(any), check func(path string)) {
	defer setValue(value)
	var replacements []any
	switch typed := value.(type) {
	case map[string]any:
		for _, key := range slices.Sorted(maps.Keys(typed)) {
			child := typed[key]
			delete(typed, key)
			check(path + "." + key + " removed")
			typed[key] = child
			visitAlterations(path+"."+key, child, func(replacement any) { typed[key] = replacement }, check)
		}
		typed["note"] = "paid"
		check(path + ".note added")
		delete(typed, "note")
	case []any:
		for index, child := range typed {
			visitAlterations(fmt.Sprintf("%s[%d]", path, index), child, func(replacement any) { typed[index] = replacement }, check)
		}
		replacements = []any{typed[1:], append(slices.Clone(typed), typed[0])}
	case string:
		for _, index := range []int{0, len(typed) / 2, max(0, len(typed)-3), len(typed) - 1} {
			replacements = append(replacements, typed[:index]+map[bool]string{true: "2", false: "1"}[typed[index] == '1']+typed[index+1:])
		}
	case float64:
		replacements = []any{typed + 1}
	case bool:
		replacements = []any{!typed}
	}
	for _, replacement := range append(replacements, nil) {
		setValue(replacement)
		check(fmt.Sprintf("%s set to %.60v", path, replacement))
	}
}

func TestAnyAlteredFieldFails(t *testing.T) {
	h := newHistory(t)
	for position, certificate := range []*protocol.Certificate{h.getLastCertificate(), h.certificates[0], h.certificates[0], h.certificates[1]} {
		h.requireAlterationsFail(position, certificate)
	}
}

func (h *history) requireAlterationsFail(position int, certificate *protocol.Certificate) {
	var document any // Its numbers are float64, as in JavaScript.
	if err := json.Unmarshal(h.buildReceipt(position, certificate, h.keyring), &document); err != nil {
		h.t.Fatal(err)
	}
	visitAlterations("", document, func(replacement any) { document = replacement }, func(path string) {
		if _, err := receipt.Verify(h.genesisJSON, encodeJSON(h.t, document)); err == nil {
			h.t.Errorf("position %d verifies with %s", position, path)
		}
	})
	h.verifyReceipt(append([]byte("\uFEFF"), encodeJSON(h.t, document)...)) // Reordered and compact.
}

func TestAmbiguousFieldsFail(t *testing.T) {
	h := newHistory(t)
	data := h.buildReceipt(0, h.certificates[0], nil)
	for _, field := range []string{`"amount": "9"`, `"Amount": "9"`, `"memo": ""`, `"memo": "paid"`, `"checkpoint.epoch": 0`} {
		if _, err := receipt.Verify(h.genesisJSON, []byte("{"+field+","+string(data[1:]))); err == nil {
			t.Errorf("the receipt verifies with the added field %s", field)
		}
	}
	_, err := receipt.Verify(h.genesisJSON, bytes.Replace(data, []byte("1234.50"), []byte("9234.50"), 1))
	if expected := `field .amount is "9234.50", but the proof gives "1234.50"`; err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error is %v, expected %s", err, expected)
	}
}

func TestOnlyFinalizationOfCurrentSignersProves(t *testing.T) {
	h := newHistory(t)
	final := h.getLastCertificate().Statement
	notarized := final
	notarized.Kind = protocol.VoteNotarize
	for expected, certificate := range map[string]*protocol.Certificate{
		"expected a finalize certificate": h.signCertificate(notarized, 4, 5, 6),
		"expected a quorum":               h.signCertificate(final, 4, 5),
		"is not a signer":                 h.signCertificate(final, 0, 1, 2),
		"repeated":                        h.signCertificate(final, 4, 4, 5),
	} {
		if _, err := receipt.Verify(h.genesisJSON, h.buildReceipt(0, certificate, nil)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", err, expected)
		}
	}
	if _, err := receipt.Verify(encodeJSON(t, protocoltest.NewVersion1Fixture(9, 4, 4).Genesis), h.buildReceipt(0, h.certificates[0], nil)); err == nil {
		t.Error("the receipt verifies against another genesis")
	}
}

func TestConsistencyBetweenReceipts(t *testing.T) {
	h := newHistory(t)
	older, newer := h.verifyReceipt(h.buildReceipt(0, h.certificates[0], nil)).Checkpoint, h.verifyReceipt(h.buildReceipt(5, h.getLastCertificate(), nil)).Checkpoint
	path, err := h.tree.ConsistencyProof(older.LedgerSize, newer.LedgerSize)
	var hashes []string
	for _, hash := range path {
		hashes = append(hashes, protocol.Hash(hash).String())
	}
	if err := errors.Join(err, receipt.VerifyConsistency(older, newer, hashes), receipt.VerifyConsistency(newer, newer, nil)); err != nil {
		t.Fatal(err)
	}
	forked := older
	forked.LogRoot = protocol.Hash{1}.String()
	for name, err := range map[string]error{
		"fork":         receipt.VerifyConsistency(forked, newer, hashes),
		"fork at size": receipt.VerifyConsistency(forked, older, nil),
		"reversed":     receipt.VerifyConsistency(newer, older, hashes),
		"short proof":  receipt.VerifyConsistency(older, newer, hashes[1:]),
		"invalid hash": receipt.VerifyConsistency(older, newer, []string{"x"}),
	} {
		if err == nil {
			t.Errorf("%s: verification succeeded", name)
		}
	}
}

func FuzzVerify(f *testing.F) {
	h := newHistory(f)
	f.Add(h.buildReceipt(0, h.certificates[0], h.keyring))
	f.Add(h.buildReceipt(0, h.getLastCertificate(), nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if verified, err := receipt.Verify(h.genesisJSON, data); err == nil && (verified.Amount != "1234.50" || verified.Status != receipt.StatusFinal) {
			t.Fatalf("verified %+v", verified)
		}
	})
}

// BenchmarkReceipt has 400 members, 100 signers and 10 earlier epochs.
func BenchmarkReceipt(b *testing.B) {
	fixture := protocoltest.NewVersion1Fixture(400, 50, 100)
	h := &history{t: b, chain: chaintest.NewChain(b, fixture), tree: testonly.New(rfc6962.DefaultHasher), genesisJSON: encodeJSON(b, fixture.Genesis)}
	for member := range protocol.MemberIndex(11) {
		h.commitOperations(governance.Action{Type: governance.ActionRevokePaymentKey}.BuildOperation(member, protocol.OperationID{}, 0))
	}
	data := h.buildReceipt(0, h.getLastCertificate(), nil)
	b.Run("Build", func(b *testing.B) {
		for b.Loop() {
			h.buildReceipt(0, h.getLastCertificate(), nil)
		}
		b.ReportMetric(float64(len(data)), "receipt-bytes")
		b.ReportMetric(float64(len(h.buildReceipt(0, h.certificates[0], nil))), "epoch0-receipt-bytes")
		b.ReportMetric(float64(len(h.genesisJSON)), "genesis-bytes")
	})
	b.Run("Verify", func(b *testing.B) {
		for b.Loop() {
			h.verifyReceipt(data)
		}
	})
}
