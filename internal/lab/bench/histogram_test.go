package bench

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLatencyWithAnInfiniteNumberRoundTripsThroughJSON(t *testing.T) {
	expected := Latency{P50: 1.5, P99: infinity}
	data, err := json.Marshal(expected)
	require.NoError(t, err)
	var actual Latency
	require.NoError(t, json.Unmarshal(data, &actual))
	require.Equal(t, expected, actual)
	require.Error(t, json.Unmarshal([]byte(`{"p50_seconds": "slow"}`), &actual))
}
