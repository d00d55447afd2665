package backfill

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/archive"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

const (
	// maxParallelRangeCount ranges are fetched at once, each from another source.
	maxParallelRangeCount = 8
	// maxCertificateAge keeps a long pass from asking for proofs in a ledger size that its sources have pruned.
	maxCertificateAge = time.Minute
)

// errComplete ends a pass.
var errComplete = errors.New("every entry of the member is staged")

// recoverOwnEntries makes one pass over the gaps in which the state counts the member's entries, and closes those of which it
// then has all. certificate is that of a recent head.
func (s *Service) recoverOwnEntries(ctx context.Context, certificate *protocol.Certificate) error {
	// Only the signers' confirmation proves the counts in a state from an unauthenticated backup.
	if s.IsStateUnconfirmed != nil && s.IsStateUnconfirmed() {
		return nil
	}
	groups, err := s.State.ListCountedGaps()
	if err != nil {
		return err
	}
	var missingCount int64
	for _, group := range groups {
		missingCount += max(0, group.MissingCount)
	}
	s.missingOwnCount.Store(missingCount)
	for _, group := range slices.Backward(groups) {
		pass := &memberPass{Service: s, group: group, certificate: certificate, certifiedAt: time.Now(), sources: s.listSources()}
		if err := pass.fetchGaps(ctx); err != nil {
			return err
		}
		if err := s.State.AdoptStagedEntries(ctx, pass.group); err != nil {
			return err
		}
	}
	return nil
}

// source is a peer during one pass.
type source struct {
	node protocol.MemberIndex
	// semaphore has capacity 1, which keeps the node within the peer's maxPeerRequestCount. It guards the flags.
	semaphore chan struct{}
	hasFailed bool
	// hasRefused is set once it has lacked the ledger size or the proofs of a request.
	hasRefused bool
}

func (s *Service) listSources() (sources []*source) {
	for _, node := range s.listPeers() {
		sources = append(sources, &source{node: node, semaphore: make(chan struct{}, 1)})
	}
	return sources
}

// memberPass asks for each range of some gaps until one source claims to have sent all of the member's entries in it.
// Nothing shows which range a source has shortened, so passes repeat with other sources until the count is reached.
type memberPass struct {
	*Service
	sources []*source

	stateMutex  sync.Mutex // Guards the following, and serializes the changes of the store.
	group       statestore.CountedGaps
	certificate *protocol.Certificate
	certifiedAt time.Time
}

func (p *memberPass) fetchGaps(ctx context.Context) error {
	if p.group.MissingCount <= 0 {
		return nil
	}
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(maxParallelRangeCount)
	rangeSize := min(maxMemberRangeSize, p.Network.Timing.GetSegmentEntryCount()) // No range spans the keepers of two segments.
	for _, gap := range slices.Backward(p.group.Gaps) {
		for end := gap.EndPosition; end > gap.FirstPosition && ctx.Err() == nil; {
			positions := statestore.Gap{FirstPosition: max(gap.FirstPosition, (end-1)/rangeSize*rangeSize), EndPosition: end}
			workers.Go(func() error { return p.fetchRange(ctx, positions) })
			end = positions.FirstPosition
		}
	}
	if err := workers.Wait(); !errors.Is(err, errComplete) {
		return err
	}
	return nil
}

// fetchRange asks one source after another, until one has all of positions.
func (p *memberPass) fetchRange(ctx context.Context, positions statestore.Gap) error {
	for _, candidates := range p.rankSources(positions.FirstPosition) {
		for len(candidates) > 0 {
			index, isAcquired := acquireSource(ctx, candidates)
			if !isAcquired {
				return nil
			}
			selected := candidates[index]
			isComplete, err := p.fetchFromSource(ctx, selected, positions)
			if <-selected.semaphore; isComplete || err != nil {
				return err
			}
			candidates = slices.Delete(candidates, index, index+1)
		}
	}
	return nil
}

// acquireSource returns the index of an idle candidate, or waits for the first.
func acquireSource(ctx context.Context, candidates []*source) (_ int, isAcquired bool) {
	if ctx.Err() != nil {
		return 0, false
	}
	for index, candidate := range candidates {
		select {
		case candidate.semaphore <- struct{}{}:
			return index, true
		default:
		}
	}
	select {
	case candidates[0].semaphore <- struct{}{}:
		return 0, true
	case <-ctx.Done():
		return 0, false
	}
}

