package outbox

import (
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// checkNodeIsListed returns ErrNodeRemoved on a secondary node that the final ledger or the tentative chain has removed or replaced,
// and on a node that has had no commit since its handoff was accepted.
func (m *Machine) checkNodeIsListed() error {
	if m.replacedIn == m.final {
		return ErrNodeRemoved
	}
	if !m.config.IsSecondary || m.config.IdentitySigner == nil {
		return nil
	}
	configuration := m.final.Configuration
	if chain := m.tentativeChain.Load(); chain != nil && len(*chain) > 0 && (*chain)[len(*chain)-1].Height > m.final.Height {
		configuration = (*chain)[len(*chain)-1].Configuration
	}
	if configuration != m.listedIn {
		if !m.isListed(configuration) {
			return ErrNodeRemoved
		}
		m.listedIn = configuration
	}
	return nil
}

// isListed is true for the node of a removed member, whose attempts expire.
func (m *Machine) isListed(configuration *protocol.Configuration) bool {
	if int(m.config.Self) >= len(configuration.Members) || configuration.Members[m.config.Self].State == protocol.MemberRemoved {
		return true
	}
	keys := configuration.ListIdentityKeys(m.config.Self)
	return slices.Contains(keys, protocol.SelectSigner(m.config.IdentitySigner, keys...).GetPublicKey())
}

// checkCanResolve returns an ErrUndetermined instead of a state that this node can no longer follow to its end.
func (m *Machine) checkCanResolve(result Result) error {
	if result.record == nil {
		return nil
	}
	isIsolated := m.config.GetTime().UnixMilli()-m.getFinalTimeMs() > m.config.Network.Timing.MaxLifetimeMs
	if err := m.checkNodeIsListed(); err != nil || !isIsolated || !m.hasOtherNodes(m.config.Self) {
		return err
	}
	return ErrNodeIsolated
}
