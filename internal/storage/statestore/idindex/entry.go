package idindex

import (
	"encoding/binary"

	"github.com/dchest/siphash"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	keySizeBytes   = 18
	entrySizeBytes = 32
	// orderShift leaves the bits of a hash by which runs are sorted. A memtable uses the others for
	// the entry's index, so that it sorts plain integers.
	orderShift = 20
)

// entry is one consumption, in memory and on disk: ID (16 bytes), member (2), position (6), slot (8).
type entry [entrySizeBytes]byte

func newEntry(key protocol.OperationKey, consumption ledger.Consumption) (e entry) {
	copy(e[:], key.ID[:])
	binary.LittleEndian.PutUint64(e[16:], uint64(key.Member)|consumption.Position<<16)
	binary.LittleEndian.PutUint64(e[24:], uint64(consumption.Slot))
	return e
}

func (e *entry) getKey() protocol.OperationKey {
	return protocol.OperationKey{Member: protocol.MemberIndex(binary.LittleEndian.Uint16(e[16:])), ID: protocol.OperationID(e[:])}
}

func (e *entry) hasSameKey(other *entry) bool {
	return [keySizeBytes]byte(e[:]) == [keySizeBytes]byte(other[:])
}

func (e *entry) getConsumption() ledger.Consumption {
	return ledger.Consumption{Position: binary.LittleEndian.Uint64(e[16:]) >> 16, Slot: protocol.Slot(binary.LittleEndian.Uint64(e[24:]))}
}

// hashKey is the secret SipHash key of one index. Members choose their IDs, and without it one could
// aim them at one page or at false positives. Runs depend on it, so it is stored in each.
type hashKey [2]uint64

func (k hashKey) computeHash(e *entry) uint64 { return siphash.Hash(k[0], k[1], e[:keySizeBytes]) }
