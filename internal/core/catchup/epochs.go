package catchup

import "github.com/lindqvist-cooperative/ledger/internal/protocol"

// EnterEpoch records that the ends of all epochs below number are final. It forgets what their
// certificates made the fetcher trust: the DAG has everything up to an end, and nothing follows one.
func (f *Fetcher) EnterEpoch(number uint32) {
	f.epochNumber, f.certifiedRoots = number, nil
	f.history.dropSegments()
	for _, entry := range f.pending {
		if entry.isCertifiedAncestor {
			f.discardPendingBlock(entry)
		}
	}
}

// IsAnchorAwaited reports whether a pending block lacks nothing but its slot's start or a certificate for anchor.
func (f *Fetcher) IsAnchorAwaited(anchor protocol.Anchor) bool {
	for _, entry := range f.blocked {
		if entry.header.Anchor == anchor {
			return true
		}
	}
	return false
}

func (f *Fetcher) hasRetiredKey(header *protocol.Header) bool {
	return f.Network.IsConsensusKeyRetired(header.Anchor.View.Epoch, header.Producer)
}
