package client

import (
	"context"
	"net/url"
	"strconv"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// maxLedgerPrefixBytes bounds the memory and the time of one request. A page of 10,000 entries can have 2.5 GiB.
const maxLedgerPrefixBytes = 32 << 20

// ReadBinaryLedger returns up to limit final entries from position from on, in the encoding of an
// export (docs/reference/file-formats.md). It costs the node a fraction of ReadLedger.
func (c *Client) ReadBinaryLedger(ctx context.Context, from uint64, limit int) ([]byte, error) {
	return c.fetchBody(ctx, newLedgerRequest(from, limit, "binary"))
}

// ReadBinaryLedgerPrefix is ReadBinaryLedger, except that it returns only the entries within the first 32 MiB.
// Continue after the last of them.
func (c *Client) ReadBinaryLedgerPrefix(ctx context.Context, from uint64, limit int) ([]byte, error) {
	body, err := c.fetchBody(ctx, newLedgerPrefixRequest(from, limit))
	return trimCutEntry(body), err
}

func newLedgerRequest(from uint64, limit int, format string) request {
	values := url.Values{"from": {strconv.FormatUint(from, 10)}, "limit": {strconv.Itoa(limit)}, "format": {format}}
	return request{path: "/v1/ledger", query: values, allowFailover: true}
}

func newLedgerPrefixRequest(from uint64, limit int) request {
	request := newLedgerRequest(from, limit, "binary")
	request.maxPrefixBytes = maxLedgerPrefixBytes
	return request
}

// binaryEntry is one entry of a binary ledger page.
type binaryEntry struct {
	slot      protocol.Slot
	outcome   protocol.Outcome
	operation protocol.Operation
}

func readBinaryEntry(reader *codec.Reader) binaryEntry {
	return binaryEntry{protocol.ReadSlot(reader), protocol.Outcome(reader.ReadUint("outcome")), protocol.ReadOperation(reader)}
}

// trimCutEntry removes the entry that maxLedgerPrefixBytes has cut from page.
func trimCutEntry(page []byte) []byte {
	if len(page) < maxLedgerPrefixBytes {
		return page
	}
	sizeBytes := 0
	for reader := codec.NewReader(page); reader.GetError() == nil; readBinaryEntry(reader) {
		sizeBytes = reader.GetOffset()
	}
	return page[:sizeBytes]
}
