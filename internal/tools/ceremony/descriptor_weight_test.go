package ceremony

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestDescriptorCannotStateAQuotaWeight(t *testing.T) {
	member := protocoltest.NewMember(0)
	member.Address = "127.0.0.1:7400"
	require.NoError(t, validateMember(&member))
	member.QuotaWeight = 65535
	require.ErrorContains(t, validateMember(&member), "quota_weight")
}
