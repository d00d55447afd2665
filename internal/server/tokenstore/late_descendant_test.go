package tokenstore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestRevocationEndsADescendantOfRelease4ThatArrivesLater(t *testing.T) {
	m := newMember(t, 3)
	revoking, creating, empty := m.openStore(vfs.NewCrashableMem()), m.openStore(vfs.NewCrashableMem()), m.openStore(vfs.NewCrashableMem())
	stolen, rotated := m.createRelease4Token(creating, creating.root, "stolen"), m.createRelease4Token(creating, creating.root, "rotated")
	m.sendState(creating, revoking)
	m.createRelease4Token(creating, m.createRelease4Token(creating, stolen, "child"), "grandchild")
	m.createRelease4Token(creating, rotated, "survivor")
	require.NoError(t, creating.DiscardToken(rotated)) // Release 0.4.0 revokes only the token itself.
	_, err := revoking.RevokeToken("stolen")
	require.NoError(t, err)
	m.createRelease4Token(revoking, m.createRelease4Token(revoking, revoking.root, "stolen"), "unrelated")
	revoking = m.restartAfterPowerLoss(revoking)
	m.sendState(revoking, empty)
	for _, pair := range [][2]*Store{{creating, empty}, {creating, revoking}, {revoking, creating}} {
		m.sendState(pair[0], pair[1])
		var validNames []string
		for _, token := range pair[1].ListTokens() {
			if token.IsValid() {
				validNames = append(validNames, token.GetName())
			}
		}
		require.Equal(t, []string{"survivor", "stolen", "unrelated"}, validNames)
	}
}
