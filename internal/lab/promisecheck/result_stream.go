package promisecheck

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"

	"github.com/lindqvist-cooperative/ledger/client"
)

// streamResults returns the results of a concurrent request in the order of its items.
func (r *recorder) streamResults(ctx context.Context, node int, sent submission, query string) (*origin, []client.Result, error) {
	var document []byte
	path, body := sent.buildListRequest()
	source, err := r.sendRequest(ctx, node, path+"/concurrent"+query, body, &document)
	if err != nil {
		return source, nil, err
	}
	results, err := decodeResultLines(document, len(sent.transfers))
	if err != nil {
		appendRecord(r, &r.problems, problemReport{origin: source, Problem: client.Problem{Detail: err.Error()}})
	}
	return source, results, err
}

// decodeResultLines requires exactly one line in document for each index below itemCount.
func decodeResultLines(document []byte, itemCount int) ([]client.Result, error) {
	results, isDecoded := make([]client.Result, itemCount), map[int]bool{}
	for line := range bytes.Lines(document) {
		var result client.IndexedResult
		err := json.Unmarshal(line, &result)
		isNewIndex := 0 <= result.Index && result.Index < itemCount && !isDecoded[result.Index]
		hasOneOutcome := (result.Transfer == nil) != (result.Error == nil)
		if err != nil || !isNewIndex || !hasOneOutcome {
			return nil, fmt.Errorf("the result line %q is invalid or repeated", line)
		}
		results[result.Index], isDecoded[result.Index] = client.Result{Operation: result.Transfer, Error: result.Error}, true
	}
	if len(isDecoded) != itemCount {
		return nil, fmt.Errorf("%d result lines for %d items", len(isDecoded), itemCount)
	}
	return results, nil
}
