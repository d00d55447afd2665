package paymentfile

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
)

// accountUse is one account in one currency, with the first payment that uses it so.
type accountUse struct {
	member, account, currency string
	absenceReason             string
	paymentIndex              int
	actualCurrency            string // Empty if the account does not exist.
	isClosed                  bool
	// balance is the lesser of the final and the tentative balance. findUncoveredAccounts subtracts the open payments.
	balance big.Rat
}

// checkCreditors refuses the payments to send whose creditor cannot be paid, because the ledger's
// rejection would consume their IDs.
func (p *Plan) checkCreditors() {
	inactiveStates := map[string]string{}
	for _, member := range p.file.network.Members {
		if state := protocol.MemberState(member.State); state == protocol.MemberSuspended || state == protocol.MemberRemoved {
			inactiveStates[member.Name] = member.State
		}
	}
	for index := range p.Results {
		if result := &p.Results[index]; result.Status == StatusUnsent && inactiveStates[result.Creditor] != "" {
			p.refusePayment(index, iso20022.NewError("CNOR", "creditor %s is %s", result.Creditor, inactiveStates[result.Creditor]))
		}
	}
}

// checkAccounts looks up the accounts of the payments to send, because the ledger's rejection of a
// wrong one would consume the payment's ID. Balances change, so they refuse no payment.
func (p *Plan) checkAccounts(ctx context.Context) error {
	if p.file.getKind() != protocol.KindTransfer {
		return nil // The accounts are those of the original.
	}
	var uses []*accountUse
	p.debitAccounts, p.creditAccounts = map[string]*accountUse{}, make([]*accountUse, len(p.Results))
	usesByKey := map[[3]string]*accountUse{}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(lookupConcurrency)
	addUse := func(index int, member, account, absenceReason string) *accountUse {
		key := [3]string{member, account, p.Results[index].Currency}
		if usesByKey[key] == nil {
			use := &accountUse{member: member, account: account, currency: key[2], absenceReason: absenceReason, paymentIndex: index}
			usesByKey[key], uses = use, append(uses, use)
			group.Go(func() error { return use.loadAccount(ctx, p.node) })
		}
		return usesByKey[key]
	}
	for index := range p.Results {
		if result := &p.Results[index]; result.isOpen() {
			p.debitAccounts[result.DebitAccount] = addUse(index, p.file.network.Member, result.DebitAccount, "AC02")
			p.creditAccounts[index] = addUse(index, result.Creditor, result.CreditAccount, "AC03")
		}
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("the look-up of the accounts failed: %w", err)
	}
	for _, use := range uses {
		if use.actualCurrency == "" {
			p.addDefect(use.paymentIndex, iso20022.NewError(use.absenceReason, "account %s/%s does not exist", use.member, use.account))
		} else if use.actualCurrency != use.currency {
			p.addDefect(use.paymentIndex, iso20022.NewError("AM03", "account %s/%s holds %s, not %s", use.member, use.account, use.actualCurrency, use.currency))
		}
	}
	return nil
}

// CheckClosedAccounts fails if the ledger would now reject a transfer to send for its credit account. The account can
// be reopened at any time, so only a dry run anticipates that outcome.
func (p *Plan) CheckClosedAccounts() (err error) {
	isReported := map[*accountUse]bool{}
	for index, credited := range p.creditAccounts {
		if p.Results[index].Status == StatusUnsent && credited.isClosed && !isReported[credited] {
			isReported[credited] = true
			err = errors.Join(err, fmt.Errorf("%s: account %s/%s is closed, so the ledger would reject it (AC04)", p.file.formatLabel(p.Results[index].Number), credited.member, credited.account))
		}
	}
	return err
}

// HasUnsentPayments reports whether Send would submit a new attempt.
func (p *Plan) HasUnsentPayments() bool {
	return slices.ContainsFunc(p.Results, func(result Result) bool { return result.Status == StatusUnsent })
}

// findUncoveredAccounts returns the names of the accounts whose balances do not cover all payments of p.chunks.
func (p *Plan) findUncoveredAccounts() map[string]bool {
	uncovered := map[string]bool{}
	for _, current := range p.chunks {
		for _, index := range current.indexes {
			if use := p.debitAccounts[p.Results[index].DebitAccount]; use != nil {
				amount, _ := iso20022.ParseDecimal(p.Results[index].Amount) // setMoney formatted it.
				uncovered[use.account] = use.balance.Sub(&use.balance, amount).Sign() < 0
			}
		}
	}
	return uncovered
}

func (u *accountUse) loadAccount(ctx context.Context, node Node) error {
	account, err := node.GetAccount(ctx, u.member, u.account)
	if client.HasCode(err, client.CodeNotFound) {
		return nil
	}
	u.actualCurrency = account.Currency
	u.isClosed = account.Incoming == client.IncomingClosed
	final, hasFinal := iso20022.ParseDecimal(account.Balance)
	tentative, hasTentative := iso20022.ParseDecimal(account.TentativeBalance)
	if hasFinal && hasTentative {
		u.balance.Set(slices.MinFunc([]*big.Rat{final, tentative}, (*big.Rat).Cmp))
	}
	return err
}
