// Package paymentfile sends the transfers of a CSV or pacs.008 file, the returns of a pacs.004 or the recalls of a
// camt.056: NewPlan validates it and finds what earlier runs sent, and Plan.Send sends the rest.
package paymentfile

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/big"
	"os"
	"runtime"
	"sync"
	"time"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/operationbuilder"
)

// Limits of a file.
const (
	MaxSizeBytes    = 128 << 20
	MaxPaymentCount = iso20022.MaxTransactionCount
	// maxDefectCount bounds the defects that one error lists.
	maxDefectCount = 20
	// stepLength is the number of payments in one step of Options.RunStep.
	stepLength = 128
	// maxParserConcurrency leaves each goroutine enough of a step to outweigh its start.
	maxParserConcurrency = 4
)

// Options supplies what a file leaves open.
type Options struct {
	// Reference names the file. A payment without a stated ID is identified by it and by its ordinal.
	Reference string
	// DebitAccount and ExpiresAt apply to the payments that state none, and CreditAccount to such
	// payments of a pacs.008 file.
	DebitAccount, CreditAccount string
	ExpiresAt                   time.Time
	// Location is the time zone of a message whose CreDtTm has no numeric UTC offset, or nil if it is unknown.
	Location *time.Location
	// DecimalSeparator is '.' or ',' for a CSV file, or 0 to infer it for each amount.
	DecimalSeparator byte
	// ControlSum, if not nil, must equal the sum of all amounts, regardless of currency.
	ControlSum *big.Rat
	// IgnoresSettlementDate permits a pacs.008 transaction whose earliest settlement time is in the future.
	IgnoresSettlementDate bool
	// AllowsEqualPayments states that payments equal to recently paid ones of another file are new.
	AllowsEqualPayments bool
	// AllowsEqualPaymentsBefore, unless zero, states that only for the transfers that were paid before that ledger time.
	AllowsEqualPaymentsBefore time.Time
	// IsDryRun means that the plan is never sent. NewPlan then passes no barrier, which writes an entry.
	IsDryRun bool
	// RetriesRejected sends again the payments that expired or were rejected, each under its retry ID.
	RetriesRejected bool
	// RetriesOncePerMessage exempts from RetriesRejected a payment whose last attempt is an equal retry under the same MsgId.
	// A caller that repeats its request for a later report then makes no further attempt.
	RetriesOncePerMessage bool
	// OmitsEarlierContent keeps the state and the content of earlier operations out of errors.
	OmitsEarlierContent bool
	// HasOnlyMessageReport means that the caller reports only a pacs.002, which marks no repeat and has a refused payment as
	// pending. Send then omits the requests that confirm those.
	HasOnlyMessageReport bool
	// RunStep, unless nil, runs each part of the planning of a message, so that other work can run in between.
	RunStep func(step func() error) error
	// mayUseSeveralCores is set if the caller has no RunStep, which would budget one core.
	mayUseSeveralCores bool
}

func (o *Options) runStep(step func() error) error {
	if o.RunStep == nil {
		return step()
	}
	return o.RunStep(step)
}

// runSteps calls process with consecutive ranges of the indexes below count, one per step.
func (o *Options) runSteps(count int, process func(first, end int)) error {
	return o.runStepsOfLength(count, stepLength, process)
}

// runStepsOfLength is runSteps with up to length indexes per step.
func (o *Options) runStepsOfLength(count, length int, process func(first, end int)) (err error) {
	for first := 0; first < count && err == nil; first += length {
		err = o.runStep(func() error {
			process(first, min(count, first+length))
			return nil
		})
	}
	return err
}

// runInParallel calls process with each index below count.
func (o *Options) runInParallel(count int, process func(index int)) {
	concurrency := min(runtime.GOMAXPROCS(0), maxParserConcurrency)
	if !o.mayUseSeveralCores {
		concurrency = 1
	}
	_ = runConcurrently(context.Background(), concurrency, count, func(_ context.Context, index int) error { // Nothing fails.
		process(index)
		return nil
	})
}

// File is a validated payment file.
type File struct {
	Payments []Payment
	// Message is nil for a CSV file. Otherwise its transactions are parallel to Payments.
	Message *iso20022.Message

	network *client.Network
	options Options
	// derivedIndexes has the indexes of the transfers without a stated ID, by ordinal.
	derivedIndexes []int
	// formerDebtors has the removed members whose identifier the node's member has taken over.
	formerDebtors []string
}

// Payment is one CSV row or pacs.008 transaction.
type Payment struct {
	Number int // The line of a row, or the number of a transaction, from 1.
	// Transfer has an empty ID if the file states none.
	Transfer client.TransferRequest
	// SkipDetail is not empty for a transaction whose debtor agent is not the node's member.
	SkipDetail string
	// ordinal counts the payments without a stated ID from 1. It is 0 for the others.
	ordinal         int
	start, deadline timeLimit
	// zoneErr is set if a time has an unknown time zone or day. The payment can then be reported, but not sent.
	zoneErr error
	// formerCreditors has the members that the stated creditor can have named before an admission.
	formerCreditors []string
	isCopy          bool
	link            link
}

// ReadFile reads a file or pipe of at most MaxSizeBytes.
func ReadFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	sizeErr := fmt.Errorf("%s exceeds the maximum size of %d MiB; split it", path, MaxSizeBytes>>20)
	var data bytes.Buffer
	if info, err := file.Stat(); err == nil && info.Size() > MaxSizeBytes {
		return nil, sizeErr
	} else if err == nil {
		data.Grow(int(info.Size()) + bytes.MinRead)
	}
	_, err = data.ReadFrom(io.LimitReader(file, MaxSizeBytes+1))
	if data.Len() > MaxSizeBytes {
		return nil, sizeErr
	}
	return data.Bytes(), err
}

