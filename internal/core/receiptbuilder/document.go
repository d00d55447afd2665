// Package receiptbuilder defines the receipt file, builds it and checks it.
//
// The readable fields of a receipt are a function of its proof. Verification checks the proof, builds
// the receipt again and requires the same JSON, so no field can escape the check.
package receiptbuilder

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"time"
	"unicode/utf8"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/memo"
)

// A receipt has format 2 if its certificate is of protocol version 2, and otherwise format 1.
const (
	formatVersion1 = 1
	formatVersion2 = 2
)

// Document is the receipt file.
type Document struct {
	FormatVersion int           `json:"format_version"`
	Ledger        string        `json:"ledger"`
	GenesisHash   protocol.Hash `json:"genesis_hash"`
	Entry
	Checkpoint Checkpoint `json:"checkpoint"`
	Proof      proof      `json:"proof"`

	chain     *chain
	operation *protocol.Operation
}

// Entry has the layout of receipt.Entry, to which it converts.
type Entry struct {
	Type                 string          `json:"type"`
	ID                   string          `json:"id"`
	Status               string          `json:"status"`
	Reason               string          `json:"reason,omitempty"`
	ReasonDetail         string          `json:"reason_detail,omitempty"`
	Position             uint64          `json:"position"`
	Time                 time.Time       `json:"time,omitzero"`
	Debtor               string          `json:"debtor"`
	DebitAccount         string          `json:"debit_account,omitempty"`
	Creditor             string          `json:"creditor,omitempty"`
	CreditAccount        string          `json:"credit_account,omitempty"`
	Amount               string          `json:"amount,omitempty"`
	Currency             string          `json:"currency,omitempty"`
	CounterDebitAccount  string          `json:"counter_debit_account,omitempty"`
	CounterCreditAccount string          `json:"counter_credit_account,omitempty"`
	CounterAmount        string          `json:"counter_amount,omitempty"`
	CounterCurrency      string          `json:"counter_currency,omitempty"`
	Action               json.RawMessage `json:"action,omitempty"`
	ExpiresAt            time.Time       `json:"expires_at"`
	HasMemo              bool            `json:"has_memo"`
	Memo                 string          `json:"memo,omitempty"`
	BinaryMemo           []byte          `json:"binary_memo,omitempty"`
	Details
}

// Checkpoint has the exported fields of receipt.Checkpoint.
type Checkpoint struct {
	LedgerSize uint64    `json:"ledger_size"`
	LogRoot    string    `json:"log_root"`
	Time       time.Time `json:"time"`
	Block      string    `json:"block"`
	Epoch      uint32    `json:"epoch"`
}

// proof holds the inputs of verification. Byte strings are wire encodings, in base64.
type proof struct {
	Operation     []byte           `json:"operation"`
	Outcome       protocol.Outcome `json:"outcome"`
	Slot          protocol.Slot    `json:"slot,omitzero"` // Of an entry whose leaf includes it.
	MemoKey       []byte           `json:"memo_key,omitempty"`
	InclusionPath []protocol.Hash  `json:"inclusion_path,omitempty"`
	Certificate   []byte           `json:"certificate"`
	Transitions   []transition     `json:"transitions,omitempty"`
	Roster        *rosterProof     `json:"roster,omitempty"`
	Decision      []byte           `json:"decision,omitempty"` // A protocol.EntryProof.
	EntryNames    *nameCounts      `json:"entry_names,omitempty"`
}

// Evidence is what a node holds about one final entry.
type Evidence struct {
	Entry ledger.Entry
	// InclusionPath proves Entry in the checkpoint of Certificate, which is a finalization.
	InclusionPath []protocol.Hash
	Certificate   *protocol.Certificate
	// Decision, if not nil, proves in the same checkpoint how the reservation of Entry ended.
	Decision *protocol.EntryProof
	// Transitions are the finalizations that ended the epochs, from epoch 0 on. Those from the epoch of
	// Certificate on are ignored. The configurations come from the network.
	Transitions []*protocol.Certificate
	// Keyring, if not nil, discloses the memo. A memo that it cannot open stays undisclosed.
	Keyring *memo.Keyring

	nameCounts *nameCounts
}

