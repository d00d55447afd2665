package protocol

import (
	"fmt"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// Checkpoint names a block and the result of executing the order up to and including it.
type Checkpoint struct {
	Block      Hash   `json:"block"`
	Slot       Slot   `json:"slot"` // The slot of Block, which determines the ledger time.
	LedgerSize uint64 `json:"ledger_size"`
	LogRoot    Hash   `json:"log_root"`
	// NextConfiguration is the hash of the next epoch's configuration if Block ends an epoch, and
	// otherwise zero.
	NextConfiguration Hash `json:"next_configuration,omitzero"`
	// StateHash chains every value that protocol version 2 has written to the state. It is zero in version 1.
	StateHash Hash `json:"state_hash,omitzero"`
	// RosterHash covers what a receipt needs of the configuration. It is zero in version 1.
	RosterHash Hash `json:"roster_hash,omitzero"`
}

// The flags that announce the optional fields of a checkpoint.
const (
	checkpointEndsEpoch = 1 << iota
	checkpointIsVersion2
)

// IsVersion2 reports whether the checkpoint has the fields of protocol version 2.
func (c Checkpoint) IsVersion2() bool { return c.StateHash != Hash{} || c.RosterHash != Hash{} }

// EndsEpoch reports whether the checkpoint is the last of its epoch.
func (c Checkpoint) EndsEpoch() bool { return c.NextConfiguration != Hash{} }

// AppendTo appends the encoding of c.
func (c Checkpoint) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendUint(c.Block.AppendTo(buffer), c.Slot), c.LedgerSize)
	buffer = append(c.LogRoot.AppendTo(buffer), 0)
	flagsIndex := len(buffer) - 1
	if c.EndsEpoch() {
		buffer[flagsIndex] |= checkpointEndsEpoch
		buffer = c.NextConfiguration.AppendTo(buffer)
	}
	if c.IsVersion2() {
		buffer[flagsIndex] |= checkpointIsVersion2
		buffer = c.RosterHash.AppendTo(c.StateHash.AppendTo(buffer))
	}
	return buffer
}

// ReadCheckpoint decodes a checkpoint.
func ReadCheckpoint(reader *codec.Reader) Checkpoint {
	checkpoint := Checkpoint{Block: ReadHash(reader), Slot: ReadSlot(reader), LedgerSize: reader.ReadUint("ledger size"), LogRoot: ReadHash(reader)}
	flags := reader.ReadBounded("checkpoint flags", checkpointEndsEpoch|checkpointIsVersion2)
	if flags&checkpointEndsEpoch != 0 {
		if checkpoint.NextConfiguration = ReadHash(reader); !checkpoint.EndsEpoch() {
			reader.Fail("the next configuration hash is zero")
		}
	}
	if flags&checkpointIsVersion2 != 0 {
		checkpoint.StateHash, checkpoint.RosterHash = ReadHash(reader), ReadHash(reader)
		if !checkpoint.IsVersion2() {
			reader.Fail("the state hash and the roster hash are zero")
		}
	}
	return checkpoint
}

// VoteKind is the type of a vote and of the certificate that a quorum of such votes forms.
type VoteKind uint8

// The vote kinds.
const (
	VoteNotarize VoteKind = iota
	VoteFinalize
	VoteSkip
	VoteTieBreak // Its view is the first view after the tie-break window.
)

func (k VoteKind) String() string { return [...]string{"notarize", "finalize", "skip", "tie_break"}[k] }

// HasCheckpoint reports whether votes of this kind name a checkpoint.
func (k VoteKind) HasCheckpoint() bool { return k <= VoteFinalize }

// Statement is the signed content of a vote. It is comparable.
type Statement struct {
	Kind       VoteKind
	View       View
	Checkpoint Checkpoint // Zero unless Kind.HasCheckpoint.
}

// GetAnchor returns the anchor that a notarization or finalization of s establishes.
func (s Statement) GetAnchor() Anchor {
	return Anchor{View: s.View, Block: s.Checkpoint.Block, Slot: s.Checkpoint.Slot}
}

// AppendTo appends the encoding of s.
func (s Statement) AppendTo(buffer []byte) []byte {
	if buffer = s.View.AppendTo(codec.AppendUint(buffer, s.Kind)); s.Kind.HasCheckpoint() {
		buffer = s.Checkpoint.AppendTo(buffer)
	}
	return buffer
}

// ReadStatement decodes a statement.
func ReadStatement(reader *codec.Reader) Statement {
	statement := Statement{Kind: VoteKind(reader.ReadBounded("vote kind", uint64(VoteTieBreak))), View: ReadView(reader)}
	if statement.Kind.HasCheckpoint() {
		statement.Checkpoint = ReadCheckpoint(reader)
	}
	return statement
}

