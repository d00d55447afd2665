package api

import (
	"iter"
	"math"
	"net/http"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/platform/storage/statestore"
	"github.com/lindqvist-cooperative/ledger/internal/server/outbox"
)

// readChunkSize is how many entries are read from the store at once, which bounds the blocks that one
// request keeps in memory.
const readChunkSize = 1000

var binaryContentType = []string{"application/octet-stream"}

// readLedger answers in every state, because a final prefix is never wrong.
func (s *server) readLedger(writer http.ResponseWriter, request *http.Request) error {
	query := newQueryParser(request)
	query.checkNames("from", "limit", "omit_memos", "include_encoding", "format")
	from, limit := query.parseUint("from", 0, math.MaxInt64), query.parsePageSize()
	omitMemos, includeEncoding := query.parseBool("omit_memos"), query.parseBool("include_encoding")
	isBinary := query.parseFormat("binary")
	if query.err != nil {
		return query.err
	}
	isCurrent, head := s.isCurrent(), s.Store.GetHead()
	end := min(from+uint64(limit), head.Checkpoint.LedgerSize)
	entries, err := s.readEntryChunk(from, end)
	if err != nil {
		return err
	}
	if isBinary {
		stream := newResponseStream(writer, binaryContentType)
		defer stream.finishResponse()
		for entry := range s.iterateEntries(stream, entries, end) {
			if stream.Write(ledger.AppendEntry(stream.AvailableBuffer(), entry)); stream.Len() >= chunkSizeBytes {
				stream.writeChunk()
			}
		}
		return nil
	}
	stream := newResponseStream(writer, jsonContentType)
	defer stream.finishResponse()
	stream.WriteString(`{"entries":[`)
	var description client.Entry
	for entry := range s.iterateEntries(stream, entries, end) {
		description.Operation = s.describeState(outbox.NewFinalState(entry), omitMemos)
		description.Outcome, description.OperationHash = uint8(entry.Outcome), entry.Operation.Hash.String()
		if includeEncoding {
			description.Encoded = entry.Operation.AppendTo(description.Encoded[:0])
		}
		stream.writeArrayElement(int(entry.Position-from), &description)
	}
	stream.WriteString(`],"checkpoint":`)
	stream.writeJSON(new(s.describeCheckpoint(head, isCurrent)))
	stream.WriteString("}\n")
	return nil
}

// iterateEntries yields the first chunk and the entries that follow it before end, until stream fails.
func (s *server) iterateEntries(stream *responseStream, chunk []ledger.Entry, end uint64) iter.Seq[ledger.Entry] {
	return func(yield func(ledger.Entry) bool) {
		for len(chunk) > 0 && stream.err == nil {
			for _, entry := range chunk {
				if !yield(entry) {
					return
				}
			}
			var err error
			if chunk, err = s.readEntryChunk(chunk[len(chunk)-1].Position+1, end); err != nil {
				stream.err = s.recordProblem(err)
			}
		}
	}
}

// readEntryChunk returns the first entries of the positions from up to, and excluding, end.
func (s *server) readEntryChunk(from, end uint64) ([]ledger.Entry, error) {
	if from >= end {
		return nil, nil
	}
	return s.Store.ReadEntries(from, int(min(end-from, readChunkSize)))
}

func (s *server) getConsistencyProof(writer http.ResponseWriter, request *http.Request) error {
	isCurrent, head := s.isCurrent(), s.Store.GetHead()
	query := newQueryParser(request)
	query.checkNames("old_size", "new_size")
	proof := client.ConsistencyProof{NewSize: query.parseUint("new_size", head.Checkpoint.LedgerSize, math.MaxInt64), Checkpoint: s.describeCheckpoint(head, isCurrent)}
	switch proof.OldSize = query.parseUint("old_size", 0, math.MaxInt64); {
	case query.Get("new_size") == "" && query.Get("old_size") != "":
		proof.NewSize = max(proof.NewSize, proof.OldSize) // Another node may be ahead of this one.
	case query.Get("old_size") == "" || proof.OldSize > proof.NewSize:
		query.rejectParameter("old_size", "a ledger size up to new_size")
	}
	if query.err != nil {
		return query.err
	}
	if proof.NewSize > head.Checkpoint.LedgerSize {
		problem := newProblem(http.StatusConflict, client.CodeNotFinal, "new_size: %d exceeds this node's ledger size %d", proof.NewSize, head.Checkpoint.LedgerSize)
		problem.Field, problem.IsRetryable, problem.Checkpoint = "new_size", true, &proof.Checkpoint
		return problem
	}
	hashes, err := s.Store.ProveConsistency(proof.OldSize, proof.NewSize)
	if err != nil {
		return err
	}
	for _, hash := range hashes {
		proof.Hashes = append(proof.Hashes, hash.String())
	}
	return writeJSON(writer, http.StatusOK, &proof)
}

// trimTentativeChain returns the part of chain that extends head. Read chain before head, so that
// no committed block lies between them.
func trimTentativeChain(chain []*ledger.Diff, head statestore.Head) []*ledger.Diff {
	for index, diff := range chain {
		if diff.Parent == head.Checkpoint.Block {
			return chain[index:]
		}
	}
	return nil
}
