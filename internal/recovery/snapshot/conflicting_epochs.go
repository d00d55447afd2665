package snapshot

import (
	"context"
	"errors"
	"fmt"
	"sort"
	"sync"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// ErrConflictingEpochs reports two valid ends of an epoch that the node has neither executed nor read from its epochs file.
// A quorum of retired keys has signed one, and nothing shows which.
var ErrConflictingEpochs = errors.New("the peers prove two different ledgers")

// conflictState is the comparison of the verified epochs with those of the peers.
type conflictState struct {
	// trustedCount is the number of epoch ends that were proven at the start.
	trustedCount int
	// comparedCounts has the number of epoch ends up to which each peer was compared.
	comparedCounts map[protocol.MemberIndex]int
	err            error
}

// compareEpochs sets s.conflicts.err if the sender of one of offers proves another end of a verified epoch.
func (s *Service) compareEpochs(ctx context.Context, offers offersBySigner) {
	firstNumber := max(s.conflicts.trustedCount, len(s.State.GetTransitions()))
	var requests sync.WaitGroup
	var mutex sync.Mutex
	for peer, offer := range offers {
		endNumber := min(int(offer.Epoch), len(s.epochs.transitions))
		if endNumber <= max(firstNumber, s.conflicts.comparedCounts[peer]) {
			continue
		}
		s.conflicts.comparedCounts[peer] = endNumber
		requests.Go(func() {
			if certificate := s.findConflictingEnd(ctx, peer, firstNumber, endNumber); certificate != nil {
				mutex.Lock()
				defer mutex.Unlock()
				s.conflicts.err = fmt.Errorf("%w: epoch %d ends at block %s and at block %s; set epochs_file to a recent trusted checkpoint, and start with an empty state",
					ErrConflictingEpochs, certificate.View.Epoch, certificate.Checkpoint.Block, s.epochs.transitions[certificate.View.Epoch].Certificate.Checkpoint.Block)
			}
		})
	}
	requests.Wait()
}

// findConflictingEnd returns the first end of peer's epochs in [firstNumber, endNumber) that differs from the verified one,
// if it is valid. Each end extends the previous one, so an equal last end needs no further request.
func (s *Service) findConflictingEnd(ctx context.Context, peer protocol.MemberIndex, firstNumber, endNumber int) *protocol.Certificate {
	var first *protocol.Certificate
	isDifferent := func(number int) bool {
		transitions := s.fetchTransitions(ctx, []protocol.MemberIndex{peer}, number)[0]
		if len(transitions) == 0 {
			return false
		}
		certificate := transitions[0].certificate
		isEnd := certificate.Kind == protocol.VoteFinalize && int(certificate.View.Epoch) == number && certificate.Checkpoint.EndsEpoch()
		if !isEnd || certificate.Checkpoint == s.epochs.transitions[number].Certificate.Checkpoint {
			return false
		}
		first = certificate
		return true
	}
	if !isDifferent(endNumber - 1) {
		return nil
	}
	sort.Search(endNumber-1-firstNumber, func(offset int) bool { return isDifferent(firstNumber + offset) })
	if s.epochs.network.Verify(first) != nil {
		return nil
	}
	return first
}
