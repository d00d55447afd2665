package client

import (
	"context"
	"fmt"
)

// A proxy can respond with status 200 and a page of its own, which decodes into a value without any field.
// See journal/bugs/proxy-success-passes-for-revocation.md.

// acknowledgment is a response from which a caller concludes that a node has stored or checked something, or on which it builds payments.
type acknowledgment interface {
	// isFromNode reports whether the response has a field that every node sets.
	isFromNode() bool
}

func (o Operation) isFromNode() bool {
	return o.Status.IsTerminal() || o.Status == StatusPending || o.Status == StatusTentative || o.Status == StatusReserved
}
func (r Results) isFromNode() bool          { return r.Results != nil }
func (c Checkpoint) isFromNode() bool       { return c.LogRoot != "" }
func (l CounterLeg) isFromNode() bool       { return l.Signature != "" }
func (l EqualPaymentList) isFromNode() bool { return l.EqualPayments != nil }
func (n Network) isFromNode() bool          { return len(n.Members) > 0 }
func (t Token) isFromNode() bool            { return t.Name != "" }
func (a Approval) isFromNode() bool         { return a.ID != "" }
func (r MessageReport) isFromNode() bool    { return r.GroupStatus != "" || len(r.Transactions) > 0 }

// checkAcknowledgment returns an error unless response, which was decoded from body, is from a node.
func checkAcknowledgment(response acknowledgment, body []byte) error {
	if response.isFromNode() {
		return nil
	}
	return fmt.Errorf("the response %.200q is not a node's %T, so the outcome of the request is unknown", body, response)
}

func decodeAcknowledgment[T acknowledgment](body []byte) (T, error) {
	response, err := decodeJSON[T](body)
	if err != nil {
		return response, err
	}
	return response, checkAcknowledgment(response, body)
}

func fetchAcknowledgment[T acknowledgment](ctx context.Context, c *Client, request request) (T, error) {
	return fetchResponse(ctx, c, request, decodeAcknowledgment[T], nil)
}
