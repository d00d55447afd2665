package api

import (
	"context"
	"math"
	"net/http"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

// readChunkSize is how many entries are read from the store at once, which bounds the blocks that one
// step keeps in memory.
const readChunkSize = 1000

var binaryContentType = []string{"application/octet-stream"}

// readLedger responds in every state, because a final prefix is never wrong.
func (s *queryService) readLedger(writer http.ResponseWriter, request *http.Request) error {
	query := newQueryParser(request)
	from, limit := query.parseUint("from", 0, math.MaxInt64), query.parsePageSize()
	omitMemos, includeEncoding := query.parseOmitMemos(request), query.parseBool("include_encoding")
	isBinary := query.parseFormat("binary") != ""
	if query.err != nil {
		return query.err
	}
	isCurrent, head := s.isCurrent(), s.Store.GetHead()
	end := min(from+uint64(limit), head.Checkpoint.LedgerSize)
	if err := s.checkRangeIsAvailable(request.Context(), from, end); err != nil {
		return err // A later error could only abort the response.
	}
	if !omitMemos && !isBinary {
		if err := s.checkLedgerMemos(request.Context(), from, end); err != nil {
			return err
		}
	}
	stream := newResponseStream(writer, binaryContentType)
	appendEntry := func(entry ledger.Entry) error {
		stream.Write(ledger.AppendEntryCore(stream.AvailableBuffer(), entry))
		return nil
	}
	logFormat := s.Store.GetLogFormat()
	if !isBinary {
		writer.Header()["Content-Type"] = jsonContentType
		stream.WriteString(`{"entries":[`)
		var description client.Entry
		appendEntry = func(entry ledger.Entry) (err error) {
			state := outbox.NewFinalState(entry)
			state.Operation = entry.Operation // A page shows a cancellation itself, as its operation_hash does.
			if description.Operation, err = s.describeEntry(state, omitMemos); err != nil {
				return err
			}
			description.Outcome, description.OperationHash = uint8(entry.Outcome), entry.Operation.Hash.String()
			description.LeafSlot = uint64(logFormat.GetLeafSlot(entry.Position, entry.Slot))
			if includeEncoding {
				description.Encoded = entry.Operation.AppendCore(description.Encoded[:0])
			}
			if entry.Position > from {
				stream.WriteByte(',')
			}
			stream.appendJSON(&description)
			return nil
		}
	}
	if err := s.streamEntries(request.Context(), stream, from, end, appendEntry); err != nil {
		return err
	}
	if !isBinary {
		stream.WriteString(`],"checkpoint":`)
		stream.appendJSON(new(s.describeCheckpoint(head, isCurrent)))
		stream.WriteString("}\n")
	}
	stream.finishResponse()
	return nil
}

// streamEntries calls appendEntry for the positions from up to, and excluding, end. While it waits for the client,
// it holds at most one page of the archive. An error after the first write goes to stream instead of the caller.
func (s *queryService) streamEntries(ctx context.Context, stream *responseStream, from, end uint64, appendEntry func(ledger.Entry) error) error {
	var archived []ledger.Entry
	readLimit := uint64(readChunkSize) // It follows the number of entries that fit in a step, because the others would be read again.
	for position := from; position < end && stream.err == nil; {
		isFirstStep, isPruned := position == from, false
		runStep := func() (err error) {
			entries, firstPosition := archived, position
			if len(entries) == 0 {
				entries, err = s.Store.ReadEntryPrefix(position, int(min(end-position, readLimit)))
				isPruned = statestore.IsPruned(err)
			}
			for index := 0; index < len(entries) && stream.Len() < stepSizeBytes && err == nil; index++ {
				err = appendEntry(entries[index])
				position, archived = position+1, archived[min(1, len(archived)):]
			}
			readLimit = min(2*(position-firstPosition)+1, readChunkSize)
			return err
		}
		err := s.historyWorkers.RunStep(ctx, runStep)
		if isPruned && s.Archive != nil { // The wait for a keeper must not occupy a worker.
			if archived, err = s.fetchArchivedEntries(ctx, position, end); err == nil {
				err = s.historyWorkers.RunStep(ctx, runStep)
			}
		}
		switch {
		case err != nil && isFirstStep:
			return err
		case err != nil:
			stream.err = s.recordProblem(err)
		case position < end:
			stream.writeChunk()
		}
	}
	return nil
}

func (s *queryService) getConsistencyProof(writer http.ResponseWriter, request *http.Request) error {
	isCurrent, head := s.isCurrent(), s.Store.GetHead()
	query := newQueryParser(request)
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
	hashes, err := s.proveConsistency(request.Context(), proof.OldSize, proof.NewSize)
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