// The ranks of the sources of a range.
const (
	rankOwnNode = iota // It has the member's history.
	rankIndexed        // It has the range in files with an index by member.
	rankHolder         // It has to scan each commit in which the member is a party.
	rankOther
	rankCount
)

// rankSources returns the connected sources by rank, each in random order. Every other pass ignores the ranks, so that
// a preferred source which omits entries cannot block the recovery.
func (p *memberPass) rankSources(position uint64) (ranked [rankCount][]*source) {
	epoch := p.Network.GetPeerEpoch()
	archiving := archive.ListKeepers(p.Network.Genesis, epoch, position/p.Network.Timing.GetSegmentEntryCount())
	if p.ListArchivingPeers != nil {
		archiving = append(archiving, p.ListArchivingPeers(position)...)
	}
	for _, index := range rand.Perm(len(p.sources)) {
		candidate, rank := p.sources[index], rankOther
		if p.Peers != nil {
			if _, isConnected := p.Peers.GetRoundTripTime(candidate.node); !isConnected {
				continue
			}
		}
		switch isHolder := !epoch.IsSubscriber(candidate.node); {
		case p.roundCount%2 == 0:
		case epoch.GetOwner(candidate.node) == p.State.GetSelf():
			rank = rankOwnNode
		case !isHolder && slices.Contains(archiving, candidate.node):
			rank = rankIndexed
		case isHolder:
			rank = rankHolder
		}
		ranked[rank] = append(ranked[rank], candidate)
	}
	return ranked
}

// fetchFromSource stages what selected has of positions, and reports whether it claims that this is all.
func (p *memberPass) fetchFromSource(ctx context.Context, selected *source, positions statestore.Gap) (isComplete bool, _ error) {
	knownCount, err := p.State.CountStagedEntries(positions.FirstPosition, positions.EndPosition)
	for isComplete = true; err == nil && positions.FirstPosition < positions.EndPosition; knownCount = 0 {
		if selected.hasFailed {
			return false, nil
		}
		certificate := p.getCertificate()
		response := p.fetchResponse(ctx, selected.node, Request{
			messageType: TypeMemberRequest, FirstPosition: positions.FirstPosition, EndPosition: positions.EndPosition,
			LedgerSize: certificate.Checkpoint.LedgerSize, KnownCount: knownCount,
		})
		if selected.hasFailed = response == nil; selected.hasFailed || response.NextPosition == 0 {
			selected.hasRefused = true
			return false, nil
		}
		if err = p.stagePage(response, positions, certificate); errors.Is(err, statestore.ErrInvalidPage) {
			selected.hasFailed = true
			p.reportFalsePage(selected.node, err)
			return false, nil
		}
		positions.FirstPosition, isComplete = response.NextPosition, isComplete && !response.IsPartial
	}
	return isComplete, err
}

func (p *memberPass) getCertificate() *protocol.Certificate {
	p.stateMutex.Lock()
	defer p.stateMutex.Unlock()
	if time.Since(p.certifiedAt) > maxCertificateAge {
		p.certificate, p.certifiedAt = p.State.GetHead().Certificate, time.Now()
	}
	return p.certificate
}

// stagePage returns errComplete once no entry is missing.
func (p *memberPass) stagePage(response *Response, requested statestore.Gap, certificate *protocol.Certificate) error {
	var fill pageFill
	for _, entry := range response.Page.Entries {
		fill.addEntry(entry)
	}
	if next := response.NextPosition; next != requested.EndPosition && (next > requested.EndPosition || !fill.isFull()) {
		return errors.Join(statestore.ErrInvalidPage, errors.New("it is not full, and does not end with the request"))
	} else if fill.entryCount == 0 {
		return nil
	}
	p.stateMutex.Lock()
	defer p.stateMutex.Unlock()
	requested.EndPosition = response.NextPosition
	addedCount, err := p.State.StageEntries(statestore.MemberPage(response.Page), requested, certificate)
	if err != nil {
		return err
	}
	p.verifiedEntries.Add(float64(fill.entryCount))
	p.missingOwnCount.Add(-addedCount)
	if addedCount > 0 {
		p.lastStagingRound = p.roundCount
	}
	if p.group.MissingCount -= addedCount; p.group.MissingCount <= 0 {
		return errComplete
	}
	return nil
}
