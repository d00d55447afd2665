package receiptbuilder

import (
	"bytes"
	"encoding/json"
	"fmt"

	merkleproof "github.com/transparency-dev/merkle/proof"
	"github.com/transparency-dev/merkle/rfc6962"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// Verify checks a receipt file against genesis and returns its content. White space and the order of
// an object's fields do not matter; everything else does.
func Verify(genesis *protocol.Genesis, data []byte) (*Document, error) {
	data = bytes.TrimPrefix(data, []byte("\uFEFF"))
	// Unknown fields pass here and fail in the comparison, so that a newer format reports its version.
	var claimed Document
	if err := json.Unmarshal(data, &claimed); err != nil {
		return nil, fmt.Errorf("decode receipt: %w", err)
	}
	network := protocol.NewNetwork(genesis)
	if claimed.FormatVersion != formatVersion1 && claimed.FormatVersion != formatVersion2 {
		return nil, fmt.Errorf("format_version is %d, expected %d or %d", claimed.FormatVersion, formatVersion1, formatVersion2)
	}
	if claimed.GenesisHash != network.GenesisHash {
		return nil, fmt.Errorf("genesis_hash is %s, but the genesis file has hash %s", claimed.GenesisHash, network.GenesisHash)
	}
	operation, err := codec.Decode(claimed.Proof.Operation, protocol.ReadOperation)
	if err != nil {
		return nil, fmt.Errorf("proof.operation: %w", err)
	}
	certified, err := verifyChain(network, &claimed.Proof)
	if err != nil {
		return nil, err
	}
	evidence := Evidence{
		Entry:         ledger.Entry{Position: claimed.Position, Slot: claimed.Proof.Slot, Operation: &operation, Outcome: claimed.Proof.Outcome},
		InclusionPath: claimed.Proof.InclusionPath, nameCounts: claimed.Proof.EntryNames,
	}
	if len(claimed.Proof.Decision) > 0 {
		decision, err := protocol.DecodeEntryProof(claimed.Proof.Decision)
		if err != nil {
			return nil, fmt.Errorf("proof.decision: %w", err)
		}
		evidence.Decision = &decision
	}
	for _, link := range certified.links[:certified.base.Number] {
		evidence.Transitions = append(evidence.Transitions, link.Certificate)
	}
	proven, err := buildDocument(network, evidence, certified, claimed.Proof.MemoKey)
	if err != nil {
		return nil, err
	}
	expected, err := json.Marshal(proven)
	if err != nil {
		return nil, fmt.Errorf("encode proven receipt: %w", err)
	}
	if err := compareJSON(expected, data); err != nil {
		return nil, err
	}
	return proven, nil
}

// verifyChain follows the certificates from genesis to the receipt's checkpoint. It adds the epochs up to
// the chain's base to network.
func verifyChain(network *protocol.Network, claimed *proof) (*chain, error) {
	certified := &chain{base: network.GetCurrentEpoch()}
	for index := 0; index < len(claimed.Transitions) && !certified.base.IsVersion2(); index++ {
		certificate, err := applyTransition(network, &claimed.Transitions[index])
		if err != nil {
			return nil, fmt.Errorf("proof.transitions[%d]: %w", index, err)
		}
		certified.links = append(certified.links, link{Certificate: certificate, committee: certified.base.Committee})
		certified.base = network.GetCurrentEpoch()
	}
	if certified.base.IsVersion2() {
		return certified, certified.verifyRosters(network, claimed)
	}
	certificate, err := verifyFinalization(network, claimed.Certificate)
	if err != nil {
		return nil, fmt.Errorf("proof.certificate: %w", err)
	}
	certified.links = append(certified.links, link{Certificate: certificate, committee: certified.base.Committee})
	certified.names = certified.base.Configuration
	return certified, nil
}

// verifyFinalization decodes a certificate and requires a finalization by the signers of the
// network's current epoch. A notarized checkpoint can still be abandoned, so it proves nothing.
func verifyFinalization(network *protocol.Network, encoded []byte) (*protocol.Certificate, error) {
	certificate, err := codec.Decode(encoded, protocol.ReadCertificate)
	if err != nil {
		return nil, err
	}
	if number := network.GetCurrentEpoch().Number; certificate.Kind != protocol.VoteFinalize || certificate.View.Epoch != number {
		return nil, fmt.Errorf("found a %s certificate of epoch %d, expected a finalize certificate of epoch %d", certificate.Kind, certificate.View.Epoch, number)
	}
	return certificate, network.Verify(certificate)
}

func verifyInclusion(position uint64, operation *protocol.Operation, claimed *proof, checkpoint protocol.Checkpoint) error {
	leaf := protocol.HashEntry(position, operation.ComputeHash(), claimed.Outcome, claimed.Slot)
	path := make([][]byte, len(claimed.InclusionPath))
	for index := range path {
		path[index] = claimed.InclusionPath[index][:]
	}
	if merkleproof.VerifyInclusion(rfc6962.DefaultHasher, position, checkpoint.LedgerSize, leaf[:], path, checkpoint.LogRoot[:]) != nil {
		return fmt.Errorf("the inclusion path does not prove this operation and outcome at position %d of %d in log root %s", position, checkpoint.LedgerSize, checkpoint.LogRoot)
	}
	return nil
}
