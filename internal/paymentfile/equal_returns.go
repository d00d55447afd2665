package paymentfile

import (
	"context"
	"fmt"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// checkEqualReturns adds a defect for each return to send that the node or the ledger would refuse as a repeat. They
// would do so only after the message's other returns were sent.
func (p *Plan) checkEqualReturns(ctx context.Context) error {
	if p.file.getKind() != protocol.KindReturn || p.file.options.AllowsEqualPayments {
		return nil
	}
	details, indexesByOriginal := make([]string, len(p.Results)), map[[2]string]int{}
	var uncheckedIndexes []int
	for index := range p.Results {
		if p.Results[index].Status != StatusUnsent {
			continue
		}
		link := &p.file.Payments[index].link
		original := [2]string{link.originalDebtor, link.originalID}
		switch otherIndex, hasOther := indexesByOriginal[original]; {
		case link.lacksReturnID && link.hasEarlierReturn:
			details[index] = "it has no RtrId, and transfer " + link.originalID + " already has a return"
		case hasOther && (link.lacksReturnID || p.file.Payments[otherIndex].link.lacksReturnID):
			details[index] = fmt.Sprintf("it returns the same transfer as %s, and one of them has no RtrId", p.file.formatLabel(p.Results[otherIndex].Number))
		case link.hasEarlierReturn:
			uncheckedIndexes = append(uncheckedIndexes, index)
		}
		indexesByOriginal[original] = index
	}
	err := runConcurrently(ctx, searchConcurrency, len(uncheckedIndexes), func(ctx context.Context, offset int) error {
		index := uncheckedIndexes[offset]
		link := p.file.Payments[index].link
		// The submission reports any other error. A node of release 0.4.0 lacks the route.
		if client.HasCode(p.node.CheckEqualReturns(ctx, p.buildReturn(&p.requests[index], link)), client.CodeEqualPayment) {
			details[index] = "transfer " + link.originalID + " already has a return of that amount, and one of the two has no RtrId"
		}
		return nil
	})
	for index, detail := range details {
		if detail != "" {
			p.addEqualPayment(index, detail)
		}
	}
	return err
}
