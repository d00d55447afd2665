package transport

import (
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

func TestMain(m *testing.M) {
	testtier.OverlapWaitingTests()
	m.Run()
}
