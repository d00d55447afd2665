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
	// position and referenceTimeMs describe the action that is being applied.
	position        uint64
	referenceTimeMs int64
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
	state.Proposals, state.revisions, state.tentativeEpochs = state.GetOpenProposals(timeMs), slices.Clone(state.revisions), tentativeEpochs
	state.updateUsage, state.validationUsage = copyActiveUsage(state.updateUsage, timeMs), copyActiveUsage(state.validationUsage, timeMs)
	for index, usages := range state.version3Usage {
		state.version3Usage[index] = copyActiveUsage(usages, timeMs)
	}
	state.isVersion3 = configuration.IsVersion3()
	return &Session{state: state, initial: configuration, current: configuration, network: network, timeMs: timeMs, referenceTimeMs: timeMs - 1}
}

// Finish ends the session. It returns the state after the block, and the next epoch's configuration
// or nil.
func (s *Session) Finish() (State, *protocol.Configuration) {
	if s.pruneRevisions(); s.current == s.initial {
		return s.state, nil
	}
	s.current.Number, s.current.Members = s.initial.Number+1, s.current.Members.ShareEqualMembers(s.initial.Members)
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
	if err := s.chargePayload(member, len(payload)); err != nil {
		return err
	}
	s.position = position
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
	proposal := Proposal{Hash: hash, Proposer: member, Position: position, ExpiresAtMs: s.timeMs + ProposalLifetimeMs}
	switch {
	case index < 0 && action.Type == ActionPropose:
		return s.openProposal(action.Change, proposal)
	case index < 0:
		return fmt.Errorf("proposal %s is not open: it was enacted, withdrawn, expired or never proposed", hash)
	case action.Type == ActionWithdraw:
		return s.withdrawProposal(member, index, action.Change)
	}
	if err = s.state.CheckRevisions(&s.state.Proposals[index], action.Change, s.current); err == nil {
		return s.recordSupport(member, index, action)
	}
	if action.Type == ActionPropose { // It replaces the outdated proposal, whose proposer could otherwise block the change.
		if err = s.openProposal(action.Change, proposal); err == nil {
			s.state.Proposals = slices.Delete(s.state.Proposals, index, index+1)
		}
	}
	return err
}

// revokePaymentKey needs no limit, because only a rate-limited update or a vote sets a key again.
// It needs no validation, because the zero payment key is always valid.
func (s *Session) revokePaymentKey(member protocol.MemberIndex) error {
	if s.current.Members[member].Keys.Payment == (protocol.PublicKey{}) {
		return fmt.Errorf("the payment key of member %d is already revoked", member)
	}
	if s.initial.IsVersion5() && s.state.GetMemberTimes(member).OutdatesRevocation(s.referenceTimeMs) {
		return ErrOutdatedRevocation
	}
	next := *s.current
	next.Members = next.Members.Clone()
	next.Members[member].Keys.Payment = protocol.PublicKey{}
	s.setConfiguration(&next, false)
	return nil
}

func (s *Session) updateMember(member protocol.MemberIndex, change *Change) error {
	limit, usages := s.selectUpdateLimit(member, &change.Updates[0])
	if usages != nil {
		if err := limit.checkToken(*usages, member, s.timeMs); err != nil {
			return err
		}
	}
	next, err := s.validateChange(member, change, false)
	if err != nil {
		return err
	}
	if update := &change.Updates[0]; s.initial.IsVersion2() {
		if err := update.verifyProofs(s.network, update.Member); err != nil {
			return err
		}
	}
	// The log does not hold the reference. This is the last check, so that an audit reproduces the rate limits without it.
	if s.referenceTimeMs < s.state.GetMemberTimes(member).ChangedAtMs {
		return ErrOutdatedUpdate
	}
	if usages != nil {
		*usages = limit.takeTokens(*usages, member, 1, s.timeMs)
	}
	s.setConfiguration(next, false)
	return nil
}

func (s *Session) canOpenProposal(member protocol.MemberIndex) bool {
	openCount := 0
	for index := range s.state.Proposals {
		if s.state.Proposals[index].Proposer == member {
			openCount++
		}
	}
	return openCount < MaxOpenProposalsPerMember
}

// openProposal never enacts: one member is at most a quarter of the active members.
func (s *Session) openProposal(change *Change, proposal Proposal) error {
	if !s.canOpenProposal(proposal.Proposer) {
		return fmt.Errorf("member %d has the maximum of %d open proposals", proposal.Proposer, MaxOpenProposalsPerMember)
	}
	if _, err := s.validateChange(proposal.Proposer, change, true); err != nil {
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
	if action.Type == ActionPropose && member != proposal.Proposer && s.initial.IsVersion3() {
		proposal.coproposers, _ = addMember(proposal.coproposers, member)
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
	next, err := s.validateChange(member, action.Change, true)
	if err != nil {
		return err
	}
	// The log does not hold the reference. This is the last check, so that an audit reproduces the rate limits without it.
	if err := s.checkReference(next); err != nil {
		return err
	}
	if s.initial.IsVersion3() {
		removeReplacedSecondaries(action.Change, s.current, next)
	}
	s.state.Proposals = slices.Delete(s.state.Proposals, index, index+1)
	s.setConfiguration(next, true)
	return nil
}

// setConfiguration makes next current. It removes the votes and declarations of readiness of each
// member that next deactivates or gives another administration key, since the key may have been stolen.
func (s *Session) setConfiguration(next *protocol.Configuration, isVoted bool) {
	if s.initial.IsVersion3() {
		if s.recordRevisions(next, isVoted); changesAvailability(s.current, next) {
			s.state.nodesChangedAtMs = s.timeMs
		}
	}
	if s.initial.IsVersion4() {
		s.recordMemberTimes(next, isVoted)
	}
	if isVoted && s.initial.IsVersion5() {
		s.refillRekeyedMembers(next)
	}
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
		s.state.Proposals[index].removeSupport(revokedMembers)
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
func (s *Session) validateChange(member protocol.MemberIndex, change *Change, isVoted bool) (*protocol.Configuration, error) {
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
	// A memo key has no proof of possession, so the thief of an administration key can register any proposed key as one.
	ignoresMemoKeys := isVoted && s.initial.IsVersion3()
	err = errors.Join(CheckConfiguration(s.current, next), checkKeyHistory(s.network, s.current, next, ignoresMemoKeys, append(slices.Clip(s.state.tentativeEpochs), s.initial)))
	if err == nil && s.initial.IsVersion3() {
		err = CheckMergeCapacity(&s.current.Parameters, &next.Parameters, s.network.Timing)
	}
	return next, err
}

func (s *Session) takeValidationToken(member protocol.MemberIndex) error {
	if err := validationLimit.checkToken(s.state.validationUsage, member, s.timeMs); err != nil {
		return err
	}
	s.state.validationUsage = validationLimit.takeTokens(s.state.validationUsage, member, 1, s.timeMs)
	return nil
}
