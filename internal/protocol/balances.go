package protocol

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
)

// BalancesHeader is the first line of an opening balances file.
const BalancesHeader = "member,account,currency,balance"

// OpeningBalance is one account that genesis opens.
type OpeningBalance struct {
	Member   MemberIndex
	Account  []byte // Valid only during the call that receives it.
	Currency CurrencyCode
	Balance  uint64
}

// ReadOpeningBalances calls visit for each row of the canonical balances file: unquoted CSV with
// decimal amounts. It fails, after the last row, if the file is not the one that genesis binds.
func (n *Network) ReadOpeningBalances(file io.Reader, visit func(OpeningBalance) error) error {
	epoch, hasher := (*n.epochs.Load())[0], sha256.New()
	scanner := bufio.NewScanner(bufio.NewReaderSize(io.TeeReader(file, hasher), 1<<20))
	if !scanner.Scan() || scanner.Text() != BalancesHeader {
		return errors.Join(fmt.Errorf("balances line 1: expected %q", BalancesHeader), scanner.Err())
	}
	for lineNumber := 2; scanner.Scan(); lineNumber++ {
		balance, err := parseOpeningBalance(epoch, scanner.Bytes())
		if err == nil {
			err = visit(balance)
		}
		if err != nil {
			return fmt.Errorf("balances line %d: %w", lineNumber, err)
		}
	}
	if err := scanner.Err(); err != nil {
		return fmt.Errorf("read balances: %w", err)
	}
	if actual := Hash(hasher.Sum(nil)); actual != n.BalancesHash {
		return fmt.Errorf("the balances file has SHA-256 %s, but genesis has balances_hash %s", actual, n.BalancesHash)
	}
	return nil
}

func parseOpeningBalance(epoch *Epoch, line []byte) (OpeningBalance, error) {
	var fields [3][]byte
	for index := range fields {
		fields[index], line, _ = bytes.Cut(line, []byte{','})
	}
	member, isMember := epoch.FindMember(string(fields[0]))
	if !isMember {
		return OpeningBalance{}, fmt.Errorf("member %q is not in genesis", fields[0])
	}
	if err := ValidateName(fields[1]); err != nil {
		return OpeningBalance{}, fmt.Errorf("account: %w", err)
	}
	var code CurrencyCode
	copy(code[:], fields[2])
	currency := epoch.FindCurrency(code)
	if currency == nil || len(fields[2]) != len(code) {
		return OpeningBalance{}, fmt.Errorf("currency %q is not in genesis", fields[2])
	}
	balance, err := ParseAmount(string(line), currency.Exponent)
	return OpeningBalance{Member: member, Account: fields[1], Currency: code, Balance: balance}, err
}
