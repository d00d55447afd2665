package workload

import (
	"bufio"
	"fmt"
	"io"
	"strconv"
	"strings"
)

// MinAccountsPerMember leaves every member hot and cold accounts in both currencies.
const MinAccountsPerMember = 2 * HotAccountCount

const (
	// HotAccountCount is the number of each member's first accounts that take hotPercent of its traffic.
	HotAccountCount = 8
	// hotBalance is large enough that ordinary traffic never exhausts a hot account.
	hotBalance     = 100_000_000_000_00
	minColdBalance = 1_000_000_00
)

// Accounts describes the opening state as a pure function of its fields. An account is identified
// by its member and its index at that member; even indexes hold USD and odd ones EUR.
type Accounts struct {
	Seed              uint64
	MemberCount       int
	AccountsPerMember int
}

// NewAccounts divides accountCount evenly among the members, rounding down.
func NewAccounts(seed uint64, memberCount, accountCount int) (Accounts, error) {
	const maxAccountCount = 1 << 31
	if memberCount < 1 || accountCount < memberCount*MinAccountsPerMember || accountCount > maxAccountCount {
		return Accounts{}, fmt.Errorf("account count %d is outside the range %d to %d for %d members",
			accountCount, memberCount*MinAccountsPerMember, maxAccountCount, memberCount)
	}
	return Accounts{Seed: seed, MemberCount: memberCount, AccountsPerMember: accountCount / memberCount}, nil
}

// GetOpeningBalance returns an account's balance at genesis in minor units.
func (a Accounts) GetOpeningBalance(member uint16, account uint32) uint64 {
	if account < HotAccountCount {
		return hotBalance
	}
	return minColdBalance + mixBits(a.Seed^mixBits(uint64(member)<<32|uint64(account)))%minColdBalance
}

// WriteBalances writes the canonical opening balances file, sorted by member and account name.
func (a Accounts) WriteBalances(file io.Writer) error {
	writer := bufio.NewWriterSize(file, 1<<20)
	line := []byte("member,account,currency,balance\n")
	for member := range uint16(a.MemberCount) {
		memberName := FormatMember(member)
		for account := range uint32(a.AccountsPerMember) {
			line = append(append(line, memberName...), ',')
			line = append(a.appendAccountName(line, account), ',')
			line = append(append(line, GetCurrency(account)...), ',')
			line = append(appendAmount(line, a.GetOpeningBalance(member, account)), '\n')
			if _, err := writer.Write(line); err != nil {
				return err
			}
			line = line[:0]
		}
	}
	return writer.Flush()
}

// FormatAccount returns an account's name: its index in base 36, padded so that names sort by index.
func (a Accounts) FormatAccount(account uint32) string {
	return string(a.appendAccountName(make([]byte, 0, 8), account))
}

func (a Accounts) appendAccountName(buffer []byte, account uint32) []byte {
	for limit := uint64(36); limit < uint64(a.AccountsPerMember); limit *= 36 {
		if uint64(account) < limit {
			buffer = append(buffer, '0')
		}
	}
	return strconv.AppendUint(buffer, uint64(account), 36)
}

// ParseAccount is the inverse of FormatAccount.
func (a Accounts) ParseAccount(name string) (uint32, error) {
	index, err := strconv.ParseUint(name, 36, 32)
	if err != nil || index >= uint64(a.AccountsPerMember) || string(a.appendAccountName(make([]byte, 0, 8), uint32(index))) != name {
		return 0, fmt.Errorf("account %q is not one of the member's %d accounts", name, a.AccountsPerMember)
	}
	return uint32(index), nil
}

// FormatMember returns the name of a devnet member.
func FormatMember(member uint16) string { return fmt.Sprintf("member-%03d", member) }

// ParseMember is the inverse of FormatMember.
func (a Accounts) ParseMember(name string) (uint16, error) {
	digits, hasPrefix := strings.CutPrefix(name, "member-")
	index, err := strconv.ParseUint(digits, 10, 16)
	if !hasPrefix || err != nil || index >= uint64(a.MemberCount) {
		return 0, fmt.Errorf("member %q is not one of member-000 to %s", name, FormatMember(uint16(a.MemberCount-1)))
	}
	return uint16(index), nil
}

// Currencies lists the currencies by the parity of the account index. Both have two decimal digits.
var Currencies = [2]string{"USD", "EUR"}

// GetCurrency returns the currency of an account.
func GetCurrency(account uint32) string { return Currencies[account%2] }

// FormatAmount converts minor units to a decimal string.
func FormatAmount(minorUnits uint64) string {
	return string(appendAmount(make([]byte, 0, 24), minorUnits))
}

func appendAmount(buffer []byte, minorUnits uint64) []byte {
	return append(strconv.AppendUint(buffer, minorUnits/100, 10), '.', '0'+byte(minorUnits/10%10), '0'+byte(minorUnits%10))
}

// ParseAmount converts a decimal string with exactly two decimal digits to minor units.
func ParseAmount(text string) (uint64, error) {
	whole, fraction, _ := strings.Cut(text, ".")
	minorUnits, err := strconv.ParseUint(whole+fraction, 10, 64)
	if err != nil || len(fraction) != 2 {
		return 0, fmt.Errorf("amount %q is not a decimal number with two decimal digits", text)
	}
	return minorUnits, nil
}

// mixBits is the SplitMix64 step, a bijection with good avalanche.
func mixBits(value uint64) uint64 {
	value += 0x9e3779b97f4a7c15
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}
