// Package votefilter avoids signature checks for votes and certificates that can no longer matter.
//
// Only verified certificates enter a Filter, so an invalid message never suppresses a valid one. Only
// those that the finality machine has output make votes obsolete, because it may ignore a verified message.
package votefilter

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lindqvist-cooperative/ledger/internal/core/finality"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// maxCachedCertificateCount bounds the verified certificates. The oldest is evicted, which costs at
// most another verification.
const maxCachedCertificateCount = 128

// Statistics counts the work that a Filter avoided and did.
type Statistics struct {
	DroppedVoteCount, ReusedCertificateCount, VerifiedCertificateCount uint64
}

// Verifier is protocol.VerifyAll, or the simulator's stand-in for it.
type Verifier func(*protocol.Network, []protocol.Signed) []error

// Filter verifies the messages of one node. It is safe for concurrent use.
type Filter struct {
	network  *protocol.Network
	verifier Verifier
	// verificationMutex makes copies of a certificate in flight wait for the first one's result.
	verificationMutex sync.Mutex

	mutex        sync.RWMutex
	certificates map[protocol.Statement]*protocol.Certificate
	arrivalOrder []protocol.Statement
	// isHeld marks the cached certificates that the machine has output.
	isHeld map[protocol.Statement]bool
	// finalView is that of the machine's highest finalization, and highestView that of any certificate.
	finalView, highestView protocol.View

	droppedVoteCount, reusedCertificateCount, verifiedCertificateCount atomic.Uint64
}

// New returns an empty filter.
func New(network *protocol.Network, verifier Verifier) *Filter {
	return &Filter{network: network, verifier: verifier, certificates: map[protocol.Statement]*protocol.Certificate{}, isHeld: map[protocol.Statement]bool{}}
}

// AddCertificates records certificates that the machine holds. Pass it every finality.Output.Certificates.
func (f *Filter) AddCertificates(certificates ...*protocol.Certificate) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, certificate := range certificates {
		if certificate.Kind == protocol.VoteFinalize && certificate.View.Compare(f.finalView) > 0 {
			f.finalView = certificate.View
		}
		f.cacheCertificateLocked(certificate)
		f.isHeld[certificate.Statement] = true
	}
}

func (f *Filter) cacheCertificateLocked(certificate *protocol.Certificate) {
	if certificate.Kind != protocol.VoteTieBreak && certificate.View.Compare(f.highestView) > 0 {
		f.highestView = certificate.View
	}
	if f.certificates[certificate.Statement] != nil {
		return
	}
	if len(f.arrivalOrder) == maxCachedCertificateCount {
		delete(f.certificates, f.arrivalOrder[0])
		delete(f.isHeld, f.arrivalOrder[0])
		f.arrivalOrder = f.arrivalOrder[1:]
	}
	f.certificates[certificate.Statement] = certificate
	f.arrivalOrder = append(f.arrivalOrder, certificate.Statement)
}

func (f *Filter) getHighestView() protocol.View {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	return f.highestView
}

func (f *Filter) verifySignatures(values []protocol.Signed) []error {
	return f.verifier(f.network, values)
}

// RemoveKnownCertificates returns the part of message whose signatures count toward its sender's limit.
func (f *Filter) RemoveKnownCertificates(message protocol.Message) protocol.Signed {
	certificates, hasCertificates := message.(*finality.CertificateMessage)
	if !hasCertificates {
		return message
	}
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	return finality.NewCertificateMessage(slices.DeleteFunc(slices.Clone(certificates.Certificates), func(certificate *protocol.Certificate) bool {
		return f.certificates[certificate.Statement] != nil
	})...)
}

// VerifyAll takes the place of protocol.VerifyAll for messages of any package. It REPLACES elements of
// messages with copies that lack the votes of certified statements and finalized views, and that
// hold the verified copy of each known certificate. Deliver the replaced element if its error is nil.
// A vote message may end up empty.
func (f *Filter) VerifyAll(messages []protocol.Message) []error {
	unverified := make([]protocol.Signed, len(messages))
	certificateErrors := make([]error, len(messages))
	for index, message := range messages {
		messages[index], unverified[index], certificateErrors[index] = f.reduceMessage(message)
	}
	errs := f.verifySignatures(unverified)
	for index, err := range certificateErrors {
		if err != nil {
			errs[index] = err
		}
	}
	return errs
}

// reduceMessage verifies the certificates of message. It returns the message to deliver, and the part
// of it that is still unverified.
func (f *Filter) reduceMessage(message protocol.Message) (protocol.Message, protocol.Signed, error) {
	switch message := message.(type) {
	case *finality.VoteMessage:
		reduced := f.dropObsoleteVotes(message)
		return reduced, reduced, nil
	case *finality.CertificateMessage:
		certificates, err := f.verifyCertificates(message.Certificates)
		return finality.NewCertificateMessage(certificates...), protocol.Unsigned{}, err
	case *finality.NominationMessage:
		certificates, err := f.verifyCertificates(message.Certificates)
		return &finality.NominationMessage{Nomination: message.Nomination, Certificates: certificates}, &message.Nomination, err
	case *finality.RestartReply:
		reply := *message
		var err error
		reply.Certificates, err = f.verifyCertificates(message.Certificates)
		return &reply, &finality.VoteMessage{Votes: reply.Votes}, err
	}
	return message, message, nil
}

func (f *Filter) dropObsoleteVotes(message *finality.VoteMessage) *finality.VoteMessage {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	isObsolete := func(vote protocol.Vote) bool {
		return vote.View.Compare(f.finalView) <= 0 || f.isHeld[vote.Statement]
	}
	if !slices.ContainsFunc(message.Votes, isObsolete) {
		return message
	}
	votes := slices.DeleteFunc(slices.Clone(message.Votes), isObsolete)
	f.droppedVoteCount.Add(uint64(len(message.Votes) - len(votes)))
	return &finality.VoteMessage{Votes: votes}
}

// verifyCertificates substitutes a known certificate instead of dropping it, because the first copy
// may never have reached the machine.
func (f *Filter) verifyCertificates(certificates []*protocol.Certificate) ([]*protocol.Certificate, error) {
	verified := make([]*protocol.Certificate, len(certificates))
	for index, certificate := range certificates {
		var err error
		if verified[index], err = f.verifyCertificate(certificate); err != nil {
			return nil, err
		}
	}
	return verified, nil
}

func (f *Filter) verifyCertificate(certificate *protocol.Certificate) (*protocol.Certificate, error) {
	if known := f.findCertificate(certificate.Statement); known != nil {
		return known, nil
	}
	f.verificationMutex.Lock()
	defer f.verificationMutex.Unlock()
	if known := f.findCertificate(certificate.Statement); known != nil {
		return known, nil
	}
	f.verifiedCertificateCount.Add(1)
	if err := f.verifySignatures([]protocol.Signed{certificate})[0]; err != nil {
		return nil, err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.cacheCertificateLocked(certificate)
	return certificate, nil
}

func (f *Filter) findCertificate(statement protocol.Statement) *protocol.Certificate {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	known := f.certificates[statement]
	if known != nil {
		f.reusedCertificateCount.Add(1)
	}
	return known
}

// GetStatistics returns the counters.
func (f *Filter) GetStatistics() Statistics {
	return Statistics{f.droppedVoteCount.Load(), f.reusedCertificateCount.Load(), f.verifiedCertificateCount.Load()}
}
