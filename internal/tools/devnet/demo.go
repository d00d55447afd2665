package devnet

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	demoTransferCount = 5
	// demoPollInterval is short because on loopback the tentative status can last under 10 ms.
	demoPollInterval = time.Millisecond
	demoTimeout      = time.Minute
	// demoAmount is in whole units, so that it is exact in every currency.
	demoAmount = "25"
)

// exampleTransfer is a transfer that the opening balances allow.
type exampleTransfer struct {
	Debtor protocol.MemberIndex
	client.TransferRequest
}

type exampleAccount struct {
	member   protocol.MemberIndex
	name     string
	currency protocol.CurrencyCode
	isFunded bool
}

// findExamples returns a transfer for each of the first members that has a funded account and a
// counterparty in its currency. It prefers USD.
func (d *Devnet) findExamples() ([]exampleTransfer, error) {
	accounts, err := d.readExampleAccounts()
	if err != nil {
		return nil, err
	}
	var examples []exampleTransfer
	for _, currency := range d.Genesis.Configuration.Currencies {
		candidates := slices.DeleteFunc(slices.Clone(accounts), func(account exampleAccount) bool { return account.currency != currency.Code })
		for index, debit := range candidates {
			if credit := candidates[(index+1)%len(candidates)]; debit.isFunded && credit != debit {
				examples = append(examples, exampleTransfer{debit.member, client.TransferRequest{
					ID: protocol.NewDatedID().String(), DebitAccount: debit.name, Creditor: GetMemberName(int(credit.member)), CreditAccount: credit.name,
					Amount: demoAmount, Currency: currency.Code.String(),
				}})
			}
		}
	}
	return examples[:min(len(examples), demoTransferCount)], nil
}

// readExampleAccounts returns one account per member and currency: a funded one, if there is any.
func (d *Devnet) readExampleAccounts() ([]exampleAccount, error) {
	file, err := os.Open(filepath.Join(d.Directory, balancesFileName))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	minBalances := map[protocol.CurrencyCode]uint64{}
	for _, currency := range d.Genesis.Configuration.Currencies {
		if minBalances[currency.Code], err = protocol.ParseAmount(demoAmount, currency.Exponent); err != nil {
			return nil, err
		}
	}
	var accounts []exampleAccount
	indexes := map[exampleAccount]int{} // The key has only member and currency.
	err = protocol.NewNetwork(d.Genesis).ReadOpeningBalances(file, func(opening protocol.OpeningBalance) error {
		key := exampleAccount{member: opening.Member, currency: opening.Currency}
		index, isKnown := indexes[key]
		if !isKnown {
			index, indexes[key], accounts = len(accounts), len(accounts), append(accounts, key)
		}
		if account := &accounts[index]; !account.isFunded {
			account.name, account.isFunded = string(opening.Account), opening.Balance >= minBalances[opening.Currency]
		}
		return nil
	})
	return accounts, err
}

// runDemo sends examples one after the other, and prints each status that the debtor's node reports.
func (d *Devnet) runDemo(ctx context.Context, output io.Writer, examples []exampleTransfer) error {
	for _, example := range examples {
		if err := d.showTransfer(ctx, output, example); err != nil {
			return fmt.Errorf("demo transfer %s: %w", example.ID, err)
		}
	}
	return nil
}

func (d *Devnet) showTransfer(ctx context.Context, output io.Writer, example exampleTransfer) error {
	ctx, cancel := context.WithTimeout(ctx, demoTimeout)
	defer cancel()
	node := d.Nodes[example.Debtor]
	apiClient, err := client.New(client.Config{Node: client.Endpoint{URL: node.APIURL, Token: node.APIToken}})
	if err != nil {
		return err
	}
	fmt.Fprintf(output, "\n%s %s from %s/%s to %s/%s (%s)\n",
		example.Amount, example.Currency, node.Member, example.DebitAccount, example.Creditor, example.CreditAccount, example.ID)
	sentAt := time.Now()
	transfer, err := apiClient.SubmitTransfer(ctx, example.TransferRequest, client.Options{})
	for printed := ""; err == nil; transfer, err = apiClient.GetTransfer(ctx, node.Member, example.ID, client.Options{}) {
		if status := describeStatus(transfer); status != printed {
			fmt.Fprintf(output, "  %5d ms  %s\n", time.Since(sentAt).Milliseconds(), status)
			printed = status
		}
		// On a resumed devnet, the credit account may require an acceptance, which the demo does not send.
		if transfer.Status.IsTerminal() || transfer.Status == client.StatusReserved {
			return nil
		}
		if err := Sleep(ctx, demoPollInterval); err != nil {
			return err
		}
	}
	return err
}

func describeStatus(transfer client.Operation) string {
	description := string(transfer.Status)
	if transfer.Position != nil {
		description = fmt.Sprintf("%-9s  at position %d", description, *transfer.Position)
	}
	if transfer.ReasonDetail != "" {
		description += ": " + transfer.ReasonDetail
	}
	return description
}
