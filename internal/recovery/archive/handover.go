package archive

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// A handover starts when a node loses the last of its roles, which a promotion of its secondary also causes, and ends when the keepers have confirmed the entries before that.
// It follows from the stored epochs alone, so it survives a restart of either side.

// handoverEpochs has the numbers of the epochs that the latest handovers began with. Zero means none.
type handoverEpochs struct {
	current *protocol.Epoch
	// latest concerns any node. own concerns this one, unless it has a role again or is removed.
	latest, own uint32
}

func (s *Service) findHandoverEpochs(current *protocol.Epoch) *handoverEpochs {
	found := &handoverEpochs{current: current}
	for next := current; next.Number > 0; {
		previous, err := s.Network.GetEpoch(next.Number - 1)
		if err != nil || !previous.IsVersion4() {
			break
		}
		for _, holder := range previous.Holders {
			node := findNodeWithKey(next, holder, previous.GetMemberKeys(holder).Identity)
			if _, hasRole := slices.BinarySearch(next.Holders, node); !hasRole {
				if found.latest = max(found.latest, next.Number); node == s.Self && !current.HasRole(node) && !s.isRemoved() {
					found.own = max(found.own, next.Number)
				}
			}
		}
		next = previous
	}
	return found
}

// findNodeWithKey returns the index that the machine of holder has in epoch. A promotion gives it that of a secondary node.
func findNodeWithKey(epoch *protocol.Epoch, holder protocol.MemberIndex, identityKey protocol.PublicKey) protocol.MemberIndex {
	for _, node := range epoch.ListNodes(holder) {
		if epoch.GetMemberKeys(node).Identity == identityKey {
			return node
		}
	}
	return holder
}

func (s *Service) isRemoved() bool {
	members := s.Network.GetCurrentEpoch().Members
	return int(s.Self) < len(members) && members[s.Self].State == protocol.MemberRemoved
}

// getHandoverEnds returns the ledger size at the start of the latest handover of any node, and of this node.
func (s *Service) getHandoverEnds() (latestEnd, ownEnd uint64) {
	epochs := s.handoverEpochs.Load()
	if current := s.Network.GetCurrentEpoch(); epochs == nil || epochs.current != current {
		epochs = s.findHandoverEpochs(current)
		s.handoverEpochs.Store(epochs)
	}
	return s.getEpochStart(epochs.latest), s.getEpochStart(epochs.own)
}

// getEpochStart returns the first position of the epoch with number, or the ledger size until its transition is stored.
func (s *Service) getEpochStart(number uint32) uint64 {
	if number == 0 {
		return 0
	} else if transitions := s.State.GetTransitions(); int(number) <= len(transitions) {
		return transitions[number-1].Certificate.Checkpoint.LedgerSize
	}
	return s.getLedgerSize()
}

// findEpoch returns the epoch that finalized position, which must precede the ledger size, with its positions.
func (s *Service) findEpoch(position uint64) (*protocol.Epoch, Range) {
	epoch := s.Network.GetCurrentEpoch()
	positions := Range{s.getEpochStart(epoch.Number), protocol.MaxPosition}
	for position < positions.First {
		epoch, _ = s.Network.GetEpoch(epoch.Number - 1) // Every earlier epoch is known.
		positions = Range{s.getEpochStart(epoch.Number), positions.First}
	}
	return epoch, positions
}

// selectUnconfirmed returns the part of positions before end that keepers can download, and that has no current confirmation.
func (s *Service) selectUnconfirmed(positions Ranges, end uint64) Ranges {
	return positions.intersectRanges(Range{s.State.GetLogFormat().UntimedEntryCount, end}).subtractRanges(s.getConfirmedRanges(s.getAssignment())...)
}

// countHandoverEntries returns how many entries this node has from before it lost its roles, and may be needed for.
func (s *Service) countHandoverEntries() uint64 {
	if _, ownEnd := s.getHandoverEnds(); ownEnd > 0 {
		return s.selectUnconfirmed(s.getStateRanges().intersectRanges(s.claims.Load().unscanned).addRanges(s.GetWholeRanges()...), ownEnd).CountPositions()
	}
	return 0
}

// lostHolderAdvice ends each refusal of CheckRemovals. No duration shows that a silent member has lost its copy.
const lostHolderAdvice = "to give those entries up, replace the keys of each member that never hands them over, and run an empty node with the new keys"

