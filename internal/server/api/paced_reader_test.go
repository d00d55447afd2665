package api

import (
	"io"
	"net"
	"testing"
	"time"
)

func TestPacedReaderDeliversDataBelowItsWatermark(t *testing.T) {
	const messageCount = 10
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	sender, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	socket, err := listener.AcceptTCP()
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	go func() {
		defer sender.Close()
		for index := range messageCount { // Some arrive during the reader's delay, and some after it.
			time.Sleep(time.Duration(index) * 2 * readInterval / messageCount)
			_, _ = sender.Write([]byte{'0' + byte(index)})
		}
		_, _ = sender.Read(make([]byte, 1)) // A close would wake the reader whatever its watermark.
	}()
	_ = socket.SetReadDeadline(time.Now().Add(10 * time.Second))
	actual := make([]byte, messageCount)
	_, err = io.ReadFull(&pacedReader{socket: socket, countRequests: func() int { return minPacedRequestCount }}, actual)
	if expected := "0123456789"; string(actual) != expected || err != nil {
		t.Errorf("expected %q, actual %q with error %v", expected, actual, err)
	}
}
