package outboxservice

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

// screeningStore requires that each ID is screened before its look-up.
type screeningStore struct {
	Store
	t            *testing.T
	screenedKeys sync.Map
	onScreening  func()
}

func (s *screeningStore) ScreenIDs(operations []protocol.Operation) {
	s.onScreening()
	for index := range operations {
		s.screenedKeys.Store(operations[index].GetKey(), true)
	}
}

func (s *screeningStore) ResolveID(key protocol.OperationKey) (ledger.IDResolution, error) {
	if _, isScreened := s.screenedKeys.Load(key); !isScreened {
		s.t.Errorf("ID %s was not screened", key.ID)
	}
	return s.Store.ResolveID(key)
}

func TestIDsAreScreenedOutsideTheMachine(t *testing.T) {
	store := &screeningStore{t: t}
	f := newFixture(t, func(config *Config) { store.Store, config.Store = config.Store, store })
	store.onScreening = func() { f.runStep(func() {}) } // It would deadlock within a step.
	var operations []protocol.Operation
	for number := range uint64(2*outbox.MaxStepOperationCount + 1) {
		operations = append(operations, protocoltest.NewTransfer(number+1, 0, 1, 1, 0))
	}
	for _, result := range f.Submit(t.Context(), operations, outbox.SubmitOptions{}) {
		require.NoError(t, result.Err)
	}
}
