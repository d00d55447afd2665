package paymentfile

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
)

func (p *parser) parseMessage(data []byte) {
	err := p.options.runStep(func() (err error) {
		if p.Message, err = iso20022.Parse(data); err == nil {
			for _, defect := range p.Message.CheckTotals() {
				p.invalid.addDefect("", permanentError{defect})
			}
		}
		return err
	})
	if err == nil && p.getKind() == protocol.KindTransfer {
		p.Payments = make([]Payment, 0, len(p.Message.Transactions))
		err = p.options.runSteps(len(p.Message.Transactions), p.parseTransactions)
	} else if err == nil {
		// One search can read maxCandidateCount transfers, so a step has only those that run concurrently.
		err = p.options.runStepsOfLength(len(p.Message.Transactions), lookupConcurrency, p.parseLinkedMessage)
	}
	if err != nil {
		p.invalid.addDefect("", err)
	} else if !slices.ContainsFunc(p.Payments, func(payment Payment) bool { return payment.SkipDetail == "" }) {
		self := p.directory.byName[p.network.Member][0]
		p.invalid.addDefect("", iso20022.NewError("DNOR", "no transaction has this node's member %s (BIC %q, clearing ID %q) as its debtor agent; the first has %.40q",
			self.Name, self.BIC, self.ClearingID, p.Message.Transactions[0].DebtorAgent.GetIdentifier()))
	}
}

// parseTransactions converts the transactions of a pacs.008 from index first up to end, exclusive.
func (p *parser) parseTransactions(first, end int) {
	payments, errs := make([]Payment, end-first), make([]error, end-first)
	// Only the IDs matter once the defects are settled. A section that no memo holds would otherwise be encoded for every transaction.
	isSettled := p.invalid.isSettled()
	p.options.runInParallel(len(payments), func(offset int) {
		summary, payment := &p.Message.Transactions[first+offset], &payments[offset]
		debtor, err := p.directory.findAgent("DbtrAgt", summary.DebtorAgent)
		switch payment.Number = first + offset + 1; {
		case debtor == nil || debtor.Name != p.network.Member:
			payment.SkipDetail = fmt.Sprintf("the debtor agent %.40q is not this node's member %s", summary.DebtorAgent.GetIdentifier(), p.network.Member)
		case isSettled:
			err = p.setIdentifyingFields(&payment.Transfer, summary)
			payment.Transfer.Memo = p.Message.EncodeIdentifyingMemo(first + offset)
		default:
			err = p.convertTransaction(first+offset, payment)
		}
		if creditor, agent := payment.Transfer.Creditor, summary.CreditorAgent; creditor != "" {
			clearingID := strings.TrimPrefix(agent.ClearingSystem+":"+agent.ClearingID, ":")
			payment.formerCreditors = p.directory.listFormerMembers(p.directory.byName[creditor][0], agent.BIC, clearingID)
		}
		errs[offset] = err
	})
	for offset, payment := range payments {
		if payment.SkipDetail == "" && p.invalid.isSettled() { // No further defect is listed.
			p.appendPayment(payment)
			p.invalid.hasUncheckedPayments = true
		} else {
			p.addPayment(payment, errs[offset])
		}
	}
}

func (p *parser) convertTransaction(index int, payment *Payment) error {
	summary, transfer := &p.Message.Transactions[index], &payment.Transfer
	transfer.ExpiresAt = p.options.ExpiresAt
	fieldErr := p.setIdentifyingFields(transfer, summary)
	source, err := p.Message.GetPayment(index)
	if err != nil {
		return err
	}
	if transfer.Memo, err = source.EncodeMemo(); err != nil {
		transfer.Memo = p.Message.EncodeIdentifyingMemo(index)
	}
	payment.isCopy = isCopy(source)
	if err := cmp.Or(checkInstructions(source, p.network.Name), err); err != nil {
		return permanentError{err}
	}
	if transfer.Creditor == "" {
		return fieldErr
	}
	var debitErr, creditErr error
	transfer.DebitAccount, debitErr = getAccount(source.Transaction.FindChild("DbtrAgtAcct"), p.options.DebitAccount, summary.Currency)
	transfer.CreditAccount, creditErr = getAccount(source.Transaction.FindChild("CdtrAgtAcct"), p.options.CreditAccount, summary.Currency)
	return cmp.Or(fieldErr, p.checkRoute(source, transfer.Creditor), debitErr, creditErr, p.checkTimes(source, payment))
}

