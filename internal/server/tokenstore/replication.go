package tokenstore

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// maxPartRecordCount bounds the size of one part of ExportState.
const maxPartRecordCount = 16

type tokenRecord struct {
	Definition definition
	IsRevoked  bool
	// RevocationTime is that of the revocation's ledger entry, if the sender knows it.
	RevocationTime *time.Time `json:",omitzero"`
	// EndsDescendants is Token.endsDescendants.
	EndsDescendants bool `json:",omitzero"`
}

func (t *Token) getRecord() tokenRecord {
	return tokenRecord{t.definition, t.IsRevoked(), t.revocationTime.Load(), t.endsDescendants.Load()}
}

// sharedState is what all nodes of a member converge on. A token only becomes revoked and an approval's
// decision and use only rise, so states merge in any order and any number of times.
type sharedState struct {
	Tokens    []tokenRecord
	Approvals []Approval
	Report    *storeReport `json:",omitzero"`
}

func (s *Store) captureState() sharedState {
	state := sharedState{Approvals: s.listStoredApprovals()}
	for _, token := range s.ListTokens() {
		state.Tokens = append(state.Tokens, token.getRecord())
	}
	return state
}

// GetVersion returns a number that changes whenever ExportState has something new to send, or a start time to store.
func (s *Store) GetVersion() uint64 {
	if s.isTimeConfirmed.Load() {
		return s.stateFile.version.Load() + 1
	}
	return s.stateFile.version.Load()
}

// IsCurrent reports whether the node's ledger is current. Otherwise a node that it lists may have been removed.
func (s *Store) IsCurrent() bool { return s.config.IsCurrent == nil || s.config.IsCurrent() }

func selectDeclines(approvals []Approval) []Approval {
	return slices.DeleteFunc(approvals, func(approval Approval) bool { return approval.Decision != Declined })
}

// ExportState returns the tokens and approvals in independent parts, for ImportState on the member's other nodes.
func (s *Store) ExportState() (encodedParts [][]byte, _ error) {
	s.ConfirmTime()
	s.evictApprovalsWithOutcome(nil) // The node would otherwise keep, and send back, all that another one has evicted.
	state := s.captureState()
	s.mutex.Lock()
	state.Report = &storeReport{cmp.Or(s.getRestoreTimeLocked(), s.config.GetTime()), len(state.Approvals), s.config.HasPaymentKey}
	s.mutex.Unlock()
	return s.exportState(state)
}

// ExportStateWhileBehind is ExportState for nodes that may have been removed. Of the approvals it has only the declined ones.
func (s *Store) ExportStateWhileBehind() (encodedParts [][]byte, _ error) {
	state := s.captureState()
	state.Approvals = selectDeclines(state.Approvals)
	return s.exportState(state)
}

func (s *Store) exportState(state sharedState) (encodedParts [][]byte, _ error) {
	s.markShared()
	if s.syncFiles() != nil {
		state.Approvals, state.Report = nil, nil // The receiver takes a decline as stored here. A revocation must still reach it.
	}
	var parts []sharedState
	for tokens := range slices.Chunk(state.Tokens, maxPartRecordCount) {
		parts = append(parts, sharedState{Tokens: tokens})
	}
	for approvals := range slices.Chunk(state.Approvals, maxPartRecordCount) {
		parts = append(parts, sharedState{Approvals: approvals})
	}
	if state.Report != nil {
		parts = append(parts, sharedState{Report: state.Report})
	}
	for _, part := range parts {
		encoded, err := json.Marshal(part)
		if err != nil {
			return nil, err
		}
		encodedParts = append(encodedParts, encoded)
	}
	return encodedParts, nil
}

func decodePart(encodedPart []byte) (part sharedState, _ error) {
	if err := json.Unmarshal(encodedPart, &part); err != nil {
		return part, fmt.Errorf("decode the tokens of another node: %w", err)
	}
	return part, nil
}

