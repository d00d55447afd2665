package ledger

import (
	"bytes"
	"maps"
	"math"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/memo"
)

// kindRules holds the execution of each kind that a member can submit. A rule receives a well-formed operation.
var kindRules = [protocol.KindCount]func(*execution, *protocol.Operation) protocol.Outcome{
	protocol.KindTransfer:     (*execution).applyTransfer,
	protocol.KindOpenAccount:  (*execution).openAccount,
	protocol.KindIssue:        (*execution).applyIssuance,
	protocol.KindRedeem:       (*execution).applyRedemption,
	protocol.KindExchange:     (*execution).applyExchange,
	protocol.KindGovernance:   (*execution).applyGovernance,
	protocol.KindExpiryMarker: (*execution).applyMarker,

	protocol.KindAccountPolicy: (*execution).setPolicy,
	protocol.KindAcceptance:    (*execution).applyDecision,
	protocol.KindRefusal:       (*execution).applyDecision,
	protocol.KindReturn:        (*execution).applyReturn,
	protocol.KindRecall:        (*execution).applyNotice,
	protocol.KindRecallRefusal: (*execution).applyNotice,

	protocol.KindTokenRevocation: (*execution).applyMarker,
	protocol.KindFence:           (*execution).applyFence,
	protocol.KindNote:            (*execution).applyMarker,
	protocol.KindCancellation:    (*execution).applyCancellation,
}

// applyOperation runs an authorized first occurrence. A rejection changes no account.
func (e *execution) applyOperation(operation *protocol.Operation) protocol.Outcome {
	if e.isLate(operation) && !operation.Kind.IsValidAfterExpiry() {
		return protocol.OutcomeExpiredEntry
	}
	if outcome := e.checkRevocations(operation); outcome != protocol.OutcomeApplied {
		return outcome
	}
	if outcome := e.checkSettleBy(operation); outcome != protocol.OutcomeApplied {
		return outcome
	}
	kind := operation.Kind
	// A decision never fails for its counterparty, and a redemption may name a removed member.
	needsActiveCreditor := kind.HasAmount() && kind != protocol.KindRedeem && !kind.IsDecision()
	switch {
	case kindRules[kind] == nil || !operation.IsWellFormed():
		return protocol.OutcomeInvalidOperation
	case e.layer.Configuration.IsVersion3() && operation.CountUnusedExtensionBytes() > protocol.MaxUnusedExtensionBytes:
		return protocol.OutcomeInvalidOperation
	case kind.HasAmount() && operation.Amount == 0:
		return protocol.OutcomeZeroAmount
	case needsActiveCreditor && !e.layer.Configuration.IsActive(operation.Creditor):
		return protocol.OutcomeInactiveCreditor
	case e.layer.Configuration.IsVersion2() && memo.NamesUnlistedKey(e.layer.Configuration, operation):
		return protocol.OutcomeInvalidOperation
	}
	return kindRules[kind](e, operation)
}

func (e *execution) applyMarker(*protocol.Operation) protocol.Outcome {
	return protocol.OutcomeApplied
}

func (e *execution) applyCancellation(*protocol.Operation) protocol.Outcome {
	return protocol.OutcomeCancelled
}

