package paymentfile

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
)

func (p *parser) parseMessage(data []byte) {
	var err error
	if p.Message, err = iso20022.Parse(data); err != nil {
		p.invalid.addDefect("", err)
		return
	}
	for _, defect := range p.Message.CheckTotals() {
		p.invalid.addDefect("", defect)
	}
	fileHash := protocol.Hash(sha256.Sum256(data))
	for index := range p.Message.Transactions {
		transaction := &p.Message.Transactions[index]
		payment := Payment{Number: index + 1, identity: []string{transaction.InstructionID, transaction.EndToEndID, transaction.TransactionID}}
		debtor, err := p.directory.findAgent("DbtrAgt", transaction.DebtorAgent)
		if debtor != nil && debtor.Name == p.network.Member {
			payment.Transfer, err = p.convertTransaction(transaction, fileHash)
		} else {
			payment.SkipDetail = fmt.Sprintf("the debtor agent %.40q is not this node's member %s", transaction.DebtorAgent.GetIdentifier(), p.network.Member)
		}
		p.addPayment(payment, err)
	}
	if !slices.ContainsFunc(p.Payments, func(payment Payment) bool { return payment.SkipDetail == "" }) {
		self := p.directory.byName[p.network.Member][0]
		p.invalid.addDefect("", iso20022.NewError("DNOR", "no transaction has this node's member %s (BIC %q, clearing ID %q) as its debtor agent; the first has %.40q",
			self.Name, self.BIC, self.ClearingID, p.Message.Transactions[0].DebtorAgent.GetIdentifier()))
	}
}

func (p *parser) convertTransaction(transaction *iso20022.Transaction, fileHash protocol.Hash) (client.TransferRequest, error) {
	defaultAccount := strings.ToLower(transaction.Currency)
	transfer := client.TransferRequest{
		ID: transaction.UETR, ExpiresAt: p.options.ExpiresAt,
		DebitAccount:  cmp.Or(transaction.DebtorAgent.Account, p.options.DebitAccount, defaultAccount),
		CreditAccount: cmp.Or(transaction.CreditorAgent.Account, p.options.CreditAccount, defaultAccount),
	}
	creditor, err := p.directory.findAgent("CdtrAgt", transaction.CreditorAgent)
	if err != nil {
		return transfer, err
	} else if creditor == nil {
		return transfer, iso20022.NewError("CNOR", "CdtrAgt %.40q is not the BIC or clearing ID of a member", transaction.CreditorAgent.GetIdentifier())
	}
	transfer.Creditor = creditor.Name
	if err := p.checkSettlementDate(cmp.Or(transaction.SettlementDate, p.Message.SettlementDate)); err != nil {
		return transfer, err
	}
	if transfer.Memo, err = buildMemo(p.Message, transaction, fileHash); err != nil {
		return transfer, err
	}
	err = p.setMoney(&transfer, transaction.Currency, func(currency protocol.Currency) (uint64, error) {
		return protocol.ParseAmount(strings.TrimPrefix(transaction.Amount, "+"), currency.Exponent)
	})
	return transfer, err
}

// checkSettlementDate refuses a date after today in the local time zone, because the ledger settles at once.
func (p *parser) checkSettlementDate(text string) error {
	if text == "" || p.options.IgnoresSettlementDate {
		return nil
	}
	// An XML date may end with a time zone.
	date, err := time.ParseInLocation(time.DateOnly, text[:min(len(text), len(time.DateOnly))], time.Local)
	if err != nil {
		return iso20022.NewError("DT01", "IntrBkSttlmDt %.40q is not a date such as 2030-01-31", text)
	}
	if date.After(time.Now()) {
		return iso20022.NewError("DT01", "IntrBkSttlmDt %.40s is in the future, and the ledger settles at once; send the file on that date, or pass --ignore-settlement-date", text)
	}
	return nil
}
