package api

import (
	"errors"
	"net/http"
	"strings"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/paymentfile"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
	"github.com/lindqvist-cooperative/ledger/internal/server/duplicatecheck"
)

// mayBeReleasedFileRequest reports whether request has the form in which the file commands of releases 0.1.0 to 0.3.0
// submit rows. Those commands ask for no duplicate check, so the node adds one. See journal/bugs/rollback-pays-file-twice.md.
// Every such request sets omit_memos. Its other parameters depend on earlier responses, and a proxy can change any header, so only
// client.ExplicitChecksHeader exempts a request: a proxy that removes it causes one more check, and never one less.
func mayBeReleasedFileRequest(request *http.Request) bool {
	return request.URL.Path == "/v1/transfers/bulk" && parseQuery(request.URL.RawQuery).Get("omit_memos") == "true" &&
		request.Header.Get(client.ExplicitChecksHeader) != "true"
}

// explainUnrequestedCheck adds the upgrade step to err, the refusal of a request for which mayBeReleasedFileRequest holds.
func explainUnrequestedCheck(err error) error {
	problem, isProblem := errors.AsType[*client.Problem](err)
	if !isProblem {
		return err
	}
	explained := *problem
	explained.Detail += ". The node checks this request because it can be from a file command of release 0.3.0 or earlier; " +
		"upgrade the command or Go client, or send the header " + client.ExplicitChecksHeader + ": true from any other client"
	return &explained
}

// hasReleasedCommandHeaders reports whether request has Go's default User-Agent, since those commands send no header that names them.
// Unlike other Go programs they disable compression, but a proxy can enable it.
func hasReleasedCommandHeaders(request *http.Request) bool {
	isProxied := request.Header.Get("X-Forwarded-For")+request.Header.Get("Forwarded")+request.Header.Get("Via") != ""
	return strings.HasPrefix(request.UserAgent(), "Go-http-client/") && (isProxied || request.Header.Get("Accept-Encoding") != "gzip")
}

// checkReleasedLookups refuses request if a file command of releases 0.1.0 to 0.3.0 can have sent it, and one of states is a
// row that a later command has retried. Those commands know no retry ID, so they would report the row as unpaid.
// A list of IDs counts as theirs also without a User-Agent.
func (s *queryService) checkReleasedLookups(request *http.Request, isIDList bool, states ...outbox.State) error {
	mayBeCommand := hasReleasedCommandHeaders(request) || (isIDList && request.UserAgent() == "")
	if request.Header.Get(client.ExplicitChecksHeader) == "true" || !mayBeCommand {
		return nil
	}
	for _, state := range states {
		key := state.Operation.GetKey()
		if key.Member != s.Self || state.Status == outbox.StatusFinal || !state.Status.IsTerminal() {
			continue
		}
		_, isRow := state.Operation.GetFingerprint()
		for retryCount := 0; retryCount < protocol.MaxRetryCount; retryCount++ {
			key.ID = protocol.DeriveRetryID(key.ID)
			retry, err := s.findState(key)
			if err != nil {
				break
			}
			if _, hasFingerprint := retry.Operation.GetFingerprint(); isRow || hasFingerprint {
				return newProblem(http.StatusConflict, client.CodeIDConflict, "operation %s was retried as %s, which may be paid and which a file command of "+
					"release 0.3.0 or earlier cannot report; upgrade the command or Go client, or send the header %s: true from any other client",
					state.Operation.ID, key.ID, client.ExplicitChecksHeader)
			}
		}
	}
	return nil
}

// mayBeReleasedRow is false for a transfer with a label, which checkSegmentLabels covers.
func mayBeReleasedRow(transfer *protocol.Operation) bool {
	return transfer.ID.Version() == duplicatecheck.DerivedIDVersion && transfer.Extensions.GetValue(protocol.ExtensionLabel) == nil
}

// checkSegmentLabels refuses the request with which the file command of release 0.2.0 or 0.3.0 starts a file.
// In protocol version 4, that command would ignore the manifests and fingerprints of other runs.
func checkSegmentLabels(epoch *protocol.Epoch, operations []protocol.Operation) error {
	for index := 0; index < len(operations) && epoch.IsVersion4(); index++ {
		extensions := operations[index].Extensions
		label := extensions.GetValue(protocol.ExtensionLabel)
		if label != nil && paymentfile.IsSegmentLabel(label) && extensions.GetValue(protocol.ExtensionFingerprint) == nil {
			return newFieldProblem(http.StatusUnprocessableEntity, "label",
				"%q is from the file command of an earlier release, which could pay a file twice; run the file with release 0.4.0 or later", label)
		}
	}
	return nil
}
