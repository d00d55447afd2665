package api

import (
	"cmp"
	"net/http"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/operationbuilder"
)

func (s *submissionService) cancelOperation(writer http.ResponseWriter, request *http.Request) error {
	return submitOperation(s, writer, request, s.buildCancellation)
}

// buildCancellation returns a cancellation without an attempt. The outbox adds the pending one.
func (s *submissionService) buildCancellation(body *client.CancellationRequest) (protocol.Operation, error) {
	id, err := operationbuilder.ParseID(body.ID)
	cancellation := *protocol.NewCancellation(protocol.OperationKey{Member: s.Self, ID: id}, 0)
	return cancellation, cmp.Or(err, operationbuilder.CheckIDs(cancellation))
}
