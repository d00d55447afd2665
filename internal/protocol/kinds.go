package protocol

// OperationKind selects which fields of an Operation apply. The others are zero.
type OperationKind uint8

// The operation kinds. A new kind needs a row in kindDefinitions and a rule in package ledger.
const (
	// KindTransfer moves Amount from DebitAccount to the CreditAccount of Creditor.
	KindTransfer OperationKind = iota + 1
	// KindOpenAccount opens CreditAccount in Currency. Creditor equals Member.
	KindOpenAccount
	// KindIssue creates Amount in the CreditAccount of Creditor.
	KindIssue
	// KindRedeem destroys Amount from DebitAccount. If DebitAccount is empty, it destroys Amount from
	// the CreditAccount of Creditor, which must be a removed member.
	KindRedeem
	// KindExchange is a transfer that applies together with the CounterLeg in Payload, or not at all.
	KindExchange
	// KindGovernance carries an administrative action in Payload, under the administration key.
	KindGovernance
	// KindExpiryMarker only consumes its ID, which derives from that of an expired attempt of Member.
	KindExpiryMarker
	// KindAccountPolicy sets the AccountPolicy in Payload for CreditAccount. Creditor equals Member.
	KindAccountPolicy
	// KindAcceptance credits a reserved transfer to its creditor.
	KindAcceptance
	// KindRefusal credits a reserved transfer back to its debtor.
	KindRefusal
	// KindTimeout is a refusal that the ledger generates at a reservation's deadline. No member can submit one.
	KindTimeout
	// KindReturn pays Amount of a settled transfer back to its debtor.
	KindReturn
	// KindRecall requests the return of a settled transfer.
	KindRecall
	// KindRecallRefusal declines a recall.
	KindRecallRefusal
	// KindTokenRevocation only consumes its ID, by which the other nodes of Member recognize a revoked API token.
	KindTokenRevocation
	// KindCancellation consumes an unused ID with OutcomeCancelled. It may hold the attempt that it cancels.
	KindCancellation
	// KindNote only consumes its ID, and publishes its ExtensionLabel.
	KindNote
	// KindFence ends the authority of the credentials that its Payload names.
	KindFence

	// KindCount is one more than the highest kind.
	KindCount
)

// fieldSet is a set of an Operation's optional fields.
type fieldSet uint8

const (
	fieldCurrency fieldSet = 1 << iota
	fieldDebitAccount
	fieldCreditAccount
	fieldAmount
	fieldMemo

	accountFields = fieldCurrency | fieldDebitAccount | fieldCreditAccount
	valueFields   = fieldAmount | fieldMemo
)

// Effect is what an applied operation does with its Amount to one account.
type Effect uint8

// The effects.
const (
	EffectNone Effect = iota
	EffectDebit
	EffectCredit
)

// linkRole is the party to an Original that signs the linked operation.
type linkRole uint8

const (
	linkedByDebtor linkRole = iota + 1
	linkedByCreditor
)

// kindDefinition is everything about a kind that does not depend on the ledger's state.
type kindDefinition struct {
	name               string
	required, optional fieldSet
	// memberEffect applies to DebitAccount, which always belongs to Member, and creditorEffect to
	// CreditAccount, which always belongs to Creditor.
	memberEffect, creditorEffect Effect
	hasPayload, needsVersion2    bool
	role                         linkRole // Nonzero if Payload is a Link.
}

var kindDefinitions = [KindCount]kindDefinition{
	KindTransfer:     {name: "transfer", required: accountFields, optional: valueFields, memberEffect: EffectDebit, creditorEffect: EffectCredit},
	KindOpenAccount:  {name: "open_account", required: fieldCurrency | fieldCreditAccount},
	KindIssue:        {name: "issue", required: fieldCurrency | fieldCreditAccount, optional: valueFields, creditorEffect: EffectCredit},
	KindRedeem:       {name: "redeem", required: fieldCurrency, optional: accountFields | valueFields, memberEffect: EffectDebit, creditorEffect: EffectDebit},
	KindExchange:     {name: "exchange", required: accountFields, optional: valueFields, memberEffect: EffectDebit, creditorEffect: EffectCredit, hasPayload: true},
	KindGovernance:   {name: "governance", hasPayload: true},
	KindExpiryMarker: {name: "expiry_marker"},

	KindAccountPolicy:   {name: "account_policy", required: fieldCreditAccount, hasPayload: true, needsVersion2: true},
	KindAcceptance:      defineLinkedKind("acceptance", linkedByCreditor, EffectCredit, EffectNone),
	KindRefusal:         defineLinkedKind("refusal", linkedByCreditor, EffectNone, EffectCredit),
	KindTimeout:         defineLinkedKind("timeout", linkedByCreditor, EffectNone, EffectCredit),
	KindReturn:          defineLinkedKind("return", linkedByCreditor, EffectDebit, EffectCredit),
	KindRecall:          defineLinkedKind("recall", linkedByDebtor, EffectNone, EffectNone),
	KindRecallRefusal:   defineLinkedKind("recall_refusal", linkedByCreditor, EffectNone, EffectNone),
	KindTokenRevocation: {name: "token_revocation", needsVersion2: true},

	KindCancellation: {name: "cancellation", needsVersion2: true},
	KindNote:         {name: "note", needsVersion2: true},
	KindFence:        {name: "fence", hasPayload: true, needsVersion2: true},
}

