package outbox

import (
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// checkNodeIsListed returns ErrNodeRemoved on a secondary node that the final ledger or the tentative chain has removed or replaced,
// and on a node that has had no commit since its handoff was accepted.
func (v *ledgerView) checkNodeIsListed() error {
	if v.replacedIn == v.final {
		return ErrNodeRemoved
	}
	if !v.config.IsSecondary || v.config.IdentitySigner == nil {
		return nil
	}
	configuration := v.final.Configuration
	if chain := v.tentativeChain.Load(); chain != nil && len(*chain) > 0 && (*chain)[len(*chain)-1].Height > v.final.Height {
		configuration = (*chain)[len(*chain)-1].Configuration
	}
	if configuration != v.listedIn {
		if !v.isListed(configuration) {
			return ErrNodeRemoved
		}
		v.listedIn = configuration
	}
	return nil
}

// isListed is true for the node of a removed member, whose attempts expire.
func (v *ledgerView) isListed(configuration *protocol.Configuration) bool {
	if int(v.config.Self) >= len(configuration.Members) || configuration.Members[v.config.Self].State == protocol.MemberRemoved {
		return true
	}
	keys := configuration.ListIdentityKeys(v.config.Self)
	return slices.Contains(keys, protocol.SelectSigner(v.config.IdentitySigner, keys...).GetPublicKey())
}

// getNodeRank returns 0 for the primary node, and a distinct positive number for each of the member's secondary nodes.
func (v *ledgerView) getNodeRank() int64 {
	if !v.config.IsSecondary {
		return 0
	} else if v.config.IdentitySigner == nil || int(v.config.Self) >= len(v.final.Configuration.Members) {
		return 1
	}
	keys := v.final.Configuration.ListIdentityKeys(v.config.Self)
	return int64(max(1, slices.Index(keys, protocol.SelectSigner(v.config.IdentitySigner, keys...).GetPublicKey())))
}

// checkCanResolve returns an ErrUndetermined instead of a state that this node can no longer follow to its end.
func (c *idClassifier) checkCanResolve(result Result) error {
	if result.record == nil {
		return nil
	}
	isIsolated := c.config.GetTime().UnixMilli()-c.getFinalTimeMs() > c.config.Network.Timing.MaxLifetimeMs
	if err := c.checkNodeIsListed(); err != nil || !isIsolated || !c.hasOtherNodes(c.config.Self) {
		return err
	}
	return ErrNodeIsolated
}
