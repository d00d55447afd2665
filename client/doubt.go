package client

import (
	"errors"
	"net/http"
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
