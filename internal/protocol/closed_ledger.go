package protocol

import "github.com/lindqvist-cooperative/ledger/internal/protocol/canonicaljson"

// ClosedLedger is an earlier ledger that has lost its quorum for good. Execution reads only UsedIDs.LatestTimeMs, from protocol version 5 on.
type ClosedLedger struct {
	GenesisHash Hash `json:"genesis_hash"`
	// LedgerSize and LogRoot are those of the checkpoint at which the ledger was closed.
	LedgerSize uint64 `json:"ledger_size"`
	LogRoot    Hash   `json:"log_root"`
	// UsedIDs has one element for each member that has an entry, in order of member index.
	UsedIDs []UsedIDs `json:"used_ids"`
}

// UsedIDs describes the file with the IDs of one member's entries on a ClosedLedger.
type UsedIDs struct {
	Member   string `json:"member"`
	FileHash Hash   `json:"file_hash"`
	// LatestTimeMs is the time of the latest dated ID in the file, or zero.
	LatestTimeMs int64 `json:"latest_time_ms"`
}

// WriteFields implements canonicaljson.Object.
func (p ClosedLedger) WriteFields(w *canonicaljson.Writer) {
	w.StartField("genesis_hash").WriteHex(p.GenesisHash)
	w.StartField("ledger_size").WriteInt(int64(p.LedgerSize))
	w.StartField("log_root").WriteHex(p.LogRoot)
	canonicaljson.WriteOptionalList(w, "used_ids", p.UsedIDs, canonicaljson.WriteItem)
}

// WriteFields implements canonicaljson.Object.
func (u UsedIDs) WriteFields(w *canonicaljson.Writer) {
	w.StartField("member").WriteString(u.Member)
	w.StartField("file_hash").WriteHex(u.FileHash)
	w.StartField("latest_time_ms").WriteInt(u.LatestTimeMs)
}