// parseFile validates a whole file for the member whose node returned network. It tells the formats
// apart by content. With defects, it also returns what it could read. Only returns and recalls need lookups.
func parseFile(data []byte, network *client.Network, options Options, lookups *originalLookups) (*File, *InvalidFileError) {
	p := &parser{File: &File{network: network, options: options}, directory: newDirectory(network), originalLookups: lookups, idNumbers: map[string]int{}}
	p.formerDebtors = p.directory.listFormerDebtors(network.Member)
	p.checkMemoAccess = sync.OnceValue(func() error {
		_, err := lookups.searchTransfers(client.SearchQuery{Reference: iso20022.NotProvided, Limit: 1})
		return err
	})
	if iso20022.IsXML(data) {
		p.parseMessage(data)
	} else {
		p.parseCSV(data)
	}
	if p.invalid.DefectCount == 0 && options.ControlSum != nil {
		p.checkControlSum()
	}
	if p.invalid.DefectCount > 0 {
		p.invalid.Message = p.Message
		return p.File, &p.invalid
	}
	return p.File, nil
}

func (p *parser) checkControlSum() {
	sum := new(big.Rat)
	for index := range p.Payments {
		// A skipped transaction has no amount.
		if amount, hasAmount := iso20022.ParseDecimal(p.Payments[index].Transfer.Amount); hasAmount {
			sum.Add(sum, amount)
		}
	}
	if sum.Cmp(p.options.ControlSum) != 0 {
		decimalCount, _ := sum.FloatPrec()
		p.invalid.addDefect("", iso20022.NewError("AM10", "the %d payments add up to %s, which differs from --control-sum", len(p.Payments), sum.FloatString(decimalCount)))
	}
}

// formatLabel names a payment in a message to the user.
func (f *File) formatLabel(number int) string {
	if f.Message != nil {
		return fmt.Sprintf("transaction %d", number)
	}
	return fmt.Sprintf("row %d", number)
}

type parser struct {
	*File
	directory *directory
	*originalLookups
	checkMemoAccess func() error
	invalid         InvalidFileError
	idNumbers       map[string]int // From a stated ID to the number of its payment.
}

// addPayment adds a payment that was built with the result err, after the checks that both formats share.
func (p *parser) addPayment(payment Payment, err error) {
	if err == nil && payment.SkipDetail == "" {
		err = p.checkTransfer(&payment.Transfer, payment.Number)
	}
	if err != nil {
		p.invalid.addDefect(p.formatLabel(payment.Number), err)
	}
	p.appendPayment(payment)
}

// appendPayment gives a payment without an ID its ordinal.
func (p *parser) appendPayment(payment Payment) {
	if payment.SkipDetail == "" && payment.Transfer.ID == "" && p.getKind() == protocol.KindTransfer {
		p.derivedIndexes = append(p.derivedIndexes, len(p.Payments))
		payment.ordinal = len(p.derivedIndexes)
	}
	if payment.ordinal == 1 && !p.hasReference() {
		p.invalid.addDefect(p.formatLabel(payment.Number), errMissingReference)
	}
	p.Payments = append(p.Payments, payment)
}

func (p *parser) checkTransfer(transfer *client.TransferRequest, number int) error {
	if err := protocol.ValidateName(transfer.DebitAccount); err != nil {
		return iso20022.NewError("AC02", "debit_account: %v", err)
	}
	if err := protocol.ValidateName(transfer.CreditAccount); err != nil {
		return iso20022.NewError("AC03", "credit_account: %v", err)
	}
	if len(transfer.Memo) > client.MaxMemoSizeBytes {
		return iso20022.NewError("CH16", "memo: size %d bytes exceeds the maximum %d", len(transfer.Memo), client.MaxMemoSizeBytes)
	}
	if transfer.ID == "" {
		return nil
	}
	id, err := operationbuilder.ParseID(transfer.ID)
	if err == nil && id == uuid.Nil {
		err = errors.New("the ID is the nil UUID; state a unique one, or none")
	}
	if err != nil {
		return iso20022.NewError("CH16", "%v", err)
	}
	transfer.ID = id.String()
	if firstNumber, isRepeated := p.idNumbers[transfer.ID]; isRepeated {
		return iso20022.NewError("AM05", "id %s is already that of %s", transfer.ID, p.formatLabel(firstNumber))
	}
	p.idNumbers[transfer.ID] = number
	return nil
}

// setMoney sets the transfer's amount in the form in which the node reports it.
func (p *parser) setMoney(transfer *client.TransferRequest, currencyCode string, parseAmount func(protocol.Currency) (uint64, error)) error {
	currency, err := p.directory.findCurrency(currencyCode)
	if err != nil {
		return err
	}
	switch minorUnits, err := parseAmount(currency); {
	case errors.Is(err, protocol.ErrAmountPrecision):
		return permanentError{iso20022.NewError("CH20", "%v", err)}
	case err != nil:
		return permanentError{iso20022.NewError("AM12", "%v", err)}
	case minorUnits == 0:
		return permanentError{iso20022.NewError("AM01", "the amount must be greater than zero")}
	default:
		transfer.Amount, transfer.Currency = protocol.FormatAmount(minorUnits, currency.Exponent), currency.Code.String()
		return nil
	}
}
