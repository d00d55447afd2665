package audit

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/accounttable"
)

// replayState is the ledger.FinalState of a replay. The log holds no batch references, and
// duplicateChecker covers the consumed IDs.
type replayState struct{ *replayer }

func (s replayState) GetAccount(member protocol.MemberIndex, name []byte) (ledger.Account, bool) {
	return s.accounts.Get(member, name)
}

func (replayState) FindConsumption(protocol.OperationKey) (ledger.Consumption, bool, error) {
	return ledger.Consumption{}, false, nil
}

func (replayState) HasChainBlock(protocol.Reference) bool { return true }

// ReadFinalBlock is never called, because the rebuilt batches have no sequence.
func (replayState) ReadFinalBlock(hash protocol.Hash) (*protocol.Block, error) {
	return nil, fmt.Errorf("an export does not have block %s", hash)
}

// ListTimeouts selects the recorded timeouts. executePending reports each that the executor does not reproduce.
func (s replayState) ListTimeouts(slot protocol.Slot) (keys []protocol.OperationKey) {
	for _, entry := range s.pending[:s.countTimeouts()] {
		if original, err := entry.Operation.DecodeLink(); err == nil && entry.Slot == slot {
			keys = append(keys, original.GetKey())
		}
	}
	return keys
}

// replayer runs entries through the executor that the nodes run. The entries of one slot were one
// chain block, so it rebuilds one block per slot.
type replayer struct {
	network   *protocol.Network
	accounts  *accounttable.Table
	executor  *ledger.Executor
	head      *ledger.Summary
	pending   []ledger.Entry // The entries so far of the next block.
	epochEnds []protocol.Checkpoint
	// maxEntryCount is the largest limit of a chain block in the epochs so far. A block has the limits of its anchor's
	// epoch, which the log does not state.
	maxEntryCount int
}

func newReplayer(network *protocol.Network, accounts *accounttable.Table, supply map[protocol.CurrencyCode]uint64) *replayer {
	head := ledger.NewGenesisSummary(network, supply)
	r := &replayer{network: network, accounts: accounts, head: head}
	r.executor = ledger.NewExecutor(network, replayState{r}, head)
	return r
}

// countTimeouts returns the number of generated entries with which the next block starts.
func (r *replayer) countTimeouts() (count int) {
	for count < len(r.pending) && r.pending[count].Operation.Kind == protocol.KindTimeout && r.pending[count].Outcome == protocol.OutcomeApplied {
		count++
	}
	return count
}

func (r *replayer) addEntry(entry ledger.Entry) error {
	if len(r.pending) > 0 && entry.Slot != r.pending[0].Slot {
		if err := r.executePending(); err != nil {
			return err
		}
	}
	parameters := &r.head.Configuration.Parameters
	maxBlockCount := parameters.ScaleLimit(protocol.BlockLimitFactor * parameters.MaxBlockOperations)
	if r.head.Configuration.IsVersion4() {
		maxBlockCount += parameters.ScaleLimit(ledger.MaxResumedOperationCount)
	}
	r.maxEntryCount = max(r.maxEntryCount, parameters.ScaleLimit(parameters.MaxMergesetOperations)+maxBlockCount)
	if len(r.pending) >= r.maxEntryCount && len(r.pending) >= r.maxEntryCount+min(r.countTimeouts(), ledger.MaxTimeoutsPerBlock) {
		return fmt.Errorf("position %d: slot %d exceeds the maximum of %d entries in one chain block", entry.Position, entry.Slot, r.maxEntryCount)
	}
	if entry.Slot <= r.head.Checkpoint.Slot {
		return fmt.Errorf("position %d: slot %d is not after the previous chain block's slot %d", entry.Position, entry.Slot, r.head.Checkpoint.Slot)
	}
	r.pending = append(r.pending, entry)
	return nil
}

