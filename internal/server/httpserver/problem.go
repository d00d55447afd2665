package httpserver

import (
	"fmt"
	"net/http"

	"github.com/lindqvist-cooperative/ledger/client"
)

// RetryAfterSeconds is the delay that a refusal asks for.
const RetryAfterSeconds = 1

// NewProblem returns an RFC 9457 problem that is not retryable.
func NewProblem(status int, code, format string, arguments ...any) *client.Problem {
	return &client.Problem{Type: client.ProblemTypePrefix + code, Title: http.StatusText(status), Status: status, Code: code, Detail: fmt.Sprintf(format, arguments...)}
}

// NewRefusal returns a retryable problem.
func NewRefusal(status int, code, format string, arguments ...any) *client.Problem {
	problem := NewProblem(status, code, format, arguments...)
	problem.IsRetryable, problem.RetryAfterSeconds = true, RetryAfterSeconds
	return problem
}
