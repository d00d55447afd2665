package snapshot

import (
	"context"
	"crypto/sha256"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

// A signer, and any node that prunes or lacks old blocks, keeps the signers' offers. In a stall they show a returning signer that a quorum has attested a
// snapshot, although one of that quorum is down. They also prove the snapshot of a backup.
const (
	attestationsFileName = "attestations"
	// The interval between collections for one snapshot doubles up to maxAttestationInterval.
	maxAttestationInterval = time.Minute
	// maxEpochsFileAge is the age up to which an epochs file replaces the confirmation of one signer.
	maxEpochsFileAge = time.Hour
)

// attestationsHash is that of a ChunkRequest for the stored offers. An earlier release responds with no data.
var attestationsHash = protocol.Hash(sha256.Sum256([]byte(attestationsFileName)))

type offersBySigner = map[protocol.MemberIndex]*Offer

// attestationState is the progress of the collection for the latest snapshot in one epoch.
type attestationState struct {
	snapshot    Descriptor
	epochNumber uint32
	isComplete  bool
	attemptedAt time.Time
	interval    time.Duration
}

func encodeSignerOffers(offers offersBySigner) []byte {
	return codec.AppendList(nil, slices.Sorted(maps.Keys(offers)), func(signer protocol.MemberIndex, buffer []byte) []byte {
		return offers[signer].AppendTo(codec.AppendUint(buffer, signer))
	})
}

// decodeSignerOffers returns no offers for invalid data.
func decodeSignerOffers(data []byte) offersBySigner {
	offers := offersBySigner{}
	if _, err := codec.Decode(data, func(reader *codec.Reader) []bool {
		return codec.ReadList(reader, "offer count", protocol.MaxMemberCount, func(reader *codec.Reader) bool {
			signer := protocol.ReadMemberIndex(reader)
			offers[signer] = readOffer(reader)
			return true
		})
	}); err != nil {
		clear(offers)
	}
	return offers
}

// readAttestations returns no data for an absent or damaged file, which the next collection replaces.
func (d Directory) readAttestations() []byte {
	data, _ := readRecord(d, attestationsFileName, (*codec.Reader).ReadRemainder)
	return data
}

func (d Directory) writeAttestations(offers offersBySigner) error {
	return durablefile.ReplaceFrame(d.FS, d.getPath(attestationsFileName), encodeSignerOffers(offers))
}

// addAttestations adds the offers that attest attested.snapshot to the stored ones. They prove a backup that precedes the next collection.
func (d Directory) addAttestations(attested tally) error {
	offers := decodeSignerOffers(d.readAttestations())
	for _, signer := range attested.attestations[attested.snapshot] {
		offers[signer] = attested.validOffers[signer]
	}
	return d.writeAttestations(offers)
}

// collectAttestationsIfDue stores the offers of the live signers, until a quorum attests the latest snapshot.
func (s *Service) collectAttestationsIfDue(ctx context.Context) error {
	snapshots, epoch, state := s.GetSnapshots(), s.Network.GetCurrentEpoch(), &s.attestations
	keepsAllBlocks := s.Retention == 0 && s.State.GetCoverage().BaseHeight == 0
	if len(snapshots) == 0 || (!epoch.IsSigner(s.Self) && keepsAllBlocks) || s.isHeadOld() {
		return nil
	}
	if latest := snapshots[len(snapshots)-1]; state.snapshot != latest || state.epochNumber != epoch.Number {
		*state = attestationState{snapshot: latest, epochNumber: epoch.Number}
	}
	if state.isComplete || time.Since(state.attemptedAt) < state.interval {
		return nil
	}
	state.attemptedAt, state.interval = time.Now(), min(2*state.interval+maintenanceInterval/2, maxAttestationInterval)
	return s.collectAttestations(ctx)
}

func (s *Service) collectAttestations(ctx context.Context) error {
	epoch, offers := s.Network.GetCurrentEpoch(), decodeSignerOffers(s.Directory.readAttestations())
	maps.DeleteFunc(offers, func(signer protocol.MemberIndex, _ *Offer) bool { return !epoch.IsSigner(signer) })
	s.mergeOffers(offers, s.requestOffers(ctx, slices.DeleteFunc(slices.Clone(epoch.Signers), func(signer protocol.MemberIndex) bool {
		_, isLive := s.Peers.GetRoundTripTime(signer)
		return signer == s.Self || !isLive
	})))
	s.epochs.addStoredTransitions(s.State, s.Network)
	attesters := s.epochs.countOffers(offers, math.MaxUint64).attestations
	requiredCount := epoch.Quorum
	if epoch.IsSigner(s.Self) {
		requiredCount--
	}
	s.attestations.isComplete = len(attesters[s.attestations.snapshot]) >= requiredCount
	for _, snapshot := range s.GetSnapshots() {
		if len(attesters[snapshot]) >= requiredCount {
			s.attestedHeight = max(s.attestedHeight, snapshot.Height)
		}
	}
	return s.Directory.writeAttestations(offers)
}

// selectQuorumSnapshot returns attested with the highest snapshot above minHeight that it can download, and that a quorum
// attests now or in the offers that those signers have stored. Fewer keys than a quorum cannot have invented that one.
func (s *Service) selectQuorumSnapshot(ctx context.Context, attested tally, minHeight uint64) (_ tally, isFound bool) {
	// The signers' current offers of attested.snapshot are invalid once they have destroyed their keys.
	attesters := map[Descriptor][]protocol.MemberIndex{attested.snapshot: slices.Clone(attested.attestations[attested.snapshot])}
	for descriptor, signers := range attested.attestations {
		if len(signers) >= attested.threshold && descriptor.Height > minHeight {
			attesters[descriptor] = slices.Clone(signers)
		}
	}
	selected, quorum := attested, s.epochs.network.GetCurrentEpoch().Quorum
	for _, source := range attested.attesters {
		stored := s.fetchStoredAttestations(ctx, source)
		for descriptor, signers := range attesters {
			signers = append(signers, stored[descriptor]...)
			slices.Sort(signers)
			attesters[descriptor] = slices.Compact(signers)
			if len(attesters[descriptor]) >= quorum && (!isFound || descriptor.Height > selected.snapshot.Height) {
				if selected, isFound = attested, true; descriptor != attested.snapshot {
					selected.snapshot, selected.attesters = descriptor, attested.attestations[descriptor]
				}
			}
		}
		if isFound {
			break
		}
	}
	return selected, isFound
}
