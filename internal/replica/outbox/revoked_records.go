package outbox

import (
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// Execution cannot end an attempt of protocol version 3 by its token. So a node that returns sends none whose token may have been
// revoked while it was down. See journal/bugs/version-3-revocation-ends-no-payment.md.

// endRevokedRows removes such attempts from the restored request. Protocol version 3 has no cancellation, so there they keep
// their holder, and expire unsent. wasVersion3 states that the ledger had that version at the start.
func (m *Machine) endRevokedRows(request *orderedRequest, wasVersion3 bool) {
	if m.final.Configuration.IsVersion4() {
		if wasVersion3 && m.config.PaymentSigner != nil && m.final.Records.IsFenced(m.config.Self, protocol.UnattributedCredential) {
			m.cancelRecords(slices.DeleteFunc(slices.Clone(request.rows), func(row *record) bool { return !m.isUnattributed(row) }))
		}
		return
	}
	isRevoked := map[protocol.Credential]bool{}
	request.rows = slices.DeleteFunc(request.rows, func(row *record) bool {
		credential, err := protocol.DecodeCredential(row.operation.GetCredential())
		if err != nil || m.config.IsCredentialRevoked == nil {
			return false
		}
		credential.NodeData = ""
		if _, isKnown := isRevoked[credential]; !isKnown {
			isRevoked[credential] = m.config.IsCredentialRevoked(credential)
		}
		return isRevoked[credential]
	})
}

// isUnattributed reports whether row can still pay, and has the form in which release 0.3.0 stored the request of any token.
// Execution ends an exchange of that form by itself.
func (m *Machine) isUnattributed(row *record) bool {
	operation := row.operation
	return m.sequencer.isSendable(row) && row.batch == nil && operation.Kind.IsRevocable() && operation.Kind != protocol.KindExchange && !operation.Kind.IsDecision() &&
		operation.GetCredential() == nil && !operation.IsPlainTransfer() && operation.ExpiresAtMs <= m.final.GetMaxVersion3ExpiryMs(m.config.Network)
}
