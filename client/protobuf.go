package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/protobuf"
)

// protobufExchange belongs to a request whose body, if any, is protobuf, and which accepts protobuf or JSON.
type protobufExchange struct {
	encodeJSON func() ([]byte, error) // Returns the same body as JSON.
	// hasProtobufResponse describes the latest response.
	hasProtobufResponse bool
}

// sendProtobufRequest sends the body as protobuf only to a URL that has responded in protobuf. Release 0.3.0 takes
// every body for JSON, and can reset the connection instead of refusing a large one.
func (c *Client) sendProtobufRequest(ctx context.Context, endpoint Endpoint, request request) (response *http.Response, err error) {
	_, sendsProtobuf := c.protobufURLs.Load(endpoint.URL)
	if sendsProtobuf {
		request.contentType = protobuf.MediaType
		response, err = c.sendHTTPRequest(ctx, endpoint, request)
		// Behind one URL, an older node can replace a newer one. It stores nothing of a body that it cannot decode.
		// Neither does a node behind a proxy that drops the Content-Length.
		problem, isProblem := errors.AsType[*Problem](err)
		sendsProtobuf = !isProblem || !slices.Contains([]int{http.StatusBadRequest, http.StatusLengthRequired, http.StatusUnsupportedMediaType}, problem.Status)
		if err != nil && (!isProblem || !sendsProtobuf || problem.Status == http.StatusBadGateway) {
			c.protobufURLs.Delete(endpoint.URL)
		}
		if !sendsProtobuf {
			request.recordFailure(err)
		}
	}
	if !sendsProtobuf {
		if request.body, err = request.protobuf.encodeJSON(); err != nil {
			return nil, err
		}
		request.contentType = ""
		response, err = c.sendHTTPRequest(ctx, endpoint, request)
	}
	return response, err
}

// recordResponseType takes a successful response to a request with exchange.
func (c *Client) recordResponseType(endpoint Endpoint, exchange *protobufExchange, response *http.Response) {
	if exchange.hasProtobufResponse = isProtobuf(response); exchange.hasProtobufResponse {
		c.protobufURLs.Store(endpoint.URL, nil)
	}
}

// fetchDocument is fetchJSON for a GET that can also respond in protobuf.
func fetchDocument[T any](ctx context.Context, c *Client, request request) (T, error) {
	request.protobuf = &protobufExchange{}
	return fetchResponse(ctx, c, request, func(body []byte) (document T, _ error) {
		if !request.protobuf.hasProtobufResponse {
			return decodeJSON[T](body)
		}
		return decodeProtobufDocument[T](body)
	}, nil)
}

// decodeProtobufDocument takes a list with one item. That item's length reveals a truncation, even through a proxy that drops the Content-Length.
func decodeProtobufDocument[T any](body []byte) (document T, _ error) {
	item, err := protobuf.ReadOnlyItem(body)
	if err == nil {
		err = protobuf.DecodeResponse(item, &document)
	}
	if err != nil {
		return document, fmt.Errorf("decode the response as %T: %w", document, err)
	}
	return document, nil
}

func isProtobuf(response *http.Response) bool {
	return response.Header.Get("Content-Type") == protobuf.MediaType
}

// postBulk sends items to the bulk route whose path and JSON body have arrayName.
func postBulk[T any](ctx context.Context, c *Client, arrayName string, items []T, options Options) (_ []Result, err error) {
	request := c.newOperationRequest("/v1/"+arrayName+"/bulk", false, options)
	request.protobuf = &protobufExchange{encodeJSON: func() ([]byte, error) { return encodeBody(map[string][]T{arrayName: items}) }}
	for index := range items {
		if request.body, err = protobuf.AppendItem(request.body, &items[index]); err != nil {
			return nil, fmt.Errorf("%w: %w", errEncoding, err)
		}
	}
	return c.fetchResults(ctx, request, len(items), nil, func(body []byte) (Results, error) {
		if !request.protobuf.hasProtobufResponse {
			return decodeJSON[Results](body)
		}
		return decodeProtobufResults(body, len(items))
	})
}

// decodeProtobufResults takes a body with fewer than itemCount whole results for a truncated one, since protobuf has no terminator.
func decodeProtobufResults(body []byte, itemCount int) (Results, error) {
	response := Results{Results: make([]Result, 0, itemCount)}
	err := protobuf.DecodeResponse(body, &response)
	if errors.Is(err, protobuf.ErrMalformed) || (err == nil && len(response.Results) < itemCount) {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		return Results{}, fmt.Errorf("decode the response as %d results: %w", itemCount, err)
	}
	for _, result := range response.Results {
		if result.Error != nil {
			result.Error.deriveDoubt()
		}
	}
	return response, nil
}
