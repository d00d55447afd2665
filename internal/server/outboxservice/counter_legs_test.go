package outboxservice

import (
	"bytes"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

func TestSignedCounterLegSurvivesPowerLoss(t *testing.T) {
	f := newFixture(t)
	exchange := protocol.Operation{Kind: protocol.KindExchange, Member: 1, Memo: []byte("plaintext"), ExpiresAtMs: f.getExpiryMs(10)}
	leg, err := f.SignCounterLeg(exchange, protocol.CounterLeg{Amount: 5}, func() error { return nil })
	requireError(t, nil, err)
	f.restartAfterPowerLoss()
	actual, _, err := f.ReadSignedExchanges(nil, 10)
	if err != nil || len(actual) != 1 || !bytes.Equal(actual[0].Payload, leg.AppendTo(nil)) || len(actual[0].Memo) > 0 {
		t.Fatalf("expected the signed exchange without its memo, actual %+v and error %v", actual, err)
	}
	f.commitMemberState(protocol.MemberSuspended)
	_, err = f.SignCounterLeg(exchange, leg, nil)
	requireError(t, outbox.ErrUnauthorized, err)
}
