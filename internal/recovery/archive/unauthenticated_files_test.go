package archive

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

func TestOnlyFilesThatTheLedgerProvesAreKept(t *testing.T) {
	segment := Range{testSegmentEntryCount, 2 * testSegmentEntryCount}
	// buildChunk returns the writer of the entries in positions, after alter has changed a copy of the first.
	type chunkBuilder func(positions Range, alter func(*ledger.Entry)) *chunkWriter
	keepEntry, changeOutcome := func(*ledger.Entry) {}, func(entry *ledger.Entry) { entry.Outcome++ }
	for name, test := range map[string]struct {
		build   func(chunkBuilder) []*chunkWriter
		removed Ranges
		// altersTree replaces the root of segment in the tree's file by that of the first chunk.
		altersTree bool
	}{
		"genuine": {build: func(build chunkBuilder) []*chunkWriter {
			return []*chunkWriter{build(Range{segment.First, 70}, keepEntry), build(Range{70, segment.End}, keepEntry)}
		}},
		"entry below genuine nodes": {removed: Ranges{segment}, build: func(build chunkBuilder) []*chunkWriter {
			altered := build(segment, changeOutcome)
			altered.nodes = build(segment, keepEntry).nodes
			return []*chunkWriter{altered}
		}},
		"entry and nodes": {removed: Ranges{segment}, build: func(build chunkBuilder) []*chunkWriter { return []*chunkWriter{build(segment, changeOutcome)} }},
		"entry, nodes and tree": {removed: Ranges{segment}, altersTree: true, build: func(build chunkBuilder) []*chunkWriter {
			return []*chunkWriter{build(segment, changeOutcome)}
		}},
		"member index": {removed: Ranges{segment}, build: func(build chunkBuilder) []*chunkWriter {
			altered := build(segment, keepEntry)
			clear(altered.memberOffsets)
			return []*chunkWriter{altered}
		}},
		"short frontier": {removed: Ranges{segment}, build: func(build chunkBuilder) []*chunkWriter {
			altered := build(segment, keepEntry)
			altered.frontier = nil
			return []*chunkWriter{altered}
		}},
		"missing envelope": {removed: Ranges{segment}, build: func(build chunkBuilder) []*chunkWriter {
			return []*chunkWriter{build(segment, func(entry *ledger.Entry) { entry.Operation.DetachMemo() })}
		}},
		"overlap": {build: func(build chunkBuilder) []*chunkWriter {
			return []*chunkWriter{build(segment, keepEntry), build(Range{70, 80}, changeOutcome)}
		}},
		"no following frontier": {removed: Ranges{{segment.First, 70}}, build: func(build chunkBuilder) []*chunkWriter {
			return []*chunkWriter{build(Range{segment.First, 70}, changeOutcome)}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runClusterTest(t, false, 11, func(t *testing.T, c *testCluster) {
				node := c.nodes[0]
				require.NoError(t, c.pruneNode(node))
				writers := test.build(func(positions Range, alter func(*ledger.Entry)) *chunkWriter {
					frontier, err := node.ReadSubtreeHashes(0, positions.First)
					require.NoError(t, err)
					writer, entries := newChunkWriter(node.Network.GenesisHash, node.State.GetLogFormat(), positions.First, frontier), slices.Clone(c.entries[positions.First:positions.End])
					entries[0].Operation = new(*entries[0].Operation)
					alter(&entries[0])
					writer.addEntries(entries)
					return writer
				})
				config := node.StoreConfig
				config.FS = node.memory.CrashClone(vfs.CrashCloneCfg{}) // The running service does not see these changes.
				files := newStore(config)
				require.NoError(t, errors.Join(config.FS.RemoveAll(files.chunks.getSegmentPath(segment.First)), config.FS.MkdirAll(files.chunks.getSegmentPath(segment.First), 0o700)))
				expected := c.getLedgerRange().subtractRanges(segment)
				for _, writer := range writers {
					require.NoError(t, writer.writeFile(config.FS, files.chunks.getChunkPath(writer.Range)))
					expected = expected.addRanges(writer.Range)
				}
				if test.altersTree {
					hashes := readOptionalFile(files, "/archive/"+treeFileName, readTreeHashes)
					hashes[1] = writers[0].nodes[len(writers[0].nodes)-2]
					require.NoError(t, files.writeFile(treeFileName, codec.AppendList(nil, hashes, protocol.Hash.AppendTo)))
				}

				removedCount, err := RemoveUnprovenFiles(t.Context(), config)
				require.NoError(t, err)
				restored := OpenStore(config)
				held := restored.chunks.getHeldRanges()
				require.Empty(t, held.intersectRanges(test.removed...))
				require.EqualValues(t, expected.CountPositions()-held.CountPositions(), removedCount)
				if !test.altersTree { // Otherwise the first segment's root is unknown too.
					require.Equal(t, expected.subtractRanges(test.removed...), held)
				}
				for _, positions := range held {
					actual, err := restored.readAllEntries(positions.First, positions.End)
					require.NoError(t, err)
					require.Equal(t, encodeEntries(c.entries[positions.First:positions.End], ledger.AppendEntry), encodeEntries(actual, ledger.AppendEntry))
				}
				paths, err := restored.ListFilePaths()
				require.NoError(t, err)
				require.NotContains(t, paths, files.chunks.getChunkPath(Range{70, 80}))
			})
		})
	}
}
