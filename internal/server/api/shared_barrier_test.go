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
		barrier, noteIDs, results := newSharedBarrier(), make(chan string), make([]string, 4)
		for index := range results {
			go func() {
				note, _ := barrier.passRound(t.Context(), func() (client.Operation, error) {
					if id := <-noteIDs; id != "" {
						return client.Operation{ID: id}, nil
					}
					return client.Operation{}, errors.New("refused")
				})
				results[index] = note.ID
			}()
			synctest.Wait()
		}
		for _, id := range []string{"first", "", "third"} {
			noteIDs <- id
		}
		synctest.Wait()
		require.Equal(t, []string{"first", "", "third", "third"}, results)
	})
}
