package api

import (
	"context"
	"errors"
	"net/http"
	"strings"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/operationbuilder"
)

func (s *server) filterKnownIDs(writer http.ResponseWriter, request *http.Request) error {
	known, err := s.FilterKnownIDs(request.Context(), strings.Split(request.URL.Query().Get("ids"), ","))
	if err != nil {
		return err
	}
	return writeJSON(writer, http.StatusOK, &client.IDList{IDs: known})
}

// FilterKnownIDs is that of client.Client.
func (s *server) FilterKnownIDs(_ context.Context, ids []string) ([]string, error) {
	if len(ids) > client.MaxIDListLength {
		return nil, newFieldProblem(http.StatusUnprocessableEntity, "ids", "length %d exceeds the maximum %d", len(ids), client.MaxIDListLength)
	}
	known := []string{}
	for _, text := range ids {
		id, err := operationbuilder.ParseID(text)
		if err != nil {
			return nil, err
		}
		_, err = s.findState(protocol.OperationKey{Member: s.Self, ID: id})
		if problem, isProblem := errors.AsType[*client.Problem](err); !isProblem || problem.Code != client.CodeNotFound || !problem.Checkpoint.IsCurrent {
			known = append(known, text)
		}
	}
	return known, nil
}
