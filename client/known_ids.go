package client

import (
	"context"
	"errors"
	"net/url"
	"strings"
)

// MaxIDListLength is the most IDs that one call of FilterKnownIDs takes. Its URL stays within the 8 KB that proxies accept.
const MaxIDListLength = 150

// IDList holds IDs of the node's member.
type IDList struct {
	IDs        []string    `json:"ids" proto:"1" nullable:"false"`
	Operations []Operation `json:"operations,omitzero" proto:"2" nullable:"false" doc:"With include_operations=true: those of the IDs whose look-up succeeds, without payment and timeline."`
}

const (
	includeOperationsParameter = "include_operations"
	includeOtherNodesParameter = "include_other_nodes"
)

func newKnownIDsRequest(ids []string) request {
	return request{path: "/v1/transfers/known", query: url.Values{"ids": {strings.Join(ids, ",")}}}
}

// FilterKnownIDs returns ids without those for which a look-up at the member's own node gives CodeNotFound at a current checkpoint.
func (c *Client) FilterKnownIDs(ctx context.Context, ids []string) ([]string, error) {
	known, err := fetchJSON[IDList](ctx, c, newKnownIDsRequest(ids))
	return known.IDs, err
}

// LookUpKnownIDs is FilterKnownIDs with the operations. Call GetTransfer for a returned ID that has none.
func (c *Client) LookUpKnownIDs(ctx context.Context, ids []string) (IDList, error) {
	request := newKnownIDsRequest(ids)
	request.query.Set(includeOperationsParameter, "true")
	known, err := fetchDocument[IDList](ctx, c, request)
	if problem, isProblem := errors.AsType[*Problem](err); isProblem && problem.Field == includeOperationsParameter {
		return fetchJSON[IDList](ctx, c, newKnownIDsRequest(ids)) // Release 0.3.0 lacks the parameter.
	}
	return known, err
}

// FilterIDsOfAllNodes is FilterKnownIDs, but also keeps the IDs that another node of the member has stored. It keeps all of
// ids if one of the member's nodes does not respond, or is of release 0.4.0 or earlier.
func (c *Client) FilterIDsOfAllNodes(ctx context.Context, ids []string) ([]string, error) {
	request := newKnownIDsRequest(ids)
	request.query.Set(includeOtherNodesParameter, "true")
	known, err := fetchJSON[IDList](ctx, c, request)
	if problem, isProblem := errors.AsType[*Problem](err); isProblem && problem.Field == includeOtherNodesParameter {
		return ids, nil
	}
	return known.IDs, err
}
