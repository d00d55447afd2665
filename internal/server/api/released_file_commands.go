package api

import (
	"net/http"

	"github.com/lindqvist-cooperative/ledger/internal/paymentfile"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// checkSegmentLabels refuses the request with which the file command of release 0.2.0 or 0.3.0 starts a file.
// In protocol version 4, that command would ignore the manifests and fingerprints of other runs.
func checkSegmentLabels(epoch *protocol.Epoch, operations []protocol.Operation) error {
	for index := 0; index < len(operations) && epoch.IsVersion4(); index++ {
		extensions := operations[index].Extensions
		label := extensions.GetValue(protocol.ExtensionLabel)
		if label != nil && paymentfile.IsSegmentLabel(label) && extensions.GetValue(protocol.ExtensionFingerprint) == nil {
			return newFieldProblem(http.StatusUnprocessableEntity, "label",
				"%q is from the file command of an earlier release, which could pay a file twice; run the file with release 0.4.0 or later", label)
		}
	}
	return nil
}
