package finality

import (
	"bytes"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// logFormatVersion is the first byte of every vote log record. The second is its recordType.
const logFormatVersion = 1

type recordType uint8

const (
	recordState recordType = iota
	recordVote
	recordCertificate
	recordOverride
	// recordRollbackProof follows the state record of a recovery that only revealed votes have started.
	recordRollbackProof
	// recordCopyFlag sets or clears voteLog.isCopy.
	recordCopyFlag
)

// logTrust says whether the log holds every vote that matters.
type logTrust uint8

const (
	trustComplete logTrust = iota
	// trustRecovering means that votes are lost and the first voting view is not yet known.
	trustRecovering
	// trustOverridden means that the operator has accepted the risk of lost votes.
	trustOverridden
)

// logState is the content of a state record. The last one in the log applies.
type logState struct {
	trust logTrust
	// No vote is cast below firstVotingView or truncationView. Compaction drops the votes below the latter.
	firstVotingView, truncationView protocol.View
	// After an override, an own vote below adoptionEndView that a peer reveals is added to the log
	// instead of starting another recovery.
	adoptionEndView protocol.View
}

// logRecord is a decoded record. Its type selects the field that is set.
type logRecord struct {
	recordType  recordType
	state       logState
	vote        protocol.Vote
	certificate *protocol.Certificate
	view        protocol.View
	isCopy      bool
}

// GetInitialLog returns the vote log of a key that has never voted.
func GetInitialLog() [][]byte { return [][]byte{encodeStateRecord(logState{})} }

// GetOverrideRecords returns the records of an operator's override. Append them to an intact vote log,
// or make them the whole of a missing or corrupt one. At its next start the signer waits for the
// replies that an intact log needs, adopts the own votes that they reveal, and votes in the current
// view. It may contradict a lost vote, so it counts toward the Byzantine third for those views.
func GetOverrideRecords() [][]byte { return [][]byte{startRecord(recordOverride)} }

// GetCopyRecords returns the records to append to an intact vote log whose files were copied, so that it may be outdated.
func GetCopyRecords() [][]byte { return [][]byte{encodeCopyFlagRecord(true)} }

func encodeCopyFlagRecord(isCopy bool) []byte {
	return codec.AppendBool(startRecord(recordCopyFlag), isCopy)
}

func startRecord(recordType recordType) []byte { return []byte{logFormatVersion, byte(recordType)} }

// IsCertificateRecord reports whether a vote log record is a certificate.
func IsCertificateRecord(record []byte) bool {
	return bytes.HasPrefix(record, startRecord(recordCertificate))
}

// IsVoteRecord reports whether a vote log record is an own vote.
func IsVoteRecord(record []byte) bool { return bytes.HasPrefix(record, startRecord(recordVote)) }

// IsNotarizeVoteRecord reports whether a vote log record is a vote that attests to stored blocks.
func IsNotarizeVoteRecord(record []byte) bool {
	return bytes.HasPrefix(record, codec.AppendUint(startRecord(recordVote), protocol.VoteNotarize))
}

func encodeStateRecord(state logState) []byte {
	buffer := state.firstVotingView.AppendTo(codec.AppendUint(startRecord(recordState), state.trust))
	return state.adoptionEndView.AppendTo(state.truncationView.AppendTo(buffer))
}

func encodeVoteRecord(vote protocol.Vote) []byte { return vote.AppendTo(startRecord(recordVote)) }

func encodeRollbackProofRecord(view protocol.View) []byte {
	return view.AppendTo(startRecord(recordRollbackProof))
}

func encodeCertificateRecord(certificate *protocol.Certificate) []byte {
	const maxStatementSizeBytes, maxSignatureSizeBytes = 160, 66
	buffer := make([]byte, 0, maxStatementSizeBytes+maxSignatureSizeBytes*len(certificate.Signatures))
	return certificate.AppendTo(append(buffer, startRecord(recordCertificate)...))
}

func readRecord(reader *codec.Reader) (record logRecord) {
	if version := reader.ReadUint("format version"); version != logFormatVersion {
		reader.Fail("format version %d is not the supported version %d", version, logFormatVersion)
	}
	switch record.recordType = recordType(reader.ReadBounded("record type", uint64(recordCopyFlag))); record.recordType {
	case recordState:
		record.state = logState{logTrust(reader.ReadBounded("trust", uint64(trustOverridden))),
			protocol.ReadView(reader), protocol.ReadView(reader), protocol.ReadView(reader)}
	case recordVote:
		record.vote = protocol.ReadVote(reader)
	case recordCertificate:
		record.certificate = protocol.ReadCertificate(reader)
	case recordRollbackProof:
		record.view = protocol.ReadView(reader)
	case recordCopyFlag:
		record.isCopy = reader.ReadBool("copy flag")
	}
	return record
}
