package descriptorlimit

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSharesLeaveAnEighthToLogs(t *testing.T) {
	require.ErrorContains(t, Limit(1023).CheckMinimum(), "minimum 1024")
	for limit, peerCount := range map[Limit]int{1024: 200, 2048: 400, 131_072: 400} {
		require.NoError(t, limit.CheckMinimum())
		usedCount := limit.GetAPIShare(peerCount) + descriptorsPerPeer*peerCount + 2*limit.GetHandshakeShare() + 3*limit.GetDatabaseShare()
		require.LessOrEqual(t, usedCount, int(limit)*7/8)
	}
}