// ImportRestrictions is ImportState for a sender that is not trusted. It takes only the revocations of known tokens
// and the declines of known approvals.
func (s *Store) ImportRestrictions(encodedPart []byte) error {
	part, err := decodePart(encodedPart)
	if err != nil {
		return err
	}
	restrictions, tokens := sharedState{}, *s.tokensByHash.Load()
	for _, record := range part.Tokens {
		if record.IsRevoked && tokens[record.Definition.Hash] != nil {
			restrictions.Tokens = append(restrictions.Tokens, record)
		}
	}
	for _, received := range part.Approvals {
		if known, err := s.FindApproval(received.ID); err == nil && received.Decision == Declined {
			known.Decision, known.DecidedBy = Declined, received.DecidedBy
			restrictions.Approvals = append(restrictions.Approvals, known)
		}
	}
	s.mergeState(restrictions)
	return s.syncFiles()
}

// ImportState merges one part of ExportState. sender is the identity key of a node of the same member. Tokens are
// durable at once. Approvals become so in the next ExportState, which precedes the confirmation of a decline,
// because a write of the whole file for each part would take quadratic time.
func (s *Store) ImportState(sender protocol.PublicKey, encodedPart []byte) error {
	part, err := decodePart(encodedPart)
	if err != nil {
		return err
	}
	return s.importPart(sender, part)
}

func (s *Store) importPart(sender protocol.PublicKey, part sharedState) error {
	s.ConfirmTime()
	s.mutex.Lock()
	for index := range part.Approvals {
		approval := &part.Approvals[index]
		approval.IsUntracked = approval.IsUntracked || s.predatesStoreLocked(approval)
		if approval.Decision == Declined {
			approval.decliningPeers = []protocol.PublicKey{sender}
		}
	}
	s.mutex.Unlock()
	s.markShared()
	s.mergeState(part)
	s.mutex.Lock()
	s.importTimes[sender] = s.config.GetTime()
	s.recordHolderLocked(sender, part.Tokens)
	s.recordReportsLocked(sender, part.Approvals)
	s.recordExportLocked(sender, part)
	s.mutex.Unlock()
	if len(part.Tokens) == 0 {
		return nil
	}
	return s.syncFiles()
}

// syncFiles writes the usage first, so that no stored token lacks the usage that initializeUsageLocked gave it.
func (s *Store) syncFiles() error {
	if err := s.usageFile.syncChanges(); err != nil {
		return err
	}
	return cmp.Or(s.stateFile.syncChanges(), s.expiriesFile.syncChanges())
}

func (s *Store) mergeState(state sharedState) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.mergeTokensLocked(state.Tokens)
	for _, approval := range state.Approvals {
		s.mergeApprovalLocked(approval)
	}
}

func (s *Store) mergeTokensLocked(records []tokenRecord) {
	tokens, isChanged, hasNewExpiry := maps.Clone(*s.tokensByHash.Load()), false, false
	for _, record := range records {
		token := tokens[record.Definition.Hash]
		hasNewExpiry = hasNewExpiry || ((token == nil || !token.HasExpiry()) && !record.Definition.Request.ExpiresAt.IsZero())
		if token == nil && s.isPastRetention(record, len(tokens)+1) {
			s.deleteUsagesLocked(&record.Definition)
			continue
		} else if token == nil {
			token, isChanged = s.newToken(record.Definition), true
			tokens[token.Hash] = token
			s.initializeUsageLocked(token)
		} else if expiresAt := record.Definition.Request.ExpiresAt; !token.HasExpiry() && !expiresAt.IsZero() {
			token, isChanged = s.restoreExpiry(token, expiresAt), true
			tokens[token.Hash] = token
		}
		// No node creates a token with such a name, and RevokeToken could not address it.
		isForged := token.GetName() == RootName || protocol.ValidateName(token.GetName()) != nil
		if (record.IsRevoked || isForged) && !token.IsRevoked() {
			token.endValidity()
			isChanged = true
		}
		if record.EndsDescendants && !token.endsDescendants.Swap(true) {
			isChanged = true
		}
	}
	if isChanged {
		revokeDescendants(slices.Collect(maps.Values(tokens)))
		s.tokensByHash.Store(&tokens)
		s.stateFile.version.Add(1)
		if hasNewExpiry {
			s.expiriesFile.version.Add(1)
		}
	}
}