// CheckRemovals refuses next if the archive needs a member that it removes, since no node connects to a removed member. A range needs
// no such member once more than a third of its keepers in next hold it, one of which is honest. It can take up to the response timeout.
func (s *Service) CheckRemovals(current, next *protocol.Configuration) error {
	var removed []protocol.MemberIndex
	for index, member := range current.Members {
		if member.State != protocol.MemberRemoved && next.Members[index].State == protocol.MemberRemoved {
			removed = append(removed, protocol.MemberIndex(index))
		}
	}
	if len(removed) == 0 || !current.IsVersion4() { // Before version 4, the keepers may run release 0.3.0, which reports nothing.
		return nil
	}
	assessed := s.assessment.Load()
	if assessed == nil {
		assessed = &assessment{}
	}
	var exposedParts []Ranges
	for _, part := range s.listUnkeptRanges(next, assessed.inventories) {
		for part.First < part.End {
			epoch, positions := s.findEpoch(part.First)
			positions, part.First = Range{part.First, min(part.End, positions.End)}, positions.End
			// A signer that is down now may still have the last copy.
			mayHold := func(member protocol.MemberIndex) bool {
				claimed := assessed.inventories[member]
				return epoch.IsSigner(member) && (claimed.assignmentHash == protocol.Hash{} || len(claimed.held.intersectRanges(positions)) > 0)
			}
			isNeeded := positions.End > assessed.settledSize || slices.ContainsFunc(removed, mayHold)
			if err := governance.CheckRemovals(epoch.Configuration, current, next); err != nil && isNeeded {
				return fmt.Errorf("%w, once their keepers hold the positions %d to %d; %s", err, positions.First, positions.End-1, lostHolderAdvice)
			}
			signers := slices.DeleteFunc(slices.Clone(epoch.Signers), func(signer protocol.MemberIndex) bool { return next.Members[signer].State == protocol.MemberRemoved })
			exposed := newRanges(Range{positions.First, min(positions.End, assessed.settledSize)})
			exposedParts = append(exposedParts, exposed.subtractRanges(selectHeldByMoreThan(len(epoch.Signers)/3, signers, assessed.inventories, exposed)...))
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), s.responseTimeout)
	defer cancel()
	var group errgroup.Group
	for _, member := range removed { // In parallel, so that a silent member does not use up the timeout of another.
		group.Go(func() (err error) {
			for index := 0; err == nil && index < len(exposedParts); index++ {
				err = s.checkHoldsNone(ctx, member, assessed.inventories[member].held, exposedParts[index])
			}
			return err
		})
	}
	return group.Wait()
}

// listUnkeptRanges returns the positions that at most a third of their keepers in next hold, by inventories.
func (s *Service) listUnkeptRanges(next *protocol.Configuration, inventories map[protocol.MemberIndex]inventory) Ranges {
	assigned, claims := newAssignment(s.Network.Timing, next), map[protocol.MemberIndex]inventory{}
	for peer, claimed := range inventories {
		claims[peer] = inventory{assignmentHash: assigned.hash, held: claimed.held}
	}
	var unkept []Range
	for _, count := range countCopies(s.Network.Timing, assigned, claims, s.getLedgerSize()) {
		if 3*count.keeperCount <= assigned.keeperCount {
			unkept = append(unkept, count.Range)
		}
	}
	return newRanges(unkept...).subtractRanges(Range{0, s.State.GetLogFormat().UntimedEntryCount})
}

// selectHeldByMoreThan returns the part of positions that more than minCount of nodes claim.
func selectHeldByMoreThan(minCount int, nodes []protocol.MemberIndex, inventories map[protocol.MemberIndex]inventory, positions Ranges) Ranges {
	byCount := make([]Ranges, minCount+2) // The positions with at least as many claims as the index.
	byCount[0] = positions
	for _, node := range nodes {
		for count := minCount; count >= 0; count-- {
			byCount[count+1] = byCount[count+1].addRanges(inventories[node].held.intersectRanges(byCount[count]...)...)
		}
	}
	return byCount[minCount+1]
}

// checkHoldsNone fails if member claims a part of exposed in held, and serves a sample of it. A claim alone would let it prevent its own removal.
func (s *Service) checkHoldsNone(ctx context.Context, member protocol.MemberIndex, held, exposed Ranges) error {
	claimed := held.intersectRanges(exposed...)
	if len(claimed) == 0 {
		return nil
	}
	sampled := claimed[rand.IntN(len(claimed))]
	if member != s.Self && s.isSampleRefused(ctx, member, held, sampled.First+rand.Uint64N(sampled.End-sampled.First), s.fetchProofRoot) {
		return nil
	}
	return fmt.Errorf("%s holds the positions %d to %d of the archive, and at most a third of their remaining keepers do, expected more; "+
		"suspend the member first, and remove it once the status shows no unconfirmed entry; %s",
		s.Network.GetCurrentEpoch().GetMemberName(member), sampled.First, sampled.End-1, lostHolderAdvice)
}
