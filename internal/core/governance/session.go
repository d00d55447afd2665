package governance

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// Limits of proposals. An action beyond a limit is rejected.
const (
	MaxOpenProposalsPerMember = 4
	ProposalLifetimeMs        = 14 * 24 * 3_600_000
	// maxValidationsPerBlock bounds the time of one chain block: a validation checks every key.
	maxValidationsPerBlock = 8
)

// ErrRateLimited reports an action that may succeed later.
var ErrRateLimited = errors.New("rate limited")

// Session applies the governance actions of one chain block. Their changes accumulate in one new
// configuration.
type Session struct {
	state            State
	initial, current *protocol.Configuration
	network          *protocol.Network
	timeMs           int64
	validationCount  int
}

// NewSession starts a chain block at the ledger time timeMs. It modifies none of its arguments, so
// a node can also use it to try an action before submitting it. network must know every final epoch.
func NewSession(state State, configuration *protocol.Configuration, network *protocol.Network, timeMs int64) *Session {
	var tentativeEpochs []*protocol.Configuration
	for _, epoch := range state.tentativeEpochs {
		if epoch.Number > network.GetCurrentEpoch().Number {
			tentativeEpochs = append(tentativeEpochs, epoch)
		}
	}
	return &Session{
		state:   State{state.GetOpenProposals(timeMs), copyActiveUsage(state.updateUsage, timeMs), copyActiveUsage(state.validationUsage, timeMs), tentativeEpochs},
		initial: configuration, current: configuration, network: network, timeMs: timeMs,
	}
}

// Finish ends the session. It returns the state after the block, and the next epoch's configuration
// or nil.
func (s *Session) Finish() (State, *protocol.Configuration) {
	if s.current == s.initial {
		return s.state, nil
	}
	s.current.Number = s.initial.Number + 1
	if s.initial.Number > s.network.GetCurrentEpoch().Number {
		s.state.tentativeEpochs = append(s.state.tentativeEpochs, s.initial)
	}
	return s.state, s.current
}

// ApplyAction applies the payload that member signed with its administration key, as the entry at
// position. After an error only the rate limits have changed.
func (s *Session) ApplyAction(member protocol.MemberIndex, position uint64, payload []byte) error {
	if !s.current.IsActive(member) {
		return fmt.Errorf("member %d is not active", member)
	}
	// The caller checks signatures against the initial configuration, which still lists the old key.
	if int(member) < len(s.initial.Members) && !keepsAuthority(s.initial, s.current, member) {
		return fmt.Errorf("the administration key of member %d was replaced earlier in this chain block", member)
	}
	action, err := DecodeAction(payload, s.initial.ProtocolVersion)
	if err != nil {
		return err
	}
	switch action.Type {
	case ActionRevokePaymentKey:
		return s.revokePaymentKey(member)
	case ActionUpdate:
		return s.updateMember(member, action.GetChange(s.current, member))
	}
	hash := action.Change.ComputeHash()
	index := slices.IndexFunc(s.state.Proposals, func(proposal Proposal) bool { return proposal.Hash == hash })
	switch {
	case index < 0 && action.Type == ActionPropose:
		return s.openProposal(action.Change, Proposal{Hash: hash, Proposer: member, Position: position, ExpiresAtMs: s.timeMs + ProposalLifetimeMs})
	case index < 0:
		return fmt.Errorf("proposal %s is not open: it was enacted, withdrawn, expired or never proposed", hash)
	case action.Type != ActionWithdraw:
		return s.recordSupport(member, index, action)
	case s.state.Proposals[index].Proposer != member:
		return fmt.Errorf("proposal %s belongs to member %d, not to member %d", hash, s.state.Proposals[index].Proposer, member)
	}
	s.state.Proposals = slices.Delete(s.state.Proposals, index, index+1)
	return nil
}

// revokePaymentKey needs no limit, because only a rate-limited update or a vote sets a key again.
// It needs no validation, because the zero payment key is always valid.
func (s *Session) revokePaymentKey(member protocol.MemberIndex) error {
	if s.current.Members[member].Keys.Payment == (protocol.PublicKey{}) {
		return fmt.Errorf("the payment key of member %d is already revoked", member)
	}
	next := *s.current
	next.Members = slices.Clone(next.Members)
	next.Members[member].Keys.Payment = protocol.PublicKey{}
	s.current = &next
	return nil
}

func (s *Session) updateMember(member protocol.MemberIndex, change *Change) error {
	if err := updateLimit.checkToken(s.state.updateUsage, member, s.timeMs); err != nil {
		return err
	}
	next, err := s.validateChange(member, change)
	if err != nil {
		return err
	}
	if update := &change.Updates[0]; s.initial.IsVersion2() {
		if err := update.verifyProofs(s.network, update.Member); err != nil {
			return err
		}
	}
	s.state.updateUsage = updateLimit.takeToken(s.state.updateUsage, member, s.timeMs)
	s.setConfiguration(next)
	return nil
}