func defineLinkedKind(name string, role linkRole, memberEffect, creditorEffect Effect) kindDefinition {
	return kindDefinition{name, accountFields, valueFields, memberEffect, creditorEffect, true, true, role}
}

func (k OperationKind) String() string { return kindDefinitions[k].name }

// ListPaymentKeyKinds returns the kinds of operation that a node can sign only while its member has a payment key.
func ListPaymentKeyKinds() []OperationKind {
	return []OperationKind{
		KindTransfer, KindOpenAccount, KindIssue, KindRedeem, KindExchange, KindAccountPolicy, KindAcceptance, KindRefusal,
		KindReturn, KindRecall, KindRecallRefusal, KindCancellation, KindNote,
	}
}

// HasAmount reports whether the kind uses Amount.
func (k OperationKind) HasAmount() bool { return kindDefinitions[k].optional&fieldAmount != 0 }

// IsLinked reports whether the kind refers to an earlier entry, which Operation.DecodeLink returns.
func (k OperationKind) IsLinked() bool { return kindDefinitions[k].role != 0 }

// IsDecision reports whether the kind ends a reservation.
func (k OperationKind) IsDecision() bool {
	return k == KindAcceptance || k == KindRefusal || k == KindTimeout
}

// IsSignableByNode reports whether, from protocol version 2 on, a node's identity key has authority for the kind.
func (k OperationKind) IsSignableByNode() bool {
	return k == KindExpiryMarker || k == KindTokenRevocation
}

// IsValidAfterExpiry reports whether protocol version 4 executes a late operation of the kind instead of recording its
// expiry. These kinds only prevent payments, and an expiry would consume an ID that has no substitute.
func (k OperationKind) IsValidAfterExpiry() bool {
	return k == KindCancellation || k == KindFence || k == KindTokenRevocation
}

// GetEffects returns the effects on DebitAccount and on CreditAccount, where the operation sets them.
func (k OperationKind) GetEffects() (memberEffect, creditorEffect Effect) {
	return kindDefinitions[k].memberEffect, kindDefinitions[k].creditorEffect
}

func selectField(field fieldSet, isSet bool) fieldSet {
	if isSet {
		return field
	}
	return 0
}

// IsWellFormed reports whether o sets the fields that its kind requires, and none that its kind does
// not use. An unused Creditor may be zero or Member. It does not decode the payload.
func (o *Operation) IsWellFormed() bool {
	definition := &kindDefinitions[o.Kind]
	hasDebit, hasCredit := len(o.DebitAccount) > 0, len(o.CreditAccount) > 0
	fields := selectField(fieldCurrency, o.Currency != CurrencyCode{}) | selectField(fieldDebitAccount, hasDebit) |
		selectField(fieldCreditAccount, hasCredit) | selectField(fieldAmount, o.Amount > 0) | selectField(fieldMemo, len(o.Memo) > 0)
	switch {
	case definition.required&^fields != 0 || fields&^(definition.required|definition.optional) != 0:
		return false
	case !hasCredit && o.Creditor != 0 && o.Creditor != o.Member:
		return false
	case o.Kind == KindOpenAccount || o.Kind == KindAccountPolicy:
		return o.Creditor == o.Member
	case o.Kind == KindRedeem:
		return hasDebit != hasCredit
	case o.Kind == KindExchange:
		return o.Creditor != o.Member
	case o.Kind.IsDecision(): // It has the memo of its transfer.
		return len(o.Memo) == 0
	}
	return true
}