// executePending executes the next block and compares its outcomes with the recorded ones.
func (r *replayer) executePending() error {
	if len(r.pending) == 0 {
		return nil
	}
	slot := r.pending[0].Slot
	// The batches cite the latest block that the real ones could have cited, which allows every
	// expiry that those could have had.
	if r.head.Checkpoint.Slot < slot-1 {
		if _, err := r.executeBlock(slot-1, nil); err != nil {
			return err
		}
	}
	timeouts, submitted := r.pending[:r.countTimeouts()], r.pending[r.countTimeouts():]
	diff, err := r.executeBlock(slot, r.buildBatches(submitted))
	if err != nil {
		return err
	}
	for index, entry := range timeouts {
		if index == len(diff.Timeouts) || diff.Timeouts[index].Hash != entry.Operation.Hash {
			return fmt.Errorf("position %d: timeout %s does not release a reservation that is open and past its deadline", entry.Position, entry.Operation.ID)
		}
	}
	if missed, isFound := diff.FindMissedTimeout(); isFound {
		return fmt.Errorf("position %d: the reservation at position %d is past its settle_by, and slot %d has no timeout for it", r.pending[0].Position, missed.Position, slot)
	}
	for index, entry := range submitted {
		if actual := diff.Outcomes[index]; actual != entry.Outcome || !actual.HasPosition() {
			return fmt.Errorf("position %d: %s %s is recorded as %s, but the replay gives %s",
				entry.Position, entry.Operation.Kind, entry.Operation.ID, describeOutcome(entry.Outcome), describeOutcome(actual))
		}
	}
	r.pending = r.pending[:0]
	return nil
}

// buildBatches gives each run of one member's operations the key that is in force for them, so the
// executor still refuses those of an inactive member or a revoked key. From protocol version 5 on, each batch counts as attested.
func (r *replayer) buildBatches(entries []ledger.Entry) (batches []*protocol.Batch) {
	operations := make([]protocol.Operation, len(entries))
	for index, entry := range entries {
		operations[index] = *entry.Operation
		key, reference := selectSigningKey(r.head.Configuration, entry.Operation), r.selectReference(entry)
		if len(batches) == 0 || batches[len(batches)-1].Key != key || batches[len(batches)-1].Reference != reference {
			batches = append(batches, &protocol.Batch{Key: key, Reference: reference, Operations: operations[index:index], NeedsVersion5: r.head.Configuration.IsVersion5()})
		}
		batch := batches[len(batches)-1]
		batch.Operations = batch.Operations[:len(batch.Operations)+1]
	}
	return batches
}

// selectReference returns the previous chain block. If the reference may have caused the outcome of entry, it returns the earliest
// block that would have caused no other outcome.
func (r *replayer) selectReference(entry ledger.Entry) protocol.Reference {
	reference, operation := protocol.Reference{Slot: r.head.Checkpoint.Slot, Block: r.head.Checkpoint.Block}, entry.Operation
	if !entry.Outcome.IsRejection() || entry.Outcome == protocol.OutcomeExpiredEntry { // No earlier reference causes an expiry.
		return reference
	}
	timing, maxVersion3ExpiryMs := r.network.Timing, r.head.GetMaxVersion3ExpiryMs(r.network)
	minTimeMs := operation.ExpiresAtMs - timing.MaxLifetimeMs
	if r.head.Configuration.IsVersion4() && ledger.HasPrematureID(operation, operation.ExpiresAtMs, maxVersion3ExpiryMs) {
		idTimeMs, _ := protocol.GetIDTimeMs(operation.ID)
		minTimeMs = idTimeMs - timing.MaxLifetimeMs
	}
	// After a cutoff, a batch that cites protocol version 3 gives protocol.OutcomeCutOff instead.
	mayBeUncheckedRow := entry.Outcome == protocol.OutcomeOutdatedFingerprint &&
		ledger.MayBeUncheckedRow(operation, maxVersion3ExpiryMs) && !r.head.IsCutOff(operation, minTimeMs)
	if mayBeUncheckedRow || operation.Kind == protocol.KindGovernance || entry.Outcome == protocol.OutcomeCutOff {
		reference.Slot = min(reference.Slot, r.network.GetSlotAt(time.UnixMilli(minTimeMs+timing.SlotMs-1)))
	}
	return reference
}

