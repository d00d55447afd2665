package statestore

import (
	"encoding/binary"
	"errors"
	"flag"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

var pebblePreloadedIDCount = flag.Int("preloaded-ids", 300_000, "IDs that BenchmarkPebble loads, in key order, before it measures")

// pebbleState is the alternative design: accounts and IDs in one tuned Pebble database. It omits the
// chain records, the Merkle nodes and the member history.
type pebbleState struct {
	database *pebble.DB
	iterator *pebble.Iterator // Cheaper than Get, and able to use the last level's filters.
	key      []byte
}

func openPebbleState(b *testing.B, directory string) *pebbleState {
	options := &pebble.Options{MemTableSize: 32 << 20, CacheSize: 192 << 20, L0CompactionThreshold: 4, LBaseMaxBytes: 256 << 20, FormatMajorVersion: pebble.FormatNewest}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	database, err := pebble.Open(directory, options)
	require.NoError(b, err)
	return &pebbleState{database: database}
}

func (s *pebbleState) buildKey(prefix byte, member protocol.MemberIndex, suffix []byte) []byte {
	s.key = append(binary.BigEndian.AppendUint16(append(s.key[:0], prefix), uint16(member)), suffix...)
	return s.key
}

func (s *pebbleState) findValue(key []byte) (value []byte, err error) {
	if s.iterator == nil {
		if s.iterator, err = s.database.NewIter(&pebble.IterOptions{UseL6Filters: true}); err != nil {
			return nil, err
		}
	}
	if !s.iterator.SeekPrefixGE(key) {
		return nil, s.iterator.Error()
	}
	return s.iterator.ValueAndErr()
}

func (s *pebbleState) GetAccount(member protocol.MemberIndex, name []byte) (ledger.Account, bool) {
	value, err := s.findValue(s.buildKey('a', member, name))
	if value == nil || err != nil {
		return ledger.Account{}, false
	}
	return ledger.Account{Balance: binary.LittleEndian.Uint64(value), Currency: protocol.CurrencyCode(value[8:])}, true
}

func (s *pebbleState) FindConsumption(key protocol.OperationKey) (ledger.Consumption, bool, error) {
	value, err := s.findValue(s.buildKey('i', key.Member, key.ID[:]))
	if value == nil || err != nil {
		return ledger.Consumption{}, false, err
	}
	return ledger.Consumption{Position: binary.LittleEndian.Uint64(value), Slot: protocol.Slot(binary.LittleEndian.Uint64(value[8:]))}, true, nil
}

func (s *pebbleState) setAccount(batch *pebble.Batch, change ledger.AccountChange) error {
	return batch.Set(s.buildKey('a', change.Member, change.Name), append(binary.LittleEndian.AppendUint64(make([]byte, 0, 16), change.Balance), change.Currency[:]...), nil)
}

func (s *pebbleState) setConsumption(batch *pebble.Batch, key protocol.OperationKey, position uint64, slot protocol.Slot) error {
	value := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(make([]byte, 0, 16), position), uint64(slot))
	return batch.Set(s.buildKey('i', key.Member, key.ID[:]), value, nil)
}

func (s *pebbleState) Commit(diffs []*ledger.Diff, _ *protocol.Certificate) (err error) {
	batch := s.database.NewBatch()
	for _, change := range diffs[0].Accounts {
		err = errors.Join(err, s.setAccount(batch, change))
	}
	for entry := range diffs[0].GetEntries() {
		err = errors.Join(err, s.setConsumption(batch, entry.Operation.GetKey(), entry.Position, entry.Slot))
	}
	err = errors.Join(err, s.iterator.Close(), batch.Commit(pebble.Sync), batch.Close())
	s.iterator = nil
	return err
}

// preloadKeys writes in key order and compacts, which gives Pebble its best starting point.
func (s *pebbleState) preloadKeys(b *testing.B, w *workload) {
	batch := s.database.NewBatch()
	commitIfFull := func(err error) {
		if err == nil && batch.Len() > 4<<20 {
			err = batch.Commit(pebble.NoSync)
			batch.Reset()
		}
		if err != nil {
			b.Fatal(err)
		}
	}
	var name [12]byte
	for remainder := range benchmarkMemberCount - 1 {
		for number := remainder; number < *benchmarkAccountCount; number += benchmarkMemberCount - 1 {
			account := ledger.Account{Currency: protocoltest.USD, Balance: protocoltest.OpeningBalance}
			commitIfFull(s.setAccount(batch, ledger.AccountChange{Member: w.getAccount(number, &name), Name: name[:], Account: account}))
		}
	}
	countPerMember := uint64(*pebblePreloadedIDCount / benchmarkMemberCount)
	for member := range protocol.MemberIndex(benchmarkMemberCount) {
		for index := range countPerMember {
			key := protocol.OperationKey{Member: member}
			binary.BigEndian.PutUint64(key.ID[:], math.MaxUint64/countPerMember*index)
			commitIfFull(s.setConsumption(batch, key, index, 0))
		}
	}
	require.NoError(b, errors.Join(batch.Commit(pebble.Sync), s.database.Compact(b.Context(), []byte{0}, []byte{0xff}, false)))
}

func BenchmarkPebble(b *testing.B) {
	w, directory := newWorkload(b, 0), b.TempDir()
	state := openPebbleState(b, directory)
	state.preloadKeys(b, w)
	w.runTransfers(b, state)
	require.NoError(b, state.database.Close())
	evictFiles(b, directory)
	b.ReportMetric(measureDuration(func() { state = openPebbleState(b, directory) }).Seconds(), "cold-restart-s")
	require.NoError(b, state.database.Close())
}
