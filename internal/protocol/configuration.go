package protocol

// Configuration is the membership, currencies and parameters of one epoch.
type Configuration struct {
	Number          uint32     `json:"epoch"`
	ProtocolVersion uint32     `json:"protocol_version"`
	Parameters      Parameters `json:"parameters"`
	Currencies      []Currency `json:"currencies"`
	// Members only grows, so that a MemberIndex means the same member in every epoch.
	Members MemberList `json:"members"`
}

// ComputeHash returns the SHA-256 of the canonical JSON encoding.
func (c *Configuration) ComputeHash() Hash { return hashJSON(c) }

// MemberState says what a member may do. The empty state is active.
type MemberState string

// The member states.
const (
	MemberActive MemberState = ""
	// MemberSuspended runs a node, but cannot pay, be paid, vote or hold a role.
	MemberSuspended MemberState = "suspended"
	// MemberRemoved is no peer either.
	MemberRemoved MemberState = "removed"
	// MemberSecondary is no member, but a further node of one. Only such an element returns from MemberRemoved.
	MemberSecondary MemberState = "secondary"
)

// Member is one institution with its primary node, or one secondary node.
type Member struct {
	Name       string      `json:"name"`
	Region     string      `json:"region"`
	Address    string      `json:"address"` // The host and port on which its node accepts peers.
	BIC        string      `json:"bic,omitempty"`
	ClearingID string      `json:"clearing_id,omitempty"`
	IsProducer bool        `json:"is_producer"`
	IsSigner   bool        `json:"is_signer"`
	State      MemberState `json:"state,omitempty"`
	Keys       MemberKeys  `json:"keys"`
	// QuotaWeight is zero for the default. Read it with GetQuotaWeight.
	QuotaWeight uint16 `json:"quota_weight,omitzero"`
}

// MemberKeys holds one public key per purpose.
type MemberKeys struct {
	Identity       PublicKey `json:"identity"`       // TLS between nodes.
	Consensus      PublicKey `json:"consensus"`      // Blocks and votes.
	Payment        PublicKey `json:"payment"`        // Batches. The zero key is a revoked one.
	Administration PublicKey `json:"administration"` // Governance.
	// Memo lists X25519 keys, oldest first. It only grows, so that old memos stay readable.
	Memo []PublicKey `json:"memo"`
}

// Currency is one asset of the ledger.
type Currency struct {
	Code     CurrencyCode `json:"code"`
	Exponent uint8        `json:"exponent"` // Decimal digits of the minor unit.
	Issuers  []Issuer     `json:"issuers,omitempty"`
}

// Issuer may issue a currency while its issued minus redeemed amount is at most the cap.
type Issuer struct {
	Member        string `json:"member"`
	CapMinorUnits uint64 `json:"cap_minor_units,string"`
}

// Parameters are the limits and rates that governance can change.
type Parameters struct {
	ProducersPerSlot int `json:"producers_per_slot"`
	K                int `json:"k"`
	// BlockDelayBoundMs is the block delivery time that K must accommodate.
	BlockDelayBoundMs     int   `json:"block_delay_bound_ms"`
	MaxParents            int   `json:"max_parents"`
	MaxBlockBytes         int   `json:"max_block_bytes"`
	MaxBlockOperations    int   `json:"max_block_operations"`
	MaxBlockSignatures    int   `json:"max_block_signatures"`
	MaxMergesetBlocks     int   `json:"max_mergeset_blocks"`
	MaxMergesetBytes      int   `json:"max_mergeset_bytes"`
	MaxMergesetOperations int   `json:"max_mergeset_operations"`
	DefaultLifetimeMs     int64 `json:"default_lifetime_ms"`
	// AccountPoolMiB is zero for the default. Read it with GetAccountPoolBytes.
	AccountPoolMiB int `json:"account_pool_mib,omitzero"`
	// CapacityPerSecond is zero for the default. Read it with GetCapacity.
	CapacityPerSecond int `json:"capacity_per_second,omitzero"`
}

// GetDefaultParameters returns the parameters for ten blocks per second.
func GetDefaultParameters() Parameters {
	return Parameters{
		ProducersPerSlot:      2,
		K:                     32,
		BlockDelayBoundMs:     1000,
		MaxParents:            192,
		MaxBlockBytes:         4 << 20,
		MaxBlockOperations:    10_000,
		MaxBlockSignatures:    2048,
		MaxMergesetBlocks:     320,
		MaxMergesetBytes:      64 << 20,
		MaxMergesetOperations: 200_000,
		DefaultLifetimeMs:     5 * 60_000,
	}
}
