package statestore

import (
	"errors"
	"os"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

// proposalDirectory has one file, named by its hash, for each open proposal whose entry is not held. The
// ledger state has only the hash, and a vote must repeat the change.
const proposalDirectory = "proposals"

func (s *ledgerReader) getProposalPath(hash protocol.Hash) string {
	return s.config.FS.PathJoin(s.getPath(proposalDirectory), hash.String())
}

// ReadProposedChange returns the change of an open proposal. It returns a PrunedError if the store
// started from a snapshot after the proposal, and no vote for it has been committed since.
func (s *ledgerReader) ReadProposedChange(proposal *governance.Proposal) (*governance.Change, error) {
	payload, err := s.readProposalPayload(proposal)
	if err != nil {
		return nil, err
	}
	action, err := governance.DecodeAction(payload, protocol.LatestVersion)
	return action.Change, err
}

// ListMissingProposals returns the open proposals for which ReadProposedChange returns a PrunedError.
func (s *ledgerReader) ListMissingProposals() []governance.Proposal {
	return slices.DeleteFunc(slices.Clone(s.GetHead().Governance.Proposals), func(proposal governance.Proposal) bool {
		_, err := s.readProposalPayload(&proposal)
		return !IsPruned(err)
	})
}

// AddProposalPayload durably stores payload if it is a governance action whose change has hash.
func (s *ledgerReader) AddProposalPayload(hash protocol.Hash, payload []byte) (isAdded bool, _ error) {
	if action, err := governance.DecodeAction(payload, protocol.LatestVersion); err == nil && action.Change != nil && action.Change.ComputeHash() == hash {
		return true, s.writeProposalPayload(hash, payload)
	}
	return false, nil
}

func (s *ledgerReader) readProposalPayload(proposal *governance.Proposal) ([]byte, error) {
	entries, entryErr := s.ReadEntries(proposal.Position, 1)
	if entryErr == nil {
		return entries[0].Operation.Payload, nil
	}
	payload, err := durablefile.DecodeFile(s.config.FS, s.getProposalPath(proposal.Hash), (*codec.Reader).ReadRemainder)
	if errors.Is(err, os.ErrNotExist) {
		return nil, entryErr
	}
	return payload, err
}

func (s *ledgerReader) writeProposalPayload(hash protocol.Hash, payload []byte) error {
	if err := durablefile.CreateDirectory(s.config.FS, s.getPath(proposalDirectory)); err != nil {
		return err
	}
	return durablefile.ReplaceFrame(s.config.FS, s.getProposalPath(hash), payload)
}

// keepProposals copies the open proposals whose entries a pruning step from previous to next deletes, and
// removes the copies of closed ones.
func (s *ledgerReader) keepProposals(previous, next *Coverage) error {
	// The listing precedes the head, so that a file that a concurrent commit adds is not taken for a closed one.
	names, err := s.config.FS.List(s.getPath(proposalDirectory))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	proposals := s.GetHead().Governance.Proposals
	for _, name := range names {
		var hash protocol.Hash
		isTemporary := hash.UnmarshalText([]byte(name)) != nil
		if isTemporary || containsProposal(proposals, hash) {
			continue
		}
		if err := s.config.FS.Remove(s.getProposalPath(hash)); err != nil {
			return err
		}
	}
	for _, proposal := range proposals {
		if proposal.Position < previous.FirstPosition || proposal.Position >= next.FirstPosition {
			continue
		}
		payload, err := s.readProposalPayload(&proposal)
		if err != nil {
			return err
		}
		if err := s.writeProposalPayload(proposal.Hash, payload); err != nil {
			return err
		}
	}
	return nil
}

// recoverProposals copies from the votes in diff the changes that the store lacks, as after a snapshot.
func (s *ledgerReader) recoverProposals(diff *ledger.Diff) error {
	proposals := diff.Governance.Proposals
	if len(proposals) == 0 || proposals[0].Position >= s.GetCoverage().FirstPosition {
		return nil
	}
	prunedProposals := slices.DeleteFunc(slices.Clone(proposals), func(proposal governance.Proposal) bool {
		return proposal.Position >= s.GetCoverage().FirstPosition
	})
	for entry := range diff.GetEntries() {
		if entry.Operation.Kind != protocol.KindGovernance || entry.Outcome != protocol.OutcomeApplied {
			continue
		}
		action, err := governance.DecodeAction(entry.Operation.Payload, protocol.LatestVersion)
		if err != nil {
			return err
		}
		if action.Change == nil || !containsProposal(prunedProposals, action.Change.ComputeHash()) {
			continue
		}
		hash := action.Change.ComputeHash()
		_, err = s.config.FS.Stat(s.getProposalPath(hash))
		if errors.Is(err, os.ErrNotExist) {
			err = s.writeProposalPayload(hash, entry.Operation.Payload)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func containsProposal(proposals []governance.Proposal, hash protocol.Hash) bool {
	return slices.ContainsFunc(proposals, func(proposal governance.Proposal) bool { return proposal.Hash == hash })
}
