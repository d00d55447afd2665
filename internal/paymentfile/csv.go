package paymentfile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/text/unicode/norm"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/csvtable"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
)

// The indexes of columns.
const (
	idColumn = iota
	debtorColumn
	debitAccountColumn
	creditorColumn
	creditAccountColumn
	amountColumn
	currencyColumn
	memoColumn
	expiryColumn
)

var columns = []csvtable.Column{
	idColumn:            {Name: "id", Aliases: []string{"uetr"}, IsOptional: true},
	debtorColumn:        {Name: "debtor", IsOptional: true},
	debitAccountColumn:  {Name: "debit_account", IsOptional: true},
	creditorColumn:      {Name: "creditor"},
	creditAccountColumn: {Name: "credit_account"},
	amountColumn:        {Name: "amount"},
	currencyColumn:      {Name: "currency"},
	memoColumn:          {Name: "memo", IsOptional: true},
	expiryColumn:        {Name: "expires_at", IsOptional: true},
}

func (p *parser) parseCSV(data []byte) {
	reader, err := csvtable.NewReader(bytes.NewReader(data), columns)
	if err != nil {
		p.invalid.addDefect("", err)
		return
	}
	reader.DecimalSeparator = p.options.DecimalSeparator
	p.Payments = make([]Payment, 0, min(bytes.Count(data, []byte("\n")), MaxPaymentCount))
	for rowCount := 0; ; rowCount++ {
		switch row, err := reader.ReadRow(); {
		case errors.Is(err, io.EOF):
			if rowCount == 0 {
				p.invalid.addDefect("", errors.New("the file has no row below its header"))
			} else if !reader.HasFinalLineEnding() {
				p.checkUnterminatedRow(reader)
			}
			return
		case rowCount == MaxPaymentCount:
			p.invalid.addDefect("", fmt.Errorf("the file exceeds the maximum of %d rows; split it", MaxPaymentCount))
			return
		case err != nil:
			p.invalid.addDefect("", err)
		default:
			transfer, err := p.convertRow(reader, row.Cells)
			if len(row.UnknownColumns) > 0 {
				err = fmt.Errorf("the columns %.40q are unknown and would not reach the creditor; move their values into memo, or delete them", row.UnknownColumns)
			}
			payment, identifier := Payment{Number: row.Number, Transfer: transfer}, row.Cells[creditorColumn]
			if transfer.Creditor != "" && transfer.Creditor != identifier {
				payment.formerCreditors = p.directory.listFormerMembers(p.directory.byName[transfer.Creditor][0], identifier, identifier)
			}
			p.addPayment(payment, err)
		}
	}
}

// checkUnterminatedRow admits a last row without a line ending only if the control sum, or the form of its last cell, shows any truncation.
func (p *parser) checkUnterminatedRow(reader *csvtable.Reader) {
	const defect = "the last row has no line ending, so the file may be truncated; if it is complete, end that line"
	column := reader.GetLastColumn()
	// An unknown column must be empty. A memo can end between the two halves of a doubled quote.
	if isVerifiable := column < 0 || column == amountColumn || column == currencyColumn || (reader.EndsWithQuote() && column != memoColumn); !isVerifiable {
		p.invalid.addDefect("", fmt.Errorf("%s, since no sum confirms its %s", defect, columns[column].Name))
	} else if p.options.ControlSum == nil {
		p.invalid.addDefect("", errors.New(defect+" or state the total with --control-sum"))
	}
}

func (p *parser) convertRow(reader *csvtable.Reader, cells []string) (client.TransferRequest, error) {
	transfer := client.TransferRequest{
		ID: cells[idColumn], DebitAccount: cmp.Or(cells[debitAccountColumn], p.options.DebitAccount), CreditAccount: cells[creditAccountColumn],
		Memo: norm.NFC.String(cells[memoColumn]), ExpiresAt: p.options.ExpiresAt,
	}
	if cells[creditorColumn] == "" {
		return transfer, iso20022.NewError("CNOR", "creditor is missing; if this row is a total or a remark, delete it, and state a total with --control-sum")
	}
	if transfer.DebitAccount == "" {
		return transfer, iso20022.NewError("AC02", "debit_account is missing; add it, or pass --from ACCOUNT")
	}
	if text := cells[debtorColumn]; text != "" {
		if debtor, _ := p.directory.findMember("debtor", text); debtor == nil || debtor.Name != p.network.Member {
			return transfer, iso20022.NewError("AG01", "debtor %.70q is not this node's member %s", text, p.network.Member)
		}
	}
	creditor, err := p.directory.findMember("creditor", cells[creditorColumn])
	if err != nil {
		return transfer, err
	} else if creditor == nil {
		return transfer, iso20022.NewError("CNOR", "creditor %.70q is not the name, BIC or clearing ID of a member", cells[creditorColumn])
	}
	transfer.Creditor = creditor.Name
	if text := cells[expiryColumn]; text != "" {
		transfer.ExpiresAt, err = time.Parse(time.RFC3339, text)
		if err != nil || transfer.ExpiresAt.IsZero() {
			return transfer, iso20022.NewError("DT01", "expires_at %.40q is not a time such as 2030-01-31T12:00:00Z", text)
		}
	}
	err = p.setMoney(&transfer, cells[currencyColumn], func(currency protocol.Currency) (uint64, error) {
		minorUnits, err := reader.ParseAmount(cells[amountColumn], currency)
		if errors.Is(err, csvtable.ErrAmbiguousAmount) {
			err = fmt.Errorf("%w, or pass --decimal-separator", err)
		}
		return minorUnits, err
	})
	return transfer, err
}