// openProposal never enacts: one member is at most a quarter of the active members.
func (s *Session) openProposal(change *Change, proposal Proposal) error {
	openCount := 0
	for index := range s.state.Proposals {
		if s.state.Proposals[index].Proposer == proposal.Proposer {
			openCount++
		}
	}
	if openCount >= MaxOpenProposalsPerMember {
		return fmt.Errorf("member %d has the maximum of %d open proposals", proposal.Proposer, MaxOpenProposalsPerMember)
	}
	if _, err := s.validateChange(proposal.Proposer, change); err != nil {
		return err
	}
	proposal.Voters = []protocol.MemberIndex{proposal.Proposer}
	s.state.Proposals = append(s.state.Proposals, proposal)
	return nil
}

// recordSupport adds a vote or a declaration of readiness, and enacts the proposal if it then has
// enough of both. A repeated one only counts again, which matters after the membership changed.
func (s *Session) recordSupport(member protocol.MemberIndex, index int, action Action) error {
	proposal := s.state.Proposals[index]
	supporters := &proposal.Voters
	if action.Type == ActionReady {
		supporters = &proposal.ReadyMembers
	}
	var isNew bool
	if *supporters, isNew = addMember(*supporters, member); !isNew {
		if err := s.takeValidationToken(member); err != nil {
			return err
		}
	}
	isDecided, err := s.isDecided(&proposal, action.Change)
	if err != nil {
		return err
	}
	if !isDecided {
		s.state.Proposals[index] = proposal
		return nil
	}
	next, err := s.validateChange(member, action.Change)
	if err != nil {
		return err
	}
	s.state.Proposals = slices.Delete(s.state.Proposals, index, index+1)
	s.setConfiguration(next)
	return nil
}

// setConfiguration makes next current. It removes the votes and declarations of readiness of each
// member that next deactivates or gives another administration key, since the key may have been stolen.
func (s *Session) setConfiguration(next *protocol.Configuration) {
	var revokedMembers []protocol.MemberIndex
	for index := range s.current.Members {
		if member := protocol.MemberIndex(index); s.current.IsActive(member) && !keepsAuthority(s.current, next, member) {
			revokedMembers = append(revokedMembers, member)
		}
	}
	if s.current = next; len(revokedMembers) == 0 {
		return
	}
	for index := range s.state.Proposals {
		proposal := &s.state.Proposals[index]
		proposal.Voters, proposal.ReadyMembers = removeMembers(proposal.Voters, revokedMembers), removeMembers(proposal.ReadyMembers, revokedMembers)
	}
}

// keepsAuthority reports whether member's administration key in previous can still act in next.
func keepsAuthority(previous, next *protocol.Configuration, member protocol.MemberIndex) bool {
	return next.IsActive(member) && next.Members[member].Keys.Administration == previous.Members[member].Keys.Administration
}

// removeMembers returns members without the sorted set removed. It does not modify members, which
// earlier states share.
func removeMembers(members, removed []protocol.MemberIndex) []protocol.MemberIndex {
	return slices.DeleteFunc(slices.Clone(members), func(member protocol.MemberIndex) bool {
		_, isRemoved := slices.BinarySearch(removed, member)
		return isRemoved
	})
}

func (s *Session) isDecided(proposal *Proposal, change *Change) (bool, error) {
	if !proposal.CountVotes(s.current).IsReached() {
		return false, nil
	}
	next, err := change.ApplyUnchecked(s.current)
	if err != nil {
		return false, err
	}
	signers, producers := proposal.countReadyMembers(s.initial.IsVersion2(), s.current, next)
	return signers.IsReached() && producers.IsReached(), nil
}

// validateChange is Change.Apply with the rules of the epoch, within the limits of the block and of member.
func (s *Session) validateChange(member protocol.MemberIndex, change *Change) (*protocol.Configuration, error) {
	if s.validationCount == maxValidationsPerBlock {
		return nil, fmt.Errorf("%w: the chain block used its %d %s", ErrRateLimited, maxValidationsPerBlock, validationLimit.name)
	}
	if err := s.takeValidationToken(member); err != nil {
		return nil, err
	}
	s.validationCount++
	next, err := change.applyInVersion(s.initial.ProtocolVersion, s.current, s.network.Timing)
	if err != nil || !s.initial.IsVersion2() {
		return next, err
	}
	return next, errors.Join(CheckConfiguration(s.current, next), CheckNewKeys(s.network, s.current, next, append(slices.Clip(s.state.tentativeEpochs), s.initial)...))
}

func (s *Session) takeValidationToken(member protocol.MemberIndex) error {
	if err := validationLimit.checkToken(s.state.validationUsage, member, s.timeMs); err != nil {
		return err
	}
	s.state.validationUsage = validationLimit.takeToken(s.state.validationUsage, member, s.timeMs)
	return nil
}
