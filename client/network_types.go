package client

import "time"

// Network is what a client needs to name members and currencies and to sign.
type Network struct {
	Name                string     `json:"name"`
	GenesisHash         string     `json:"genesis_hash"`
	FirstGenesisHash    string     `json:"first_genesis_hash,omitzero" doc:"That of the oldest preceding ledger, if this one is a successor. The IDs of payment files derive from it."`
	Member              string     `json:"member" doc:"The member that runs this node."`
	Members             []Member   `json:"members" nullable:"false"`
	Currencies          []Currency `json:"currencies" nullable:"false"`
	ProtocolVersion     uint32     `json:"protocol_version" doc:"The version that the ledger runs."`
	NodeProtocolVersion uint32     `json:"node_protocol_version,omitzero" doc:"The highest version that this node's build implements. Release 0.4.0 omits it."`
	DefaultLifetimeMs   int64      `json:"default_lifetime_ms"`
	MaxLifetimeMs       int64      `json:"max_lifetime_ms"`
	DuplicateWindowMs   int64      `json:"duplicate_window_ms"`
	IDSuffix            string     `json:"id_suffix,omitzero" doc:"Set on a ledger that started before protocol version 4. A node that lacks the history of that time accepts only UUIDs of version 7 that end with these hexadecimal digits."`
	Reference           Checkpoint `json:"reference" doc:"The latest checkpoint. A signed batch cites its block and slot."`
}

// Member is one institution, or a secondary node named MEMBER/NUMBER, which has no accounts. Keys are hexadecimal.
type Member struct {
	Index             int      `json:"index" doc:"Identifies the member in signed batches. It is never reused."`
	Name              string   `json:"name"`
	Region            string   `json:"region"`
	BIC               string   `json:"bic,omitzero"`
	ClearingID        string   `json:"clearing_id,omitzero"`
	State             string   `json:"state" enum:"active,suspended,removed,secondary"`
	IsProducer        bool     `json:"is_producer"`
	IsSigner          bool     `json:"is_signer"`
	PaymentKey        string   `json:"payment_key"`
	MemoKeys          []string `json:"memo_keys" nullable:"false" doc:"X25519 keys, oldest first."`
	AdmissionPosition uint64   `json:"admission_position,omitzero" doc:"Only in the network: the size of the ledger at the member's admission. Absent for a founder."`
}

// Currency is one asset of the ledger.
type Currency struct {
	Code          string   `json:"code"`
	Exponent      uint8    `json:"exponent" doc:"The number of decimal digits of the minor unit."`
	Issuers       []Issuer `json:"issuers" nullable:"false"`
	FormerIssuers []Issuer `json:"former_issuers,omitempty" doc:"Members that are no longer issuers, but have an outstanding amount. Their cap is zero."`
}

// Issuer may issue a currency while its issued minus redeemed amount is at most Cap.
type Issuer struct {
	Member      string `json:"member"`
	Cap         string `json:"cap"`
	Outstanding string `json:"outstanding" doc:"The amount that the member has issued and not redeemed, as of the reference checkpoint. It excludes the opening balances."`
}

// NodeState says whether a node's responses are current.
type NodeState string

// The node states.
const (
	// NodeReady follows the network's finality.
	NodeReady NodeState = "ready"
	// NodeSyncing is starting, or is behind a checkpoint that its peers hold.
	NodeSyncing NodeState = "syncing"
	// NodeStalled has seen no new checkpoint for too long, or is cut off from its peers.
	NodeStalled NodeState = "stalled"
)

// NodeStatus is a node's view of consensus.
type NodeStatus struct {
	State                 NodeState      `json:"state" enum:"ready,syncing,stalled"`
	Reason                string         `json:"reason,omitzero" doc:"Why the node is not ready."`
	Warnings              []string       `json:"warnings,omitzero" doc:"What the operator of a ready node should repair."`
	IsRefusingSubmissions bool           `json:"is_refusing_submissions"`
	ClockOffsetMs         int64          `json:"clock_offset_ms" doc:"The median offset between the peers' clocks and this node's."`
	DAG                   DAGStatus      `json:"dag"`
	Finality              FinalityStatus `json:"finality"`
	Peers                 PeerCounts     `json:"peers"`
	Evidence              []Equivocation `json:"evidence" nullable:"false"`
}

