package client

import "time"

// Checkpoint identifies a final prefix of the ledger. Hashes are hexadecimal.
type Checkpoint struct {
	LedgerSize uint64    `json:"ledger_size" proto:"1"`
	LogRoot    string    `json:"log_root" proto:"2" doc:"The RFC 6962 root of the first ledger_size entries."`
	Time       time.Time `json:"time" proto:"3" doc:"The ledger time."`
	Block      string    `json:"block" proto:"4"`
	Slot       uint64    `json:"slot" proto:"5"`
	Height     uint64    `json:"height" proto:"6" doc:"The number of selected-chain blocks since genesis."`
	Epoch      uint32    `json:"epoch" proto:"7" doc:"The epoch in force after this checkpoint."`
	IsCurrent  bool      `json:"is_current" proto:"8" doc:"False while the node is syncing or stalled, or if the checkpoint is over 12 s old: other nodes may hold later checkpoints."`
}

// Entry is a final operation with the inputs of its Merkle leaf.
type Entry struct {
	Operation
	Outcome       uint8  `json:"outcome" doc:"The outcome byte of the Merkle leaf; 1 means applied."`
	OperationHash string `json:"operation_hash" doc:"The SHA-256 of the operation's encoding."`
	LeafSlot      uint64 `json:"leaf_slot,omitzero" doc:"The slot of time, if the Merkle leaf includes it: from protocol version 2 on."`
	Encoded       []byte `json:"encoded,omitzero" doc:"The operation's encoding in base64, in which a detachable memo is its descriptor. It needs include_encoding=true."`
}

// LedgerPage is a run of consecutive final entries.
type LedgerPage struct {
	Entries    []Entry    `json:"entries" nullable:"false"`
	Checkpoint Checkpoint `json:"checkpoint"`
}

// Account is the state of one account.
type Account struct {
	Member           string     `json:"member"`
	Account          string     `json:"account"`
	Currency         string     `json:"currency"`
	Balance          string     `json:"balance" doc:"The final balance at the checkpoint."`
	TentativeBalance string     `json:"tentative_balance" doc:"The balance after the unfinalized order. It can change."`
	ReservedAmount   string     `json:"reserved_amount,omitzero" doc:"The sum of the account's outgoing reserved transfers. The balance excludes it."`
	Incoming         string     `json:"incoming,omitzero" enum:"automatic,require_acceptance,closed"`
	TimeoutSeconds   int64      `json:"timeout_seconds,omitzero" doc:"How long an incoming transfer stays reserved."`
	Checkpoint       Checkpoint `json:"checkpoint"`
}

// The values of StatementEntry.Direction.
const (
	DirectionDebit  = "debit"
	DirectionCredit = "credit"
)

// StatementEntry is one debit or credit of an account.
type StatementEntry struct {
	Position            uint64    `json:"position" proto:"1"`
	Time                time.Time `json:"time" proto:"2"`
	Type                string    `json:"type" proto:"3"`
	Debtor              string    `json:"debtor" proto:"4" doc:"The member that signed the operation. With id, it identifies the operation."`
	ID                  string    `json:"id" proto:"5" format:"uuid"`
	Direction           string    `json:"direction" proto:"6" enum:"debit,credit"`
	Amount              string    `json:"amount" proto:"7"`
	Balance             string    `json:"balance" proto:"8" doc:"The balance after this entry."`
	Counterparty        string    `json:"counterparty,omitzero" proto:"9"`
	CounterpartyAccount string    `json:"counterparty_account,omitzero" proto:"10"`
	Memo                string    `json:"memo,omitzero" proto:"11"`
	IsMemoUnreadable    bool      `json:"is_memo_unreadable,omitzero" proto:"12"`
	OriginalDebtor      string    `json:"original_debtor,omitzero" proto:"13" doc:"With original_id, the transfer that the entry decides or returns."`
	OriginalID          string    `json:"original_id,omitzero" proto:"14" format:"uuid"`
	Reason              string    `json:"reason,omitzero" proto:"15" doc:"The ISO 20022 code of a refusal, a timeout or a return."`
	IsReservation       bool      `json:"is_reservation,omitzero" proto:"16" doc:"The transfer needed acceptance. A refusal or a timeout credits it back in a later entry."`
}

// Statement is one page of an account's history. OpeningBalance plus the page's credits minus its
// debits equals ClosingBalance, which is the next page's OpeningBalance.
type Statement struct {
	Member           string           `json:"member" proto:"1"`
	Account          string           `json:"account" proto:"2"`
	Currency         string           `json:"currency" proto:"3"`
	From             time.Time        `json:"from,omitzero" proto:"4"`
	To               time.Time        `json:"to,omitzero" proto:"5"`
	IsPeriodClosed   bool             `json:"is_period_closed" proto:"6" doc:"The checkpoint has reached the time to, so no entry can be added to the period."`
	HasDisputedTimes bool             `json:"has_disputed_times,omitzero" proto:"7" doc:"The period overlaps backfilled history on whose times the holders disagreed, so an entry may belong to another period."`
	OpeningBalance   string           `json:"opening_balance" proto:"8"`
	ClosingBalance   string           `json:"closing_balance" proto:"9"`
	Entries          []StatementEntry `json:"entries" proto:"10" nullable:"false"`
	NextCursor       string           `json:"next_cursor,omitzero" proto:"11" doc:"Absent on the last page."`
	Checkpoint       Checkpoint       `json:"checkpoint" proto:"12"`
}

// ConsistencyProof is the RFC 6962 proof that the log of NewSize entries extends that of OldSize.
type ConsistencyProof struct {
	OldSize    uint64     `json:"old_size"`
	NewSize    uint64     `json:"new_size"`
	Hashes     []string   `json:"hashes" nullable:"false"`
	Checkpoint Checkpoint `json:"checkpoint"`
}

// EventType says what an event means for the member.
type EventType string

// The event types.
const (
	EventCredit EventType = "credit"
	EventDebit  EventType = "debit"
	// EventDebitAndCredit is an exchange, or a transfer between two of the member's accounts.
	EventDebitAndCredit EventType = "debit_and_credit"
	// EventApplied is a final operation that moves none of the member's money.
	EventApplied EventType = "applied"
	// EventReservation is an incoming transfer that awaits the member's decision.
	EventReservation EventType = "reservation"
	EventRejection   EventType = "rejection"
	EventExpiry      EventType = "expiry"
	// EventStart is the first event of a stream from CursorLatest. It has a Cursor to store, and no operation.
	EventStart EventType = "start"
	// EventTentative and EventReversal are opt-in. A reversal withdraws an earlier tentative event.
	EventTentative EventType = "tentative"
	EventReversal  EventType = "reversal"
)

// Event is the data of one server-sent event.
type Event struct {
	Event     EventType `json:"event" proto:"1" enum:"credit,debit,debit_and_credit,applied,reservation,rejection,expiry,tentative,reversal"`
	Cursor    string    `json:"cursor" proto:"2" doc:"Resumes the stream after this event."`
	Operation `proto:"3"`
}
