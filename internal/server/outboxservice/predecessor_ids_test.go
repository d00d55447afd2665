package outboxservice

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestForwardedBatchWithAnIDOfAPredecessorIsNotAdopted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, func(config *Config) {
			config.CheckPredecessorID = func(id protocol.OperationID) error {
				if id == newTransfer(1, 5, 0).ID {
					return errors.New("the ID is used")
				}
				return nil
			}
		})
		time.Sleep(time.Second)
		f.commitBatches(2)
		require.Zero(t, f.countAdopted(f.signBatch(newTransfer(1, 5, f.getExpiryMs(1)))))
		require.Zero(t, f.countAdopted(f.signBatch(newTransfer(1, 5, f.getExpiryMs(100)), newTransfer(2, 5, f.getExpiryMs(1)))))
		require.EqualValues(t, 1, f.countAdopted(f.signBatch(newTransfer(3, 5, f.getExpiryMs(1)))))
	})
}
