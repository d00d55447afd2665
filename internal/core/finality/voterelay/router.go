// Package voterelay aggregates votes by region. A signer sends a notarize or finalize vote only to the
// view's relays, which are its certificate forwarders: three signers in each region. Each relay assembles
// the certificate, and finality.Machine forwards it to the relay's region.
//
// The package only chooses recipients. Every vote keeps its signature, so a relay can delay a certificate
// but never change one. A signer that gets no certificate in time sends its vote to all signers.
package voterelay

import (
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/finality"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// retryIntervalPercent is the time from a vote to its first certificate request, and between requests,
	// in percent of Δ. One Δ is the vote's own delay, and the rest allows for signers that vote later.
	retryIntervalPercent = 150
	// fallbackRequestIndex is the request along with which the vote goes to all signers.
	fallbackRequestIndex = 1
	// maxPendingVoteCount bounds the votes that await a certificate. Further votes go to all signers.
	maxPendingVoteCount = 64
	// maxRequestCount bounds the certificate requests per vote. The machine's own requests continue.
	maxRequestCount = 4
)

// Statistics counts what a Router did.
type Statistics struct {
	// RelayedVoteCount counts the own votes sent to relays, and FallbackCount those later sent to all.
	RelayedVoteCount, FallbackCount uint64
}

// pendingVote is an own vote that went to relays only.
type pendingVote struct {
	vote         protocol.Vote
	deadline     time.Time
	requestCount int
}

// Router rewrites the output of one finality.Machine. It is deterministic, and not safe for concurrent use.
type Router struct {
	machine      *finality.Machine
	self         protocol.MemberIndex
	mode         Mode
	pendingVotes []pendingVote
	statistics   Statistics
}

// NewRouter returns the router for the machine of member self.
func NewRouter(machine *finality.Machine, self protocol.MemberIndex, mode Mode) *Router {
	return &Router{machine: machine, self: self, mode: mode}
}

// TakeOutput replaces finality.Machine.TakeOutput.
func (r *Router) TakeOutput(now time.Time) finality.Output {
	output := r.machine.TakeOutput()
	r.pendingVotes = slices.DeleteFunc(r.pendingVotes, func(pending pendingVote) bool {
		return !r.machine.IsCertificateNeeded(pending.vote.Statement)
	})
	if !r.mode.isRegional(len(r.machine.GetEpoch().Signers)) {
		return output
	}
	envelopes := output.SyncedMessages
	output.SyncedMessages = nil
	for _, envelope := range envelopes {
		output.SyncedMessages = r.appendRoutedVotes(output.SyncedMessages, now, envelope)
	}
	r.runFallbacks(now, &output)
	return output
}

// appendRoutedVotes leaves to all signers what is rare or follows a failure: skip and tie-break votes,
// votes that cite a nomination, and retransmissions.
func (r *Router) appendRoutedVotes(envelopes []protocol.Envelope, now time.Time, envelope protocol.Envelope) []protocol.Envelope {
	message, isVotes := envelope.Message.(*finality.VoteMessage)
	if !isVotes {
		return append(envelopes, envelope)
	}
	var directVotes []protocol.Vote
	for _, vote := range message.Votes {
		isRetransmitted := slices.ContainsFunc(r.pendingVotes, func(pending pendingVote) bool { return pending.vote == vote })
		if !vote.Kind.HasCheckpoint() || isRetransmitted || len(r.pendingVotes) == maxPendingVoteCount || !r.machine.IsCertificateNeeded(vote.Statement) {
			directVotes = append(directVotes, vote)
			continue
		}
		recipients := slices.Concat(r.machine.GetForwarders(vote.View.Number)...)
		if !slices.Contains(recipients, r.self) {
			recipients = append(recipients, r.self)
		}
		envelopes = append(envelopes, newVoteEnvelope(recipients, vote))
		r.pendingVotes = append(r.pendingVotes, pendingVote{vote: vote, deadline: r.computeRetryDeadline(now)})
		r.statistics.RelayedVoteCount++
	}
	if len(directVotes) > 0 {
		envelopes = append(envelopes, newVoteEnvelope(envelope.Recipients, directVotes...))
	}
	return envelopes
}

func newVoteEnvelope(recipients []protocol.MemberIndex, votes ...protocol.Vote) protocol.Envelope {
	return protocol.Envelope{Recipients: recipients, Message: &finality.VoteMessage{Votes: votes}}
}

func (r *Router) computeRetryDeadline(now time.Time) time.Time {
	return now.Add(r.machine.GetDelayBound() * retryIntervalPercent / 100)
}

// runFallbacks covers both failures of relays. If no relay has a quorum, all signers send their votes to
// each other. If only this region's relays withhold the certificate, the other regions' relays have it.
func (r *Router) runFallbacks(now time.Time, output *finality.Output) {
	for index := range r.pendingVotes {
		pending := &r.pendingVotes[index]
		if pending.requestCount == maxRequestCount || now.Before(pending.deadline) {
			continue
		}
		if pending.requestCount == fallbackRequestIndex {
			// The vote's fsync may still be running, so the copy must follow it too.
			output.SyncedMessages = append(output.SyncedMessages, newVoteEnvelope(slices.Clone(r.machine.GetEpoch().Signers), pending.vote))
			r.statistics.FallbackCount++
		}
		var recipients []protocol.MemberIndex
		for _, relays := range r.machine.GetForwarders(pending.vote.View.Number) {
			if len(relays) > 0 && !slices.Contains(relays, r.self) {
				recipients = append(recipients, relays[(int(r.self)+pending.requestCount)%len(relays)])
			}
		}
		output.Messages = append(output.Messages, protocol.Envelope{Recipients: recipients, Message: r.machine.BuildCertificateRequest()})
		pending.requestCount++
		pending.deadline = r.computeRetryDeadline(now)
	}
}

// GetDeadline returns when TakeOutput is next needed without any event, or the zero time if never.
func (r *Router) GetDeadline() (deadline time.Time) {
	for _, pending := range r.pendingVotes {
		if pending.requestCount < maxRequestCount && (deadline.IsZero() || pending.deadline.Before(deadline)) {
			deadline = pending.deadline
		}
	}
	return deadline
}

// GetStatistics returns the counters.
func (r *Router) GetStatistics() Statistics { return r.statistics }
