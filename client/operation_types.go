package client

import "time"

// Limits of the API.
const (
	MaxBulkTransferCount = 20_000
	MaxMemoSizeBytes     = 2048
)

// TransferRequest asks the member's node to pay from one of the member's accounts.
type TransferRequest struct {
	ID            string          `json:"id" proto:"1" format:"uuid" doc:"Chosen by the debtor, for example the UETR. A repeat with the same ID never pays twice."`
	DebitAccount  string          `json:"debit_account" proto:"2"`
	Creditor      string          `json:"creditor" proto:"3" doc:"The name of the member that is paid."`
	CreditAccount string          `json:"credit_account" proto:"4"`
	Amount        string          `json:"amount" proto:"5" example:"1234.50" doc:"A positive decimal, exact to the currency's exponent."`
	Currency      string          `json:"currency" proto:"6" example:"USD"`
	Memo          string          `json:"memo,omitzero" proto:"7" doc:"Up to 2,048 bytes of UTF-8 that only the debtor and the creditor can read."`
	Payment       *PaymentDetails `json:"payment,omitzero" proto:"8" doc:"Party data, sent as the encrypted memo. It excludes memo."`
	ExpiresAt     time.Time       `json:"expires_at,omitzero" proto:"9" doc:"The last ledger time at which it can execute. Default: ledger time plus the default lifetime."`
	SettleBy      time.Time       `json:"settle_by,omitzero" proto:"10" doc:"The last ledger time at which the creditor can be credited, also if the transfer is reserved. It is public, and limits expires_at."`
	RetryOf       *uint64         `json:"retry_of,omitzero" proto:"11" nullable:"false" doc:"Only for repeating a retry that release 0.3.0 or earlier accepted. A new retry has the retry_id as its id."`
	Label         string          `json:"label,omitzero" proto:"12" doc:"Up to 64 bytes of UTF-8 that every member can read."`

	DuplicateCheck *DuplicateCheck `json:"duplicate_check,omitzero" proto:"13" doc:"Refuses the transfer if it equals a recent payment of another origin."`
}

// BulkRequest holds up to MaxBulkTransferCount transfers, which execute in their order.
type BulkRequest struct {
	Transfers []TransferRequest `json:"transfers" proto:"1" maxItems:"20000" nullable:"false"`
}

// OpenAccountRequest opens an empty account of the node's member.
type OpenAccountRequest struct {
	ID        string    `json:"id" format:"uuid"`
	Account   string    `json:"account"`
	Currency  string    `json:"currency"`
	ExpiresAt time.Time `json:"expires_at,omitzero"`
}

// IssueRequest creates money. The node's member must be an issuer of the currency.
type IssueRequest struct {
	ID            string    `json:"id" format:"uuid"`
	Creditor      string    `json:"creditor"`
	CreditAccount string    `json:"credit_account"`
	Amount        string    `json:"amount"`
	Currency      string    `json:"currency"`
	Memo          string    `json:"memo,omitzero"`
	ExpiresAt     time.Time `json:"expires_at,omitzero"`
}

// RedeemRequest destroys money in an account of the node's member, which must be an issuer.
type RedeemRequest struct {
	ID            string    `json:"id" format:"uuid"`
	DebitAccount  string    `json:"debit_account"`
	RemovedMember string    `json:"removed_member,omitzero" doc:"Redeems from this removed member's account instead. The operation then shows it as creditor and credit_account."`
	Amount        string    `json:"amount"`
	Currency      string    `json:"currency"`
	Memo          string    `json:"memo,omitzero"`
	ExpiresAt     time.Time `json:"expires_at,omitzero"`
}

// CounterLeg is the second leg of an exchange, in which the creditor pays the debtor.
type CounterLeg struct {
	DebitAccount  string `json:"debit_account" proto:"1" doc:"An account of the creditor."`
	CreditAccount string `json:"credit_account" proto:"2" doc:"An account of the debtor."`
	Amount        string `json:"amount" proto:"3"`
	Currency      string `json:"currency" proto:"4"`
	Key           string `json:"key,omitzero" proto:"5" doc:"The creditor's payment key, in hexadecimal."`
	Signature     string `json:"signature,omitzero" proto:"6" doc:"The creditor's signature over both legs, in hexadecimal."`
}

// ExchangeRequest is a transfer that applies together with its counter leg, or not at all. The
// creditor's signature covers ExpiresAt, which is therefore required.
type ExchangeRequest struct {
	TransferRequest
	CounterLeg CounterLeg `json:"counter_leg"`
}

// ExchangeOffer is an exchange that Debtor proposes to its creditor for signing.
type ExchangeOffer struct {
	Debtor string `json:"debtor"`
	ExchangeRequest
}

// SignedBatch is one or more operations of one member under one signature. Store it before sending
// it: resending the same bytes is always safe.
type SignedBatch struct {
	Encoded []byte `json:"batch" doc:"The binary encoding of the signed batch, in base64."`
}

// Status is the stage of an operation.
type Status string