// VoteSignature is one signer's signature over a statement.
type VoteSignature struct {
	Signer    MemberIndex `json:"signer"`
	Signature Signature   `json:"signature"`
}

// AppendTo appends the encoding of v.
func (v VoteSignature) AppendTo(buffer []byte) []byte {
	return append(codec.AppendUint(buffer, v.Signer), v.Signature[:]...)
}

func readVoteSignature(reader *codec.Reader) VoteSignature {
	return VoteSignature{Signer: ReadMemberIndex(reader), Signature: ReadSignature(reader)}
}

// Vote is a statement with one signature.
type Vote struct {
	Statement
	VoteSignature
}

// SignVote returns the vote of member for statement.
func SignVote(genesisHash Hash, member MemberIndex, signer Signer, statement Statement) Vote {
	signature := signer.Sign(BuildSignedMessage(DomainVote, genesisHash, statement.AppendTo(nil)))
	return Vote{statement, VoteSignature{member, signature}}
}

// AppendTo appends the encoding of v.
func (v Vote) AppendTo(buffer []byte) []byte {
	return v.VoteSignature.AppendTo(v.Statement.AppendTo(buffer))
}

// ReadVote decodes a vote.
func ReadVote(reader *codec.Reader) Vote {
	return Vote{ReadStatement(reader), readVoteSignature(reader)}
}

// CollectSignatures implements Signed.
func (v Vote) CollectSignatures(checks *SignatureChecks) error {
	epoch, err := checks.Network.GetEpoch(v.View.Epoch)
	if err != nil {
		return err
	}
	return epoch.Committee.collectVoteSignatures(checks, v.Statement, []VoteSignature{v.VoteSignature})
}

// Certificate is a quorum of signatures over one statement, in ascending order of signer.
type Certificate struct {
	Statement
	Signatures []VoteSignature
}

// AppendTo appends the encoding of c.
func (c *Certificate) AppendTo(buffer []byte) []byte {
	return codec.AppendList(c.Statement.AppendTo(buffer), c.Signatures, VoteSignature.AppendTo)
}

// ReadCertificate decodes a certificate. The result does not alias the buffer.
func ReadCertificate(reader *codec.Reader) *Certificate {
	return &Certificate{ReadStatement(reader), codec.ReadList(reader, "signature count", MaxMemberCount, readVoteSignature)}
}

// CollectSignatures implements Signed. It requires a quorum of distinct signers of the view's epoch.
func (c *Certificate) CollectSignatures(checks *SignatureChecks) error {
	epoch, err := checks.Network.GetEpoch(c.View.Epoch)
	if err != nil {
		return err
	}
	// After the node has executed an epoch's end, its certificates finalize nothing, and blocks may cite any.
	if epoch == checks.Network.GetCurrentEpoch() {
		if err := checks.Network.GetProvenEpochs().CheckFinalization(c.Statement); err != nil {
			return err
		}
	}
	return epoch.Committee.collectQuorum(checks, c)
}

func (c Committee) collectQuorum(checks *SignatureChecks, certificate *Certificate) error {
	if count := len(certificate.Signatures); count < c.GetQuorum() {
		return fmt.Errorf("%s certificate for view %s has %d signatures, expected a quorum of %d", certificate.Kind, certificate.View, count, c.GetQuorum())
	}
	return c.collectVoteSignatures(checks, certificate.Statement, certificate.Signatures)
}

func (c Committee) collectVoteSignatures(checks *SignatureChecks, statement Statement, signatures []VoteSignature) error {
	if statement.Checkpoint.IsVersion2() && c.ProtocolVersion < Version2 {
		return fmt.Errorf("the checkpoint of view %s is not in the encoding of protocol version %d", statement.View, c.ProtocolVersion)
	}
	if statement.View.Number == 0 {
		return fmt.Errorf("view %s starts its epoch and takes no votes", statement.View)
	}
	content := statement.AppendTo(nil)
	for index, signature := range signatures {
		key, isSigner := c.Keys[signature.Signer]
		if !isSigner {
			return fmt.Errorf("member %d is not a signer in epoch %d", signature.Signer, statement.View.Epoch)
		}
		if index > 0 && signature.Signer <= signatures[index-1].Signer {
			return fmt.Errorf("signer %d is repeated or out of order", signature.Signer)
		}
		checks.Add(key, DomainVote, content, signature.Signature)
	}
	return nil
}
