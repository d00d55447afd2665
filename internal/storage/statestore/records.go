package statestore

import (
	"encoding/json"
	"fmt"
	"math"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/recordlog"
)

// The first byte of a record of the chain log is its type, which also versions its format. A commit
// appends one chain record per diff and then one commit record. Only the commit record refers to
// them, so the chain records of an interrupted commit have no effect.
const (
	chainRecordType  = 1
	commitRecordType = 2
	// resumingChainRecordType is a chain record that starts with its resumed batches.
	resumingChainRecordType = 3
)

func isChainRecord(payload []byte) bool {
	return len(payload) > 0 && (payload[0] == chainRecordType || payload[0] == resumingChainRecordType)
}

// ChainRecord describes one committed chain block.
type ChainRecord struct {
	Checkpoint protocol.Checkpoint
	// Blocks is the mergeset in execution order, then the chain block.
	Blocks          []protocol.Hash
	OperationCounts []uint32             // One per block.
	Outcomes        []protocol.Outcome   // One per operation of Blocks.
	Timeouts        []protocol.Operation // The first entries. They are in no block.
	FirstPosition   uint64
	BodySizeBytes   int                   // The sum over Blocks.
	Certificate     *protocol.Certificate // Nil unless the chain block was the last of its commit.
	resumed         []resumedBatch        // The last entries.
}

func newChainRecord(diff *ledger.Diff) ChainRecord {
	record := ChainRecord{Checkpoint: diff.Checkpoint, Outcomes: diff.Outcomes, Timeouts: diff.Timeouts, FirstPosition: diff.FirstPosition}
	for _, batch := range diff.Resumed {
		record.resumed = append(record.resumed, resumedBatch{batch.Encoded, batch.Outcomes})
	}
	for _, block := range diff.Blocks {
		record.Blocks = append(record.Blocks, block.Hash)
		record.OperationCounts = append(record.OperationCounts, block.OperationCount)
		record.BodySizeBytes += int(block.BodySizeBytes)
	}
	return record
}

func (r *ChainRecord) appendTo(buffer []byte) []byte {
	if len(r.resumed) == 0 {
		buffer = append(buffer, chainRecordType)
	} else {
		buffer = codec.AppendList(append(buffer, resumingChainRecordType), r.resumed, resumedBatch.appendTo)
	}
	buffer = r.Checkpoint.AppendTo(buffer)
	buffer = codec.AppendUint(codec.AppendUint(buffer, r.FirstPosition), r.BodySizeBytes)
	buffer = codec.AppendList(buffer, r.Blocks, protocol.Hash.AppendTo)
	for _, count := range r.OperationCounts {
		buffer = codec.AppendUint(buffer, count)
	}
	buffer = appendOptionalCertificate(appendOutcomes(buffer, r.Outcomes), r.Certificate)
	for index := range r.Timeouts {
		buffer = r.Timeouts[index].AppendTo(buffer)
	}
	return buffer
}

func readChainRecord(reader *codec.Reader) (r ChainRecord) {
	if recordType := reader.ReadUint("record type"); recordType == resumingChainRecordType {
		r.resumed = codec.ReadList(reader, "resumed batch count", ledger.MaxResumedOperationCount*protocol.MaxCapacityPerSecond/protocol.DefaultCapacityPerSecond, readResumedBatch)
	} else if recordType != chainRecordType {
		reader.Fail("record type is %d, expected %d", recordType, chainRecordType)
	}
	r.Checkpoint = protocol.ReadCheckpoint(reader)
	r.FirstPosition = reader.ReadUint("first position")
	r.BodySizeBytes = int(reader.ReadBounded("body size", math.MaxInt))
	r.Blocks = codec.ReadList(reader, "block count", math.MaxInt, protocol.ReadHash)
	r.OperationCounts = make([]uint32, len(r.Blocks))
	totalCount := 0
	for index := range r.OperationCounts {
		r.OperationCounts[index] = uint32(reader.ReadBounded("operation count", math.MaxUint32))
		totalCount += int(r.OperationCounts[index])
	}
	r.Outcomes = readOutcomes(reader, totalCount)
	r.Certificate = readOptionalCertificate(reader)
	for reader.HasMore() {
		r.Timeouts = append(r.Timeouts, protocol.ReadOperation(reader))
	}
	return r
}

func appendOptionalCertificate(buffer []byte, certificate *protocol.Certificate) []byte {
	if buffer = codec.AppendBool(buffer, certificate != nil); certificate != nil {
		buffer = certificate.AppendTo(buffer)
	}
	return buffer
}

func readOptionalCertificate(reader *codec.Reader) *protocol.Certificate {
	if !reader.ReadBool("certificate flag") {
		return nil
	}
	return protocol.ReadCertificate(reader)
}

// stateChange is what one chain block changes in the derived state.
type stateChange struct {
	heightEntry
	accounts     []ledger.AccountChange
	keys         []protocol.OperationKey // One per entry.
	merkleHashes []protocol.Hash         // In the order of the Merkle file.
	// capturedSummary, which is not stored, is set if a snapshot is to be taken after the change.
	capturedSummary *ledger.Summary
	capturePurpose  CapturePurpose
}

func (c *stateChange) getFirstPosition() uint64 { return c.ledgerSize - uint64(len(c.keys)) }

