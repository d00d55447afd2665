package api

import (
	"net/http"
	"slices"

	"github.com/danielgtaylor/huma/v2"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/operationbuilder"
)

var afterParameter = queryParameter{"after", huma.TypeString, "The ID of a pending or final operation of the member. The items execute after it."}

func (s *submissionService) listBulkRoutes() []route {
	transfers := bulkFormat[client.TransferRequest]{"transfers", protocol.KindTransfer, (*transferBuilder).buildTransfer}
	// A decision does not wait for an original that the node lacks, because that would delay the other items.
	acceptances := bulkFormat[client.AcceptanceRequest]{"acceptances", protocol.KindAcceptance, func(_ *transferBuilder, item *client.AcceptanceRequest) (protocol.Operation, error) {
		return s.buildLinked(s.findState, protocol.KindAcceptance, operationbuilder.AcceptanceFields(*item).ConvertFields())
	}}
	refusals := bulkFormat[client.RefusalRequest]{"refusals", protocol.KindRefusal, func(_ *transferBuilder, item *client.RefusalRequest) (protocol.Operation, error) {
		return s.buildLinked(s.findState, protocol.KindRefusal, operationbuilder.RefusalFields(*item).ConvertFields())
	}}
	return slices.Concat(transfers.listRoutes(s, "Transfers", client.BulkRequest{}),
		acceptances.listRoutes(s, "Acceptances", client.BulkAcceptanceRequest{}), refusals.listRoutes(s, "Refusals", client.BulkRefusalRequest{}))
}

// listRoutes returns the bulk route and the concurrent route, whose IDs end in idSuffix.
func (f bulkFormat[T]) listRoutes(s *submissionService, idSuffix string, request any) []route {
	return []route{
		{id: "submit" + idSuffix, method: http.MethodPost, path: "/v1/" + f.arrayName + "/bulk",
			summary: "Submit up to 20,000 " + f.arrayName + ", which execute in their order",
			handle:  f.newHandler(s, s.serveBulk), parameters: append(slices.Clip(responseParameters), afterParameter), request: request, response: client.Results{},
			hasProtobufRequest: true, protobufResponse: client.Results{}},
		{id: "submitConcurrent" + idSuffix, method: http.MethodPost, path: "/v1/" + f.arrayName + "/concurrent",
			summary: "Submit unordered " + f.arrayName + ", and stream each result when it is ready",
			handle:  f.newHandler(s, s.serveConcurrently), parameters: responseParameters, request: request, lineData: client.IndexedResult{},
			hasProtobufRequest: true, protobufResponse: IndexedResults{}},
	}
}
