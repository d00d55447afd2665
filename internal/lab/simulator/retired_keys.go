package simulator

import (
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/catchup"
	"github.com/lindqvist-cooperative/ledger/internal/core/finality"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// FaultKeyRotation has every running member replace its consensus key. For the rest of the load, an attacker
// that holds the retired keys sends forged certificates to the nodes that know of the retirement.
const FaultKeyRotation FaultKind = "key-rotation"

const forgeryInterval = 100 * time.Millisecond

func getRotatedKey(member protocol.MemberIndex) protocol.PublicKey {
	return protocoltest.GetSigner(member, "rotated consensus").GetPublicKey()
}

// newConsensusSigner returns the member's consensus key of genesis, and the one that replaces it.
func newConsensusSigner(member protocol.MemberIndex) protocol.Signer {
	return protocol.CombineSigners(hashSigner{protocoltest.GetSigner(member, "consensus").GetPublicKey()}, hashSigner{getRotatedKey(member)})
}

func (n *simulatedNode) newConsensusSigner() protocol.Signer { return newConsensusSigner(n.member) }

// drawKeyRotation retires the consensus keys in a quarter of the configurations.
func (g *scenarioGenerator) drawKeyRotation() {
	if g.IntN(4) == 0 {
		g.config.Faults = append(g.config.Faults, Fault{Kind: FaultKeyRotation, At: g.drawDuration(0, g.config.Duration/2)})
	}
}

func (s *simulation) rotateKeys() {
	for _, node := range s.nodes {
		node.process.runNow(func(p *process) {
			update := &governance.Update{ConsensusKey: getRotatedKey(p.member)}
			epoch := p.network.GetCurrentEpoch()
			update.AddProofs(p.network.GenesisHash, epoch.GetMemberName(p.member), hashSigner{update.ConsensusKey})
			p.submitActions(governance.Action{Type: governance.ActionUpdate, Update: update})
		})
	}
	s.scheduleForgery()
}

func (s *simulation) scheduleForgery() {
	if s.elapsed >= s.Duration {
		return
	}
	s.runAfter(forgeryInterval, func() {
		s.nodes[s.random.IntN(len(s.nodes))].process.runNow((*process).receiveForgery)
		s.scheduleForgery()
	})
}

// receiveForgery delivers a certificate of an ended epoch in a random message, and then a block without a signature.
func (p *process) receiveForgery() {
	epochNumber := p.core.GetEpochNumber()
	if epochNumber == 0 || p.isByzantine {
		return
	}
	final, anchor, best := p.core.GetForkChoice()
	unsigned := protocol.SignBlock(p.network.GenesisHash, hashSigner{}, protocol.Header{Slot: best.Slot + 1, Anchor: anchor, Parents: []protocol.Hash{best.Hash}}, nil)
	checkpoints := []protocol.Checkpoint{
		{Block: unsigned.Hash, Slot: unsigned.Slot}, {Block: unsigned.Hash, Slot: unsigned.Slot + 100_000},
		{Block: final.Hash, Slot: final.Slot}, {Block: best.Hash, Slot: best.Slot},
	}
	certificate := p.signWithRetiredKeys(protocol.Statement{
		Kind:       []protocol.VoteKind{protocol.VoteNotarize, protocol.VoteFinalize}[p.random.IntN(2)],
		View:       protocol.View{Epoch: p.random.Uint32N(epochNumber), Number: 1 + p.random.Uint64N(200)},
		Checkpoint: checkpoints[p.random.IntN(len(checkpoints))],
	})
	if certificate == nil {
		return
	}
	carriers := []protocol.Message{
		finality.NewCertificateMessage(certificate), &catchup.AnchorResponse{Certificate: certificate},
		&catchup.HistoryResponse{Segments: []catchup.Segment{{Certificate: certificate, Headers: []*protocol.Header{unsigned.Header}}}},
	}
	sender := (p.member + 1) % protocol.MemberIndex(len(p.nodes))
	p.injectMessage(sender, carriers[p.random.IntN(len(carriers))])
	p.injectMessage(sender, &catchup.CertifiedBlockResponse{Block: unsigned})
	p.writeTrace("member %d receives a forged certificate of view %s", p.member, certificate.View)
	if p.core.GetDAG().GetBlock(unsigned.Hash) != nil {
		p.failSafety("member %d accepted an unsigned block on a certificate of view %s", p.member, certificate.View)
	}
}

// signWithRetiredKeys returns nil unless a quorum of the keys of the statement's epoch is retired.
func (p *process) signWithRetiredKeys(statement protocol.Statement) *protocol.Certificate {
	epoch, _ := p.network.GetEpoch(statement.View.Epoch) // It has ended.
	certificate := &protocol.Certificate{Statement: statement}
	for _, signer := range epoch.Signers {
		if p.network.IsConsensusKeyRetired(epoch.Number, signer) {
			vote := protocol.SignVote(p.network.GenesisHash, signer, hashSigner{epoch.Members[signer].Keys.Consensus}, statement)
			certificate.Signatures = append(certificate.Signatures, vote.VoteSignature)
		}
	}
	if len(certificate.Signatures) < epoch.Quorum {
		return nil
	}
	return certificate
}
