package receiptbuilder

import (
	"encoding/json"
	"fmt"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const epochProofFormatVersion = 1

// epochProof leads from genesis to a later configuration, as the transitions of a receipt do.
type epochProof struct {
	FormatVersion int           `json:"format_version"`
	GenesisHash   protocol.Hash `json:"genesis_hash"`
	Transitions   []transition  `json:"transitions"`
}

// BuildEpochProof returns the JSON proof of the configuration after certificates, the finalizations
// that ended each epoch.
func BuildEpochProof(network *protocol.Network, certificates []*protocol.Certificate) ([]byte, error) {
	transitions, err := buildTransitions(network, certificates, uint32(len(certificates)))
	if err != nil {
		return nil, err
	}
	return json.Marshal(epochProof{epochProofFormatVersion, network.GenesisHash, transitions})
}

// VerifyEpochProof returns the epochs that document proves.
func VerifyEpochProof(genesis *protocol.Genesis, document []byte) (*protocol.ProvenEpochs, error) {
	var proof epochProof
	if err := protocol.DecodeJSON(document, &proof); err != nil {
		return nil, fmt.Errorf("decode the epochs: %w", err)
	}
	network := protocol.NewNetwork(genesis)
	if proof.FormatVersion != epochProofFormatVersion || proof.GenesisHash != network.GenesisHash {
		return nil, fmt.Errorf("found format_version %d and genesis_hash %s, expected %d and %s",
			proof.FormatVersion, proof.GenesisHash, epochProofFormatVersion, network.GenesisHash)
	}
	ends := make([]protocol.Checkpoint, len(proof.Transitions))
	for index := range proof.Transitions {
		certificate, err := applyTransition(network, &proof.Transitions[index])
		if err != nil {
			return nil, fmt.Errorf("the end of epoch %d: %w", index, err)
		}
		ends[index] = certificate.Checkpoint
	}
	return &protocol.ProvenEpochs{Ends: ends, Last: network.GetCurrentEpoch()}, nil
}
