package snapshot

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/versiontest"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/backfill"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

func TestTimesOfASoleHolderAreBoundedAndDisputedUntilConfirmed(t *testing.T) {
	t.Parallel()
	versiontest.RunOnVersion(t, protocol.Version1, checkTimesOfASoleHolderAreBoundedAndDisputedUntilConfirmed)
}

func checkTimesOfASoleHolderAreBoundedAndDisputedUntilConfirmed(t *testing.T) {
	t.Parallel()
	const trueSlot = 4 * testBlockSlots // Of the positions 6 and 7, which are the joiner's.
	for name, test := range map[string]struct {
		slot              protocol.Slot
		alterCertificates func([]*protocol.Certificate) []*protocol.Certificate
		hasGap            bool
	}{
		"true time":                        {slot: trueSlot},
		"later time":                       {slot: trueSlot + 1, hasGap: true},
		"time of the previous certificate": {slot: trueSlot - testBlockSlots, hasGap: true},
		"certificates of a holder that has caught up": {slot: trueSlot, alterCertificates: func(certificates []*protocol.Certificate) []*protocol.Certificate {
			return slices.DeleteFunc(certificates, func(certificate *protocol.Certificate) bool {
				return certificate.Checkpoint.Slot%(12*testBlockSlots) != 0
			})
		}},
		"earlier time behind a hidden certificate": {slot: trueSlot - 1, alterCertificates: func(certificates []*protocol.Certificate) []*protocol.Certificate {
			return slices.DeleteFunc(certificates, func(certificate *protocol.Certificate) bool {
				return certificate.Checkpoint.Slot == trueSlot-testBlockSlots
			})
		}},
		"only the last certificate": {slot: trueSlot + 1, alterCertificates: func(certificates []*protocol.Certificate) []*protocol.Certificate {
			return certificates[max(0, len(certificates)-1):]
		}},
		"forged certificate": {slot: trueSlot + 1, hasGap: true, alterCertificates: func(certificates []*protocol.Certificate) []*protocol.Certificate {
			for _, certificate := range certificates {
				certificate.Checkpoint.Slot++
			}
			return certificates
		}},
		"no certificates": {slot: trueSlot + 1, alterCertificates: func([]*protocol.Certificate) []*protocol.Certificate { return nil }},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := newTestCluster(t)
				time.Sleep(time.Until(cluster.fixture.Genesis.StartTime.Add(time.Hour)))
				signers, joiner := cluster.startSigners(26), cluster.startNode(testJoiner, vfs.NewMem())
				requireDownload(t, joiner)
				joiner = cluster.restartNode(joiner)
				cluster.commitUpTo(joiner, len(cluster.diffs))
				runBackfill(t, []*testNode{joiner, signers[0]}, func(page *statestore.ProvenPage) {
					require.EqualValues(t, trueSlot, page.Entries[7].Slot)
					page.Entries[6].Slot, page.Entries[7].Slot = test.slot, test.slot
				}, func(response *backfill.Response) {
					if test.alterCertificates != nil {
						response.Certificates = test.alterCertificates(response.Certificates)
					}
				})
				page, err := joiner.State.ReadStatement(statestore.StatementQuery{Account: []byte("usd"), AcceptsDisputedTimes: true})
				require.Equal(t, []bool{test.hasGap, !test.hasGap}, []bool{statestore.IsPruned(err), page.HasDisputedTimes})

				// The first holder is silent, and two others have the true times.
				runBackfill(t, append([]*testNode{joiner}, signers[:3]...), func(*statestore.ProvenPage) {}, func(response *backfill.Response) {
					response.SlotHash = protocol.Hash{}
				})
				page, err = cluster.restartNode(joiner).State.ReadStatement(statestore.StatementQuery{Account: []byte("usd"), AcceptsDisputedTimes: true})
				require.NoError(t, err)
				require.False(t, page.HasDisputedTimes)
				expected, err := signers[1].State.ReadEntries(0, int(page.Head.Checkpoint.LedgerSize))
				require.NoError(t, err)
				require.NotEmpty(t, page.Lines)
				for _, line := range page.Lines {
					require.Equal(t, expected[line.Entry.Position].Slot, line.Entry.Slot, "position %d", line.Entry.Position)
				}
			})
		})
	}
}
