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

// recordFailure notes that an attempt at r failed with err.
func (r request) recordFailure(err error) {
	if r.isInDoubt != nil && mayHaveStored(err) {
		*r.isInDoubt = true
	}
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
