package snapshot

import (
	"crypto/sha256"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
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

func TestUnauthenticatedConfigurationIsNotDecoded(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.extendChain(9)
	configuration := []byte(`{"epoch":1,"members":[` + strings.Repeat("{},", 300_000) + `{}]}`)
	replayed, unsigned := cluster.signCertificate(cluster.diffs[8]), cluster.signCertificate(cluster.diffs[8])
	unsigned.Checkpoint.NextConfiguration = sha256.Sum256(configuration)
	for name, certificate := range map[string]*protocol.Certificate{"replayed": replayed, "unsigned": unsigned} {
		payload := (&TransitionResponse{Transitions: []encodedTransition{{certificate, configuration}}}).AppendTo(nil)
		chain := epochChain{network: protocol.NewNetwork(cluster.fixture.Genesis)}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		message, err := DecodeMessage(typeTransitionResponse, payload)
		require.NoError(t, err)
		require.Error(t, chain.addEncodedTransition(message.(*TransitionResponse).Transitions[0], nil), name)
		runtime.ReadMemStats(&after)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(10*len(payload)), name)
	}
}

// Release 0.2.0 sends the stored encoding, and its configuration must have the certified hash too.
func TestStoredTransitionHasTheCanonicalEncoding(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.extendChain(9)
	configuration := *cluster.diffs[8].Configuration
	configuration.Members = append(protocol.MemberList{{Name: "<a&b>\u2028\"\u00e9", BIC: "B", ClearingID: "C", State: protocol.MemberRemoved, QuotaWeight: 2}}, configuration.Members...)
	configuration.Currencies = append([]protocol.Currency{{Code: configuration.Currencies[0].Code, Issuers: []protocol.Issuer{{Member: "a", CapMinorUnits: 1}}}}, configuration.Currencies...)
	transition := statestore.Transition{Certificate: cluster.signCertificate(cluster.diffs[8]), Configuration: &configuration}
	require.Equal(t, string(statestore.AppendTransitions(nil, []statestore.Transition{transition})), string(encodeTransition(transition).appendTo([]byte{1})))
}
