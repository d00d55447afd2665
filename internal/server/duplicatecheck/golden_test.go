package duplicatecheck

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/goldentest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/memo"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/paymentcontent"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// If two nodes of a member computed different fingerprints, the ledger would pay a row once for each.
func TestFingerprintMatchesGoldenVectors(t *testing.T) {
	network := protocol.NewNetwork(protocoltest.NewVersion4Fixture(4, 4, 4).Genesis)
	keyring, err := memo.NewKeyring(network, 1, [][32]byte{protocoltest.GetSeed(1, "memo")})
	require.NoError(t, err)
	fingerprinter, err := keyring.NewFingerprinter(network.GetCurrentEpoch().Configuration)
	require.NoError(t, err)
	transfer := protocoltest.NewTransfer(1, 1, 2, 300, 1000)
	digest := fingerprinter.ComputeDigest([]byte(encodeContent(&transfer, paymentcontent.Describe(transfer.CreditAccount, []byte("Rent")).Digest)))
	origin := hashOrigin("payroll")
	var vectors goldentest.Vectors
	vectors.AddBytes("digest", digest[:])
	vectors.AddBytes("origin", origin[:])
	vectors.RequireFile(t, "testdata/version4_vectors.txt")
}
