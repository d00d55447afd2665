package node

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/memo"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/tokenstore"
)

func TestNodeThatAReplacedAdministrationKeyRegisteredSharesTokensOnlyWithTheMemoKey(t *testing.T) {
	const secondary = 4
	genesis, secondaryKey := protocoltest.NewFixture(4, 4, 4).Genesis, protocol.PublicKey{1}
	genesis.Configuration.Members = append(genesis.Configuration.Members, new(genesis.Configuration.Members[0].NewSecondary(1, "127.0.0.1:1", secondaryKey, protocol.PublicKey{2})))
	network := protocol.NewNetwork(genesis)
	keyring, err := memo.NewKeyring(network, 0, [][32]byte{protocoltest.GetSeed(0, "memo")})
	require.NoError(t, err)
	openStore := func() *tokenstore.Store {
		store, err := tokenstore.Open(tokenstore.Config{
			FS: vfs.NewMem(), Directory: "tokens", RootSecret: "secret", GetTime: time.Now, GetLedgerTime: time.Now,
			CountNodes: func() int { return 1 }, ComputeProof: keyring.ComputeNodeProof,
		})
		require.NoError(t, err)
		return store
	}
	n := &node{network: network, tokens: openStore(), metrics: &metrics{droppedMessages: prometheus.NewCounterVec(prometheus.CounterOpts{Name: "drops"}, []string{"reason"})}}
	importsToken := func() bool {
		sender := openStore()
		token, createErr := sender.CreateToken(sender.FindToken("secret"), client.TokenRequest{Name: "clerk", Scopes: []client.Scope{client.ScopeSubmit}}, nil, 0)
		parts, exportErr := sender.ExportState()
		require.Equal(t, []error{nil, nil, nil}, []error{createErr, exportErr, n.handleTokenFrame(secondary, typeTokens, parts[0])})
		return n.tokens.FindToken(token.Secret) != nil
	}
	sendProof := func(identityKey protocol.PublicKey) {
		proof, err := keyring.ComputeNodeProof(identityKey)
		require.NoError(t, err)
		require.NoError(t, n.handleTokenFrame(secondary, typeTokenProof, proof[:]))
	}
	require.True(t, importsToken(), "a node of release 0.2.0 sends no proof")

	next := genesis.Configuration
	next.Number, next.Members = 1, next.Members.Clone()
	next.Members[0].Keys.Administration = protocol.PublicKey{3}
	network.AddEpoch(&next)
	require.False(t, importsToken())
	sendProof(next.Members[0].Keys.Identity)
	require.False(t, importsToken(), "it has replayed the primary's proof")
	sendProof(secondaryKey)
	require.True(t, importsToken())
}
