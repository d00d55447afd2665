package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNodeIsNotCutOffWhileItRedialsAfterAReset(t *testing.T) {
	lostAt := time.Now()
	state := connectivity{producerCount: 3, producerLostAt: lostAt, isRedialing: true}
	require.Empty(t, state.diagnoseCutOff(time.Second, lostAt))
	require.Contains(t, state.diagnoseCutOff(cutOffTimeout, lostAt), "cut off")
	state.isRedialing = false
	require.Contains(t, state.diagnoseCutOff(time.Second, lostAt), "cut off")
}
