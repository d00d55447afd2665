package api

import (
	"context"
	"net/http"

	"github.com/danielgtaylor/huma/v2"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/paymentfile"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func (s *queryService) newKeyedDigestRoute() route {
	return route{id: "getKeyedDigest", method: http.MethodGet, path: "/v1/keyed-digest", summary: "Key a digest of private data for a public label",
		handle: s.getKeyedDigest, requiredParameter: "digest", parameters: []queryParameter{{"digest", huma.TypeString, "64 hexadecimal digits."}}, response: client.KeyedDigest{}}
}

// getKeyedDigest can confirm a guessed memo, as the repeat of a submission can.
func (s *queryService) getKeyedDigest(writer http.ResponseWriter, request *http.Request) error {
	if err := checkMemoScope(request, "without the scope submit, a keyed digest"); err != nil && !getToken(request).HasScope(client.ScopeSubmit) {
		return err
	}
	keyed, err := s.ComputeKeyedDigest(request.Context(), request.URL.Query().Get("digest"))
	if err != nil {
		return err
	}
	return writeJSON(writer, http.StatusOK, &client.KeyedDigest{Digest: keyed})
}

// computeMemoDigest returns the Operation.MemoDigest of operation, which is "" unless it has a memo of the node's member.
func (s *queryService) computeMemoDigest(ctx context.Context, operation *protocol.Operation) (digest string, isUnreadable bool) {
	if operation.Member != s.Self || len(operation.Memo) == 0 {
		return "", false
	}
	memo, isUnreadable, openErr := s.openMemo(operation)
	digest, err := s.ComputeKeyedDigest(ctx, paymentfile.ComputeMemoDigest(operation.ID.String(), memo))
	if isUnreadable || openErr != nil || err != nil {
		return "", true
	}
	return digest, false
}

// ComputeKeyedDigest is that of client.Client.
func (s *queryService) ComputeKeyedDigest(_ context.Context, text string) (string, error) {
	var digest protocol.Hash
	if err := digest.UnmarshalText([]byte(text)); err != nil {
		return "", newFieldProblem(http.StatusUnprocessableEntity, "digest", "%.70q is not 64 hexadecimal digits", text)
	}
	keyed, err := s.Keyring.ComputeKeyedDigest(digest)
	return keyed.String(), err
}
