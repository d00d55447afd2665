package simulator

import (
	"fmt"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// replaceReplica starts a holder in the same process, once the subscriber's writes are complete.
func (p *process) replaceReplica() {
	if p.replica.IsWriting() {
		p.setAlarm(&p.deadlineAlarmAt, p.elapsed+time.Millisecond)
		return
	}
	p.replacedReplicaCount, p.peerEvents, p.localEvents = p.replacedReplicaCount+1, nil, nil
	if err := p.openReplica(); err != nil {
		p.recordFailure(fmt.Errorf("replace the replica of member %d: %w", p.member, err))
		return
	}
	p.advanceMachine()
}

func (s *simulation) recordUnscaledHeader(header *protocol.Header) {
	if _, isRecorded := s.checker.unscaledHeaders[header.Hash]; !isRecorded {
		s.checker.unscaledHeaders[header.Hash] = *header
	}
}

// decodeFilteredBlock returns the size of filtered. It decodes a scaled block, whose body matches only its unscaled header.
func (s *simulation) decodeFilteredBlock(filtered *protocol.FilteredBlock) (sizeBytes int) {
	unscaled, isScaled := s.checker.unscaledHeaders[filtered.Hash]
	if !isScaled {
		return s.measureEncoding(filtered.AppendTo)
	}
	if filtered.Decoded, _ = protocol.DecodeFilteredBody(&unscaled, filtered.Body); filtered.Decoded != nil {
		filtered.Decoded.Header = filtered.Header
	}
	const partyCount = 2
	return s.measureEncoding(filtered.Header.AppendTo) + filtered.GetCoreSizeBytes() + partyCount*int(filtered.DetachedSizeBytes)/s.MemberCount
}

// checkOwnMemos requires a node to commit every memo of its member.
func (s *simulation) checkOwnMemos(node *simulatedNode, diff *ledger.Diff) {
	for _, block := range diff.Blocks {
		if !block.HasEnvelopesOf(node.member) {
			s.failSafety("member %d committed block %s without one of its memos", node.member, block.Hash)
		} else if !block.IsWhole() {
			s.result.FilteredBlockCount++
		}
	}
}

// checkMemosAreSynced requires a quorum of signers in which each one has synced the whole blocks of
// a newly final diff, is Byzantine, or loses its disk in this run.
func (s *simulation) checkMemosAreSynced(node *simulatedNode, diff *ledger.Diff, certificate *protocol.Certificate) {
	epoch, _ := node.process.network.GetEpoch(certificate.View.Epoch) // The node has verified the certificate.
	for _, block := range diff.Blocks {
		holderCount := 0
		for _, signer := range epoch.Signers {
			if s.nodes[signer].isByzantine || s.nodes[signer].hasSyncedWholeBlock(block.Hash) || s.hasFault(signer, FaultEmptyDisk, FaultRestore, FaultOldDisk) {
				holderCount++
			}
		}
		if holderCount < epoch.Quorum {
			s.failSafety("block %s is final, but %d signers have synced its memos, expected %d", block.Hash, holderCount, epoch.Quorum)
		}
	}
}

func (n *simulatedNode) hasSyncedWholeBlock(hash protocol.Hash) bool {
	for index := n.disk.blockLog.syncedCount - 1; index >= 0; index-- {
		if block := n.disk.blockLog.records[index].block; block != nil && block.Hash == hash {
			return block.IsWhole()
		}
	}
	return false
}
