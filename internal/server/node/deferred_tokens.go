package node

import (
	"slices"
	"sync"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// A node that is behind takes no new token or approval, because their sender may have been removed as compromised. It
// keeps the latest parts, so that it knows the member's tokens once it is ready. See journal/bug-catch-up-trusts-removed-secondary.md.

// maxDeferredAge covers one complete repeat of a node's tokens.
const maxDeferredAge = 2 * tokenResendInterval

type deferredPart struct {
	sender      protocol.MemberIndex
	identityKey protocol.PublicKey
	payload     []byte
	receivedAt  time.Time
}

// deferredParts holds the token messages of the last maxDeferredAge. The zero value is empty.
type deferredParts struct {
	mutex sync.Mutex
	parts []deferredPart // Oldest first.
}

func (d *deferredParts) addPart(part deferredPart) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for len(d.parts) > 0 && part.receivedAt.Sub(d.parts[0].receivedAt) > maxDeferredAge {
		d.parts = d.parts[1:]
	}
	d.parts = append(d.parts, part)
}

func (d *deferredParts) takeParts() []deferredPart {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	parts := d.parts
	d.parts = nil
	return parts
}

// importDeferredTokens imports the parts whose sender is still trusted. The node must be current.
func (n *node) importDeferredTokens() {
	for _, part := range n.deferredTokens.takeParts() {
		if slices.Contains(n.listTokenPeers(), part.sender) && n.getIdentityKey(part.sender) == part.identityKey && n.isTrustedTokenPeer(part.sender) {
			_ = n.tokens.ImportState(part.identityKey, part.payload) // The sender repeats it, and the status reports a failed write.
		}
	}
}
