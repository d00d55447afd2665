package api

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
)

func TestBarrierIsSharedOnlyByRequestsThatArrivedBeforeItsNote(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		barrier, blocks, results := newSharedBarrier(), make(chan string), make([]string, 4)
		for index := range results {
			go func() {
				checkpoint, _ := barrier.passRound(t.Context(), func() (client.Checkpoint, error) {
					if block := <-blocks; block != "" {
						return client.Checkpoint{Block: block}, nil
					}
					return client.Checkpoint{}, errors.New("refused")
				})
				results[index] = checkpoint.Block
			}()
			synctest.Wait()
		}
		for _, block := range []string{"first", "", "third"} {
			blocks <- block
		}
		synctest.Wait()
		require.Equal(t, []string{"first", "", "third", "third"}, results)
	})
}
