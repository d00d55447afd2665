package submission

import (
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// NeedsCountersignature reports whether a node of its member sends batch with a protocol.Countersignature.
func NeedsCountersignature(network *protocol.Network, configuration *protocol.Configuration, batch *protocol.Batch) bool {
	return configuration.IsVersion5() && !batch.IsAttestedIn(configuration) && ledger.NeedsAttestation(network, configuration, batch)
}

// attestBatch returns what the router sends for batch, whose IDs the caller has checked if it is of the node's member.
func (r *Router) attestBatch(batch *protocol.Batch) *protocol.Batch {
	configuration := r.epoch.Configuration
	if batch.Member != r.config.Self || r.config.IdentitySigner == nil || !NeedsCountersignature(r.config.Network, configuration, batch) {
		return batch
	}
	signer := protocol.SelectSigner(r.config.IdentitySigner, configuration.ListIdentityKeys(batch.Member)...)
	if countersigned, err := batch.Countersign(r.config.Network.GenesisHash, signer); err == nil {
		return countersigned
	}
	return batch // It lacks its signature, so it is from protocol version 4 and needs no attestation.
}