// Build returns the receipt file for evidence.
func Build(network *protocol.Network, evidence Evidence) ([]byte, error) {
	var memoKey []byte
	if evidence.Keyring != nil {
		if key, err := evidence.Keyring.DiscloseKey(evidence.Entry.Operation.GetAttempt()); err == nil {
			memoKey = key[:]
		} else if errors.Is(err, memo.ErrDetached) {
			return nil, fmt.Errorf("build receipt for position %d: %w", evidence.Entry.Position, err)
		}
	}
	if memoKey == nil { // The receipt is then equal at every node.
		evidence.Entry.Operation = new(*evidence.Entry.Operation)
		evidence.Entry.Operation.DetachMemo()
	}
	var document *Document
	certified, err := buildChain(network, evidence)
	if err == nil {
		evidence.nameCounts = findNameCounts(network, evidence)
		document, err = buildDocument(network, evidence, certified, memoKey)
	}
	if err != nil {
		return nil, fmt.Errorf("build receipt for position %d: %w", evidence.Entry.Position, err)
	}
	var encoded bytes.Buffer
	encoder := json.NewEncoder(&encoded)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false) // People read the memo in the file.
	err = encoder.Encode(document)
	return encoded.Bytes(), err
}

func buildDocument(network *protocol.Network, evidence Evidence, certified *chain, memoKey []byte) (_ *Document, err error) {
	entry, last := evidence.Entry, certified.getLast()
	checkpoint := last.Checkpoint
	document := &Document{
		FormatVersion: formatVersion1, Ledger: network.Name, GenesisHash: network.GenesisHash, chain: certified, operation: entry.Operation,
		Checkpoint: Checkpoint{checkpoint.LedgerSize, checkpoint.LogRoot.String(), network.GetSlotTime(checkpoint.Slot), checkpoint.Block.String(), last.View.Epoch},
		Proof: proof{
			Operation: entry.Operation.AppendTo(nil), Outcome: entry.Outcome, Slot: certified.getLogFormat().GetLeafSlot(entry.Position, entry.Slot), MemoKey: memoKey,
			InclusionPath: evidence.InclusionPath, Certificate: encodeQuorum(last.committee, last.Certificate), Roster: certified.buildRosterProof(),
		},
	}
	document.Entry, document.Proof.EntryNames = describeInOwnEpoch(certified.names, entry, evidence.nameCounts)
	if document.Proof.Roster != nil {
		document.FormatVersion = formatVersion2
	}
	if document.Proof.Slot != 0 {
		document.Time = network.GetSlotTime(document.Proof.Slot)
	}
	if err := verifyInclusion(entry.Position, entry.Operation, &document.Proof, checkpoint); err != nil {
		return nil, err
	}
	if document.Proof.Transitions, err = buildTransitions(network, evidence.Transitions, certified.base.Number); err != nil {
		return nil, err
	}
	if evidence.Decision != nil {
		if err := document.addDecision(entry, evidence.Decision, checkpoint); err != nil {
			return nil, fmt.Errorf("proof.decision: %w", err)
		}
		document.DecisionTime = network.GetSlotTime(evidence.Decision.LeafSlot)
	}
	if len(memoKey) > 0 {
		if err := document.discloseMemo(entry.Operation.GetAttempt(), memoKey); err != nil {
			return nil, err
		}
	}
	return document, nil
}

// encodeQuorum drops surplus signatures, so that none can be removed from a valid receipt.
func encodeQuorum(committee protocol.Committee, certificate *protocol.Certificate) []byte {
	signatures := certificate.Signatures[:min(committee.GetQuorum(), len(certificate.Signatures))]
	return (&protocol.Certificate{Statement: certificate.Statement, Signatures: signatures}).AppendTo(nil)
}

