package iso20022

import (
	"bytes"
	"cmp"
	"strings"

	"github.com/go-json-experiment/json"
)

// detailsMemoPrefix starts the uncompressed memo of a PaymentDetails, which has no group header.
const detailsMemoPrefix = MemoPrefix + `2,"message":"` + transferDefinition + `","payment":`

// Identity holds the values by which a pacs.008 transaction is recognized in another message, with or without its UETR.
type Identity struct {
	MessageID, InstructionID, EndToEndID, TransactionID string
	HasUETR                                             bool
	// Customers has the names and accounts of Dbtr and Cdtr.
	Customers [4]string
	// Format1Customers is Customers in a memo of format 1, which omits an account that has only a proxy.
	Format1Customers [4]string
	IsFormat1        bool
}

// FindIdentity reports whether memo is a transaction of a pacs.008 message. It runs during commits.
func FindIdentity(memo []byte) (_ Identity, isFound bool) {
	if !bytes.HasPrefix(memo, []byte(MemoPrefix)) || bytes.HasPrefix(memo, []byte(detailsMemoPrefix)) {
		return Identity{}, false
	}
	if bytes.HasPrefix(memo, []byte(format1MemoPrefix)) {
		return findFormat1Identity(string(memo))
	}
	content := decodeIdentityContent(memo)
	if content.Group == nil || !strings.HasPrefix(content.Definition, TypeTransfer) {
		return Identity{}, false
	}
	transaction := &content.Transaction
	debtor, debtorAccount := transaction.Debtor.GetValue("Nm"), getAccountID(transaction.DebtorAccount)
	creditor, creditorAccount := transaction.Creditor.GetValue("Nm"), getAccountID(transaction.CreditorAccount)
	return Identity{
		MessageID:     strings.TrimSpace(cmp.Or(content.Group.MessageID, &Element{}).Text),
		InstructionID: transaction.Identifiers.GetValue("InstrId"),
		EndToEndID:    transaction.Identifiers.GetValue("EndToEndId"),
		TransactionID: transaction.Identifiers.GetValue("TxId"),
		HasUETR:       transaction.Identifiers.GetValue("UETR") != "",
		Customers: [4]string{
			debtor, cmp.Or(debtorAccount, transaction.DebtorAccount.GetValue("Prxy/Id")),
			creditor, cmp.Or(creditorAccount, transaction.CreditorAccount.GetValue("Prxy/Id")),
		},
		Format1Customers: [4]string{debtor, debtorAccount, creditor, creditorAccount},
	}, true
}

// identityContent holds the elements of a memo from which its Identity follows.
type identityContent struct {
	Definition  string         `json:"message"`
	Group       *identityGroup `json:"group"`
	Transaction struct {
		Identifiers     *Element `json:"PmtId"`
		Debtor          *Element `json:"Dbtr"`
		DebtorAccount   *Element `json:"DbtrAcct"`
		Creditor        *Element `json:"Cdtr"`
		CreditorAccount *Element `json:"CdtrAcct"`
	} `json:"payment"`
}

type identityGroup struct {
	MessageID *Element `json:"MsgId"`
}

// decodeIdentityContent returns the zero value if memo is invalid, or repeats one of those elements.
func decodeIdentityContent(memo []byte) (content identityContent) {
	plain := decodePlainPayment(string(memo))
	if plain == nil {
		document, err := decompressMemo(memo)
		if err != nil || json.Unmarshal(document, &content) != nil {
			return identityContent{}
		}
		return content
	}
	source, fields := plain.Transaction, &content.Transaction
	if plain.GroupHeader != nil && !plain.GroupHeader.hasRepeatedChild("MsgId") && !source.hasRepeatedChild("PmtId", "Dbtr", "DbtrAcct", "Cdtr", "CdtrAcct") {
		content.Definition, content.Group = plain.Definition, &identityGroup{plain.GroupHeader.FindChild("MsgId")}
		fields.Identifiers, fields.Debtor, fields.DebtorAccount = source.FindChild("PmtId"), source.FindChild("Dbtr"), source.FindChild("DbtrAcct")
		fields.Creditor, fields.CreditorAccount = source.FindChild("Cdtr"), source.FindChild("CdtrAcct")
	}
	return content
}

func findFormat1Identity(memo string) (_ Identity, isFound bool) {
	decoded := decodeFormat1Memo(memo)
	if decoded == nil {
		return Identity{}, false
	}
	customers := [4]string{decoded.Details.DebtorName, decoded.Details.DebtorAccount, decoded.Details.CreditorName, decoded.Details.CreditorAccount}
	return Identity{
		Customers: customers, Format1Customers: customers, IsFormat1: true,
		MessageID: strings.TrimSpace(decoded.MessageID), InstructionID: strings.TrimSpace(decoded.Details.InstructionID),
		EndToEndID: strings.TrimSpace(decoded.Details.EndToEndID), TransactionID: strings.TrimSpace(decoded.Details.TransactionID),
	}, true
}

func getAccountID(account *Element) string {
	return cmp.Or(account.GetValue("Id/IBAN"), account.GetValue("Id/Othr/Id"))
}

// LacksReturnID reports whether memo is a transaction of a pacs.004 without a RtrId. The ID of such a return
// follows from the MsgId, so it does not identify the same return in another message.
func LacksReturnID(memo string) bool {
	payment, err := DecodeMemo(memo)
	return err == nil && strings.HasPrefix(payment.Definition, TypeReturn) && !IsProvided(payment.Transaction.GetValue("RtrId"))
}

// IsProvided reports whether identifier is neither empty nor the placeholder NotProvided.
func IsProvided(identifier string) bool {
	identifier = strings.TrimSpace(identifier)
	return identifier != "" && !strings.EqualFold(identifier, NotProvided)
}
