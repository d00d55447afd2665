// Command packet_forwarder is forward_packets of packet_network.py for higher packet rates, without rate limits.
// Its argument is the TUN device's file descriptor. Each line of standard input is a JSON list of [source, target, delay_s, loss].
// It prints each second's maximum lateness of a packet in seconds.
package main

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"
)

type link struct {
	delay time.Duration
	loss  float64
}

type queuedPacket struct {
	dueAt time.Time
	data  []byte
}

var links atomic.Pointer[map[[2]byte]link]
var maxLateness atomic.Int64

func writePackets(device int, queue <-chan queuedPacket) {
	for packet := range queue {
		time.Sleep(time.Until(packet.dueAt))
		maxLateness.Store(max(maxLateness.Load(), int64(time.Since(packet.dueAt))))
		_, _ = syscall.Write(device, packet.data) // A packet that the device refuses is lost.
	}
}

func readPackets(device int) {
	queues := map[[2]byte]chan queuedPacket{}
	for {
		data := make([]byte, 1536)
		sizeBytes, err := syscall.Read(device, data)
		if err != nil || data[0] != 0x45 {
			continue
		}
		key := [2]byte{data[15] - 1, data[19] - 1}
		current := (*links.Load())[key]
		if rand.Float64() < current.loss || (current.loss < 0 && sizeBytes > 1400) {
			continue
		}
		if queues[key] == nil {
			queues[key] = make(chan queuedPacket, 20000)
			go writePackets(device, queues[key])
		}
		data[13], data[17] = data[17], data[13]
		queues[key] <- queuedPacket{time.Now().Add(current.delay), data[:sizeBytes]}
	}
}

func main() {
	device, _ := strconv.Atoi(os.Args[1])
	if err := syscall.SetNonblock(device, false); err != nil {
		panic(err)
	}
	links.Store(&map[[2]byte]link{})
	go readPackets(device)
	go func() {
		for range time.Tick(time.Second) {
			fmt.Println(time.Duration(maxLateness.Swap(0)).Seconds())
		}
	}()
	for decoder := json.NewDecoder(os.Stdin); ; {
		var rows [][4]float64
		if decoder.Decode(&rows) != nil {
			return
		}
		updated := map[[2]byte]link{}
		for _, row := range rows {
			updated[[2]byte{byte(row[0]), byte(row[1])}] = link{time.Duration(row[2] * float64(time.Second)), row[3]}
		}
		links.Store(&updated)
	}
}