// setIdentifyingFields sets the stated ID and the inputs of deriveContentID. A transaction with a defect needs them
// too, since isWhollyUnpaid looks up its earlier attempts.
func (p *parser) setIdentifyingFields(transfer *client.TransferRequest, summary *iso20022.Transaction) error {
	transfer.ID = summary.UETR
	creditor, err := p.directory.findAgent("CdtrAgt", summary.CreditorAgent)
	if err != nil {
		return err
	} else if creditor == nil {
		return iso20022.NewError("CNOR", "CdtrAgt %.40q is not the BIC or clearing ID of a member", summary.CreditorAgent.GetIdentifier())
	}
	transfer.Creditor = creditor.Name
	return p.setStatedMoney(transfer, summary)
}

func (p *parser) setStatedMoney(transfer *client.TransferRequest, summary *iso20022.Transaction) error {
	return p.setMoney(transfer, summary.Currency, func(currency protocol.Currency) (uint64, error) {
		return protocol.ParseAmount(strings.TrimPrefix(summary.Amount, "+"), currency.Exponent)
	})
}

// getAccount reads DbtrAgtAcct or CdtrAgtAcct, which may be nil.
func getAccount(element *iso20022.Element, defaultName, currency string) (string, error) {
	switch name := cmp.Or(element.GetValue("Id/IBAN"), element.GetValue("Id/Othr/Id")); {
	case element == nil:
		return cmp.Or(defaultName, strings.ToLower(currency)), nil
	case name == "":
		return "", iso20022.NewError("AC01", "%s has neither Id/IBAN nor Id/Othr/Id", element.Name)
	case cmp.Or(element.GetValue("Ccy"), currency) != currency:
		return "", iso20022.NewError("AM03", "%s/Ccy is %.10q, but IntrBkSttlmAmt is in %.10q", element.Name, element.GetValue("Ccy"), currency)
	default:
		return name, nil
	}
}

// checkRoute refuses a message that is addressed to, or settles between, other agents than the
// debtor's and the creditor's.
func (p *parser) checkRoute(source *iso20022.Payment, creditor string) error {
	for _, section := range []*iso20022.Element{source.GroupHeader, source.Transaction} {
		for _, role := range [][2]string{
			{"InstgAgt", p.network.Member}, {"InstdAgt", creditor}, {"RtrChain/DbtrAgt", p.network.Member}, {"RtrChain/CdtrAgt", creditor},
			{"Assgnr/Agt", p.network.Member}, {"Assgne/Agt", creditor},
		} {
			element := section.FindChild(role[0])
			if element == nil {
				continue
			}
			agent := iso20022.NewAgent(element)
			if member, err := p.directory.findAgent(role[0], agent); err != nil {
				return err
			} else if member == nil || member.Name != role[1] {
				return iso20022.NewError("AGNT", "%s/%s %.40q is not %s, but the ledger settles directly between DbtrAgt and CdtrAgt", section.Name, role[0], agent.GetIdentifier(), role[1])
			}
		}
	}
	// A recipient that is no member is the gateway that runs this command.
	addressee := iso20022.NewAgent(source.BusinessHeader.FindChild("To/FIId"))
	recipient, err := p.directory.findAgent("", addressee)
	if err != nil {
		recipient, _ = p.directory.findAgent("", iso20022.Agent{BIC: addressee.BIC})
	}
	if recipient != nil && recipient.Name != creditor && recipient.Name != p.network.Member {
		return iso20022.NewError("AGNT", "AppHdr/To is the member %s, but CdtrAgt is %s", recipient.Name, creditor)
	}
	return nil
}
