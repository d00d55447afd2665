package protocol

import "fmt"

// ProvenEpochs is what a chain of certificates from genesis proves. From a trusted source it is a
// trusted checkpoint: no key that was retired before Last can alter what follows from it.
type ProvenEpochs struct {
	Ends []Checkpoint // The last checkpoint of each epoch before Last.
	Last *Epoch
	// RemovedMember, unless nil, is the node's own member, whose ledger ends at its removal instead of reaching Last.
	RemovedMember *MemberIndex
}

// CheckFinalization fails if statement finalizes a checkpoint that cannot lead to the proven end of its
// epoch. A nil receiver proves nothing.
func (p *ProvenEpochs) CheckFinalization(statement Statement) error {
	if p == nil || statement.Kind != VoteFinalize || int(statement.View.Epoch) >= len(p.Ends) {
		return nil
	}
	actual, end := statement.Checkpoint, p.Ends[statement.View.Epoch]
	if actual == end || (actual.Slot < end.Slot && actual.LedgerSize <= end.LedgerSize && !actual.EndsEpoch()) {
		return nil
	}
	return fmt.Errorf("view %s finalizes %+v, but its epoch is proven to end with %+v", statement.View, actual, end)
}

// PermitsVote reports whether a signer may sign statement. In an epoch with a proven end, the only checkpoint that it may
// sign is that end: no slot or ledger size shows that another one is an ancestor of it. A nil receiver proves nothing.
func (p *ProvenEpochs) PermitsVote(statement Statement) bool {
	return p == nil || !statement.Kind.HasCheckpoint() || int(statement.View.Epoch) >= len(p.Ends) || statement.Checkpoint == p.Ends[statement.View.Epoch]
}

// SetProvenEpochs records certified epochs that this node may not have executed yet.
func (n *Network) SetProvenEpochs(proven *ProvenEpochs) { n.provenEpochs.Store(proven) }

// GetProvenEpochs returns the value of SetProvenEpochs, or nil.
func (n *Network) GetProvenEpochs() *ProvenEpochs { return n.provenEpochs.Load() }

// IsBeforeProvenEpoch reports whether a ledger that has reached only the epoch with the given number may be the
// work of retired keys. Only the proven end of an epoch authenticates the entries before it.
func (n *Network) IsBeforeProvenEpoch(number uint32) bool {
	proven := n.GetProvenEpochs()
	if proven == nil || number >= proven.Last.Number {
		return false
	}
	epoch, err := n.GetEpoch(number)
	if member := proven.RemovedMember; member != nil && err == nil && int(*member) < len(epoch.Members) {
		return epoch.Members[*member].State != MemberRemoved
	}
	return true
}

// GetPeerEpoch returns the later of the current epoch and the last proven one. It selects the peers,
// with their addresses and identity keys.
func (n *Network) GetPeerEpoch() *Epoch {
	current := n.GetCurrentEpoch()
	if proven := n.GetProvenEpochs(); proven != nil && proven.Last.Number > current.Number {
		return proven.Last
	}
	return current
}
