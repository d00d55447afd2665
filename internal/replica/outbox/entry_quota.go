package outbox

import (
	"fmt"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// minEntryAllowance exceeds maxBacklogCount, so the ledger has a position for every operation that the node has accepted.
const minEntryAllowance = 300_000

// checkEntryQuota returns an ErrOverloaded if the entry bucket of the operation's member is nearly empty.
// Decisions and governance actions do not depend on the bucket, and a token revocation may use its remainder.
func (l *loadLimiter) checkEntryQuota(operation *protocol.Operation) error {
	if operation.Kind.IsDecision() || operation.Kind == protocol.KindGovernance || operation.Kind.RevokesToken() {
		return nil
	}
	// minEntryAllowance covers one entry for each pending operation.
	pendingCost := int64(l.table.returnCounts[operation.Member]) * (ledger.GetEntryCost(protocol.KindReturn) - 1)
	minAllowance := int64(l.final.Configuration.Parameters.ScaleLimit(minEntryAllowance))
	if allowance := l.final.GetEntryAllowance(operation.Member, l.getFinalTimeMs()) - pendingCost; allowance < minAllowance {
		return fmt.Errorf("%w: member %q has %d entries of its quota left, expected at least %d; a higher quota_weight refills it faster",
			ErrOverloaded, l.final.Configuration.GetMemberName(operation.Member), allowance, minAllowance)
	}
	return nil
}

func (l *loadLimiter) checkBatchQuota(batch *protocol.Batch) (err error) {
	for index := 0; index < len(batch.Operations) && err == nil; index++ {
		err = l.checkEntryQuota(&batch.Operations[index])
	}
	return err
}
