package audit

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
	"github.com/lindqvist-cooperative/ledger/internal/storage/predecessorids"
	"github.com/lindqvist-cooperative/ledger/internal/tools/ceremony"
)

// closingWriter writes the state after a replay as the files from which a successor is founded.
type closingWriter struct {
	*replayer
	usedIDs *predecessorids.Writer
}

func (c closingWriter) writeFiles(directory string) error {
	idDirectory, head := filepath.Join(directory, predecessorids.DirectoryName), c.head
	if err := os.Mkdir(idDirectory, 0o755); err != nil {
		return err
	}
	usedIDs, err := c.usedIDs.WriteFiles(idDirectory, head.Configuration.Members)
	closed := protocol.ClosedLedger{GenesisHash: c.network.GenesisHash, LedgerSize: head.Checkpoint.LedgerSize, LogRoot: head.Checkpoint.LogRoot, UsedIDs: usedIDs}
	closing := ceremony.Closing{Predecessors: append(slices.Clone(c.network.Predecessors), closed), Members: head.Configuration.Members}
	closing.Time = c.network.GetSlotTime(head.Checkpoint.Slot).UTC()
	return errors.Join(err,
		config.CreateJSONFile(filepath.Join(directory, ceremony.ClosingFileName), closing),
		createTable(directory, ceremony.ClosingBalancesFileName, protocol.BalancesHeader, c.writeBalances),
		createTable(directory, "open-reservations.csv", "position,id,debtor,debit_account,creditor,credit_account,amount,currency", c.writeReservations),
		createTable(directory, ceremony.ClosingPoliciesFileName, "member,account,incoming,timeout_seconds", c.writePolicies),
		createTable(directory, "issuers.csv", "currency,member,outstanding", c.writeIssuers),
	)
}

// createTable needs no quoting, because protocol.ValidateName restricts every text of the rows.
func createTable(directory, name, header string, writeRows func(io.Writer)) error {
	return durablefile.Create(filepath.Join(directory, name), config.PublicMode, func(file io.Writer) error {
		writer := bufio.NewWriter(file)
		fmt.Fprintln(writer, header)
		writeRows(writer)
		return writer.Flush() // It returns the first error of any write.
	})
}

func (c closingWriter) getMemberName(member protocol.MemberIndex) string {
	return c.head.Configuration.Members[member].Name
}

func (c closingWriter) formatAmount(minorUnits uint64, code protocol.CurrencyCode) string {
	currencies := c.head.Configuration.Currencies
	index := slices.IndexFunc(currencies, func(currency protocol.Currency) bool { return currency.Code == code })
	return protocol.FormatAmount(minorUnits, currencies[index].Exponent)
}

// writeBalances returns each open reservation to its debit account, since no decision is final.
func (c closingWriter) writeBalances(output io.Writer) {
	for account := range c.accounts.IterateAccounts() {
		balance := account.Balance + c.head.Records.GetReservedAmount(account.Member, account.Name)
		fmt.Fprintf(output, "%s,%s,%s,%s\n", c.getMemberName(account.Member), account.Name, account.Currency, c.formatAmount(balance, account.Currency))
	}
}

func (c closingWriter) writeReservations(output io.Writer) {
	for index := range c.head.Configuration.Members {
		for reservation := range c.head.Records.IterateReservations(protocol.MemberIndex(index), 0) {
			fmt.Fprintf(output, "%d,%s,%s,%s,%s,%s,%s,%s\n", reservation.Position, reservation.ID, c.getMemberName(reservation.Debtor), reservation.DebitAccount,
				c.getMemberName(reservation.Creditor), reservation.CreditAccount, c.formatAmount(reservation.Amount, reservation.Currency), reservation.Currency)
		}
	}
}

func (c closingWriter) writePolicies(output io.Writer) {
	for account := range c.accounts.IterateAccounts() {
		if policy := c.head.Records.GetPolicy(account.Member, account.Name); policy != (protocol.AccountPolicy{}) {
			fmt.Fprintf(output, "%s,%s,%s,%d\n", c.getMemberName(account.Member), account.Name, policy.Incoming, policy.TimeoutSeconds)
		}
	}
}

func (c closingWriter) writeIssuers(output io.Writer) {
	for _, issuer := range listIssuers(c.head) {
		fmt.Fprintf(output, "%s,%s,%s\n", issuer.Currency, issuer.Member, issuer.Outstanding)
	}
}
