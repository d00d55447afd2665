package votefilter

import (
	"slices"
	"sync"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/core/finality"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func newFilter() *Filter {
	return New(protocol.NewNetwork(protocoltest.NewFixture(4, 1, 4).Genesis), protocol.VerifyAll)
}

func signVote(filter *Filter, member protocol.MemberIndex, kind protocol.VoteKind, view uint64, block byte) protocol.Vote {
	statement := protocol.Statement{Kind: kind, View: protocol.View{Number: view}, Checkpoint: protocol.Checkpoint{Block: protocol.Hash{block}}}
	return protocol.SignVote(filter.network.GenesisHash, member, protocoltest.GetSigner(member, "consensus"), statement)
}

func signCertificate(filter *Filter, kind protocol.VoteKind, view uint64) *protocol.Certificate {
	certificate := &protocol.Certificate{}
	for member := range protocol.MemberIndex(3) {
		vote := signVote(filter, member, kind, view, 1)
		certificate.Statement, certificate.Signatures = vote.Statement, append(certificate.Signatures, vote.VoteSignature)
	}
	return certificate
}

func verifyMessage(filter *Filter, message protocol.Message) (protocol.Message, error) {
	messages := []protocol.Message{message}
	err := filter.VerifyAll(messages)[0]
	return messages[0], err
}

func TestOnlyObsoleteVotesAreDropped(t *testing.T) {
	filter := newFilter()
	filter.AddCertificates(signCertificate(filter, protocol.VoteFinalize, 2), signCertificate(filter, protocol.VoteNotarize, 3))
	expected := []protocol.Vote{signVote(filter, 3, protocol.VoteNotarize, 3, 2), signVote(filter, 3, protocol.VoteFinalize, 3, 1)}
	original := &finality.VoteMessage{Votes: append([]protocol.Vote{
		signVote(filter, 3, protocol.VoteNotarize, 2, 1), signVote(filter, 3, protocol.VoteNotarize, 3, 1)}, expected...)}
	actual, err := verifyMessage(filter, original)
	if err != nil || !slices.Equal(expected, actual.(*finality.VoteMessage).Votes) || len(original.Votes) != 4 {
		t.Fatalf("expected %v, actual %v, error %v", expected, actual, err)
	}
}

func TestForgedMessagesFailAndSuppressNothing(t *testing.T) {
	filter := newFilter()
	valid, forged := signCertificate(filter, protocol.VoteFinalize, 9), signCertificate(filter, protocol.VoteFinalize, 9)
	forged.Signatures[1].Signature[0] ^= 1
	forgedVotes := []protocol.Vote{{Statement: forged.Statement, VoteSignature: forged.Signatures[1]}}
	nomination := finality.Nomination{View: protocol.View{Number: 10}}
	unsignedNomination := nomination
	nomination.Sign(filter.network.GenesisHash, protocoltest.GetSigner(0, "consensus"))
	messages := []protocol.Message{
		finality.NewCertificateMessage(forged),
		&finality.NominationMessage{Nomination: nomination, Certificates: []*protocol.Certificate{forged}},
		&finality.NominationMessage{Nomination: unsignedNomination},
		&finality.RestartReply{Certificates: []*protocol.Certificate{forged}},
		&finality.RestartReply{Votes: forgedVotes},
		&finality.VoteMessage{Votes: forgedVotes},
		finality.NewCertificateMessage(valid),
	}
	for index, err := range filter.VerifyAll(messages) {
		if isValid := index == len(messages)-1; isValid != (err == nil) {
			t.Errorf("message %d has the error %v", index, err)
		}
	}
	actual, err := verifyMessage(filter, finality.NewCertificateMessage(forged))
	if err != nil || actual.(*finality.CertificateMessage).Certificates[0] != valid {
		t.Fatalf("expected the verified copy, actual %v, error %v", actual, err)
	}
}

func TestConcurrentCopiesAreVerifiedOnce(t *testing.T) {
	filter := newFilter()
	const viewCount = 2 * maxCachedCertificateCount
	for view := range uint64(viewCount) {
		message := finality.NewCertificateMessage(signCertificate(filter, protocol.VoteNotarize, 1+view))
		var group sync.WaitGroup
		for range 4 {
			group.Go(func() {
				if _, err := verifyMessage(filter, message); err != nil {
					t.Error(err)
				}
			})
		}
		group.Wait()
	}
	expected := Statistics{ReusedCertificateCount: 3 * viewCount, VerifiedCertificateCount: viewCount}
	if actual := filter.GetStatistics(); expected != actual || len(filter.certificates) != maxCachedCertificateCount {
		t.Fatalf("expected %+v, actual %+v with %d cached certificates", expected, actual, len(filter.certificates))
	}
}

func TestCertificateThatTheMachineLacksDropsNoVote(t *testing.T) {
	filter := newFilter()
	ignoredReply := &finality.RestartReply{Certificates: []*protocol.Certificate{signCertificate(filter, protocol.VoteFinalize, 2)}}
	if _, err := verifyMessage(filter, ignoredReply); err != nil {
		t.Fatal(err)
	}
	expected := []protocol.Vote{signVote(filter, 3, protocol.VoteFinalize, 2, 1), signVote(filter, 3, protocol.VoteNotarize, 1, 1)}
	actual, err := verifyMessage(filter, &finality.VoteMessage{Votes: expected})
	if err != nil || !slices.Equal(expected, actual.(*finality.VoteMessage).Votes) {
		t.Fatalf("expected %v, actual %v, error %v", expected, actual, err)
	}
}