func (d *Document) discloseMemo(operation *protocol.Operation, memoKey []byte) error {
	if len(memoKey) != len(memo.Key{}) {
		return fmt.Errorf("memo_key has %d bytes, expected %d", len(memoKey), len(memo.Key{}))
	}
	plaintext, err := memo.OpenWithKey(d.GenesisHash, operation, memo.Key(memoKey))
	switch {
	case err != nil:
		return fmt.Errorf("memo_key: %w", err)
	case utf8.Valid(plaintext):
		d.Memo = string(plaintext)
	default:
		d.BinaryMemo = plaintext
	}
	return nil
}

// ListMemoSigners returns the members whose signatures cover the memo. The creditor signs it by an acceptance or
// a counter leg.
func (d *Document) ListMemoSigners() []string {
	isAgreed := d.operation.Kind == protocol.KindExchange && d.operation.HasAgreedMemo()
	switch {
	case !d.HasMemo:
		return nil
	case d.Status == "final" && (isAgreed || d.DecisionPosition != nil):
		return []string{d.Debtor, d.Creditor}
	}
	return []string{d.Debtor}
}

// IsMemoDecryptable reports whether the receipt proves that the creditor can decrypt the memo: the creditor
// signed it, or the disclosed key is wrapped for a public key that protocol version 3 checked.
func (d *Document) IsMemoDecryptable() bool {
	if len(d.ListMemoSigners()) > 1 {
		return true
	}
	hasPassedChecks := d.Proof.Outcome == protocol.OutcomeApplied || d.Proof.Outcome == protocol.OutcomeReserved
	return hasPassedChecks && len(d.Proof.MemoKey) > 0 && d.chain.findProtocolVersion(d.Position) >= protocol.Version3 &&
		memo.IsWrappedForCreditor(d.GenesisHash, d.operation, memo.Key(d.Proof.MemoKey))
}

// describeEntry may use any configuration from the entry's own on: names and exponents never change.
func describeEntry(configuration *protocol.Configuration, entry ledger.Entry) Entry {
	operation := entry.Operation.GetAttempt()
	described := Entry{
		Type: operation.Kind.String(), ID: operation.ID.String(), Status: "final", Position: entry.Position,
		Debtor: configuration.GetMemberName(operation.Member), Currency: operation.Currency.String(),
		ExpiresAt: time.UnixMilli(operation.ExpiresAtMs).UTC(), HasMemo: len(operation.Memo) > 0,
	}
	described.DebitAccount, described.Creditor, described.CreditAccount = DescribeAccounts(configuration, operation)
	described.Details, described.Reason = DescribeDetails(configuration, operation)
	if entry.Outcome == protocol.OutcomeReserved {
		described.Status = "reserved"
	} else if entry.Outcome != protocol.OutcomeApplied {
		described.Status = "rejected"
		if entry.Outcome == protocol.OutcomeExpiredEntry {
			described.Status = "expired"
		}
		reason := format1Reasons[entry.Outcome]
		described.Reason, described.ReasonDetail = reason.code, reason.detail
	}
	if operation.Kind != protocol.KindOpenAccount {
		described.Amount = formatAmount(configuration, operation.Amount, operation.Currency)
	}
	switch operation.Kind {
	case protocol.KindExchange:
		if leg, err := protocol.DecodeCounterLeg(operation.Payload); err == nil {
			described.CounterDebitAccount, described.CounterCreditAccount = string(leg.DebitAccount), string(leg.CreditAccount)
			described.CounterAmount, described.CounterCurrency = formatAmount(configuration, leg.Amount, leg.Currency), leg.Currency.String()
		}
	case protocol.KindGovernance:
		if _, err := governance.DecodeAction(operation.Payload, configuration.ProtocolVersion); err == nil {
			described.Action = operation.Payload
		}
	}
	return described
}

// formatAmount returns the empty string for a currency that is not on the ledger and so has no exponent.
func formatAmount(configuration *protocol.Configuration, minorUnits uint64, code protocol.CurrencyCode) string {
	if currency := configuration.FindCurrency(code); currency != nil {
		return protocol.FormatAmount(minorUnits, currency.Exponent)
	}
	return ""
}
