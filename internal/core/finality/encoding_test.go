package finality

import (
	"bytes"
	"reflect"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// createSampleMessages returns a validly signed message of each type.
func createSampleMessages(network *protocol.Network) []protocol.Message {
	statement := newStatement(protocol.VoteNotarize, 3, 1)
	var votes []protocol.Vote
	certificate := &protocol.Certificate{Statement: statement}
	for member := range protocol.MemberIndex(3) {
		votes = append(votes, protocol.SignVote(network.GenesisHash, member, protocoltest.GetSigner(member, "consensus"), statement))
		certificate.Signatures = append(certificate.Signatures, votes[member].VoteSignature)
	}
	certificates := []*protocol.Certificate{certificate}
	nomination := Nomination{View: protocol.View{Number: 4}, Nominator: 2, AnchorView: 3, Block: protocol.Hash{2}}
	nomination.Sign(network.GenesisHash, protocoltest.GetSigner(2, "consensus"))
	progress := Progress{protocol.View{Number: 9}, 1, 2, 3, 256}
	return []protocol.Message{
		&VoteMessage{votes, []Citation{{statement.View, 2}}},
		NewCertificateMessage(certificate),
		&NominationMessage{nomination, certificates},
		&CertificateRequest{Progress: progress},
		&RestartQuery{Nonce: Nonce{1}, Progress: progress},
		&RestartReply{Nonce{1}, 7, true, certificates, votes},
	}
}

func TestMessagesSurviveEncodingAndRejectForgery(t *testing.T) {
	network := newDriver(t, 4).config.Network
	otherNetwork := newDriver(t, 5).config.Network
	for _, expected := range createSampleMessages(network) {
		actual, err := DecodeMessage(expected.GetType(), expected.AppendTo(nil))
		if err != nil || !reflect.DeepEqual(expected, actual) {
			t.Fatalf("expected %+v, actual %+v, error %v", expected, actual, err)
		}
		if err := network.Verify(actual); err != nil {
			t.Fatal(err)
		}
		isSigned := expected.GetType() != TypeCertificateRequest && expected.GetType() != TypeRestartQuery
		expectEqual(t, "invalid under another genesis", isSigned, otherNetwork.Verify(actual) != nil)
	}
	nomination := createSampleMessages(network)[2].(*NominationMessage)
	nomination.Nomination.AnchorView--
	expectEqual(t, "error for an altered nomination", protocol.ErrInvalidSignature, network.Verify(nomination))
}

// FuzzDecodeMessage requires one encoding per message, and passes each that has a valid structure to a
// machine, as if its sender held every key.
func FuzzDecodeMessage(f *testing.F) {
	base := newDriver(f, 4)
	for _, message := range createSampleMessages(base.config.Network) {
		f.Add(byte(message.GetType()), message.AppendTo(nil))
	}
	f.Fuzz(func(t *testing.T, messageType byte, payload []byte) {
		message, err := DecodeMessage(protocol.MessageType(messageType), payload)
		if err != nil {
			return
		}
		if actual := message.AppendTo(nil); !bytes.Equal(payload, actual) {
			t.Fatalf("expected %x, actual %x", payload, actual)
		}
		if message.CollectSignatures(&protocol.SignatureChecks{Network: base.config.Network}) == nil {
			d := &driver{t: t, now: base.now, records: GetInitialLog()}
			d.restart(base.config)
			d.respondToQuery(RestartReply{})
			d.deliver(1, message)
			d.advance(time.Minute)
		}
	})
}

func FuzzLogRecords(f *testing.F) {
	base := newDriver(f, 4)
	base.deliverCertificate(newStatement(protocol.VoteNotarize, 1, 1))
	for _, record := range append(base.records, GetOverrideRecords()...) {
		f.Add(GetInitialLog()[0], record)
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		config := base.config
		config.CompactionRecordCount = 1
		d := &driver{t: t, now: base.now, records: [][]byte{first, second}}
		var err error
		if d.Machine, err = NewMachine(config, d.now, nil, d.records, true); err != nil {
			return
		}
		d.respondToQuery(RestartReply{})
		d.advance(time.Minute)
		d.GetStatus()
		d.restart(config) // What the machine wrote must be readable.
	})
}
