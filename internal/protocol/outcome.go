package protocol

import (
	"crypto/sha256"
	"encoding/binary"
)

// Outcome is the result of executing one occurrence of an operation. The values below
// OutcomeDuplicate are part of the Merkle log and never change.
type Outcome uint8

// Outcomes that take a position and consume the operation's ID.
const (
	OutcomeApplied Outcome = iota + 1
	OutcomeInsufficientFunds
	OutcomeUnknownDebitAccount
	OutcomeUnknownCreditAccount
	OutcomeCurrencyMismatch
	OutcomeZeroAmount
	OutcomeAmountOverflow
	OutcomeInactiveCreditor
	OutcomeAccountExists
	OutcomeNotIssuer
	OutcomeIssueLimitExceeded
	OutcomeCounterpartyUnauthorized
	OutcomeInvalidOperation
	// OutcomeReserved debits a transfer. A later acceptance, refusal or timeout credits it.
	OutcomeReserved
	OutcomeAccountClosed
	OutcomeReservationLimitExceeded
	OutcomeNotReserved
	OutcomeOriginalNotProven
	OutcomeReturnExceedsOriginal
	OutcomeOriginalTooOld
	OutcomeMemoryQuotaExceeded
	// OutcomeExpiredEntry records that the operation executed after its expiry. It is the first outcome of protocol version 4.
	OutcomeExpiredEntry
	// OutcomeCancelled is that of a KindCancellation.
	OutcomeCancelled
	// OutcomeDuplicatePayment means that another origin wrote the operation's Fingerprint after its CheckedSlot.
	OutcomeDuplicatePayment
	// OutcomeOutdatedFingerprint means that the Fingerprint has an outdated KeyGeneration or CheckedSlot.
	OutcomeOutdatedFingerprint
	OutcomeSettleByPassed
	OutcomeInactiveDebtor
	// OutcomeFenced means that a KindFence has ended a Credential of the operation.
	OutcomeFenced
	// OutcomeCutOff means that the batch or the counter leg may precede a cutoff of its member. See governance.MemberTimes.
	OutcomeCutOff
)

// Outcomes that take no position and consume nothing.
const (
	OutcomeDuplicate Outcome = iota + 128
	OutcomeExpired
	OutcomeLifetimeExceeded
	OutcomeUnauthorized
	OutcomeUnknownReference
	OutcomeUnsupportedVersion
	OutcomeEntryQuotaExceeded
	// OutcomeDeferred means that an earlier batch of the same Sequence has not executed yet.
	OutcomeDeferred
)

// HasPosition reports whether the occurrence became a ledger entry.
func (o Outcome) HasPosition() bool { return o < OutcomeDuplicate }

// IsRejection reports whether an entry with this outcome has no effect besides consuming its ID.
func (o Outcome) IsRejection() bool {
	return o.HasPosition() && o != OutcomeApplied && o != OutcomeReserved
}

var rejectionReasons = map[Outcome][2]string{
	OutcomeInsufficientFunds:        {"AM04", "the debit account has insufficient funds"},
	OutcomeUnknownDebitAccount:      {"AC02", "the debit account does not exist"},
	OutcomeUnknownCreditAccount:     {"AC03", "the credit account does not exist"},
	OutcomeCurrencyMismatch:         {"AM03", "the currency is not on the ledger or differs from an account's currency"},
	OutcomeZeroAmount:               {"AM01", "the amount is zero"},
	OutcomeAmountOverflow:           {"AM02", "the resulting balance or supply would exceed 2^64 - 1 minor units"},
	OutcomeInactiveCreditor:         {"CNOR", "the creditor is not an active member"},
	OutcomeAccountExists:            {"NARR", "the account already exists"},
	OutcomeNotIssuer:                {"AG01", "the member is not an issuer of the currency"},
	OutcomeIssueLimitExceeded:       {"AM14", "the issuer's outstanding amount would leave the range from zero to its cap"},
	OutcomeCounterpartyUnauthorized: {"DS0H", "the counter leg is not signed with the creditor's payment key"},
	OutcomeInvalidOperation:         {"FF01", "the operation's content is not valid"},
	OutcomeMemoryQuotaExceeded:      {"NARR", "the member has used its quota of accounts or of reserved transfers"},
	OutcomeAccountClosed:            {"AC04", "the credit account is closed"},
	OutcomeReservationLimitExceeded: {"AB08", "too many of the debtor's transfers await a decision of the creditor"},
	OutcomeNotReserved:              {"NOOR", "the original transfer is not reserved: it is already decided, or needed no acceptance"},
	OutcomeOriginalNotProven:        {"NOOR", "the proof does not show that the original was applied"},
	OutcomeReturnExceedsOriginal:    {"AM09", "the returns together would exceed the original amount"},
	OutcomeOriginalTooOld:           {"TM01", "the original precedes the returned totals that the ledger retains"},
	OutcomeExpiredEntry:             {"AB03", "the expiry passed before the operation executed"},
	OutcomeCancelled:                {"DS02", "the member cancelled the operation"},
	OutcomeDuplicatePayment:         {"AM05", "an equal payment executed first"},
	OutcomeOutdatedFingerprint:      {"FF01", "the check for equal payments used a replaced memo key or an old checkpoint, or cannot exclude an equal row of protocol version 3"},
	OutcomeSettleByPassed:           {"TM01", "the transfer's settle_by has passed"},
	OutcomeInactiveDebtor:           {"DNOR", "the debtor was suspended or removed after the reservation, which can only be refused or time out"},
	OutcomeFenced:                   {"DS02", "a revoked API token requested the operation or its counter leg, or can have requested it in protocol version 3"},
	OutcomeCutOff:                   {"DS02", "the operation or its counter leg may have been signed before a suspension or the loss of a payment key"},
}

// GetReason returns the ISO 20022 code and description of a rejection as the API shows them, or empty
// strings. Receipts have their own, frozen table in package receiptbuilder.
func (o Outcome) GetReason() (code, detail string) {
	reason := rejectionReasons[o]
	return reason[0], reason[1]
}

// HashEntry returns the RFC 6962 leaf hash of a ledger entry. leafSlot is the result of LogFormat.GetLeafSlot.
func HashEntry(position uint64, operationHash Hash, outcome Outcome, leafSlot Slot) Hash {
	var buffer [1 + 8 + len(Hash{}) + 1 + 8]byte
	leaf := append(operationHash.AppendTo(binary.BigEndian.AppendUint64(buffer[:1], position)), byte(outcome))
	if leafSlot != 0 {
		leaf = binary.BigEndian.AppendUint64(leaf, uint64(leafSlot))
	}
	return sha256.Sum256(leaf)
}

// LogFormat says which leaves of a ledger's log include the slot of their entry.
type LogFormat struct {
	UntimedEntryCount uint64 // The entries that protocol version 1 executed.
}

// GetLeafSlot returns slot if the leaf at position includes it, and otherwise 0, which no entry has.
func (f LogFormat) GetLeafSlot(position uint64, slot Slot) Slot {
	if position < f.UntimedEntryCount {
		return 0
	}
	return slot
}
