package governance

import (
	"math"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// State is the governance part of the ledger state. It is immutable; the zero value is that of genesis.
type State struct {
	// Proposals are in order of position. Expired ones remain until the next governance operation.
	Proposals []Proposal

	updateUsage     []rateUsage
	validationUsage []rateUsage
	// tentativeEpochs have ended on this chain before the network knew them. A final state needs none, so they are not encoded.
	tentativeEpochs []*protocol.Configuration
}

// Proposal is the tally of an open proposal. The change itself is in the entry at Position and in
// every vote, which keeps the state small.
type Proposal struct {
	Hash        protocol.Hash // The result of Change.ComputeHash.
	Proposer    protocol.MemberIndex
	Position    uint64
	ExpiresAtMs int64 // The last ledger time at which it accepts a vote.
	// Voters and ReadyMembers are in ascending order.
	Voters, ReadyMembers []protocol.MemberIndex
}

// GetOpenProposals returns the proposals that have not expired at the ledger time timeMs.
func (s State) GetOpenProposals(timeMs int64) []Proposal {
	return slices.DeleteFunc(slices.Clone(s.Proposals), func(proposal Proposal) bool { return proposal.ExpiresAtMs < timeMs })
}

// AppendTo appends the encoding of s.
func (s State) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendList(buffer, s.Proposals, appendProposal)
	return codec.AppendList(codec.AppendList(buffer, s.updateUsage, appendRateUsage), s.validationUsage, appendRateUsage)
}

// ReadState decodes a state. The result does not alias the buffer.
func ReadState(reader *codec.Reader) State {
	return State{
		Proposals:       codec.ReadList(reader, "proposal count", MaxOpenProposalsPerMember*protocol.MaxMemberCount, readProposal),
		updateUsage:     codec.ReadList(reader, "update usage count", protocol.MaxMemberCount, readRateUsage),
		validationUsage: codec.ReadList(reader, "validation usage count", protocol.MaxMemberCount, readRateUsage),
	}
}

func appendProposal(proposal Proposal, buffer []byte) []byte {
	buffer = codec.AppendUint(proposal.Hash.AppendTo(buffer), proposal.Proposer)
	buffer = codec.AppendUint(codec.AppendUint(buffer, proposal.Position), uint64(proposal.ExpiresAtMs))
	return codec.AppendList(codec.AppendList(buffer, proposal.Voters, appendMember), proposal.ReadyMembers, appendMember)
}

func readProposal(reader *codec.Reader) Proposal {
	return Proposal{
		Hash:         protocol.ReadHash(reader),
		Proposer:     protocol.ReadMemberIndex(reader),
		Position:     reader.ReadUint("position"),
		ExpiresAtMs:  int64(reader.ReadBounded("expiry", math.MaxInt64)),
		Voters:       codec.ReadList(reader, "voter count", protocol.MaxMemberCount, protocol.ReadMemberIndex),
		ReadyMembers: codec.ReadList(reader, "ready member count", protocol.MaxMemberCount, protocol.ReadMemberIndex),
	}
}

func appendMember(member protocol.MemberIndex, buffer []byte) []byte {
	return codec.AppendUint(buffer, member)
}

func appendRateUsage(usage rateUsage, buffer []byte) []byte {
	return codec.AppendUint(appendMember(usage.member, buffer), uint64(usage.fullAtMs))
}

func readRateUsage(reader *codec.Reader) rateUsage {
	return rateUsage{protocol.ReadMemberIndex(reader), int64(reader.ReadBounded("refill time", math.MaxInt64))}
}
