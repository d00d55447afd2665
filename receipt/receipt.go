// Package receipt verifies ledger receipts offline, from the genesis file alone.
//
// A receipt proves the content, position and outcome of one operation. It holds a Merkle inclusion
// path, the certificate with which the signers finalized the log root, and one certificate for each
// change of the signers since genesis.
package receipt

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/receiptbuilder"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// The values of Entry.Status.
const (
	StatusFinal    = "final"
	StatusRejected = "rejected"
	StatusExpired  = "expired"
	// StatusReserved proves that a transfer was reserved, and says nothing about its decision.
	StatusReserved = "reserved"
)

// Receipt is the proven content of a receipt file. Hashes are hexadecimal.
type Receipt struct {
	Ledger      string `json:"ledger"` // The name in the genesis file.
	GenesisHash string `json:"genesis_hash"`
	Entry
	// MemoSigners lists the members that signed the memo, if there is one.
	MemoSigners []string `json:"memo_signers,omitempty"`
	// IsMemoDecryptable is set if the receipt proves that the creditor can decrypt the memo. Otherwise the memo
	// is only what the debtor signed.
	IsMemoDecryptable bool       `json:"is_memo_decryptable,omitempty"`
	Checkpoint        Checkpoint `json:"checkpoint"`
}

// Entry is an operation with its position and outcome. Fields that its type does not use are empty.
type Entry struct {
	// Type is transfer, or another type of docs/ledger.md.
	Type string `json:"type"`
	ID   string `json:"id"`
	// Status is StatusFinal if the operation was applied, and StatusRejected or StatusExpired if no money moved.
	Status       string `json:"status"`
	Reason       string `json:"reason,omitempty"` // The ISO 20022 code of a rejection.
	ReasonDetail string `json:"reason_detail,omitempty"`
	Position     uint64 `json:"position"`
	// Time is the ledger time of the entry. It is zero for an entry of protocol version 1.
	Time time.Time `json:"time,omitzero"`
	// Debtor is the member that signed the operation.
	Debtor        string `json:"debtor"`
	DebitAccount  string `json:"debit_account,omitempty"`
	Creditor      string `json:"creditor,omitempty"`
	CreditAccount string `json:"credit_account,omitempty"`
	// Amount is a decimal number. It is empty if Currency is not on the ledger.
	Amount   string `json:"amount,omitempty"`
	Currency string `json:"currency,omitempty"`
	// The counter fields are the leg of an exchange in which Creditor pays Debtor.
	CounterDebitAccount  string `json:"counter_debit_account,omitempty"`
	CounterCreditAccount string `json:"counter_credit_account,omitempty"`
	CounterAmount        string `json:"counter_amount,omitempty"`
	CounterCurrency      string `json:"counter_currency,omitempty"`
	// Action is the payload of a governance operation.
	Action    json.RawMessage `json:"action,omitempty"`
	ExpiresAt time.Time       `json:"expires_at"`
	// HasMemo reports whether the operation has a memo. If the receipt discloses it, the plaintext is
	// in Memo, or in BinaryMemo if it is not UTF-8.
	HasMemo    bool   `json:"has_memo"`
	Memo       string `json:"memo,omitempty"`
	BinaryMemo []byte `json:"binary_memo,omitempty"`
	Details
}

// Details holds the Incoming and TimeoutSeconds of an account policy; the OriginalDebtor, OriginalID and
// OriginalPosition of a decision, return or recall; and the DecisionPosition and DecisionTime of a transfer
// that was reserved.
type Details = receiptbuilder.Details

// Checkpoint is a finalized prefix of the ledger.
type Checkpoint struct {
	LedgerSize uint64 `json:"ledger_size"`
	LogRoot    string `json:"log_root"`
	// Time is the ledger time of the checkpoint. Its entries executed at that time or earlier.
	Time  time.Time `json:"time"`
	Block string    `json:"block"`
	Epoch uint32    `json:"epoch"` // The epoch whose signers finalized the checkpoint.

	// members and currencies are the names that its certificate gives to the log's indexes and amounts.
	members, currencies string
}

// Verify checks a receipt file against a genesis file, and returns what it proves. It fails if any
// field was altered, added or repeated. A valid receipt can prove a rejection, or a recall that
// moves no money, so check Status and Type.
//
// Verify trusts a quorum of the consensus keys of every epoch, even retired ones. See VerifyWithEpochs.
func Verify(genesisJSON, receiptJSON []byte) (*Receipt, error) {
	return verifyDocument(genesisJSON, receiptJSON, func(*protocol.Genesis, *receiptbuilder.Document) error { return nil })
}

// VerifyWithEpochs is Verify from a trusted checkpoint. epochsJSON is the output of `lindqvist governance
// export-epochs` at a node that the caller trusts. The receipt must agree with it, and must not depend on
// a key that it shows as retired. For an older receipt that does, fetch a new one, or pass the
// checkpoints of both to VerifyConsistency.
func VerifyWithEpochs(genesisJSON, epochsJSON, receiptJSON []byte) (*Receipt, error) {
	return verifyDocument(genesisJSON, receiptJSON, func(genesis *protocol.Genesis, document *receiptbuilder.Document) error {
		trusted, err := receiptbuilder.VerifyEpochProof(genesis, epochsJSON)
		if err != nil {
			return fmt.Errorf("invalid epochs file: %w", err)
		}
		return document.CheckEpochs(trusted)
	})
}

func verifyDocument(genesisJSON, receiptJSON []byte, checkTrust func(*protocol.Genesis, *receiptbuilder.Document) error) (*Receipt, error) {
	genesis, err := protocol.ParseGenesis(genesisJSON)
	if err != nil {
		return nil, err
	}
	document, err := receiptbuilder.Verify(genesis, receiptJSON)
	if err != nil {
		return nil, fmt.Errorf("invalid receipt: %w", err)
	}
	if err := checkTrust(genesis, document); err != nil {
		return nil, err
	}
	proven := document.Checkpoint
	checkpoint := Checkpoint{LedgerSize: proven.LedgerSize, LogRoot: proven.LogRoot, Time: proven.Time, Block: proven.Block, Epoch: proven.Epoch}
	checkpoint.members, checkpoint.currencies = document.EncodeNames()
	return &Receipt{document.Ledger, document.GenesisHash.String(), Entry(document.Entry), document.ListMemoSigners(), document.IsMemoDecryptable(), checkpoint}, nil
}