// The statuses.
const (
	// StatusPending is on the node's disk, and the node resends it.
	StatusPending Status = "pending"
	// StatusTentative is in the unfinalized order. Its position and outcome can change.
	StatusTentative Status = "tentative"
	// StatusReserved is debited at its position, and awaits the creditor's decision or the timeout.
	StatusReserved Status = "reserved"
	// StatusFinal is applied at its position, forever.
	StatusFinal Status = "final"
	// StatusRejected is at its position, forever, and moved no money.
	StatusRejected Status = "rejected"
	// StatusExpired means that the ID is unpaid forever.
	StatusExpired Status = "expired"
)

// IsTerminal reports whether the status of the ID can no longer change. A retry has another ID: see Operation.RetryID.
func (s Status) IsTerminal() bool {
	return s == StatusFinal || s == StatusRejected || s == StatusExpired
}

// Operation is a transfer or another ledger command, with its state.
type Operation struct {
	Type             string          `json:"type" proto:"1" enum:"transfer,open_account,issue,redeem,exchange,governance,expiry_marker,account_policy,acceptance,refusal,timeout,return,recall,recall_refusal,token_revocation,cancellation,note,fence"`
	ID               string          `json:"id" proto:"2" format:"uuid"`
	Debtor           string          `json:"debtor" proto:"3" doc:"The member that signed the operation."`
	DebitAccount     string          `json:"debit_account,omitzero" proto:"4"`
	Creditor         string          `json:"creditor,omitzero" proto:"5"`
	CreditAccount    string          `json:"credit_account,omitzero" proto:"6"`
	Amount           string          `json:"amount,omitzero" proto:"7"`
	Currency         string          `json:"currency,omitzero" proto:"8"`
	CounterLeg       *CounterLeg     `json:"counter_leg,omitzero" proto:"9"`
	Memo             string          `json:"memo,omitzero" proto:"10" doc:"Only where this node's member can decrypt it."`
	Payment          *PaymentDetails `json:"payment,omitzero" proto:"11" doc:"The party data in the memo, as the debtor stated them."`
	IsMemoUnreadable bool            `json:"is_memo_unreadable,omitzero" proto:"12" doc:"There is a memo for this node's member, or for the member of an event stream, but the node cannot decrypt it. The payment is unaffected."`
	MemoDigest       string          `json:"memo_digest,omitzero" proto:"13" doc:"Replaces memo in a look-up of the member's own operation by a token without read_memos. It is keyed, and lets a payment file be compared with its earlier run."`
	ExpiresAt        time.Time       `json:"expires_at" proto:"14"`
	Status           Status          `json:"status" proto:"15" enum:"pending,tentative,reserved,final,rejected,expired"`
	Position         *uint64         `json:"position,omitzero" proto:"16" nullable:"false" doc:"The index in the ledger. It can change while tentative."`
	Time             time.Time       `json:"time,omitzero" proto:"17" doc:"The ledger time of execution."`
	IsTimeDisputed   bool            `json:"is_time_disputed,omitzero" proto:"18" doc:"The time may be wrong: the entry is backfilled history of protocol version 1, and other members have not confirmed its time."`
	Reason           string          `json:"reason,omitzero" proto:"19" doc:"An ISO 20022 code, such as AM04: why the operation was rejected, or else the reason that it states."`
	ReasonDetail     string          `json:"reason_detail,omitzero" proto:"20"`
	RetryID          string          `json:"retry_id,omitzero" proto:"21" format:"uuid" doc:"The id under which to send a rejected or expired operation again. Every node states the same one, from protocol version 4 on."`
	MarkerPosition   *uint64         `json:"marker_position,omitzero" proto:"22" nullable:"false" doc:"The entry that records this attempt's expiry."`
	Details          `proto:"23"`
	DecisionDeadline time.Time `json:"decision_deadline,omitzero" proto:"24" doc:"The ledger time until which a reserved transfer is not released. A stall postpones it, up to settle_by."`
	ReturnedAmount   string    `json:"returned_amount,omitzero" proto:"25" doc:"The sum of the transfer's final returns."`
	// OmitsUnprovenFields marks a result from another member's node, in which an absent field may be unknown.
	OmitsUnprovenFields bool `json:"omits_unproven_fields,omitzero" proto:"26" doc:"Set only by the Go client, on a result from another member's node: returned_amount and other fields that no receipt proves are unknown."`

	Timeline     *Timeline `json:"timeline,omitzero" proto:"27" doc:"Only in a look-up, at the node that recently accepted the operation."`
	IsSuperseded bool      `json:"is_superseded,omitzero" proto:"28" doc:"Only in a creditor's listing or search, for an unpaid attempt from before protocol version 4: the debtor sent the ID again, and its look-up shows that attempt, which did not pay this member."`
}

// Result is the response for one item of a bulk request or batch. Exactly one field is not nil.
type Result struct {
	*Operation `proto:"1"`
	Error      *Problem `json:"error,omitzero" proto:"2"`
}

// Results holds one Result per item, in request order.
type Results struct {
	Results []Result `json:"results" proto:"1" nullable:"false"`
}

// IndexedResult is one line of the response of a route that ends in /concurrent. Either Transfer or Error is set.
type IndexedResult struct {
	Index    int        `json:"index" proto:"1" doc:"The index of the item in the request."`
	Transfer *Operation `json:"transfer,omitzero" proto:"2" doc:"The submitted transfer, acceptance or refusal."`
	Error    *Problem   `json:"error,omitzero" proto:"3"`
}
