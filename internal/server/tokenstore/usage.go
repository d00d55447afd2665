package tokenstore

import (
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"

	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

const (
	secondsPerDay = 24 * 60 * 60
	// maxIdentityKeyCount exceeds the rotations that the ledger permits a member in one day.
	maxIdentityKeyCount = 16
)

type usageKey struct {
	Token    protocol.Hash
	Currency protocol.CurrencyCode
}

// usage is what one token has spent in one currency through this node.
type usage struct {
	day   int64 // Days since 1970. It never decreases, even if the node replays an old ledger.
	spent uint64
	// paid is the part of spent that the first countedSize entries of the ledger have applied or keep reserved.
	paid, countedSize uint64
	// isUndecided is set, and the whole limit spent, until ConfirmTime knows whether the token is older than the store.
	isUndecided bool
	// isRecounting is set while spent does not derive from the entries that ApplyCharges has yet to read, so that
	// they refund nothing. CompleteCount clears it.
	isRecounting bool
	offers       []openOffer
	// holds are the amounts that requests in progress may still spend. The file counts them as spent.
	holds map[*Spending]uint64
}

type usageRecord struct {
	Key         usageKey
	Day         int64
	Spent       uint64
	IsUndecided bool   `json:",omitzero"`
	Paid        uint64 `json:",omitzero"`
	// CountedSize is nil if release 0.3.0 has written the file. Spent may then be net of any refund.
	CountedSize  *uint64
	IsRecounting bool        `json:",omitzero"`
	Offers       []openOffer `json:",omitempty"`
}

// usageState is the content of the usage file.
type usageState struct {
	StartTime time.Time
	Records   []usageRecord
	// WasShared is set once the store has exchanged tokens with another node.
	WasShared       bool            `json:",omitzero"`
	HeldApprovalIDs []protocol.Hash `json:",omitempty"`
	// DirectoryID is the durablefile.GetFileID of the directory in which the file was written.
	DirectoryID string `json:",omitzero"`
	// FileID is the durablefile.GetFileID of the file itself. IsOverwritten is set from a mismatch until ResolveOverwrite.
	FileID        string `json:",omitzero"`
	IsOverwritten bool   `json:",omitzero"`
	// OverwriteTime is that of the last start that found such a mismatch.
	OverwriteTime time.Time `json:",omitzero"`
	// IdentityKeys are the last keys with which a node has opened the store, oldest first.
	IdentityKeys []protocol.PublicKey `json:",omitempty"`
}

func getDay(instant time.Time) int64 { return instant.Unix() / secondsPerDay }

func addSaturating(left, right uint64) uint64 { return left + min(right, unlimited-left) }

// listUsageKeys returns a key for each daily limit of the token.
func (d *definition) listUsageKeys() (keys []usageKey) {
	for _, bounds := range d.Limits {
		if bounds.Daily != unlimited {
			keys = append(keys, usageKey{d.Hash, bounds.Currency})
		}
	}
	return keys
}

// initializeUsageLocked starts the sums of a token that this store has not created.
func (s *Store) initializeUsageLocked(token *Token) {
	for _, key := range token.listUsageKeys() {
		if s.usages[key] != nil {
			continue
		}
		s.usages[key] = &usage{spent: token.findLimit(key.Currency).Daily, isUndecided: true, holds: map[*Spending]uint64{}}
		if s.isTimeConfirmed.Load() {
			s.decideShareLocked(token, s.usages[key], s.config.GetTime())
		}
		s.usageFile.version.Add(1)
	}
}

// countShares returns the number of nodes that share the daily limits of token today. A removed node may have
// spent its share on the day of its removal, unless the token is newer.
func (s *Store) countShares(token *Token) uint64 {
	if s.config.CountNodes() == 1 {
		return 1
	}
	count := 1 + len(s.config.ListPeers())
	if s.config.CountRecentNodes != nil {
		dayStart := time.Unix(getDay(s.config.GetLedgerTime())*secondsPerDay, 0)
		count = max(count, s.config.CountRecentNodes(token.credential.LedgerSize, dayStart))
	}
	return uint64(count)
}

// findUsageLocked returns the usage of the current day, or nil without a daily limit.
func (s *Store) findUsageLocked(token *Token, currency protocol.CurrencyCode) *usage {
	found := s.usages[usageKey{token.Hash, currency}]
	if found != nil {
		found.advanceDay(getDay(s.config.GetLedgerTime()))
	}
	return found
}

func (u *usage) advanceDay(today int64) {
	if !u.isUndecided && u.day < today {
		u.day, u.spent, u.paid, u.offers, u.isRecounting = today, 0, 0, nil, false
	}
}

func (s *Store) describeUsage(token *Token) map[string]string {
	s.ConfirmTime()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	amounts := map[string]string{}
	for _, bounds := range token.Limits {
		if found := s.usages[usageKey{token.Hash, bounds.Currency}]; found != nil && !token.IsRevoked() {
			current := *found // A request in progress must be charged to the day under which the file has its hold.
			current.advanceDay(getDay(s.config.GetLedgerTime()))
			amounts[bounds.Currency.String()] = protocol.FormatAmount(current.spent, bounds.Exponent)
		}
	}
	return amounts
}

func (s *Store) captureUsage() usageState {
	directoryID, fileID := durablefile.GetFileID(s.config.Directory), durablefile.GetFileID(s.usageFile.getPath()+durablefile.TemporarySuffix)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state, tokens := usageState{StartTime: s.startTime, WasShared: s.wasShared.Load(), DirectoryID: directoryID}, *s.tokensByHash.Load()
	state.FileID, state.IsOverwritten, state.IdentityKeys = fileID, s.isOverwritten, s.identityKeys
	state.OverwriteTime = s.overwriteTime
	for _, ids := range s.approvalHolds {
		state.HeldApprovalIDs = append(state.HeldApprovalIDs, ids...)
	}
	for key, current := range s.usages {
		record := usageRecord{key, current.day, current.spent, current.isUndecided, current.paid, new(current.countedSize), current.isRecounting, slices.Clone(current.offers)}
		for _, amount := range current.holds {
			record.Spent = addSaturating(record.Spent, amount)
		}
		if token := tokens[key.Token]; token == nil || !token.IsRevoked() {
			state.Records = append(state.Records, record)
		}
	}
	return state
}

func (s *Store) restoreUsage(state usageState) {
	s.startTime, s.isOverwritten = state.StartTime, state.IsOverwritten || s.isOverwrittenFile(state)
	if s.overwriteTime = state.OverwriteTime; s.isOverwrittenFile(state) {
		s.overwriteTime = s.config.GetTime()
	}
	if s.identityKeys = state.IdentityKeys; !slices.Contains(s.identityKeys, s.config.IdentityKey) {
		s.identityKeys = append(s.identityKeys[max(0, len(s.identityKeys)+1-maxIdentityKeyCount):], s.config.IdentityKey)
	}
	s.wasShared.Store(state.WasShared)
	for _, record := range state.Records {
		restored := &usage{
			day: record.Day, spent: record.Spent, paid: record.Paid, isUndecided: record.IsUndecided, offers: record.Offers,
			isRecounting: record.IsRecounting || record.CountedSize == nil, holds: map[*Spending]uint64{},
		}
		if record.CountedSize != nil {
			restored.countedSize = *record.CountedSize
		}
		s.usages[record.Key] = restored
	}
}
