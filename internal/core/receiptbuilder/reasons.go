package receiptbuilder

import "github.com/lindqvist-cooperative/ledger/internal/protocol"

// format1Reasons holds the fields reason and reason_detail of receipt format 1. Verification rebuilds
// them, so a changed row invalidates issued receipts and the exports that contain one. Only add rows.
// The API has its own table, protocol.Outcome.GetReason, which may change.
var format1Reasons = map[protocol.Outcome]struct{ code, detail string }{
	protocol.OutcomeInsufficientFunds:        {"AM04", "the debit account has insufficient funds"},
	protocol.OutcomeUnknownDebitAccount:      {"AC02", "the debit account does not exist"},
	protocol.OutcomeUnknownCreditAccount:     {"AC03", "the credit account does not exist"},
	protocol.OutcomeCurrencyMismatch:         {"AM03", "the currency is not on the ledger or differs from an account's currency"},
	protocol.OutcomeZeroAmount:               {"AM01", "the amount is zero"},
	protocol.OutcomeAmountOverflow:           {"AM02", "the resulting balance or supply would exceed 2^64 - 1 minor units"},
	protocol.OutcomeInactiveCreditor:         {"CNOR", "the creditor is not an active member"},
	protocol.OutcomeAccountExists:            {"DUPL", "the account already exists"},
	protocol.OutcomeNotIssuer:                {"AG01", "the member is not an issuer of the currency"},
	protocol.OutcomeIssueLimitExceeded:       {"AM14", "the issuer's outstanding amount would leave the range from zero to its cap"},
	protocol.OutcomeCounterpartyUnauthorized: {"DS0H", "the counter leg is not signed with the creditor's payment key"},
	protocol.OutcomeInvalidOperation:         {"FF01", "the operation's content is not valid"},
	protocol.OutcomeMemoryQuotaExceeded:      {"NARR", "the member has used its quota of accounts or of reserved transfers"},
	protocol.OutcomeAccountClosed:            {"AC04", "the credit account is closed"},
	protocol.OutcomeReservationLimitExceeded: {"AB08", "too many of the debtor's transfers await a decision of the creditor"},
	protocol.OutcomeNotReserved:              {"NOOR", "the original transfer is not reserved: it is already decided, or needed no acceptance"},
	protocol.OutcomeOriginalNotProven:        {"NOOR", "the proof does not show that the original was applied"},
	protocol.OutcomeReturnExceedsOriginal:    {"AM09", "the returns together would exceed the original amount"},
	protocol.OutcomeOriginalTooOld:           {"TM01", "the original precedes the returned totals that the ledger retains"},
	protocol.OutcomeExpiredEntry:             {"AB03", "the expiry passed before the operation executed"},
	protocol.OutcomeCancelled:                {"DS02", "the member cancelled the operation"},
	protocol.OutcomeDuplicatePayment:         {"AM05", "an equal payment executed first"},
	protocol.OutcomeOutdatedFingerprint:      {"FF01", "the check for equal payments used a replaced memo key or an old checkpoint, or cannot exclude an equal row of protocol version 3"},
	protocol.OutcomeSettleByPassed:           {"TM01", "the transfer's settle_by has passed"},
	protocol.OutcomeInactiveDebtor:           {"DNOR", "the debtor was suspended or removed after the reservation, which can only be refused or time out"},
	protocol.OutcomeFenced:                   {"DS02", "a revoked API token requested the operation or its counter leg, or can have requested it in protocol version 3"},
	protocol.OutcomeCutOff:                   {"DS02", "the operation or its counter leg may have been signed before a suspension or the loss of a payment key"},
}
