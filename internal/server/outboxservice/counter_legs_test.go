package outboxservice

import (
	"bytes"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
	"github.com/lindqvist-cooperative/ledger/internal/storage/writemonitor"
)

func TestSignedCounterLegSurvivesPowerLoss(t *testing.T) {
	f := newFixture(t)
	exchange := protocol.Operation{Kind: protocol.KindExchange, Member: 1, Memo: []byte("plaintext"), ExpiresAtMs: f.getExpiryMs(10)}
	leg, err := f.SignCounterLeg(exchange, protocol.CounterLeg{Amount: 5}, protocol.Hash{}, func(bool, bool) error { return nil })
	requireError(t, nil, err)
	f.restartAfterPowerLoss()
	actual, _, err := f.ReadSignedExchanges(nil, 10)
	if err != nil || len(actual) != 1 || !bytes.Equal(actual[0].Payload, leg.AppendTo(nil)) || len(actual[0].Memo) > 0 {
		t.Fatalf("expected the signed exchange without its memo, actual %+v and error %v", actual, err)
	}
	f.commitMemberState(protocol.MemberSuspended)
	_, err = f.SignCounterLeg(exchange, leg, protocol.Hash{}, nil)
	requireError(t, outbox.ErrUnauthorized, err)
}

func TestCursorReachesEverySignedExchange(t *testing.T) {
	f := newFixture(t)
	for number := range byte(3) {
		exchange := protocol.Operation{Kind: protocol.KindExchange, Member: 1, ID: protocol.OperationID{number}, ExpiresAtMs: f.getExpiryMs(10)}
		_, err := f.SignCounterLeg(exchange, protocol.CounterLeg{Amount: 5}, protocol.Hash{}, func(bool, bool) error { return nil })
		require.NoError(t, err)
	}
	firstPage, cursor, firstErr := f.ReadSignedExchanges(nil, 2)
	secondPage, cursor, secondErr := f.ReadSignedExchanges(cursor, 2)
	require.NoError(t, errors.Join(firstErr, secondErr))
	require.Equal(t, []int{2, 1, 0}, []int{len(firstPage), len(secondPage), len(cursor)})
}

func TestBlockedCounterLegWriteEndsItsRequests(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	var isBlocking atomic.Bool
	released := make(chan struct{})
	f := newFixture(t, func(config *Config) {
		config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			isSync := operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData
			if isSync && strings.Contains(operation.Path, expiryDirectoryName) && isBlocking.Load() {
				select {
				case <-released:
				case <-t.Context().Done():
				}
			}
			return nil
		}))
	})
	isBlocking.Store(true)
	errs := make(chan error, 3)
	signLeg := func() {
		exchange := protocol.Operation{Kind: protocol.KindExchange, Member: 1, ExpiresAtMs: f.getExpiryMs(10)}
		_, err := f.SignCounterLeg(exchange, protocol.CounterLeg{Amount: 5}, protocol.Hash{}, func(bool, bool) error { return nil })
		errs <- err
	}
	for _, requestCount := range []int{2, 1} { // The last request starts after the timeout.
		for range requestCount {
			go signLeg()
		}
		for range requestCount {
			require.ErrorIs(t, receiveValue(t, errs), writemonitor.ErrBlocked)
		}
	}
	close(released)
	require.Eventually(t, func() bool { return f.CheckWrites() == nil }, testTimeout, time.Millisecond)
	signLeg()
	require.NoError(t, <-errs)
}
