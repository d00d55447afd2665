package node

import (
	"errors"
	"io/fs"
	"math"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/core/consensus"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
	"github.com/lindqvist-cooperative/ledger/internal/storage/votelog"
)

// A node that restarts during a stall serves the ledger that it had. One whose data directory is empty, restored or copied
// has an older ledger than it has served before, so it stays syncing, across restarts, until it has caught up.

// continuityFileName is in the data directory, and in no backup. It holds a continuityRecord.
const continuityFileName = "continuity"

type continuityState uint8

const (
	continuityBehind continuityState = iota
	continuityCaughtUp
	// continuityAccepted is the operator's decision, for the next start.
	continuityAccepted
)

// continuityRecord has the state of the ledger since the vote log's directory with votesID was created.
type continuityRecord struct {
	state   continuityState
	votesID string
}

func readContinuityRecord(reader *codec.Reader) continuityRecord {
	return continuityRecord{continuityState(reader.ReadBounded("state", uint64(continuityAccepted))), string(reader.ReadBytes("file ID size", math.MaxUint8))}
}

// ledgerContinuity belongs to the goroutine that publishes the status.
type ledgerContinuity struct {
	// isContinuous is set if the stored ledger is at least as recent as any that this node has had.
	isContinuous bool
	// isRecorded is set if the file needs no further write in this run.
	isRecorded bool
}

func getVotesID(dataDirectory string) string {
	return durablefile.GetFileID(filepath.Join(dataDirectory, votesDirectoryName))
}

func writeContinuityRecord(fileSystem vfs.FS, dataDirectory string, state continuityState) error {
	payload := codec.AppendBytes(codec.AppendUint(nil, uint64(state)), []byte(getVotesID(dataDirectory)))
	return durablefile.ReplaceFrame(fileSystem, filepath.Join(dataDirectory, continuityFileName), payload)
}

// AcceptStoredLedger lets a stopped node serve its ledger during a stall, although nothing shows that it is the latest.
func AcceptStoredLedger(dataDirectory string) error {
	return writeContinuityRecord(vfs.Default, dataDirectory, continuityAccepted)
}

// openContinuity must precede the first commit and the first write of the vote log, after which neither shows a loss.
func (n *node) openContinuity(votes votelog.Contents) error {
	fileSystem := n.fileSystem.Unwrap()
	record, err := durablefile.DecodeFile(fileSystem, n.getPath(continuityFileName), readContinuityRecord)
	isRecorded := err == nil && record == continuityRecord{continuityCaughtUp, getVotesID(n.DataDirectory)}
	isOfEarlierRelease := errors.Is(err, fs.ErrNotExist) && votes.IsIntact
	switch {
	case (isRecorded || isOfEarlierRelease) && votes.Corruption == nil && n.state.GetHead().Height > 0:
		n.continuity = ledgerContinuity{isContinuous: true, isRecorded: isRecorded}
	case err == nil && record.state == continuityAccepted:
		n.continuity = ledgerContinuity{isContinuous: true, isRecorded: true}
		return writeContinuityRecord(fileSystem, n.DataDirectory, continuityCaughtUp)
	case err != nil || record.state != continuityBehind:
		return writeContinuityRecord(fileSystem, n.DataDirectory, continuityBehind)
	}
	return nil
}

// restrictOutdatedStatus keeps a node whose ledger is not continuous from leaving the state syncing by a timeout.
func (n *node) restrictOutdatedStatus(now time.Time, status consensus.Status) consensus.Status {
	continuity := &n.continuity
	if status.HasCaughtUp || (!continuity.isContinuous && status.State == consensus.StateStalled && n.hasLastCheckpointOfStall(now)) {
		continuity.isContinuous = true
		if !continuity.isRecorded {
			continuity.isRecorded = true
			if err := writeContinuityRecord(n.fileSystem.Unwrap(), n.DataDirectory, continuityCaughtUp); err != nil {
				n.Logger.Warn("the catch-up is not recorded, so this node may stay syncing if it restarts during a stall", "error", err)
			}
		}
	}
	if !continuity.isContinuous && status.State == consensus.StateStalled {
		status.State = consensus.StateSyncing
		status.Reason = "the data directory is new, restored or copied, and too few signers confirm that its checkpoint is the last one; " + status.Reason
	}
	return n.describeRemovedStatus(status)
}

// hasLastCheckpointOfStall reports whether every quorum has an honest signer that votes and holds no later checkpoint than this node.
func (n *node) hasLastCheckpointOfStall(now time.Time) bool {
	epoch := n.network.GetCurrentEpoch()
	honestCount := n.signerTracker.CountVotersAtOrBefore(now, epoch.Signers, n.state.GetHead().Checkpoint.Slot) - len(epoch.Signers)/3
	return honestCount > len(epoch.Signers)-epoch.Quorum
}
