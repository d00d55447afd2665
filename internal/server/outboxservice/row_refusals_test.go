package outboxservice

import (
	"testing"
	"testing/synctest"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

// RowErrors stands for a suspension that ends between two steps of the admission.
func TestNoRowOvertakesOneThatLackedAuthority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		options := outbox.SubmitOptions{RowErrors: map[int]error{0: outbox.ErrUnauthorized}}
		results := f.Submit(t.Context(), []protocol.Operation{newTransfer(1, 5, 0), newTransfer(2, 5, 0)}, options)
		requireResults(t, results, outbox.ErrUnauthorized, outbox.ErrUnauthorized)
	})
}

func TestNoRowOvertakesARepeatWithAnUnreadableMemo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		options := outbox.SubmitOptions{RowErrors: map[int]error{0: outbox.ErrUnreadableMemo}}
		results := f.Submit(t.Context(), []protocol.Operation{newTransfer(1, 5, 0), newTransfer(2, 5, 0)}, options)
		requireResults(t, results, outbox.ErrUnreadableMemo, outbox.ErrUnreadableMemo)
	})
}
