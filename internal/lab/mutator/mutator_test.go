package mutator

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/core/finality"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func newCertificate() *protocol.Certificate {
	return &protocol.Certificate{
		Statement:  protocol.Statement{Kind: protocol.VoteSkip, View: protocol.View{Number: 7}},
		Signatures: []protocol.VoteSignature{{Signer: 1, Signature: protocol.Signature{9}}},
	}
}

func TestCertificateIsWrappedInTypesThatWereNeverObserved(t *testing.T) {
	m, certificate := New(rand.New(rand.NewPCG(1, 1))), newCertificate()
	var actual []string
	for _, carrierType := range m.GetMessageTypes() {
		if carrier := m.WrapValue(certificate, carrierType); carrier != nil && bytes.Contains(carrier.AppendTo(nil), certificate.AppendTo(nil)) {
			actual = append(actual, carrierType.Name())
		}
	}
	for _, expected := range []string{"CertificateMessage", "RestartReply", "NominationMessage"} {
		if !slices.Contains(actual, expected) {
			t.Errorf("the carriers are %v, expected %s among them", actual, expected)
		}
	}
}

func TestMutationsDifferAndLeaveTheOriginalUnchanged(t *testing.T) {
	m, original := New(rand.New(rand.NewPCG(1, 1))), finality.NewCertificateMessage(newCertificate())
	expected, encodings := original.AppendTo(nil), map[string]bool{}
	m.LearnValue(original)
	for range 1000 {
		if mutated := m.MutateMessage(m.MutateMessage(original)); mutated != nil {
			encodings[string(mutated.AppendTo(nil))] = true
		}
	}
	if actual := original.AppendTo(nil); !bytes.Equal(actual, expected) || len(encodings) < 30 {
		t.Errorf("%d distinct mutations left the original as %x, expected at least 30 and %x", len(encodings), actual, expected)
	}
}
