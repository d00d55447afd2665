package paymentfile

import (
	"cmp"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
)

const (
	memoFormatVersion = 1
	// maxDetailsSizeBytes leaves room for the longest other fields, so that what is cut does not
	// depend on the message that carries the payment.
	maxDetailsSizeBytes = client.MaxMemoSizeBytes - 320
	detailsPrefix       = `,"payment":`
)

// messageMemo is the memo of a pacs.008 transaction.
type messageMemo struct {
	FormatVersion int            `json:"format_version"`
	Definition    string         `json:"message"`
	MessageID     string         `json:"message_id"`
	FileHash      protocol.Hash  `json:"file_sha256"`
	Details       jsontext.Value `json:"payment"`
}

type paymentDetails struct {
	EndToEndID      string `json:"end_to_end_id"`
	InstructionID   string `json:"instruction_id,omitzero"`
	TransactionID   string `json:"transaction_id,omitzero"`
	SettlementDate  string `json:"settlement_date,omitzero"`
	Purpose         string `json:"purpose,omitzero"`
	DebtorName      string `json:"debtor_name,omitzero"`
	DebtorAccount   string `json:"debtor_account,omitzero"`
	DebtorAddress   string `json:"debtor_address,omitzero"`
	CreditorName    string `json:"creditor_name,omitzero"`
	CreditorAccount string `json:"creditor_account,omitzero"`
	CreditorAddress string `json:"creditor_address,omitzero"`
	Remittance      string `json:"remittance,omitzero"`
	IsTruncated     bool   `json:"is_truncated,omitzero"`
}

func buildMemo(message *iso20022.Message, transaction *iso20022.Transaction, fileHash protocol.Hash) (string, error) {
	debtor, creditor := &transaction.Debtor, &transaction.Creditor
	details, err := encodeDetails(&paymentDetails{
		EndToEndID: transaction.EndToEndID, InstructionID: transaction.InstructionID, TransactionID: transaction.TransactionID,
		SettlementDate: cmp.Or(transaction.SettlementDate, message.SettlementDate), Purpose: transaction.Purpose,
		DebtorName: debtor.Name, DebtorAccount: debtor.Account, DebtorAddress: strings.Join(debtor.Address, ", "),
		CreditorName: creditor.Name, CreditorAccount: creditor.Account, CreditorAddress: strings.Join(creditor.Address, ", "),
		Remittance: strings.Join(transaction.Remittance, "\n"),
	})
	if err != nil {
		return "", err
	}
	memo, err := json.Marshal(&messageMemo{memoFormatVersion, message.Definition, message.ID, fileHash, details})
	return string(memo), err
}

// encodeDetails shortens the longest free text until the details fit. It never cuts an identifier
// or an account.
func encodeDetails(details *paymentDetails) ([]byte, error) {
	for {
		encoded, err := json.Marshal(details)
		if err != nil || len(encoded) <= maxDetailsSizeBytes {
			return encoded, err
		}
		longest := &details.Remittance
		for _, text := range []*string{&details.DebtorAddress, &details.CreditorAddress, &details.DebtorName, &details.CreditorName} {
			if len(*text) > len(*longest) {
				longest = text
			}
		}
		if *longest == "" {
			return nil, iso20022.NewError("CH16", "the identifiers and accounts take %d bytes, which exceeds the %d bytes that the memo has for them", len(encoded), maxDetailsSizeBytes)
		}
		keptSizeBytes := min(maxDetailsSizeBytes, max(len(*longest)*3/4, len(*longest)-(len(encoded)-maxDetailsSizeBytes)))
		*longest, details.IsTruncated = strings.ToValidUTF8((*longest)[:keptSizeBytes], ""), true
	}
}

// getMemoContent returns the part of a memo that describes the payment and not its file.
func (f *File) getMemoContent(memo string) string {
	if _, details, hasDetails := strings.Cut(memo, detailsPrefix); f.Message != nil && hasDetails {
		return details
	}
	return memo
}
