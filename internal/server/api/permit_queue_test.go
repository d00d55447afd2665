package api

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/platform/cpuscheduler"
	"github.com/lindqvist-cooperative/ledger/internal/server/tokenstore"
)

func TestOneTokenCannotTakeEveryCPUPermit(t *testing.T) {
	service := &newServer(Config{Network: newFixtureNetwork(), Store: openGenesisStore(t)}, newBudget(nil, 1)).submissionService
	synctest.Test(t, func(t *testing.T) {
		service.Scheduler = cpuscheduler.New(1)
		permit, err := service.Scheduler.AcquirePermit(t.Context(), cpuscheduler.PeerWork)
		require.NoError(t, err)
		gateway, payroll := new(tokenstore.Token), new(tokenstore.Token)
		var grants []*tokenstore.Token // The only permit guards it.
		var requests sync.WaitGroup
		for _, token := range append(slices.Repeat([]*tokenstore.Token{gateway}, 100), payroll) {
			body := &scheduledBody{ctx: context.WithValue(t.Context(), tokenKey{}, token), service: service, isAdmitted: token == gateway, hasDecisions: true}
			requests.Go(func() {
				if body.acquirePermit() == nil {
					grants = append(grants, token)
					body.permit.Release()
				}
			})
			synctest.Wait()
		}
		permit.Release()
		requests.Wait()
		require.Len(t, grants, 101)
		require.Less(t, slices.Index(grants, payroll), 10)
	})
}