// selectSigningKey returns a key with authority for operation, or the zero key if its member has none.
func selectSigningKey(configuration *protocol.Configuration, operation *protocol.Operation) protocol.PublicKey {
	if int(operation.Member) < len(configuration.Members) {
		keys := &configuration.Members[operation.Member].Keys
		for _, key := range []protocol.PublicKey{keys.Payment, keys.Administration, keys.Identity} {
			if ledger.HasAuthority(configuration, operation.Member, key, operation.Kind) ||
				ledger.HasLateAuthority(configuration, operation.Member, key, operation.Kind) {
				return key
			}
		}
	}
	return protocol.PublicKey{}
}

func (r *replayer) executeBlock(slot protocol.Slot, batches []*protocol.Batch) (*ledger.Diff, error) {
	header := &protocol.Header{Slot: slot}
	binary.BigEndian.PutUint64(header.Hash[:], uint64(slot)) // The executor needs only distinct hashes.
	diff, err := r.executor.Execute(r.head.Checkpoint.Block, []*protocol.Block{{Header: header, Batches: batches}})
	if err != nil {
		return nil, err
	}
	r.executor.Finalize(header.Hash)
	r.accounts.Apply(diff.Accounts)
	r.executor.MarkCommitted(diff.Height)
	r.head = diff.Summary
	if diff.Checkpoint.EndsEpoch() {
		r.epochEnds = append(r.epochEnds, diff.Checkpoint)
	}
	return diff, nil
}

// checkEpochEnds requires that each committee certified the replayed log, and the successor that the
// log's votes enacted.
func (r *replayer) checkEpochEnds(statements []protocol.Statement) error {
	for _, statement := range statements {
		number, certified := int(statement.View.Epoch), statement.Checkpoint
		if !certified.EndsEpoch() {
			return checkRoster(statement, r.head.Configuration.ComputeRosterHash(r.head.Configuration))
		}
		if number >= len(r.epochEnds) {
			return fmt.Errorf("the certificates end %d epochs, but the entries end %d", number+1, len(r.epochEnds))
		}
		replayed := r.epochEnds[number]
		if certified.LedgerSize != replayed.LedgerSize || certified.LogRoot != replayed.LogRoot {
			return fmt.Errorf("the replay ends epoch %d after %d entries with log root %s, but its signers certified %d entries with log root %s",
				number, replayed.LedgerSize, replayed.LogRoot, certified.LedgerSize, certified.LogRoot)
		}
		if certified.NextConfiguration != replayed.NextConfiguration {
			return fmt.Errorf("the votes before position %d give epoch %d the configuration hash %s, but the certificate has %s",
				replayed.LedgerSize, number+1, replayed.NextConfiguration, certified.NextConfiguration)
		}
		if err := checkRoster(statement, replayed.RosterHash); err != nil {
			return err
		}
	}
	return nil
}

// checkRoster keeps a retired committee from certifying the entries after its end.
func checkRoster(statement protocol.Statement, replayedHash protocol.Hash) error {
	if certified := statement.Checkpoint; certified.IsVersion2() && certified.RosterHash != replayedHash {
		return fmt.Errorf("the votes give epoch %d the roster hash %s, but its certificate has %s", statement.View.Epoch, replayedHash, certified.RosterHash)
	}
	return nil
}

var unrecordedOutcomes = map[protocol.Outcome]string{
	protocol.OutcomeDuplicate:          "a duplicate ID",
	protocol.OutcomeExpired:            "expired",
	protocol.OutcomeLifetimeExceeded:   "beyond the maximum lifetime",
	protocol.OutcomeUnauthorized:       "unauthorized",
	protocol.OutcomeEntryQuotaExceeded: "beyond the entry quota",
	protocol.OutcomeUnsupportedVersion: "of a later protocol version",
}

func describeOutcome(outcome protocol.Outcome) string {
	switch code, detail := outcome.GetReason(); {
	case outcome == protocol.OutcomeApplied:
		return "applied"
	case outcome == protocol.OutcomeReserved:
		return "reserved"
	case code != "":
		return fmt.Sprintf("rejected with %s (%s)", code, detail)
	case unrecordedOutcomes[outcome] != "":
		return unrecordedOutcomes[outcome] + ", which takes no position"
	default:
		return fmt.Sprintf("outcome %d", outcome)
	}
}
