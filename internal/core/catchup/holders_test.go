package catchup

import (
	"slices"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

const (
	pullMemberCount = 50
	pullSlot        = 10_000
)

// pullDriver runs the Fetcher of member 0 against scripted peers.
type pullDriver struct {
	*Fetcher
	host    setHost
	now     time.Time
	headers map[protocol.Hash]*protocol.Header
}

func newPullDriver() *pullDriver {
	network := protocol.NewNetwork(protocoltest.NewFixture(pullMemberCount, pullMemberCount, pullMemberCount).Genesis)
	host := setHost{network.GenesisHash: true}
	return &pullDriver{NewFetcher(Config{Network: network, Peers: host, Host: host}), host, network.GetSlotTime(pullSlot), map[protocol.Hash]*protocol.Header{}}
}

// addWithheldBlocks returns count blocks of member 1, whose headers the fetcher receives after a block
// of each of holders that cites them all.
func (d *pullDriver) addWithheldBlocks(count int, age time.Duration, holders ...protocol.MemberIndex) (hashes []protocol.Hash) {
	var headers []*protocol.Header
	for index := range count {
		header := &protocol.Header{Producer: 1, Slot: d.Network.GetSlotAt(d.now.Add(-age)) - protocol.Slot(index), Hash: newNumberedHash(1 + index),
			Parents: []protocol.Hash{d.Network.GenesisHash}, BodySizeBytes: 100}
		d.headers[header.Hash], headers, hashes = header, append(headers, header), append(hashes, header.Hash)
	}
	for _, member := range holders {
		header := &protocol.Header{Producer: member, Slot: pullSlot, Hash: protocol.Hash{31: byte(member)}, Parents: hashes}
		d.HandleMessage(d.now, member, protocol.AssumeVerified(&BlockResponse{&protocol.Block{Header: header}}))
	}
	d.HandleMessage(d.now, 1, protocol.AssumeVerified(&HeaderResponse{Headers: headers}))
	return hashes
}

// expectAccepted requires that hashes are accepted within timeout. A peer is silent unless serves is true for it.
func (d *pullDriver) expectAccepted(t *testing.T, hashes []protocol.Hash, timeout time.Duration, serves func(protocol.MemberIndex, protocol.Hash) bool) {
	t.Helper()
	for deadline := d.now.Add(timeout); d.now.Before(deadline); d.now = d.now.Add(time.Millisecond) {
		d.Advance(d.now)
		for _, envelope := range d.TakeMessages() {
			request, isForBlocks := envelope.Message.(*BlockRequest)
			if !isForBlocks {
				continue
			}
			for _, hash := range request.Hashes {
				if peer := envelope.Recipients[0]; serves(peer, hash) {
					d.HandleMessage(d.now, peer, protocol.AssumeVerified(&BlockResponse{&protocol.Block{Header: d.headers[hash]}}))
				}
			}
		}
	}
	if missing := slices.DeleteFunc(hashes, d.host.HasBlock); len(missing) > 0 {
		t.Errorf("%d blocks are missing after %s, expected none", len(missing), timeout)
	}
}

func TestRegionSuppliesABlockWhoseHoldersAreSilent(t *testing.T) {
	d := newPullDriver()
	members := d.Network.GetCurrentEpoch().Members
	hashes := d.addWithheldBlocks(1, 7*time.Second, 2, 3, 4, 6, 7, 8, 9, 11, 12)
	d.expectAccepted(t, hashes, 400*time.Millisecond, func(peer protocol.MemberIndex, _ protocol.Hash) bool {
		return members[peer].Region == members[0].Region
	})
}

func TestOverdueBulkRequestMovesToTheNextHolder(t *testing.T) {
	d := newPullDriver()
	holders, silentPeer := []protocol.MemberIndex{2, 3}, protocol.MemberIndex(0)
	hashes := d.addWithheldBlocks(1, 7*time.Second, holders...)
	d.expectAccepted(t, hashes, 400*time.Millisecond, func(peer protocol.MemberIndex, _ protocol.Hash) bool {
		if silentPeer == 0 {
			silentPeer = peer
		}
		return peer != silentPeer && slices.Contains(holders, peer)
	})
}

// The budget's burst covers 128 small blocks, so a second charge for each would take another second.
func TestRetriesOfSmallOldBlocksStayWithinTheBackfillBurst(t *testing.T) {
	d := newPullDriver()
	hashes, isRequested := d.addWithheldBlocks(128, 20*time.Second, 2), map[protocol.Hash]bool{}
	d.expectAccepted(t, hashes, 200*time.Millisecond, func(peer protocol.MemberIndex, hash protocol.Hash) bool {
		isRetry := isRequested[hash]
		if isRequested[hash] = true; !isRetry {
			d.HandleMessage(d.now, peer, protocol.AssumeVerified(&Unavailable{Hashes: []protocol.Hash{hash}}))
		}
		return isRetry
	})
}

// Byzantine signers can certify blocks without this node, and then withhold both the blocks and their further votes.
func TestMissingCertifiedBlocksDoNotWaitForASilentSigner(t *testing.T) {
	d := newPullDriver()
	hashes, firstPeers := d.addWithheldBlocks(pullModeRootCount, time.Second, 2), map[protocol.Hash]protocol.MemberIndex{}
	for _, hash := range hashes {
		statement := protocol.Statement{Checkpoint: protocol.Checkpoint{Block: hash, Slot: d.headers[hash].Slot}}
		d.RequireCertified(d.now, &protocol.Certificate{Statement: statement, Signatures: []protocol.VoteSignature{{Signer: 3}, {Signer: 4}}})
	}
	d.expectAccepted(t, hashes, 400*time.Millisecond, func(peer protocol.MemberIndex, hash protocol.Hash) bool {
		if firstPeers[hash] == 0 {
			firstPeers[hash] = peer
		}
		return peer != firstPeers[hash]
	})
}

// A certificate names every Byzantine signer as a holder, and a request for history waits for its timeout.
func TestHistoryDoesNotWaitForEverySilentSigner(t *testing.T) {
	d := newPullDriver()
	hashes, silentPeers := d.addWithheldBlocks(1, 4*time.Second, 2), map[protocol.MemberIndex]bool{}
	certificate := &protocol.Certificate{Statement: protocol.Statement{Checkpoint: protocol.Checkpoint{Block: hashes[0], Slot: d.headers[hashes[0]].Slot}}}
	for _, signer := range d.Network.GetCurrentEpoch().Signers[1:] {
		certificate.Signatures = append(certificate.Signatures, protocol.VoteSignature{Signer: signer})
		silentPeers[signer] = 3*len(certificate.Signatures) < len(d.Network.GetCurrentEpoch().Signers)
	}
	d.RequireCertified(d.now, certificate)
	d.expectAccepted(t, hashes, 4*time.Second, func(peer protocol.MemberIndex, _ protocol.Hash) bool {
		d.isHistoryOnly = true // The node falls behind during its first request.
		return !silentPeers[peer]
	})
}
