package protocol

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/go-json-experiment/json"
)

// GenesisFormatVersion is the version of the genesis file.
const GenesisFormatVersion = 1

// Genesis founds a ledger. Every signature covers its hash, which is also the genesis block's hash.
type Genesis struct {
	FormatVersion int       `json:"format_version"`
	Name          string    `json:"name"`
	StartTime     time.Time `json:"start_time"` // The time of slot 0, in whole milliseconds.
	Timing        Timing    `json:"timing"`
	// BalancesHash is the SHA-256 of the opening balances file.
	BalancesHash  Hash          `json:"balances_hash"`
	Configuration Configuration `json:"configuration"`
	// Predecessors is oldest first. The opening balances are the closing balances of the last.
	Predecessors []ClosedLedger `json:"predecessors,omitempty"`
	// OpeningPolicies has the accounts that the last of them had closed or screened.
	OpeningPolicies []OpeningPolicy `json:"opening_policies,omitempty"`
}

// Timing holds the durations and the archive's layout, which never change, because nodes discard data according to them.
type Timing struct {
	SlotMs            int64 `json:"slot_ms"`
	MergeDepthMs      int64 `json:"merge_depth_ms"`
	EpochGraceMs      int64 `json:"epoch_grace_ms"`
	MaxLifetimeMs     int64 `json:"max_lifetime_ms"`
	DuplicateWindowMs int64 `json:"duplicate_window_ms"`
	// ArchiveSegmentEntries and ArchiveKeeperCount are zero for their defaults. Read them with GetSegmentEntryCount and GetKeeperCount.
	ArchiveSegmentEntries int64 `json:"archive_segment_entries,omitzero"`
	ArchiveKeeperCount    int64 `json:"archive_keeper_count,omitzero"`
}

// GetSegmentEntryCount returns the number of positions in a segment of the archive, which is a power of two.
func (t Timing) GetSegmentEntryCount() uint64 { return uint64(cmp.Or(t.ArchiveSegmentEntries, 1<<20)) }

// GetKeeperCount returns the number of members that must hold each segment, if there are as many.
func (t Timing) GetKeeperCount() int { return int(cmp.Or(t.ArchiveKeeperCount, 20)) }

// GetDefaultTiming returns the default durations.
func GetDefaultTiming() Timing {
	const minuteMs = 60_000
	return Timing{SlotMs: 200, MergeDepthMs: 20 * minuteMs, EpochGraceMs: minuteMs, MaxLifetimeMs: 60 * minuteMs, DuplicateWindowMs: 24 * 60 * minuteMs}
}

// CountSlots converts a duration in milliseconds to whole slots, rounding up.
func (t Timing) CountSlots(durationMs int64) Slot {
	return Slot((durationMs + t.SlotMs - 1) / t.SlotMs)
}

// ComputeHash returns the SHA-256 of the canonical JSON encoding, so that the file's white space and the
// time zone of StartTime do not matter.
func (g *Genesis) ComputeHash() Hash { return hashJSON(g) }

// ParseGenesis decodes and validates a genesis file.
func ParseGenesis(data []byte) (*Genesis, error) {
	genesis := &Genesis{}
	if err := DecodeJSON(data, genesis); err != nil {
		return nil, fmt.Errorf("decode genesis: %w", err)
	}
	if err := genesis.Validate(); err != nil {
		return nil, fmt.Errorf("invalid genesis: %w", err)
	}
	return genesis, nil
}

// DecodeJSON decodes one JSON document, after any byte order mark. It refuses unknown, repeated and
// case-variant keys and invalid UTF-8, with which a reader and the program could see different values.
func DecodeJSON(data []byte, destination any) error {
	err := json.Unmarshal(bytes.TrimPrefix(data, []byte("\uFEFF")), destination, json.RejectUnknownMembers(true))
	semanticErr, isSemantic := errors.AsType[*json.SemanticError](err)
	if isSemantic && errors.Is(err, json.ErrUnknownName) {
		return fmt.Errorf("unknown field %.100q at %.200q", semanticErr.JSONPointer.LastToken(), semanticErr.JSONPointer)
	}
	return err
}
