package simulator

import (
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/finality"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/votefilter"
)

// VoteFiltering selects how much of the node's inbound path finality messages pass.
type VoteFiltering int

// The levels of VoteFiltering. Any but the first also counts the VoteCosts.
const (
	VoteFilteringNone VoteFiltering = iota
	// VoteFilteringSingle drops obsolete votes and known certificates, and checks each message on arrival.
	VoteFilteringSingle
	// VoteFilteringBatched also holds votes for a batch, as a node does.
	VoteFilteringBatched
)

// VoteCosts counts the finality messages that honest nodes received from others, and their signature checks.
type VoteCosts struct {
	MessageCount, SizeBytes                     uint64
	SingleSignatureCount, BatchedSignatureCount uint64
}

// voteReceiver is the inbound path of one process for finality messages.
type voteReceiver struct {
	filter  *votefilter.Filter
	batcher *votefilter.Batcher
	buffer  []byte
}

func (p *process) getVoteReceiver() *voteReceiver {
	if p.voteReceiver == nil {
		filter := votefilter.New(p.network, p.countSignatures)
		p.voteReceiver = &voteReceiver{filter: filter, batcher: votefilter.NewBatcher(votefilter.BatcherConfig{
			Filter:   filter,
			Deliver:  func(from protocol.MemberIndex, message protocol.Message) { p.applyEvent(convertToEvent(from, message)) },
			RunAfter: func(delay time.Duration, run func()) { p.runAfter(delay, func(*process) { run() }) },
		})}
	}
	return p.voteReceiver
}

// countSignatures stands in for protocol.VerifyAll. The values have passed the stateless checks.
func (p *process) countSignatures(network *protocol.Network, values []protocol.Signed) []error {
	checks, errs := protocol.SignatureChecks{Network: network}, make([]error, len(values))
	for index, value := range values {
		errs[index] = value.CollectSignatures(&checks)
	}
	if count := uint64(checks.GetCount()); count == 1 {
		p.result.VoteCosts.SingleSignatureCount++
	} else {
		p.result.VoteCosts.BatchedSignatureCount += count
	}
	return errs
}

func (p *process) filtersVotes() bool { return p.VoteFiltering != VoteFilteringNone && !p.isByzantine }

// filterMessage reports whether it took over the delivery of message.
func (p *process) filterMessage(from protocol.MemberIndex, message protocol.Message) bool {
	if !p.filtersVotes() || from == p.member || message.GetType().GetRange() != protocol.FirstFinalityMessageType {
		return false
	}
	receiver := p.getVoteReceiver()
	receiver.buffer = message.AppendTo(receiver.buffer[:0])
	p.result.VoteCosts.MessageCount++
	p.result.VoteCosts.SizeBytes += uint64(len(receiver.buffer))
	var err error
	if votes, isVotes := message.(*finality.VoteMessage); isVotes && p.VoteFiltering == VoteFilteringBatched {
		err = receiver.batcher.AddVotes(from, votes)
	} else {
		messages := []protocol.Message{message}
		if err = receiver.filter.VerifyAll(messages)[0]; err == nil {
			p.applyEvent(convertToEvent(from, messages[0]))
		}
	}
	if err != nil {
		p.result.InvalidMessageCount++
	}
	return true
}

func (p *process) recordCertificates(certificates []*protocol.Certificate) {
	if p.filtersVotes() && len(certificates) > 0 {
		p.getVoteReceiver().filter.AddCertificates(certificates...)
	}
}
