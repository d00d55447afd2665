package compatibility

import (
	"encoding/hex"
	"testing"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// testdata/v1 has no marker. If its ID or encoding changed, a node would not find those on its ledger.
func TestVersion1ExpiryMarkerIsUnchanged(t *testing.T) {
	key := protocol.OperationKey{Member: 2, ID: uuid.MustParse(idPrefix + "1")}.ToggleExpiryMarker()
	marker := protocol.Operation{Kind: protocol.KindExpiryMarker, Member: 2, Creditor: 2, ID: key.ID, ExpiresAtMs: 1_800_000_000_000}
	assertFields(t, "marker", []any{"6b1de752-93ac-883f-a5d1-7a0eb649f385", "07026b1de75293ac883fa5d17a0eb649f38580a0f1c2b1340002000000000000"},
		[]any{key.ID, hex.EncodeToString(marker.AppendTo(nil))})
}
