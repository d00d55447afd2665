package client

// ArchiveStatus says how well the members keep the ledger's history, as of the node's latest poll of its peers.
// It omits the newest entries, which keepers may still be fetching, unless a signer or producer has lost its roles since.
type ArchiveStatus struct {
	KeeperCount           int            `json:"keeper_count" doc:"The number of members that must hold each range."`
	RequiredKeeperCount   int            `json:"required_keeper_count" doc:"Other nodes delete a range only once this many of its keepers hold it."`
	Ranges                []ArchiveRange `json:"ranges" doc:"Up to 100 ranges, those with the fewest keepers first."`
	UnconfirmedEntryCount uint64         `json:"unconfirmed_entry_count" doc:"Entries that some node holds, but fewer than the required keepers."`
	UnavailableEntryCount uint64         `json:"unavailable_entry_count" doc:"Entries that no reachable node holds."`
	MissingEntryCount     uint64         `json:"missing_entry_count" doc:"Entries that this node must hold and has not downloaded."`
	HandoverEntryCount    uint64         `json:"handover_entry_count" doc:"Entries that this node has from its time as a signer or producer, and that too few keepers hold. Keep the node running until it is 0."`
	IsPollPending         bool           `json:"is_poll_pending,omitempty" doc:"The node has not polled its peers since its start. Every entry counts as unconfirmed, and only the handover count is final."`
}

// ArchiveRange is consecutive entries that equally many keepers hold.
type ArchiveRange struct {
	FirstPosition uint64 `json:"first_position"`
	EndPosition   uint64 `json:"end_position" doc:"The position after the last entry."`
	KeeperCount   int    `json:"keeper_count" doc:"The number of its keepers that hold it."`
}