// applyPostings applies all postings of operation, or none. They name distinct accounts, except in
// a transfer from an account to itself. A transfer that needs acceptance gets only its debit.
func (e *execution) applyPostings(operation *protocol.Operation) protocol.Outcome {
	var buffer [maxPostingCount]Posting
	var accounts [maxPostingCount]loadedAccount
	postings := AppendPostings(buffer[:0], operation)
	var policy protocol.AccountPolicy // Of the last credited account.
	for index := range postings {
		posting, account := &postings[index], &accounts[index]
		switch exists := e.branch.loadAccount(account, posting.Member, posting.Account); {
		case !exists && posting.IsDebit:
			return protocol.OutcomeUnknownDebitAccount
		case !exists:
			return protocol.OutcomeUnknownCreditAccount
		case account.Currency != posting.Currency:
			return protocol.OutcomeCurrencyMismatch
		case posting.IsDebit || operation.Kind.IsDecision():
			continue
		}
		policy = e.layer.Records.GetPolicy(posting.Member, posting.Account)
		if policy.Incoming == protocol.IncomingClosed {
			return protocol.OutcomeAccountClosed
		}
	}
	isSameAccount := operation.Member == operation.Creditor && bytes.Equal(operation.DebitAccount, operation.CreditAccount)
	for index := range postings {
		switch posting, account := &postings[index], &accounts[index]; {
		case posting.IsDebit && account.Balance < posting.Amount:
			return protocol.OutcomeInsufficientFunds
		case isSameAccount:
			return protocol.OutcomeApplied
		case posting.IsDebit:
			account.Balance -= posting.Amount
		case account.Balance > math.MaxUint64-posting.Amount:
			return protocol.OutcomeAmountOverflow
		default:
			account.Balance += posting.Amount
		}
	}
	if operation.Kind == protocol.KindTransfer && policy.Incoming == protocol.IncomingRequireAcceptance {
		return e.reserveTransfer(operation, &accounts[0], policy)
	}
	for index := range postings {
		e.branch.storeAccount(&accounts[index])
	}
	return protocol.OutcomeApplied
}

func (e *execution) openAccount(operation *protocol.Operation) protocol.Outcome {
	if e.layer.Configuration.FindCurrency(operation.Currency) == nil {
		return protocol.OutcomeCurrencyMismatch
	}
	var account loadedAccount
	if e.branch.loadAccount(&account, operation.Member, operation.CreditAccount) {
		return protocol.OutcomeAccountExists
	}
	isCharged := !e.layer.Configuration.IsVersion2() || e.chargeMemory(e.layer.getAccountPool(), operation.Member, accountOverheadBytes+len(account.Name))
	if !isCharged {
		return protocol.OutcomeMemoryQuotaExceeded
	}
	account.Account = Account{Currency: operation.Currency}
	e.branch.storeAccount(&account)
	return protocol.OutcomeApplied
}

// applyExchange relies on block validity for the counter leg's signature. The legs differ in
// currency and the members differ, so an exchange that passes the currency checks has four
// distinct accounts.
func (e *execution) applyExchange(operation *protocol.Operation) protocol.Outcome {
	switch leg, err := protocol.DecodeCounterLeg(operation.Payload); {
	case err != nil || leg.Currency == operation.Currency:
		return protocol.OutcomeInvalidOperation
	case e.layer.Configuration.IsVersion2() && len(operation.Memo) > 0 && !operation.HasAgreedMemo():
		return protocol.OutcomeInvalidOperation
	case leg.Amount == 0:
		return protocol.OutcomeZeroAmount
	case !HasAuthority(e.layer.Configuration, operation.Creditor, leg.Key, operation.Kind):
		return protocol.OutcomeCounterpartyUnauthorized
	}
	if outcome := e.checkCounterLegRevocations(operation); outcome != protocol.OutcomeApplied {
		return outcome
	}
	return e.applyPostings(operation)
}

// findIssuer returns the issuer that signed operation, or the outcome that rejects it.
func (e *execution) findIssuer(operation *protocol.Operation) (*protocol.Issuer, protocol.Outcome) {
	currency := e.layer.Configuration.FindCurrency(operation.Currency)
	if currency == nil {
		return nil, protocol.OutcomeCurrencyMismatch
	}
	name := e.layer.Configuration.Members[operation.Member].Name
	index := slices.IndexFunc(currency.Issuers, func(issuer protocol.Issuer) bool { return issuer.Member == name })
	if index < 0 {
		return nil, protocol.OutcomeNotIssuer
	}
	return &currency.Issuers[index], protocol.OutcomeApplied
}

