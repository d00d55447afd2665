package node

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/tokenstore"
)

func TestNodeThatIsBehindTakesTokensOnlyFromANodeThatTheCurrentEpochTrusts(t *testing.T) {
	const secondary = 4
	for name, changeEpoch := range map[string]func(members protocol.MemberList){
		"unchanged":              func(protocol.MemberList) {},
		"removed":                func(members protocol.MemberList) { members[secondary].State = protocol.MemberRemoved },
		"replaced":               func(members protocol.MemberList) { members[secondary].Keys.Identity = protocol.PublicKey{4} },
		"new administration key": func(members protocol.MemberList) { members[0].Keys.Administration = protocol.PublicKey{3} },
	} {
		genesis, isCurrent := protocoltest.NewFixture(4, 4, 4).Genesis, false
		genesis.Configuration.Members = append(genesis.Configuration.Members, new(genesis.Configuration.Members[0].NewSecondary(1, "127.0.0.1:1", protocol.PublicKey{1}, protocol.PublicKey{2})))
		openStore := func() *tokenstore.Store {
			store, err := tokenstore.Open(tokenstore.Config{
				FS: vfs.NewMem(), Directory: "tokens", RootSecret: "secret", GetTime: time.Now, GetLedgerTime: time.Now, IsCurrent: func() bool { return isCurrent },
				CountNodes: func() int { return 1 }, ComputeProof: func(protocol.PublicKey) (protocol.Hash, error) { return protocol.Hash{1}, nil },
			})
			require.NoError(t, err)
			return store
		}
		n, sender := &node{network: protocol.NewNetwork(genesis), tokens: openStore()}, openStore()
		createToken := func(tokenName string) string {
			token, err := sender.CreateToken(sender.FindToken("secret"), client.TokenRequest{Name: tokenName, Scopes: []client.Scope{client.ScopeSubmit}}, nil, 0)
			require.NoError(t, err)
			return token.Secret
		}
		sendState := func() {
			parts, err := sender.ExportState()
			require.NoError(t, err)
			require.NoError(t, n.handleTokenFrame(secondary, typeTokens, parts[0]))
		}
		isCurrent = true
		revokedSecret := createToken("revoked")
		sendState()
		newSecret, stolenSecret := createToken("new"), createToken("stolen")
		unknownSecret := createToken("unknown")
		_, err := sender.RevokeToken("revoked")
		require.NoError(t, err)
		_, err = sender.RevokeToken("unknown")
		require.NoError(t, err)
		isCurrent = false
		sendState()
		require.Nil(t, n.tokens.FindToken(newSecret), name)
		require.Nil(t, n.tokens.FindToken(unknownSecret), name)
		revoked := n.tokens.FindToken(revokedSecret)
		require.Equal(t, []bool{true, false}, []bool{revoked.IsSuspended(), revoked.IsRevoked()}, name)
		require.Equal(t, []bool{true, false}, []bool{n.tokens.IsTokenDeferred(newSecret), n.tokens.IsTokenDeferred("unknown")}, name)
		_, err = n.tokens.RevokeToken("stolen")
		require.NoError(t, err, name)

		next := genesis.Configuration
		next.Number, next.Members = 1, next.Members.Clone()
		changeEpoch(next.Members)
		n.network.AddEpoch(&next)
		isCurrent = true
		n.importDeferredTokens()
		require.Equal(t, name == "unchanged", n.tokens.FindToken(newSecret) != nil, name)
		require.Equal(t, []bool{false, name == "unchanged"}, []bool{revoked.IsSuspended(), revoked.IsRevoked()}, name)
		require.Equal(t, []bool{true, false}, []bool{n.tokens.FindToken(stolenSecret).IsRevoked(), n.tokens.IsTokenDeferred(newSecret)}, name)
	}
}
