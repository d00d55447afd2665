package tokenstore

import (
	"fmt"
	"maps"
	"slices"

	"github.com/go-json-experiment/json"
)

// maxPartRecordCount bounds the size of one part of ExportState.
const maxPartRecordCount = 16

type tokenRecord struct {
	Definition definition
	IsRevoked  bool
}

// sharedState is what all nodes of a member converge on. A token only becomes revoked and an approval's
// decision only rises, so states merge in any order and any number of times.
type sharedState struct {
	Tokens    []tokenRecord
	Approvals []Approval
}

func (s *Store) captureState() sharedState {
	state := sharedState{Approvals: s.ListApprovals()}
	for _, token := range s.ListTokens() {
		state.Tokens = append(state.Tokens, tokenRecord{token.definition, token.IsRevoked()})
	}
	return state
}

// GetVersion returns a number that changes whenever the result of ExportState gains information.
func (s *Store) GetVersion() uint64 { return s.stateFile.version.Load() }

// ExportState returns the tokens and approvals in independent parts, for ImportState on the member's other nodes.
func (s *Store) ExportState() (encodedParts [][]byte, _ error) {
	state := s.captureState()
	var parts []sharedState
	for tokens := range slices.Chunk(state.Tokens, maxPartRecordCount) {
		parts = append(parts, sharedState{Tokens: tokens})
	}
	for approvals := range slices.Chunk(state.Approvals, maxPartRecordCount) {
		parts = append(parts, sharedState{Approvals: approvals})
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

// ImportState durably merges one part of ExportState. It must come from a node of the same member.
func (s *Store) ImportState(encodedPart []byte) error {
	var part sharedState
	if err := json.Unmarshal(encodedPart, &part); err != nil {
		return fmt.Errorf("decode the tokens of another node: %w", err)
	}
	s.mergeState(part)
	return s.syncFiles()
}

// syncFiles writes the usage first, so that no stored token lacks the usage that initializeUsageLocked gave it.
func (s *Store) syncFiles() error {
	if err := s.usageFile.syncChanges(); err != nil {
		return err
	}
	return s.stateFile.syncChanges()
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
	tokens, isChanged := maps.Clone(*s.tokensByHash.Load()), false
	for _, record := range records {
		token := tokens[record.Definition.Hash]
		if token == nil {
			token, isChanged = newToken(record.Definition), true
			tokens[token.Hash] = token
			s.initializeUsageLocked(token)
		}
		if record.IsRevoked && !token.IsRevoked() {
			token.endValidity()
			isChanged = true
		}
	}
	if isChanged {
		s.tokensByHash.Store(&tokens)
		s.stateFile.version.Add(1)
	}
}
