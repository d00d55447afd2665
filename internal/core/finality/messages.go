package finality

import (
	"fmt"
	"math"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// The message types of this package.
const (
	TypeVotes = protocol.FirstFinalityMessageType + iota
	TypeCertificates
	TypeNomination
	TypeCertificateRequest
	TypeRestartQuery
	TypeRestartReply
	TypeViewRequest
	TypeStallNotice
)

// DecodeMessage decodes the payload of one of this package's message types.
func DecodeMessage(messageType protocol.MessageType, payload []byte) (protocol.Message, error) {
	message, err := codec.Decode(payload, func(reader *codec.Reader) protocol.Message {
		switch messageType {
		case TypeVotes:
			return &VoteMessage{readVotes(reader), codec.ReadList(reader, "citation count", maxMessageVoteCount, readCitation)}
		case TypeCertificates:
			return &CertificateMessage{readCertificates(reader)}
		case TypeNomination:
			return &NominationMessage{readNomination(reader), readCertificates(reader)}
		case TypeCertificateRequest:
			return &CertificateRequest{Progress: readProgress(reader)}
		case TypeRestartQuery:
			return &RestartQuery{Nonce: readNonce(reader), Progress: readProgress(reader)}
		case TypeRestartReply:
			return readRestartReply(reader)
		case TypeStallNotice:
			return readStallNotice(reader)
		case TypeViewRequest:
			return &ViewRequest{Position: protocol.ReadView(reader)}
		}
		reader.Fail("the type is undefined")
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("finality message of type %d: %w", messageType, err)
	}
	return message, nil
}

// Citation names the nomination that the sender's notarize vote in View follows. Only the connection
// authenticates it.
type Citation struct {
	View      protocol.View
	Nominator protocol.MemberIndex
}

func (c Citation) appendTo(buffer []byte) []byte {
	return codec.AppendUint(c.View.AppendTo(buffer), c.Nominator)
}

func readCitation(reader *codec.Reader) Citation {
	return Citation{protocol.ReadView(reader), protocol.ReadMemberIndex(reader)}
}

// VoteMessage carries the votes of one signer.
type VoteMessage struct {
	Votes     []protocol.Vote
	Citations []Citation // Unused. Signers of protocol version 1 send them to a read-only node.
}

// GetType implements protocol.Message.
func (*VoteMessage) GetType() protocol.MessageType { return TypeVotes }

// AppendTo implements protocol.Message.
func (m *VoteMessage) AppendTo(buffer []byte) []byte {
	return codec.AppendList(codec.AppendList(buffer, m.Votes, protocol.Vote.AppendTo), m.Citations, Citation.appendTo)
}

// CollectSignatures implements protocol.Message.
func (m *VoteMessage) CollectSignatures(checks *protocol.SignatureChecks) error {
	return collectAllSignatures(checks, m.Votes)
}

// CertificateMessage carries forwarded or requested certificates.
type CertificateMessage struct {
	Certificates []*protocol.Certificate
}

// NewCertificateMessage returns a message with at most MaxMessageCertificateCount certificates.
func NewCertificateMessage(certificates ...*protocol.Certificate) protocol.Message {
	return &CertificateMessage{certificates}
}

// GetType implements protocol.Message.
func (*CertificateMessage) GetType() protocol.MessageType { return TypeCertificates }

// AppendTo implements protocol.Message.
func (m *CertificateMessage) AppendTo(buffer []byte) []byte {
	return appendCertificates(buffer, m.Certificates)
}

// CollectSignatures implements protocol.Message.
func (m *CertificateMessage) CollectSignatures(checks *protocol.SignatureChecks) error {
	return collectAllSignatures(checks, m.Certificates)
}

// Nomination suggests a block for a tie-break view. It is signed because other signers relay it.
type Nomination struct {
	View      protocol.View
	Nominator protocol.MemberIndex
	// AnchorView is the number of the notarized view, in the same epoch, that Block extends.
	AnchorView uint64
	Block      protocol.Hash
	Signature  protocol.Signature
}

func (n *Nomination) appendContent(buffer []byte) []byte {
	return n.Block.AppendTo(codec.AppendUint(codec.AppendUint(n.View.AppendTo(buffer), n.Nominator), n.AnchorView))
}

// Sign sets Signature from the other fields.
func (n *Nomination) Sign(genesisHash protocol.Hash, signer protocol.Signer) {
	n.Signature = signer.Sign(protocol.BuildSignedMessage(protocol.DomainNomination, genesisHash, n.appendContent(nil)))
}

// CollectSignatures implements protocol.Signed.
func (n *Nomination) CollectSignatures(checks *protocol.SignatureChecks) error {
	epoch, err := checks.Network.GetEpoch(n.View.Epoch)
	if err != nil {
		return err
	}
	if !epoch.IsSigner(n.Nominator) {
		return fmt.Errorf("nominator %d is not a signer in epoch %d", n.Nominator, epoch.Number)
	}
	if n.AnchorView >= n.View.Number {
		return fmt.Errorf("anchor view %d of a nomination is not below its view %s", n.AnchorView, n.View)
	}
	checks.Add(epoch.Members[n.Nominator].Keys.Consensus, protocol.DomainNomination, n.appendContent(nil), n.Signature)
	return nil
}

func readNomination(reader *codec.Reader) Nomination {
	return Nomination{protocol.ReadView(reader), protocol.ReadMemberIndex(reader), readViewNumber(reader),
		protocol.ReadHash(reader), protocol.ReadSignature(reader)}
}

// NominationMessage carries a nomination with certificates that justify its anchor.
type NominationMessage struct {
	Nomination   Nomination
	Certificates []*protocol.Certificate
}

// GetType implements protocol.Message.
func (*NominationMessage) GetType() protocol.MessageType { return TypeNomination }

// AppendTo implements protocol.Message.
func (m *NominationMessage) AppendTo(buffer []byte) []byte {
	return appendCertificates(append(m.Nomination.appendContent(buffer), m.Nomination.Signature[:]...), m.Certificates)
}

// CollectSignatures implements protocol.Message.
func (m *NominationMessage) CollectSignatures(checks *protocol.SignatureChecks) error {
	if err := m.Nomination.CollectSignatures(checks); err != nil {
		return err
	}
	return collectAllSignatures(checks, m.Certificates)
}

// Progress summarizes the certificates that a node holds, so that a response has only what it lacks.
// The view numbers are of View's epoch.
type Progress struct {
	View       protocol.View // The current view.
	FinalView  uint64
	AnchorView uint64
	// FirstUnskippedView is the first view whose skip certificate the sender asks for.
	FirstUnskippedView uint64
	// TieBreakEndView is always 0, and remains in the encoding.
	TieBreakEndView uint64
}

func (p Progress) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendUint(p.View.AppendTo(buffer), p.FinalView), p.AnchorView)
	return codec.AppendUint(codec.AppendUint(buffer, p.FirstUnskippedView), p.TieBreakEndView)
}

