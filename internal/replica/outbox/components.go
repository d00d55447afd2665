package outbox

import (
	"time"

	"sync/atomic"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// These are the components of a Machine. Each calls only those that precede it here.

// ledgerView knows the ledger's time, the keys' authority and the final entries. It knows no record.
type ledgerView struct {
	config Config
	err    error // The first failure, which stops the machine.

	final          *ledger.Summary // The last commit applied to the records.
	newestSlot     atomic.Uint64   // The highest slot of an accepted block.
	tentativeChain atomic.Pointer[[]*ledger.Diff]
	listedIn       *protocol.Configuration // The last one in which checkNodeIsListed found the node.
	replacedIn     *ledger.Summary         // The value of final when another node of the member stated that this one is replaced.
}

// recordTable holds the attempts that are not terminal, and their totals.
type recordTable struct {
	*ledgerView
	effects *Effects

	records          map[protocol.OperationKey]*record
	memberCounts     [protocol.MaxMemberCount]int32 // The number of records of each member.
	returnCounts     [protocol.MaxMemberCount]int32 // The returns among memberCounts.
	statedRows       statedRowCounts
	governanceCounts [protocol.MaxMemberCount]int32 // The governance actions among memberCounts.
	minExpiryMs      int64                          // No record has an earlier check time.
	backlog          backlog                        // The records that wait for the network.
	blocked          backlog                        // The other records. They say nothing about load.
	admissionCount   uint64                         // The number of calls of addRecord.
	lastSegment      uint32
	segmentCounts    map[uint32]int // The number of records by their firstSegment.
}

// writeQueue groups the items of the log, and decides when each group is written.
type writeQueue struct {
	*ledgerView
	effects *Effects
	router  *Router

	openGroup, writtenGroup *writeGroup
	syncSchedule            syncSchedule
}

// loadLimiter refuses new attempts beyond the outbox's capacity, the member's quotas and its fair share.
type loadLimiter struct {
	*ledgerView
	table  *recordTable
	router *Router

	admitted   leakyBucket
	peak       submission.PeakBucket
	requesters requesterLoads
}

// idClassifier decides whether a request is a new attempt, a repeat or a conflict, and which state of an ID may be reported.
type idClassifier struct {
	*ledgerView
	table *recordTable

	tentative tentativeIndex
	announced announcements
}

// rowSequencer releases the rows of each request to the router so that they execute in their order.
type rowSequencer struct {
	*ledgerView
	table   *recordTable
	effects *Effects
	metrics *metrics

	orderedRequests []*orderedRequest
	sequences       []*sequence // Those with a pending row.
	sequenceCount   uint64      // The number of sequence IDs since the start.
	shared          sharedSequence
}

// recordResolver ends the records that have an outcome, and requests the entries of those that have passed.
type recordResolver struct {
	*ledgerView
	table   *recordTable
	ids     *idClassifier
	effects *Effects
	metrics *metrics
	router  *Router

	expiryPacer  expiryPacer
	sweptHistory historyState // Of the last sweep.
	gapCheckTime time.Time    // When sweepAfterBackfill is due.
}