func (c stateChange) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(appendHeightEntry(buffer, c.heightEntry), len(c.accounts))
	for index := range c.accounts {
		change := &c.accounts[index]
		buffer = codec.AppendBytes(codec.AppendUint(buffer, change.Member), change.Name)
		buffer = codec.AppendUint(append(buffer, change.Currency[:]...), change.Balance)
	}
	buffer = codec.AppendUint(buffer, len(c.keys))
	for index := range c.keys {
		buffer = append(codec.AppendUint(buffer, c.keys[index].Member), c.keys[index].ID[:]...)
	}
	return codec.AppendList(buffer, c.merkleHashes, protocol.Hash.AppendTo)
}

func readStateChange(reader *codec.Reader) (c stateChange) {
	if encoded := reader.ReadFixed(heightEntrySizeBytes); encoded != nil {
		c.heightEntry = decodeHeightEntry(encoded)
	}
	c.accounts = codec.ReadList(reader, "account count", math.MaxInt, func(reader *codec.Reader) (change ledger.AccountChange) {
		change.Member = protocol.ReadMemberIndex(reader)
		change.Name = reader.ReadBytes("account name", protocol.MaxAccountNameBytes)
		reader.ReadInto(change.Currency[:])
		change.Balance = reader.ReadUint("balance")
		return change
	})
	c.keys = codec.ReadList(reader, "entry count", math.MaxInt, func(reader *codec.Reader) (key protocol.OperationKey) {
		key.Member = protocol.ReadMemberIndex(reader)
		reader.ReadInto(key.ID[:])
		return key
	})
	c.merkleHashes = codec.ReadList(reader, "Merkle node count", math.MaxInt, protocol.ReadHash)
	return c
}

// commitRecord is one atomic commit.
type commitRecord struct {
	parent  protocol.Hash
	changes []stateChange
	summary []byte // After the last change.
	// configuration is the next epoch's, if the last change ends an epoch.
	configuration *protocol.Configuration
	// recordChanges concatenates ledger.Diff.RecordChanges. It is empty in protocol version 1.
	recordChanges []byte
}

func (r *commitRecord) appendTo(buffer []byte) []byte {
	buffer = codec.AppendList(r.parent.AppendTo(append(buffer, commitRecordType)), r.changes, stateChange.appendTo)
	if buffer = codec.AppendBool(codec.AppendBytes(buffer, r.summary), r.configuration != nil); r.configuration != nil {
		buffer = appendConfiguration(buffer, r.configuration)
	}
	return append(buffer, r.recordChanges...)
}

func readCommitRecord(reader *codec.Reader) *commitRecord {
	if recordType := reader.ReadUint("record type"); recordType != commitRecordType {
		reader.Fail("record type is %d, expected %d", recordType, commitRecordType)
	}
	record := &commitRecord{
		parent:  protocol.ReadHash(reader),
		changes: codec.ReadList(reader, "chain block count", math.MaxInt, readStateChange),
		summary: reader.ReadBytes("summary size", math.MaxInt),
	}
	if len(record.changes) == 0 {
		reader.Fail("a commit needs at least one chain block")
	}
	if reader.ReadBool("configuration flag") {
		record.configuration = readConfiguration(reader)
	}
	record.recordChanges = reader.ReadRemainder()
	return record
}

func appendConfiguration(buffer []byte, configuration *protocol.Configuration) []byte {
	encoded, err := json.Marshal(configuration)
	if err != nil {
		panic(err) // The configuration types contain nothing that JSON cannot encode.
	}
	return codec.AppendBytes(buffer, encoded)
}

func readConfiguration(reader *codec.Reader) *protocol.Configuration {
	configuration := &protocol.Configuration{}
	if err := protocol.DecodeJSON(reader.ReadBytes("configuration size", math.MaxInt), configuration); err != nil {
		reader.Fail("configuration: %w", err)
	}
	return configuration
}

func (s *ledgerReader) readChainRecordAt(location recordlog.Location) (ChainRecord, error) {
	payload, err := s.log.Read(location)
	if err != nil {
		return ChainRecord{}, err
	}
	record, err := codec.Decode(payload, readChainRecord)
	if err != nil {
		return record, s.describeInvalidRecord(location, err)
	}
	return record, nil
}

func (s *ledgerReader) describeInvalidRecord(location recordlog.Location, err error) error {
	return fmt.Errorf("%w: %s, segment %d, offset %d: %w", ErrCorrupt, s.getPath(chainLogDirectory), location.Segment, location.Offset, err)
}

// ReadChainRecord returns the record of a height from 1 to that of the head, ErrOutOfRange or a PrunedError.
func (s *ledgerReader) ReadChainRecord(height uint64) (ChainRecord, error) {
	if headHeight := s.GetHead().Height; height == 0 || height > headHeight {
		return ChainRecord{}, fmt.Errorf("%w: height is %d, expected 1 to %d", ErrOutOfRange, height, headHeight)
	}
	return readCovered(s.finalState, func(coverage *Coverage) (ChainRecord, error) {
		if height <= coverage.BaseHeight {
			return ChainRecord{}, coverage.newError()
		}
		return s.readHeldChainRecord(height)
	})
}

func (s *ledgerReader) readHeldChainRecord(height uint64) (ChainRecord, error) {
	entry, err := s.readHeightEntry(height)
	if err != nil {
		return ChainRecord{}, err
	}
	return s.readChainRecordAt(entry.location)
}
