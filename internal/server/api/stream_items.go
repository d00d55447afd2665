package api

import (
	"fmt"
	"strconv"

	"github.com/lindqvist-cooperative/ledger/client"
)

// appendResults writes a client.Results with resultCount elements.
func (s *responseStream) appendResults(resultCount int, getResult func(index int) client.Result) {
	s.appendDelimiter(`{"results":[`)
	var result client.Result
	for index := 0; index < resultCount && s.err == nil; index++ {
		if index > 0 {
			s.appendDelimiter(",")
		}
		switch result = getResult(index); {
		case s.isProtobuf:
			s.appendProtobufItem(&result)
		case result.Error != nil:
			s.appendJSON(&result)
		default:
			s.appendOperation(result.Operation)
		}
		s.writeChunkIfFull()
	}
	s.appendDelimiter("]}\n")
}

// appendDelimiter writes text that only JSON needs.
func (s *responseStream) appendDelimiter(text string) {
	if !s.isProtobuf {
		s.WriteString(text)
	}
}

func (s *responseStream) appendIndexedResult(result client.IndexedResult) {
	switch {
	case s.isProtobuf:
		s.appendProtobufItem(new(result))
	case result.Error != nil:
		s.appendJSON(new(result))
	default:
		s.appendStrings(`{"index":`, strconv.Itoa(result.Index), `,"transfer":`)
		s.appendOperation(result.Transfer)
		s.WriteByte('}')
	}
	s.appendDelimiter("\n")
}

// appendEvent takes an event whose type and cursor need no escaping.
func (s *responseStream) appendEvent(event *client.Event) {
	if s.isProtobuf {
		s.appendProtobufItem(&client.EventMessage{Cursor: event.Cursor, Event: event})
		return
	}
	s.appendStrings("id: ", event.Cursor, "\nevent: ", string(event.Event), "\ndata: ", `{"event":"`, string(event.Event), `","cursor":"`, event.Cursor, `"`)
	braceOffset := s.Len()
	s.appendOperation(&event.Operation)
	if s.err == nil {
		s.Bytes()[braceOffset] = ',' // The operation is embedded.
	}
	s.WriteString("\n\n")
}

// appendStartEvent serves clients that record an ID only from a message with data, and would reconnect to a later "latest".
// In protobuf, the first heartbeat has the cursor.
func (s *responseStream) appendStartEvent(cursor string) {
	if !s.isProtobuf {
		// Without the optional space after "data:", the Go client of release 0.1.0 does not take this for an operation.
		fmt.Fprintf(s, "id: %[1]s\nevent: start\ndata:{\"event\":\"start\",\"cursor\":\"%[1]s\"}\n\n", cursor)
	}
}

// appendHeartbeat puts heartbeat in a field of its own, which clients that expect only operations ignore.
func (s *responseStream) appendHeartbeat(cursor string, heartbeat *client.Heartbeat) {
	if s.isProtobuf {
		s.appendProtobufItem(&client.EventMessage{Cursor: cursor, Checkpoint: heartbeat})
		return
	}
	s.appendStrings(": heartbeat\nid: ", cursor, "\ncheckpoint: ")
	s.appendJSON(heartbeat)
	s.WriteString("\n\n")
}
