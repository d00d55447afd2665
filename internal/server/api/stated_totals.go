package api

import (
	"errors"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/operationbuilder"
	"github.com/lindqvist-cooperative/ledger/internal/server/duplicatecheck"
)

// checkStatedTotals refuses a batch of the node's member with a return whose earlier total is false. The client can have
// got that total from a faulty node, and execution cannot verify one that it has evicted.
func (s *submissionService) checkStatedTotals(batch *protocol.Batch) error {
	for index := range batch.Operations {
		operation := &batch.Operations[index]
		if batch.Member != s.Self || !ledger.StatesReturnedTotal(operation) {
			continue
		}
		if err := s.newDuplicateCheck().CheckStatedTotal(operation); errors.Is(err, duplicatecheck.ErrFalseTotal) {
			return &operationbuilder.FieldError{Field: "batch", Reason: "AM09", Detail: err.Error()}
		} else if err != nil {
			return s.convertCheckError(err)
		}
	}
	return nil
}