func readProgress(reader *codec.Reader) Progress {
	return Progress{protocol.ReadView(reader), readViewNumber(reader), readViewNumber(reader), readViewNumber(reader), readViewNumber(reader)}
}

// CertificateRequest asks for the certificates beyond Progress.
type CertificateRequest struct {
	protocol.Unsigned
	Progress Progress
}

// GetType implements protocol.Message.
func (*CertificateRequest) GetType() protocol.MessageType { return TypeCertificateRequest }

// AppendTo implements protocol.Message.
func (m *CertificateRequest) AppendTo(buffer []byte) []byte { return m.Progress.appendTo(buffer) }

// RestartQuery is what a signer asks the others before its first vote after a start. A member that is
// no signer sends it only to recover from a lost log.
type RestartQuery struct {
	protocol.Unsigned
	Nonce    Nonce
	Progress Progress
}

// GetType implements protocol.Message.
func (*RestartQuery) GetType() protocol.MessageType { return TypeRestartQuery }

// AppendTo implements protocol.Message.
func (m *RestartQuery) AppendTo(buffer []byte) []byte {
	return m.Progress.appendTo(append(buffer, m.Nonce[:]...))
}

// RestartReply responds to a RestartQuery of the same epoch.
type RestartReply struct {
	Nonce Nonce
	Epoch uint32
	// IsRecovering means that the sender may have voted in a view above its current one.
	IsRecovering bool
	// Certificates include the sender's highest, unless the query showed that it is known.
	Certificates []*protocol.Certificate
	// Votes are the latest votes of the querying signer that the sender has received.
	Votes []protocol.Vote
}

// GetType implements protocol.Message.
func (*RestartReply) GetType() protocol.MessageType { return TypeRestartReply }

// AppendTo implements protocol.Message.
func (m *RestartReply) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendBool(codec.AppendUint(append(buffer, m.Nonce[:]...), m.Epoch), m.IsRecovering)
	return codec.AppendList(appendCertificates(buffer, m.Certificates), m.Votes, protocol.Vote.AppendTo)
}

// CollectSignatures implements protocol.Message.
func (m *RestartReply) CollectSignatures(checks *protocol.SignatureChecks) error {
	if err := collectAllSignatures(checks, m.Certificates); err != nil {
		return err
	}
	return collectAllSignatures(checks, m.Votes)
}

func readRestartReply(reader *codec.Reader) *RestartReply {
	return &RestartReply{readNonce(reader), uint32(reader.ReadBounded("epoch", math.MaxInt32)),
		reader.ReadBool("recovering flag"), readCertificates(reader), readVotes(reader)}
}

func readNonce(reader *codec.Reader) (nonce Nonce) {
	reader.ReadInto(nonce[:])
	return nonce
}

func readViewNumber(reader *codec.Reader) uint64 { return reader.ReadBounded("view", math.MaxInt64) }

func readVotes(reader *codec.Reader) []protocol.Vote {
	return codec.ReadList(reader, "vote count", maxMessageVoteCount, protocol.ReadVote)
}

func readCertificates(reader *codec.Reader) []*protocol.Certificate {
	return codec.ReadList(reader, "certificate count", MaxMessageCertificateCount, protocol.ReadCertificate)
}

func appendCertificates(buffer []byte, certificates []*protocol.Certificate) []byte {
	return codec.AppendList(buffer, certificates, (*protocol.Certificate).AppendTo)
}

func collectAllSignatures[T protocol.Signed](checks *protocol.SignatureChecks, values []T) error {
	for _, value := range values {
		if err := value.CollectSignatures(checks); err != nil {
			return err
		}
	}
	return nil
}
