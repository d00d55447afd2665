package paymentfile

import (
	"context"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
)

type nodeWithNetwork struct{ Node }

func (nodeWithNetwork) GetNetwork(context.Context) (client.Network, error) { return *testNetwork, nil }

// formatLongMessage returns the fixture with transactionCount copies of its last transaction, followed by supplement.
func formatLongMessage(t *testing.T, transactionCount int, supplement string) []byte {
	message := readMessage(t)
	bounds := regexp.MustCompile(`(?s)<(\w+:)?CdtTrfTxInf>.*?CdtTrfTxInf>`).FindAllStringIndex(message, -1)
	last := bounds[len(bounds)-1]
	return []byte(message[:bounds[0][0]] + strings.Repeat(message[last[0]:last[1]], transactionCount) + supplement + message[last[1]:])
}

func TestSupplementThatNoMemoHoldsEndsTheChecks(t *testing.T) {
	file, invalid := parseFile(formatLongMessage(t, 200, "<SplmtryData>"+strings.Repeat("x", 40_000)+"</SplmtryData>"), testNetwork, Options{Reference: "17"}, nil)
	require.Equal(t, maxDefectCount, invalid.DefectCount)
	require.ErrorContains(t, invalid, "its largest element is SplmtryData")
	require.Len(t, file.derivedIndexes, 200)
}

func TestPlanningEndsAtTheStepAfterItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	stepCount := 0
	_, err := NewPlan(ctx, nodeWithNetwork{}, formatLongMessage(t, 5*stepLength, ""), Options{Reference: "17", RunStep: func(step func() error) error {
		if stepCount++; stepCount == 3 {
			cancel()
		}
		return step()
	}})
	require.ErrorIs(t, err, context.Canceled)
	require.Equal(t, 3, stepCount)
}
