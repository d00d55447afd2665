package paymentfile

import (
	"context"
	"fmt"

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
			p.addDefect(index, iso20022.NewError("CNOR", "creditor %s is %s", result.Creditor, inactiveStates[result.Creditor]))
		}
	}
}

// checkAccounts looks up the accounts of the payments to send, because the ledger's rejection of a
// wrong one would consume the payment's ID. Balances change, so they are left to the ledger.
func (p *Plan) checkAccounts(ctx context.Context) error {
	var uses []*accountUse
	isUsed := map[[3]string]bool{}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(lookupConcurrency)
	for index := range p.Results {
		result := &p.Results[index]
		for _, use := range []accountUse{
			{p.file.network.Member, result.DebitAccount, result.Currency, "AC02", index, ""},
			{result.Creditor, result.CreditAccount, result.Currency, "AC03", index, ""},
		} {
			if key := [3]string{use.member, use.account, use.currency}; result.Status == StatusUnsent && !isUsed[key] {
				isUsed[key], uses = true, append(uses, &use)
				group.Go(func() error { return use.loadCurrency(ctx, p.node) })
			}
		}
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("nothing was sent, because the lookup of the accounts failed: %w", err)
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

func (u *accountUse) loadCurrency(ctx context.Context, node *client.Client) error {
	account, err := node.GetAccount(ctx, u.member, u.account)
	if client.HasCode(err, client.CodeNotFound) {
		return nil
	}
	u.actualCurrency = account.Currency
	return err
}
