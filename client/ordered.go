package client

import (
	"context"
	"slices"
)

// SubmitOrderedTransfers is SubmitTransfers without Options.Wait, for transfers whose outcomes depend on their order. The node
// keeps the order only within a request. So each retry repeats the whole request, and where the transfers take several,
// the next one waits until the earlier transfers have positions. After CodeApprovalRequired, CodeKeyNotAuthorized or
// CodeUnknownPrecedingID, the later requests are not sent, and their transfers get that code too.
func (c *Client) SubmitOrderedTransfers(ctx context.Context, transfers []TransferRequest, options Options) ([]Result, error) {
	results := make([]Result, len(transfers))
	isInDoubt := false // A request that was then split may have been stored.
	for start, maxItemCount := 0, MaxBulkTransferCount; start < len(transfers); {
		end := min(len(transfers), start+maxItemCount)
		options.Wait, options.SkipDecisions = end < len(transfers), true
		err := c.repeatWholeRequest(ctx, results[start:end], options, func([]int) ([]Result, error) {
			responses, err := postBulk(ctx, c, "transfers", transfers[start:end], options)
			return qualifyResponses(responses, err, isInDoubt)
		})
		switch {
		case HasCode(err, CodeRequestTooLarge) && end-start > 1:
			maxItemCount, isInDoubt = (end-start+1)/2, mayHaveStored(err)
		case err != nil || slices.ContainsFunc(results[start:end], func(result Result) bool { return result.Error != nil && result.Error.IsRetryable }):
			return results, err
		case postponeUnsent(results[start:end], results[end:]):
			return results, nil
		default:
			start = end
		}
	}
	return results, nil
}

// postponeUnsent refuses unsent if one of sent is held back for a later call, and reports whether it does.
// The node keeps other transfers from overtaking it only within that request.
func postponeUnsent(sent, unsent []Result) bool {
	index := slices.IndexFunc(sent, func(result Result) bool {
		return result.Error != nil && slices.Contains([]string{CodeApprovalRequired, CodeKeyNotAuthorized, CodeUnknownPrecedingID}, result.Error.Code)
	})
	if index < 0 {
		return false
	}
	problem := *sent[index].Error
	problem.Detail = "this call did not send the transfer, because it must follow one that was refused: " + problem.Detail
	for unsentIndex := range unsent {
		unsent[unsentIndex].Error = new(problem)
	}
	return true
}
