package receiptbuilder

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// transition is the finalization that ended an epoch, with the difference between that epoch's
// configuration and the next. A whole configuration would add about 600 bytes per member and epoch.
type transition struct {
	Certificate     []byte               `json:"certificate"`
	ProtocolVersion uint32               `json:"protocol_version,omitempty"`
	Parameters      *protocol.Parameters `json:"parameters,omitempty"`
	Currencies      []protocol.Currency  `json:"currencies,omitempty"`
	// Members replace the members of the same name. The others are appended.
	Members []protocol.Member `json:"members,omitempty"`
}

// buildTransitions returns the transitions from genesis to the epoch lastNumber.
func buildTransitions(network *protocol.Network, certificates []*protocol.Certificate, lastNumber uint32) ([]transition, error) {
	if len(certificates) < int(lastNumber) {
		return nil, fmt.Errorf("transition count is %d, expected at least %d", len(certificates), lastNumber)
	}
	transitions := make([]transition, lastNumber)
	for number := range lastNumber {
		ended, endedErr := network.GetEpoch(number)
		next, nextErr := network.GetEpoch(number + 1)
		if err := errors.Join(endedErr, nextErr); err != nil {
			return nil, err
		}
		transitions[number] = compareConfigurations(ended.Configuration, next.Configuration)
		transitions[number].Certificate = encodeQuorum(ended.Committee, certificates[number])
	}
	return transitions, nil
}

func compareConfigurations(previous, next *protocol.Configuration) (difference transition) {
	if next.ProtocolVersion != previous.ProtocolVersion {
		difference.ProtocolVersion = next.ProtocolVersion
	}
	if next.Parameters != previous.Parameters {
		difference.Parameters = &next.Parameters
	}
	if !slices.EqualFunc(next.Currencies, previous.Currencies, isSameCurrency) {
		difference.Currencies = next.Currencies
	}
	for index := range next.Members {
		if index >= len(previous.Members) || !isSameMember(next.Members[index], previous.Members[index]) {
			difference.Members = append(difference.Members, *next.Members[index])
		}
	}
	return difference
}

// isSameMember compares the members at one index, whose name, region and identifiers never change.
// It runs per member and epoch, where reflect.DeepEqual would dominate the cost of a receipt.
func isSameMember(left, right *protocol.Member) bool {
	return left.Address == right.Address && left.State == right.State && left.IsProducer == right.IsProducer && left.IsSigner == right.IsSigner &&
		left.Keys.Identity == right.Keys.Identity && left.Keys.Consensus == right.Keys.Consensus && left.Keys.Payment == right.Keys.Payment &&
		left.Keys.Administration == right.Keys.Administration && left.QuotaWeight == right.QuotaWeight && slices.Equal(left.Keys.Memo, right.Keys.Memo)
}

// isSameCurrency treats nil and empty issuers alike, as the configuration hash does.
func isSameCurrency(left, right protocol.Currency) bool {
	return left.Code == right.Code && left.Exponent == right.Exponent && slices.Equal(left.Issuers, right.Issuers)
}

// applyTransition verifies that the signers of the network's current epoch certified the next
// configuration, and adds it. It returns their certificate.
func applyTransition(network *protocol.Network, step *transition) (*protocol.Certificate, error) {
	certificate, err := verifyFinalization(network, step.Certificate)
	if err != nil {
		return nil, err
	}
	ended := network.GetCurrentEpoch()
	next := *ended.Configuration
	next.Number, next.Members = next.Number+1, slices.Clone(next.Members)
	if step.ProtocolVersion != 0 {
		next.ProtocolVersion = step.ProtocolVersion
	}
	if step.Parameters != nil {
		next.Parameters = *step.Parameters
	}
	if step.Currencies != nil {
		next.Currencies = step.Currencies
	}
	for _, member := range step.Members {
		if index, isFound := ended.FindNode(member.Name); isFound {
			next.Members[index] = &member
		} else {
			next.Members = append(next.Members, &member)
		}
	}
	if actual, expected := next.ComputeHash(), certificate.Checkpoint.NextConfiguration; actual != expected {
		return nil, fmt.Errorf("the next configuration has hash %s, but the certificate names %s", actual, expected)
	}
	network.AddEpoch(&next)
	return certificate, nil
}
