package outboxservice

import (
	"bytes"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

func TestSignedCounterLegSurvivesPowerLoss(t *testing.T) {
	f := newFixture(t)
	exchange := protocol.Operation{Kind: protocol.KindExchange, Member: 1, Memo: []byte("plaintext"), ExpiresAtMs: f.getExpiryMs(10)}
	leg, err := f.SignCounterLeg(exchange, protocol.CounterLeg{Amount: 5}, protocol.Hash{}, func(bool) error { return nil })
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
		_, err := f.SignCounterLeg(exchange, protocol.CounterLeg{Amount: 5}, protocol.Hash{}, func(bool) error { return nil })
		require.NoError(t, err)
	}
	firstPage, cursor, firstErr := f.ReadSignedExchanges(nil, 2)
	secondPage, cursor, secondErr := f.ReadSignedExchanges(cursor, 2)
	require.NoError(t, errors.Join(firstErr, secondErr))
	require.Equal(t, []int{2, 1, 0}, []int{len(firstPage), len(secondPage), len(cursor)})
}
