package client

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/go-json-experiment/json"
	fastjson "github.com/goccy/go-json/v2"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/protobuf"
)

const (
	// maxEventSizeBytes is several times the largest event, which has the party data of a compressed memo.
	maxEventSizeBytes    = 4 << 20
	eventBufferSizeBytes = 64 << 10
)

// EventMessage is one message of an event stream: an event or a heartbeat. StreamEvents yields only the events.
type EventMessage struct {
	Cursor     string     `json:"cursor" proto:"1" doc:"Resumes the stream after this message."`
	Event      *Event     `json:"event" proto:"2"`
	Checkpoint *Heartbeat `json:"checkpoint" proto:"3" doc:"Only in a heartbeat, which is also the first message of a stream."`
}

// messageReader returns the next complete message, which is valid until the next call. An error that wraps
// errInvalidEvent is a defect of the message, and any other is that of the connection.
type messageReader func() (EventMessage, error)

func newProtobufReader(body io.Reader) messageReader {
	reader := protobuf.ListReader{Source: bufio.NewReaderSize(body, eventBufferSizeBytes), MaxItemSizeBytes: maxEventSizeBytes}
	var message EventMessage
	return func() (EventMessage, error) {
		encoded, err := reader.ReadItem()
		if err == nil {
			message = EventMessage{}
			if err = protobuf.DecodeResponse(encoded, &message); err == nil {
				return message, nil
			}
		} else if !errors.Is(err, protobuf.ErrNotList) && !errors.Is(err, protobuf.ErrItemTooLarge) {
			return EventMessage{}, err
		}
		return EventMessage{}, fmt.Errorf("%w: %w", errInvalidEvent, err)
	}
}

func newServerSentEventReader(body io.Reader, isTrusted bool) messageReader {
	scanner := bufio.NewScanner(body)
	scanner.Buffer(make([]byte, eventBufferSizeBytes), maxEventSizeBytes)
	// The end of a broken connection is no line.
	scanner.Split(func(data []byte, _ bool) (int, []byte, error) { return bufio.ScanLines(data, false) })
	var event Event
	return func() (message EventMessage, err error) {
		for err == nil && scanner.Scan() {
			switch field, value, _ := bytes.Cut(scanner.Bytes(), []byte(": ")); {
			case string(field) == "id":
				message.Cursor = string(value)
			case string(field) == "checkpoint":
				message.Checkpoint = &Heartbeat{}
				err = json.Unmarshal(value, message.Checkpoint)
			case string(field) == "data":
				message.Event, event = &event, Event{}
				err = decodeEvent(value, &event, isTrusted)
			case len(scanner.Bytes()) == 0:
				return message, nil
			}
		}
		if errors.Is(scanner.Err(), bufio.ErrTooLong) {
			err = fmt.Errorf("a line exceeds %d bytes", maxEventSizeBytes)
		}
		if err != nil {
			return EventMessage{}, fmt.Errorf("%w: %w", errInvalidEvent, err)
		}
		return EventMessage{}, cmp.Or(scanner.Err(), io.EOF)
	}
}

// decodeEvent keeps the data of other members' nodes from the faster decoder, which uses package unsafe.
func decodeEvent(data []byte, event *Event, isTrusted bool) error {
	if isTrusted {
		return fastjson.Unmarshal(data, event)
	}
	return json.Unmarshal(data, event)
}
