package workload

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"
)

// TraceHeader is the first line of a trace.
const TraceHeader = "time_ms,id,debtor,debit_account,creditor,credit_account,amount,currency,memo_bytes"

// traceLabel is an ID or an account name of a trace. The currency of an ID is 0.
type traceLabel struct {
	member   uint16
	currency int
	name     string
}

type traceReader struct {
	*Workload
	numbers       map[traceLabel]uint32
	accounts      map[traceLabel]uint32
	accountCounts map[traceLabel]int // By member and currency.
}

// ReadTrace reads recorded traffic as CSV. IDs and account names are labels: each distinct one is
// mapped to a generated ID or to the member's next unused account of that currency.
func ReadTrace(accounts Accounts, file io.Reader) (*Workload, error) {
	reader := csv.NewReader(file)
	reader.ReuseRecord = true
	if header, err := reader.Read(); err != nil || strings.TrimPrefix(strings.Join(header, ","), "\uFEFF") != TraceHeader {
		return nil, fmt.Errorf("trace line 1: expected %q", TraceHeader)
	}
	trace := traceReader{&Workload{Accounts: accounts}, map[traceLabel]uint32{}, map[traceLabel]uint32{}, map[traceLabel]int{}}
	for len(trace.Requests) <= MaxRequestCount {
		fields, err := reader.Read()
		if errors.Is(err, io.EOF) {
			if len(trace.Requests) == 0 {
				return nil, errors.New("the trace has no transfers")
			}
			return trace.Workload, nil
		}
		if err != nil {
			return nil, fmt.Errorf("trace: %w", err)
		}
		if err := trace.appendRow(fields); err != nil {
			lineNumber, _ := reader.FieldPos(0)
			return nil, fmt.Errorf("trace line %d: %w", lineNumber, err)
		}
	}
	return nil, fmt.Errorf("the trace has more than %d transfers", MaxRequestCount)
}

func (t traceReader) appendRow(fields []string) error {
	scheduledAt, err := time.ParseDuration(fields[0] + "ms")
	if err != nil || scheduledAt < 0 || (len(t.Requests) > 0 && scheduledAt < t.Requests[len(t.Requests)-1].ScheduledAt) {
		return fmt.Errorf("time_ms %q is not a number that is at least 0 and the previous line's", fields[0])
	}
	memoSizeBytes, err := strconv.ParseUint(fields[8], 10, 16)
	if err != nil || memoSizeBytes > MaxMemoSizeBytes {
		return fmt.Errorf("memo_bytes %q is not an integer from 0 to %d", fields[8], MaxMemoSizeBytes)
	}
	currency := slices.Index(Currencies[:], fields[7])
	if currency < 0 {
		return fmt.Errorf("currency %q is not one of %v", fields[7], Currencies)
	}
	var content Content
	if content.Debtor, content.DebitAccount, err = t.mapAccount(fields[2], fields[3], currency); err != nil {
		return err
	}
	if content.Creditor, content.CreditAccount, err = t.mapAccount(fields[4], fields[5], currency); err != nil {
		return err
	}
	if content.Amount, err = ParseAmount(fields[6]); err != nil || content.Amount == 0 {
		return fmt.Errorf("amount %q is not a positive number with two decimal digits", fields[6])
	}
	id := traceLabel{member: content.Debtor, name: strings.Clone(fields[1])}
	if number, isRepeat := t.numbers[id]; isRepeat {
		t.appendRepeat(number, scheduledAt, content)
		return nil
	}
	if id.name != "" {
		t.numbers[id] = uint32(len(t.Requests))
	}
	t.appendNew(Request{Content: content, ScheduledAt: scheduledAt, MemoSizeBytes: uint16(memoSizeBytes)})
	return nil
}

func (t traceReader) mapAccount(memberName, accountName string, currency int) (uint16, uint32, error) {
	member, err := t.ParseMember(memberName)
	if err != nil {
		return 0, 0, err
	}
	if account, isKnown := t.accounts[traceLabel{member, currency, accountName}]; isKnown {
		return member, account, nil
	}
	group := traceLabel{member: member, currency: currency}
	account := 2*t.accountCounts[group] + currency
	if account >= t.AccountsPerMember {
		return 0, 0, fmt.Errorf("%s needs more than its %d accounts; raise the account count", memberName, t.AccountsPerMember)
	}
	t.accountCounts[group]++
	t.accounts[traceLabel{member, currency, strings.Clone(accountName)}] = uint32(account)
	return member, uint32(account), nil
}
