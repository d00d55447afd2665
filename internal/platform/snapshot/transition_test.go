package snapshot

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/platform/storage/statestore"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestOnlyTheLastFinalizationOfAnEpochProvesTheNext(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.extendChain(18)
	firstEnd, secondEnd := cluster.diffs[8], cluster.diffs[17]
	chain, genuine := epochChain{network: protocol.NewNetwork(cluster.fixture.Genesis)}, cluster.signCertificate(secondEnd)
	addTransition := func(certificate *protocol.Certificate, next *protocol.Configuration) error {
		return chain.addTransition(statestore.Transition{Certificate: certificate, Configuration: next}, chain.network.GetProvenEpochs())
	}
	require.NoError(t, addTransition(cluster.signCertificate(firstEnd), firstEnd.Configuration))
	notarized, retired, unsigned := genuine.Statement, genuine.Statement, cluster.signCertificate(secondEnd)
	notarized.Kind, retired.View.Epoch = protocol.VoteNotarize, 0
	unsigned.Signatures[0].Signature[0]++
	for name, certificate := range map[string]*protocol.Certificate{
		"notarization": cluster.signStatement(notarized), "earlier epoch": cluster.signStatement(retired), "invalid signature": unsigned,
	} {
		err := addTransition(certificate, secondEnd.Configuration)
		requireEqual(t, name+" is refused", true, err != nil)
	}
	require.NoError(t, addTransition(genuine, secondEnd.Configuration))
}