func (e *execution) applyIssuance(operation *protocol.Operation) protocol.Outcome {
	issuer, outcome := e.findIssuer(operation)
	key, amount := IssuerKey{operation.Currency, operation.Member}, operation.Amount
	supply, outstanding := e.layer.Supply[key.Currency], e.layer.Outstanding[key]
	switch {
	case issuer == nil:
		return outcome
	case amount > issuer.CapMinorUnits || outstanding > issuer.CapMinorUnits-amount:
		return protocol.OutcomeIssueLimitExceeded
	case supply > math.MaxUint64-amount:
		return protocol.OutcomeAmountOverflow
	}
	if outcome = e.applyPostings(operation); outcome == protocol.OutcomeApplied {
		e.setAmounts(key, supply+amount, outstanding+amount)
	}
	return outcome
}

func (e *execution) applyRedemption(operation *protocol.Operation) protocol.Outcome {
	issuer, outcome := e.findIssuer(operation)
	key, amount := IssuerKey{operation.Currency, operation.Member}, operation.Amount
	supply, outstanding := e.layer.Supply[key.Currency], e.layer.Outstanding[key]
	members, isOwnAccount := e.layer.Configuration.Members, len(operation.DebitAccount) > 0
	var formerAmount uint64 // The part that exceeds the issuer's outstanding amount and the founding amount.
	if isOwnAccount && amount > outstanding {
		formerAmount = amount - outstanding - min(amount-outstanding, e.getRedeemableFoundingAmount(key.Currency))
	}
	formerAmounts, isCovered := e.splitAmongFormerIssuers(key.Currency, formerAmount)
	// A removed member cannot move its balance, which may stem from genesis or from another issuer.
	// Its redemption is therefore not limited by this issuer's outstanding amount.
	switch {
	case issuer == nil:
		return outcome
	case !isCovered:
		return protocol.OutcomeIssueLimitExceeded
	case !isOwnAccount && (int(operation.Creditor) >= len(members) || members[operation.Creditor].State != protocol.MemberRemoved):
		return protocol.OutcomeInvalidOperation
	}
	if outcome = e.applyPostings(operation); outcome == protocol.OutcomeApplied {
		e.setAmounts(key, supply-amount, outstanding-min(amount, outstanding))
		for formerKey, part := range formerAmounts {
			e.layer.Outstanding[formerKey] -= part
		}
	}
	return outcome
}

// getRedeemableFoundingAmount returns the supply that no issuer has outstanding. In protocol version 1, no
// issuer can redeem it.
func (e *execution) getRedeemableFoundingAmount(currency protocol.CurrencyCode) uint64 {
	if !e.layer.Configuration.IsVersion2() {
		return 0
	}
	amount := e.layer.Supply[currency]
	for key, outstanding := range e.layer.Outstanding {
		if key.Currency == currency {
			amount -= min(amount, outstanding)
		}
	}
	return amount
}

func (e *execution) setAmounts(key IssuerKey, supply, outstanding uint64) {
	if !e.ownsAmounts {
		e.layer.Supply, e.layer.Outstanding, e.ownsAmounts = copyAmounts(e.layer.Supply), copyAmounts(e.layer.Outstanding), true
	}
	e.layer.Supply[key.Currency], e.layer.Outstanding[key] = supply, outstanding
}

// copyAmounts differs from maps.Clone in that the copy of a nil map is writable.
func copyAmounts[K comparable](amounts map[K]uint64) map[K]uint64 {
	copied := make(map[K]uint64, len(amounts))
	maps.Copy(copied, amounts)
	return copied
}

func (e *execution) applyGovernance(operation *protocol.Operation) protocol.Outcome {
	if e.session == nil {
		e.session = governance.NewSession(e.layer.Governance, e.layer.Configuration, e.network, e.timeMs)
	}
	e.session.SetReferenceTime(e.referenceTimeMs)
	position := e.getNextPosition()
	if e.session.ApplyAction(operation.Member, position, operation.Payload) != nil {
		return protocol.OutcomeInvalidOperation
	}
	return protocol.OutcomeApplied
}
