package votefilter

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/finality"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// batcherFixture records what a Batcher does.
type batcherFixture struct {
	*Batcher
	filter           *Filter
	deliveredSigners []protocol.MemberIndex
	batchSizes       []int
	timers           []func()
}

func newBatcherFixture(signerCount int) *batcherFixture {
	f := &batcherFixture{}
	f.filter = New(protocol.NewNetwork(protocoltest.NewFixture(signerCount, 1, signerCount).Genesis), func(network *protocol.Network, values []protocol.Signed) []error {
		if len(values) > 0 {
			f.batchSizes = append(f.batchSizes, len(values))
		}
		return protocol.VerifyAll(network, values)
	})
	f.Batcher = NewBatcher(BatcherConfig{
		Filter: f.filter,
		Deliver: func(from protocol.MemberIndex, _ protocol.Message) {
			f.deliveredSigners = append(f.deliveredSigners, from)
		},
		RunAfter: func(_ time.Duration, run func()) { f.timers = append(f.timers, run) },
	})
	return f
}

func (f *batcherFixture) addVote(from protocol.MemberIndex, vote protocol.Vote) error {
	return f.AddVotes(from, &finality.VoteMessage{Votes: []protocol.Vote{vote}})
}

func (f *batcherFixture) addValidVotes(t *testing.T, view uint64, signers ...protocol.MemberIndex) {
	t.Helper()
	for _, signer := range signers {
		if err := f.addVote(signer, signVote(f.filter, signer, protocol.VoteNotarize, view, 1)); err != nil {
			t.Fatal(err)
		}
	}
}

func (f *batcherFixture) checkDelivered(t *testing.T, expected ...protocol.MemberIndex) {
	t.Helper()
	if !slices.Equal(expected, f.deliveredSigners) {
		t.Fatalf("expected votes of %v, actual %v", expected, f.deliveredSigners)
	}
}

func TestVotesAreVerifiedTogetherOneBelowQuorum(t *testing.T) {
	f := newBatcherFixture(7) // The quorum is 5.
	f.addValidVotes(t, 1, 1, 2, 3)
	f.checkDelivered(t)
	f.addValidVotes(t, 1, 4, 5)
	f.checkDelivered(t, 1, 2, 3, 4, 5)
	if expected := []int{4, 1}; !slices.Equal(expected, f.batchSizes) {
		t.Errorf("expected batches of %v, actual %v", expected, f.batchSizes)
	}
}

func TestVotesAfterAnIdleIntervalAreBatched(t *testing.T) {
	f := newBatcherFixture(7)
	f.addValidVotes(t, uint64(f.filter.network.Timing.CountSlots(protocol.IdleInterval.Milliseconds())), 1, 2, 3, 4)
	if expected := []int{4}; !slices.Equal(expected, f.batchSizes) {
		t.Errorf("expected batches of %v, actual %v", expected, f.batchSizes)
	}
}

func TestTimerReleasesVotesUnlessCertified(t *testing.T) {
	f := newBatcherFixture(7)
	f.addValidVotes(t, 1, 1, 2)
	f.addValidVotes(t, 2, 3, 4)
	f.filter.AddCertificates(signCertificate(f.filter, protocol.VoteNotarize, 1))
	for _, run := range f.timers {
		run()
	}
	f.checkDelivered(t, 3, 4)
	if expected := []int{2}; !slices.Equal(expected, f.batchSizes) {
		t.Errorf("expected batches of %v, actual %v", expected, f.batchSizes)
	}
}

func TestInvalidHeldVoteAffectsOnlyItsSender(t *testing.T) {
	f := newBatcherFixture(7)
	forged := signVote(f.filter, 6, protocol.VoteNotarize, 1, 1)
	forged.Signature[0] ^= 1
	if err := f.addVote(5, forged); !errors.Is(err, protocol.ErrInvalidSignature) {
		t.Fatalf("expected another signer's forged vote to fail at once, actual error %v", err)
	}
	if err := f.addVote(6, forged); err != nil {
		t.Fatal(err)
	}
	f.addValidVotes(t, 1, 1, 2, 3, 5)
	f.checkDelivered(t, 1, 2, 3, 5)
	forged.View.Number++
	if err := f.addVote(6, forged); !errors.Is(err, protocol.ErrInvalidSignature) {
		t.Fatalf("expected the second forged vote to fail at once, actual error %v", err)
	}
}

func TestRepeatedVoteIsNotHeld(t *testing.T) {
	f := newBatcherFixture(7)
	f.addValidVotes(t, 1, 1, 2, 1)
	f.checkDelivered(t, 1)
}

func TestDoubleVoteIsNotHeld(t *testing.T) {
	f := newBatcherFixture(7)
	f.addValidVotes(t, 1, 1)
	if err := f.addVote(1, signVote(f.filter, 1, protocol.VoteNotarize, 1, 2)); err != nil {
		t.Fatal(err)
	}
	if !slices.Contains(f.deliveredSigners, 1) {
		t.Errorf("expected the double vote of signer 1, actual votes of %v", f.deliveredSigners)
	}
}

func TestFirstDisagreementReleasesVotes(t *testing.T) {
	f := newBatcherFixture(10)
	f.addValidVotes(t, 1, 1)
	for _, signer := range []protocol.MemberIndex{2, 3} {
		if err := f.addVote(signer, signVote(f.filter, signer, protocol.VoteNotarize, 1, byte(signer))); err != nil {
			t.Fatal(err)
		}
	}
	f.checkDelivered(t, 1, 2)
}

func TestRoundsAreBounded(t *testing.T) {
	f := newBatcherFixture(7)
	for view := uint64(1); view < 200; view++ {
		f.addValidVotes(t, view, 1)
		f.addValidVotes(t, 1000*view, 2)
		f.filter.AddCertificates(&protocol.Certificate{Statement: protocol.Statement{Kind: protocol.VoteSkip, View: protocol.View{Number: view}}})
	}
	if len(f.rounds) > 2*maxViewDistance+1 {
		t.Errorf("%d rounds remain", len(f.rounds))
	}
}

// BenchmarkRound measures the signature checks of one round, in which every other signer votes.
func BenchmarkRound(b *testing.B) {
	for _, signerCount := range []int{100, 400} {
		f := newBatcherFixture(signerCount)
		var messages []protocol.Message
		for signer := range protocol.MemberIndex(f.filter.network.GetCurrentEpoch().Quorum - 1) {
			messages = append(messages, &finality.VoteMessage{Votes: []protocol.Vote{signVote(f.filter, signer, protocol.VoteNotarize, 1, 1)}})
		}
		b.Run(fmt.Sprint(signerCount, "/single"), func(b *testing.B) {
			for b.Loop() {
				for index := range messages {
					f.filter.VerifyAll(messages[index : index+1])
				}
			}
		})
		b.Run(fmt.Sprint(signerCount, "/batched"), func(b *testing.B) {
			for b.Loop() {
				clear(f.rounds)
				for index, message := range messages {
					_ = f.AddVotes(protocol.MemberIndex(index), message.(*finality.VoteMessage))
				}
			}
		})
	}
}