// DAGStatus describes the unfinalized blocks. Totals count from the start of the process.
type DAGStatus struct {
	SelectedTip             string `json:"selected_tip"`
	SelectedTipSlot         uint64 `json:"selected_tip_slot"`
	BlueScore               uint64 `json:"blue_score"`
	TipCount                int    `json:"tip_count"`
	OrphanCount             int    `json:"orphan_count"`
	BlockCount              uint64 `json:"block_count" doc:"Blocks accepted since the process started."`
	RedBlockCount           uint64 `json:"red_block_count"`
	ReorganizationCount     uint64 `json:"reorganization_count"`
	TentativeOperationCount uint64 `json:"tentative_operation_count"`
}

// FinalityStatus describes checkpoint voting. Totals count from the start of the process.
type FinalityStatus struct {
	Epoch                uint32 `json:"epoch"`
	View                 uint64 `json:"view" doc:"From protocol version 2 on, it changes only when a signer needs a new view, and does not measure progress."`
	NotarizedSlot        uint64 `json:"notarized_slot" doc:"The slot of the block with the highest notarization."`
	TieBreakViewCount    uint64 `json:"tie_break_view_count" doc:"Views or turns in which this signer followed a nominator."`
	SkippedViewCount     uint64 `json:"skipped_view_count"`
	SignerState          string `json:"signer_state" doc:"Whether this node votes."`
	SignerReason         string `json:"signer_reason,omitzero" doc:"Why a signer does not vote."`
	SignerCount          int    `json:"signer_count"`
	ReachableSignerCount int    `json:"reachable_signer_count"`
	Quorum               int    `json:"quorum"`
}

// PeerCounts summarizes a node's connections.
type PeerCounts struct {
	ConnectedCount int `json:"connected_count"`
	TotalCount     int `json:"total_count"`
}

// Equivocation reports that a member signed two conflicting blocks or votes.
type Equivocation struct {
	Member string `json:"member"`
	Kind   string `json:"kind" enum:"block,vote"`
	Detail string `json:"detail" doc:"The slot or view, and the conflicting values."`
}

// StatusReport is the response of GET /v1/status.
type StatusReport struct {
	Member string `json:"member"`
	NodeStatus
	History    History        `json:"history"`
	Archive    *ArchiveStatus `json:"archive,omitzero" doc:"Absent until the node has polled its peers."`
	Checkpoint Checkpoint     `json:"checkpoint"`
	Time       time.Time      `json:"time" doc:"The node's clock."`

	PaymentProblem string `json:"payment_problem,omitzero" doc:"Why this node cannot pay for its member even while its state is ready."`

	Signers            SignerHealth     `json:"signers"`
	Governance         GovernanceHealth `json:"governance"`
	LowBalanceAccounts []string         `json:"low_balance_accounts,omitzero" doc:"Frequently debited accounts that lost more than half of their balance within minutes, or cannot cover their recent payments."`
}

// Peer is the state of the connection to one other member.
type Peer struct {
	Member          string  `json:"member"`
	Region          string  `json:"region"`
	Address         string  `json:"address"`
	IsConnected     bool    `json:"is_connected"`
	RoundTripTimeMs float64 `json:"round_trip_time_ms"`
	ClockOffsetMs   int64   `json:"clock_offset_ms"`
	LastError       string  `json:"last_error,omitzero"`
	ProtocolVersion uint32  `json:"protocol_version,omitzero" doc:"The highest version of its build, once it has connected."`
	Path            string  `json:"path,omitzero" enum:"tcp,datagrams,tcp_fallback" doc:"How votes and blocks reach it. tcp_fallback means that UDP is blocked."`
}

// PeerList is the response of GET /v1/peers.
type PeerList struct {
	Peers []Peer `json:"peers" nullable:"false"`
}
