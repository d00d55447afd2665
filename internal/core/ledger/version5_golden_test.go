package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/chaintest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func (c *goldenChain) commitBatch(name string, batch *protocol.Batch, expected ...protocol.Outcome) {
	c.t.Helper()
	diff := c.CommitBlock(1, batch)
	assertOutcomes(c.t, diff, expected...)
	c.vectors.AddEncoding(name, batch)
	c.vectors.AddEncoding(name+"_digest", batch.Digest)
	c.recordDiff(name, diff)
}

// The vectors cover the rules in which version 5 differs from version 4. Package governance has those of its own.
func TestVersion5ExecutionMatchesGoldenVectors(t *testing.T) {
	const applied, reserved, unauthorized = protocol.OutcomeApplied, protocol.OutcomeReserved, protocol.OutcomeUnauthorized
	ledger.SetMaxFingerprintCount(t, 2)
	c := &goldenChain{Chain: chaintest.NewChain(t, protocoltest.NewVersion5Fixture(5, 4, 4)), t: t}
	c.commitBatch("first_client_batch", signAsClient(t, c.Chain, newTransfer(1, 1, 2, 300)), applied)
	returned := c.buildLinked(2, protocol.KindReturn, 0)
	returned.SetFingerprint(protocol.Fingerprint{Digest: protocol.GetReturnDigest(0), CheckedSlot: c.getHeadSlot()})
	returned.SetReturnedTotal(0)
	returnBatch := signAsClient(t, c.Chain, returned)
	c.commitBatch("stated_total", returnBatch, unauthorized)
	c.commitBatch("countersigned_total", countersignAs(t, c.Chain, 2, returnBatch), applied)

	for digest := range byte(3) {
		row := newTransfer(3+uint64(digest), 0, 3, 7)
		row.SetFingerprint(protocol.Fingerprint{Digest: protocol.FingerprintDigest{digest}, Origin: protocol.Origin{'a'}, CheckedSlot: c.getHeadSlot()})
		c.commitOperation("evicting_row", row, applied)
	}
	c.commitOperation("row_of_other_member", newGoldenRow(6, 'a', 1), applied)

	c.commitOperation("policy", protocoltest.NewPolicy(7, 2, requireAcceptance(600)), applied)
	fencedPosition := c.commitOperation("listed_reservation", addCredentialList(newTransfer(8, 1, 2, 5), protocol.ExtensionCredential, "clerk", "creator"), reserved)
	cutOffPosition := c.commitOperation("reservation", newTransfer(9, plainMember, 2, 5), reserved)
	c.commitOperation("settle_by_reservation", newTransferWithSettleBy(c.Chain, 10, c.getHeadSlot()+20), reserved)
	c.recordState("pending")
	c.commitOperation("fence", newFence(11, 1, "creator", 0), applied)
	c.commitOperation("fenced_acceptance", c.buildLinked(12, protocol.KindAcceptance, fencedPosition), protocol.OutcomeFenced)
	c.commitOperation("revocation", governance.Action{Type: governance.ActionRevokePaymentKey}.BuildOperation(plainMember, newID(13), 0), applied)
	c.commitOperation("cut_off_acceptance", c.buildLinked(14, protocol.KindAcceptance, cutOffPosition), protocol.OutcomeCutOff)
	cancellation := *new(newTransfer(15, plainMember, 3, 1)).BuildCancellation(0)
	c.commitBatch("cancellation", c.SignBatchWith(protocoltest.GetSigner(plainMember, "administration"), getHeadReference(c.Chain), cancellation), protocol.OutcomeCancelled)
	timeoutDiff := c.CommitBlock(20)
	require.Len(t, timeoutDiff.Timeouts, 1)
	c.recordDiff("timeout", timeoutDiff)

	c.commitOperation("issuance", newIssuance(16, 0, 5), applied)
	issuers := []protocol.Currency{{Code: usd, Exponent: 2, Issuers: []protocol.Issuer{{Member: "member-001", CapMinorUnits: 100}}}}
	c.recordDiff("new_issuer", c.CommitOperations(newVotes(17, governance.Change{Currencies: issuers})...))
	c.commitOperation("redemption", protocol.Operation{Kind: protocol.KindRedeem, Member: 1, Creditor: 1, ID: newID(18), DebitAccount: []byte("usd"), Amount: 7, Currency: usd}, applied)

	c.recordDiff("time_jump", c.CommitBlock(c.Network.Timing.CountSlots(c.Network.Timing.DuplicateWindowMs)))
	undated, dated := newTransfer(19, 1, 3, 1), newTransfer(20, 1, 3, 1)
	dated.ID = protocol.SetIDTime(dated.ID, getHeadTimeMs(c.Chain))
	clientBatch := signAsClient(t, c.Chain, undated, dated)
	c.commitBatch("client_batch", clientBatch, unauthorized, applied)
	c.commitBatch("countersigned_batch", countersignAs(t, c.Chain, 1, clientBatch), applied, protocol.OutcomeDuplicate)
	c.commitBatch("node_batch", c.SignBatch(newTransfer(21, 1, 3, 1)), applied)
	batches, _ := signSequence(c.Chain, 0, 2, 1, 0)
	c.vectors.AddEncoding("sequence_batch", batches[1])
	c.recordState("last")
	c.vectors.RequireFile(t, "testdata/version5_vectors.txt")
}

func TestVersion5ActivationMatchesGoldenVectors(t *testing.T) {
	c := &goldenChain{Chain: chaintest.NewChain(t, protocoltest.NewVersion4Fixture(5, 4, 4)), t: t}
	c.recordDiff("time_jump", c.CommitBlock(c.Network.Timing.CountSlots(c.Network.Timing.DuplicateWindowMs)))
	c.commitOperation("policy", protocoltest.NewPolicy(1, 2, requireAcceptance(600)), protocol.OutcomeApplied)
	reservedPosition := c.commitOperation("reservation", addCredential(newTransfer(2, 1, 2, 5), protocol.ExtensionCredential, "clerk", 0), protocol.OutcomeReserved)
	pending := c.SignBatch(newTransfer(3, 1, 3, 7), newGoldenRow(4, 'a', c.getHeadSlot()))
	change := governance.Change{ProtocolVersion: protocol.Version5}
	actions := newVotes(5, change)
	for member := range protocol.MemberIndex(4) {
		actions = append(actions, governance.Action{Type: governance.ActionReady, Change: &change}.BuildOperation(member, newID(100), 0))
	}
	c.recordDiff("activation", c.CommitOperations(actions...))
	c.commitBatch("version4_batch", pending, protocol.OutcomeApplied, protocol.OutcomeApplied)
	c.commitBatch("version5_client_batch", signAsClient(t, c.Chain, newTransfer(6, 1, 3, 7)), protocol.OutcomeUnauthorized)
	c.commitOperation("acceptance", c.buildLinked(7, protocol.KindAcceptance, reservedPosition), protocol.OutcomeApplied)
	c.recordState("last")
	c.vectors.RequireFile(t, "testdata/version5_activation_vectors.txt")
}
