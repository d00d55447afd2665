package api

import (
	"errors"
	"maps"
	"net/http"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/predecessorids"
)

// checkPredecessorID returns an error unless the ID of key is proven to have no entry on a preceding ledger.
func (c *Config) checkPredecessorID(key protocol.OperationKey) error {
	members := c.Network.GetCurrentEpoch().Members
	if c.PredecessorIDs == nil || int(key.Member) >= len(members) {
		return nil
	}
	err := c.PredecessorIDs.CheckID(members[key.Member].Name, key.ID)
	if _, isUsed := errors.AsType[*predecessorids.UsedError](err); isUsed || errors.Is(err, predecessorids.ErrUnverifiable) {
		return newProblem(http.StatusGone, client.CodeIDOfPredecessor, "%v", err)
	}
	return err
}

// addPredecessorErrors returns rowErrors with the result of checkPredecessorID for each of operations that has one.
func (c *Config) addPredecessorErrors(rowErrors map[int]error, operations []protocol.Operation) map[int]error {
	if c.PredecessorIDs == nil {
		return rowErrors
	}
	allErrors := map[int]error{}
	maps.Copy(allErrors, rowErrors)
	for index := range operations {
		if err := c.checkPredecessorID(operations[index].GetKey()); err != nil {
			allErrors[index] = err
		}
	}
	return allErrors
}

// checkPredecessorBatch refuses all of batch if checkPredecessorID fails for one operation. It exempts another member's governance
// action, which pays nothing, so that a member without a node can always revoke its keys.
func (c *Config) checkPredecessorBatch(batch *protocol.Batch) error {
	for index := range batch.Operations {
		if batch.Member != c.Self && batch.Operations[index].Kind == protocol.KindGovernance {
			continue
		}
		if err := c.checkPredecessorID(batch.Operations[index].GetKey()); err != nil {
			return err
		}
	}
	return nil
}
