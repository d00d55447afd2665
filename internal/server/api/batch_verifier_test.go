package api

import (
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestAForgedBatchFailsAloneInItsGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := protocol.NewNetwork(protocoltest.NewFixture(4, 4, 4).Genesis)
		signBatch := func(number uint64) *protocol.Batch {
			batch, err := protocol.SignBatch(network.GenesisHash, protocoltest.GetSigner(0, "payment"), protocol.Reference{}, []protocol.Operation{protocoltest.NewTransfer(number, 0, 1, 5, 1)})
			require.NoError(t, err)
			return batch
		}
		var verifier batchVerifier
		startTime := time.Now()
		require.NoError(t, verifier.verifyBatch(network, signBatch(100)))
		require.Zero(t, time.Since(startTime), "the wait of a lone request")
		var requests sync.WaitGroup
		for number := range uint64(8) {
			batch, expected := signBatch(number), error(nil)
			if number == 3 {
				batch.Signature, expected = signBatch(101).Signature, protocol.ErrInvalidSignature
			}
			requests.Go(func() {
				actual := verifier.verifyBatch(network, batch)
				if !errors.Is(actual, expected) {
					t.Errorf("batch %d: expected %v, actual %v", number, expected, actual)
				}
			})
		}
		requests.Wait()
		require.Equal(t, verificationInterval, time.Since(startTime))
	})
}
