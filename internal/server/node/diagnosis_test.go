package node

import (
	"crypto/ecdh"
	"strings"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestDiagnosisNamesTheCause(t *testing.T) {
	const ready, syncing, stalled = client.NodeReady, client.NodeSyncing, client.NodeStalled
	for _, testCase := range []struct {
		state            client.NodeState
		unreachableCount int // Of 19 signers, with a quorum of 13.
		isPlainMember    bool
		isCutOff         bool
		clockOffsetMs    int64
		tipAge           time.Duration
		signerReason     string
		expected         string
	}{
		{state: ready, unreachableCount: 5, clockOffsetMs: 1000},
		{state: ready, unreachableCount: 15, isPlainMember: true},
		{state: ready, unreachableCount: 6, expected: "13 of 19 signers are reachable, so finality stalls if one more fails (unreachable: a, b, c, d, e and 1 more)"},
		{state: ready, clockOffsetMs: 2500, expected: "clock is 2.5s behind"},
		{state: ready, signerReason: "the vote log is missing", expected: "does not vote: the vote log is missing"},
		{state: syncing, tipAge: time.Hour},
		{state: syncing, clockOffsetMs: -60_000, expected: "clock is 1m0s ahead of"},
		{state: stalled, unreachableCount: 18, expected: "no peer is reachable"},
		{state: stalled, unreachableCount: 7, expected: "12 of 19 signers are reachable, and a checkpoint needs 13"},
		{state: stalled, tipAge: time.Minute, expected: "newest block is 1m0s old"},
		{state: stalled, unreachableCount: 6, expected: "too few of them vote"},
		{state: stalled, unreachableCount: 15, isPlainMember: true, isCutOff: true},
		{state: stalled, unreachableCount: 2, isCutOff: true, tipAge: time.Minute},
		{state: stalled, unreachableCount: 15, isPlainMember: true, expected: "the status of a signer's node"},
	} {
		report := client.NodeStatus{
			State: testCase.state, ClockOffsetMs: testCase.clockOffsetMs, Peers: client.PeerCounts{ConnectedCount: 18 - testCase.unreachableCount},
			Finality: client.FinalityStatus{SignerCount: 19, Quorum: 13, ReachableSignerCount: 19 - testCase.unreachableCount, SignerReason: testCase.signerReason},
		}
		names := strings.Split("abcdefghijklmnopqr"[:testCase.unreachableCount], "")
		addDiagnosis(&report, observations{isSigner: !testCase.isPlainMember, unreachableSigners: names, tipAge: testCase.tipAge, isCutOff: testCase.isCutOff})
		actual, unused := report.Reason, strings.Join(report.Warnings, "\n")
		if testCase.state == ready {
			actual, unused = unused, actual
		}
		if !strings.Contains(actual, testCase.expected) || (testCase.expected == "" && actual != "") || unused != "" {
			t.Errorf("%+v: reason %q and warnings %q", testCase, report.Reason, report.Warnings)
		}
	}
}

func TestMembershipProblemsNameMissingKeys(t *testing.T) {
	loadedKey, missingKey := protocol.NewSigner([32]byte{1}).GetPublicKey(), protocol.NewSigner([32]byte{2}).GetPublicKey()
	memoSeed := [32]byte{3}
	privateKey, err := ecdh.X25519().NewPrivateKey(memoSeed[:])
	if err != nil {
		t.Fatal(err)
	}
	memoKey := protocol.PublicKey(privateKey.PublicKey().Bytes())
	for _, testCase := range []struct {
		paymentSeed         *[32]byte
		paymentKey, memoKey protocol.PublicKey
		expected            string
	}{
		{&[32]byte{1}, loadedKey, memoKey, ""},
		{nil, missingKey, memoKey, ""},
		{&[32]byte{1}, missingKey, memoKey, "lacks the registered payment key"},
		{&[32]byte{1}, loadedKey, missingKey, "lacks the registered memo key"},
	} {
		member := protocol.Member{Keys: protocol.MemberKeys{Payment: testCase.paymentKey, Memo: []protocol.PublicKey{missingKey, testCase.memoKey}}}
		actual := strings.Join(listMembershipProblems(&member, &Keys{Payment: testCase.paymentSeed, Memo: [][32]byte{memoSeed}}), "\n")
		if !strings.Contains(actual, testCase.expected) || (testCase.expected == "" && actual != "") {
			t.Errorf("%+v: problems %q", testCase, actual)
		}
	}
}

func TestProducerWithoutItsConsensusKeyWarns(t *testing.T) {
	producer := protocol.Member{IsProducer: true, Keys: protocol.MemberKeys{Consensus: protocol.NewSigner([32]byte{1}).GetPublicKey()}}
	if actual := listProducerProblems(&producer, &Keys{Consensus: [32]byte{2}}); len(actual) != 1 || !strings.Contains(actual[0], "consensus key") {
		t.Errorf("expected the missing consensus key, actual %q", actual)
	}
	if actual := listProducerProblems(&producer, &Keys{Consensus: [32]byte{2}, Rotated: RotatedKeys{Consensus: [][32]byte{{1}}}}); actual != nil {
		t.Errorf("expected no problem with a rotated key, actual %q", actual)
	}
}

func TestReadOnlyNodeDoesNotAttributeItsStateToTheSigners(t *testing.T) {
	report := client.NodeStatus{State: client.NodeStalled, Peers: client.PeerCounts{ConnectedCount: 3}}
	if addDiagnosis(&report, observations{isReadOnly: true}); report.Reason != "" {
		t.Errorf("expected no diagnosis, actual %q", report.Reason)
	}
}
