package simulator

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

// TCP is the fallback where UDP is blocked. It delivers in order, so it gives each seed another schedule than datagrams do.
func TestRandomFaultsAndTheGenericAdversaryAreSurvivedOnTCP(t *testing.T) {
	t.Parallel()
	for name, search := range map[string]struct {
		newConfig func(seed uint64) Config
		seedCount uint64
	}{
		"random":    {NewRandomConfig, testtier.SelectSeedCount(10, 100)},
		"adversary": {NewAdversaryConfig, testtier.SelectSeedCount(2, 25)},
	} {
		t.Run(name, func(t *testing.T) {
			RunSeeds(t.Context(), 0, search.seedCount, func(seed uint64) Config {
				config := search.newConfig(seed)
				config.IsTCPOnly = true
				return config
			}, func(_ uint64, _ Result, err error) { assert.NoError(t, err) })
		})
	}
}
