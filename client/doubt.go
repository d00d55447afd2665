package client

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
)

// mayHaveStored reports whether the node may have stored a submission that failed with err.
func mayHaveStored(err error) bool {
	problem, isProblem := errors.AsType[*Problem](err)
	return !isProblem || problem.Status >= http.StatusInternalServerError || problem.IsInDoubt
}

// mayBeStored reports whether the attempts that led to r may have stored its operation.
func (r Result) mayBeStored() bool {
	return r.Operation != nil || (r.Error != nil && mayHaveStored(r.Error))
}

// recordFailure notes that an attempt at r failed with err.
func (r request) recordFailure(err error) {
	if r.isInDoubt != nil && mayHaveStored(err) {
		*r.isInDoubt = true
	}
}

// sendRecordingRepeats sends httpRequest for r. net/http repeats a request by itself after some resets of an HTTP/2 stream,
// which a proxy also sends for a request that it has forwarded. Such a repeat counts as a failed attempt without a response.
func (r request) sendRecordingRepeats(httpClient *http.Client, httpRequest *http.Request) (*http.Response, error) {
	if r.isInDoubt == nil {
		return httpClient.Do(httpRequest)
	}
	var isSent, isRepeated atomic.Bool
	getBody := httpRequest.GetBody
	httpRequest = httpRequest.WithContext(httptrace.WithClientTrace(httpRequest.Context(), &httptrace.ClientTrace{
		WroteHeaders: func() { isSent.Store(true) },
	}))
	httpRequest.GetBody = func() (io.ReadCloser, error) {
		isRepeated.Store(isSent.Load())
		return getBody()
	}
	response, err := httpClient.Do(httpRequest)
	if isRepeated.Load() {
		*r.isInDoubt = true
	}
	return response, err
}

// qualifyRefusal returns err, with IsInDoubt if it is a Problem and an attempt at r may have been stored.
func (r request) qualifyRefusal(err error) error {
	if problem, isProblem := errors.AsType[*Problem](err); isProblem && r.isInDoubt != nil && *r.isInDoubt {
		return markInDoubt(problem)
	}
	return err
}

// qualifyResponses is qualifyRefusal for the results and the error of a bulk request.
func qualifyResponses(responses []Result, err error, isInDoubt bool) ([]Result, error) {
	for index := 0; isInDoubt && index < len(responses); index++ {
		responses[index].Error = markInDoubt(responses[index].Error)
	}
	return responses, request{isInDoubt: &isInDoubt}.qualifyRefusal(err)
}

// markInDoubt returns a copy of problem with IsInDoubt, or nil for nil.
func markInDoubt(problem *Problem) *Problem {
	if problem == nil {
		return nil
	}
	marked := *problem
	marked.IsInDoubt = true
	return &marked
}
