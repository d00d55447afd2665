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

	// isVersion3 is set once protocol version 3 has executed an action. Until then the following fields are zero, and not encoded.
	isVersion3 bool
	// nodesChangedAtMs is the ledger time of the last change for which changesAvailability holds.
	nodesChangedAtMs int64
	revisions        []revision // In order of position.
	version3Usage    [limitCount][]rateUsage
	memberTimes      []MemberTimes // In order of member. Only protocol version 4 adds any.
}

const (
	maxProposalCount = MaxOpenProposalsPerMember * protocol.MaxMemberCount
	// version3Marker starts the encoding of protocol version 3. No earlier encoding starts with it, because it is no proposal count.
	version3Marker = maxProposalCount + 1
	// memberTimesMarker starts an encoding in which memberTimes precede that of protocol version 3.
	memberTimesMarker = version3Marker + 1
)

// Proposal is the tally of an open proposal. The change itself is in the entry at Position and in
// every vote, which keeps the state small.
type Proposal struct {
	Hash        protocol.Hash // The result of Change.ComputeHash.
	Proposer    protocol.MemberIndex
	Position    uint64
	ExpiresAtMs int64 // The last ledger time at which it accepts a vote.
	// Voters and ReadyMembers are in ascending order.
	Voters, ReadyMembers []protocol.MemberIndex
	// coproposers are the other members that have sent ActionPropose in protocol version 3, in ascending order.
	coproposers []protocol.MemberIndex
}

// GetOpenProposals returns the proposals that have not expired at the ledger time timeMs.
func (s State) GetOpenProposals(timeMs int64) []Proposal {
	return slices.DeleteFunc(slices.Clone(s.Proposals), func(proposal Proposal) bool { return proposal.ExpiresAtMs < timeMs })
}

// GetTentativeEpochs returns, in ascending order, the ended epochs of this chain that the network may not know.
func (s State) GetTentativeEpochs() []*protocol.Configuration {
	return s.tentativeEpochs
}

// AppendTo appends the encoding of s.
func (s State) AppendTo(buffer []byte) []byte {
	if len(s.memberTimes) > 0 {
		buffer = codec.AppendList(codec.AppendUint(buffer, uint64(memberTimesMarker)), s.memberTimes, MemberTimes.appendTo)
	}
	if s.isVersion3 {
		buffer = codec.AppendUint(buffer, uint64(version3Marker))
	}
	buffer = codec.AppendList(buffer, s.Proposals, appendProposal)
	buffer = codec.AppendList(codec.AppendList(buffer, s.updateUsage, appendRateUsage), s.validationUsage, appendRateUsage)
	if !s.isVersion3 {
		return buffer
	}
	for index := range s.Proposals {
		buffer = codec.AppendList(buffer, s.Proposals[index].coproposers, appendMember)
	}
	for _, usages := range s.version3Usage {
		buffer = codec.AppendList(buffer, usages, appendRateUsage)
	}
	return codec.AppendList(codec.AppendUint(buffer, uint64(s.nodesChangedAtMs)), s.revisions, appendRevision)
}

// ReadState decodes a state. The result does not alias the buffer.
func ReadState(reader *codec.Reader) (s State) {
	if lookahead := *reader; lookahead.ReadUint("proposal count") == memberTimesMarker {
		*reader = lookahead
		if s.memberTimes = codec.ReadList(reader, "member count", protocol.MaxMemberCount, readMemberTimes); len(s.memberTimes) == 0 {
			reader.Fail("member count is 0, expected at least 1")
		}
	}
	if lookahead := *reader; lookahead.ReadUint("proposal count") == version3Marker {
		*reader, s.isVersion3 = lookahead, true
	}
	s.Proposals = codec.ReadList(reader, "proposal count", maxProposalCount, readProposal)
	s.updateUsage = codec.ReadList(reader, "update usage count", protocol.MaxMemberCount, readRateUsage)
	s.validationUsage = codec.ReadList(reader, "validation usage count", protocol.MaxMemberCount, readRateUsage)
	if !s.isVersion3 {
		return s
	}
	for index := range s.Proposals {
		s.Proposals[index].coproposers = codec.ReadList(reader, "coproposer count", protocol.MaxMemberCount, protocol.ReadMemberIndex)
	}
	for index := range s.version3Usage {
		s.version3Usage[index] = codec.ReadList(reader, "usage count", protocol.MaxMemberCount, readRateUsage)
	}
	s.nodesChangedAtMs = int64(reader.ReadBounded("time of the last change of nodes", math.MaxInt64))
	s.revisions = codec.ReadList(reader, "revision count", 2*int(version5FieldCount)*protocol.MaxMemberCount, readRevision)
	return s
}

func appendRevision(value revision, buffer []byte) []byte {
	buffer = codec.AppendUint(appendMember(value.node, buffer), value.field)
	return codec.AppendUint(codec.AppendBool(buffer, value.isVoted), value.position)
}

func readRevision(reader *codec.Reader) revision {
	key := fieldKey{protocol.ReadMemberIndex(reader), nodeField(reader.ReadBounded("field", uint64(version5FieldCount-1)))}
	return revision{key, reader.ReadBool("is voted"), reader.ReadUint("position")}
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
