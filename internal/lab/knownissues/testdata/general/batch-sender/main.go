// Command batch-sender replaces the stopped node of one devnet member, and sends the batch on its standard input
// to each producer of that devnet. It dials only loopback addresses, and runs until it is killed or 60 s have passed.
// It is built inside the module with `go build -overlay`.
package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"net"
	"os"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/platform/hostclock"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/clock"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
	"github.com/lindqvist-cooperative/ledger/internal/transport"
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func dialLoopback(ctx context.Context, _ protocol.MemberIndex, address string) (net.Conn, error) {
	if host, _, _ := net.SplitHostPort(address); !config.IsLoopbackHost(host) {
		return nil, fmt.Errorf("address %q is not a loopback address", address)
	}
	return transport.DialTCP(ctx, address)
}

func main() {
	nodeConfig := requireValue(config.Load(os.Args[1], io.Discard))
	batch := requireValue(protocol.DecodeBatch(requireValue(io.ReadAll(os.Stdin))))
	network := protocol.NewNetwork(nodeConfig.Genesis)
	epoch := network.GetCurrentEpoch()
	self := protocol.MemberIndex(slices.IndexFunc(epoch.Members, func(member protocol.Member) bool { return member.Name == nodeConfig.Member }))
	peers := requireValue(transport.Listen(transport.Config{
		Network: network, Self: self, IdentitySeed: nodeConfig.Keys.Identity, ListenAddress: nodeConfig.PeerListenAddress,
		Clock: clock.New(hostclock.Host{}), Dial: dialLoopback,
		Handle: func(protocol.MemberIndex, protocol.MessageType, []byte) error { return nil },
	}))
	go func() { panic(peers.Run(context.Background())) }()
	for range 60 {
		peers.DialUnconnectedPeers()
		time.Sleep(time.Second)
		for index := range epoch.Members {
			peer := protocol.MemberIndex(index)
			if _, isLive := peers.GetRoundTripTime(peer); isLive && epoch.IsProducer(peer) {
				message := &submission.BatchMessage{Slot: network.GetSlotAt(time.Now().Add(2 * time.Second)), Batches: []*protocol.Batch{batch}}
				peers.Send(transport.LaneBlock, protocol.NewEnvelope(peer, message))
				fmt.Println("sent")
			}
		}
	}
}
