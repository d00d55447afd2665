package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestParentOfAQuarantinedBlockIsRequestedOnlyForAnotherReason(t *testing.T) {
	const quarantined, timely = 2, 3
	parent := newNumberedHash(1)
	for name, addReason := range map[string]func(*pullDriver){
		"the quarantine ends":        func(d *pullDriver) { d.SetQuarantinedProducers(nil) },
		"a timely producer cites it": func(d *pullDriver) { d.deliverBlock(timely, pullSlot, timely, parent) },
		"it is notarized": func(d *pullDriver) {
			statement := protocol.Statement{Checkpoint: protocol.Checkpoint{Block: parent, Slot: pullSlot - 1}}
			d.RequireCertified(d.now, &protocol.Certificate{Statement: statement, Signatures: []protocol.VoteSignature{{Signer: timely}}})
		},
	} {
		d := newPullDriver()
		countRequests := func() (requestCount int) {
			for range time.Second / passInterval {
				d.now = d.now.Add(passInterval)
				d.Advance(d.now)
				requestCount += len(d.TakeMessages())
			}
			return requestCount
		}
		d.SetQuarantinedProducers([]protocol.MemberIndex{quarantined})
		d.deliverBlock(quarantined, pullSlot, quarantined, parent)
		require.Zero(t, countRequests(), name)
		addReason(d)
		require.Positive(t, countRequests(), name)
	}
}
