package client

import (
	"context"
	"slices"
)

// repeatWholeRequest is repeatUntilResolved for a send that submits every item of results, whichever are unresolved.
// The node then judges a refused item again, so a later response can replace that refusal or put it in doubt.
func (c *Client) repeatWholeRequest(ctx context.Context, results []Result, options Options, send func(unresolved []int) ([]Result, error)) error {
	for indexes := listIndexes(len(results)); len(indexes) > 0; {
		var acceptedIndexes []int // The refused items that a repeat has left open.
		err := c.repeatUntilResolved(ctx, results, indexes, options, func(unresolved []int) ([]Result, error) {
			responses, err := send(unresolved)
			for index, result := range results {
				switch _, isUnresolved := slices.BinarySearch(unresolved, index); {
				case isUnresolved || result.Error == nil:
				case err == nil && responses[index].Operation != nil:
					if results[index] = responses[index]; options.isWaiting(results[index].Status) {
						acceptedIndexes = append(acceptedIndexes, index)
					}
				case (err != nil && mayHaveStored(err)) || (err == nil && responses[index].mayBeStored()):
					results[index].Error = markInDoubt(result.Error)
				}
			}
			if err != nil {
				return nil, err
			}
			for responseIndex, index := range unresolved {
				responses[responseIndex] = responses[index]
			}
			return responses, nil
		})
		if err != nil {
			return err
		}
		slices.Sort(acceptedIndexes)
		indexes = acceptedIndexes
	}
	return nil
}
